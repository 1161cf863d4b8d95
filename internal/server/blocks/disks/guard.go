package disks

import (
	"errors"
	"io"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/sys/bufpool"
)

// hangLimit is how long one call to a further disk may take. A process that was paused finds the time up, so it waits for hangGrace more.
const hangLimit, hangGrace = 29 * time.Second, time.Second

var (
	errHangs = errors.New("it hangs")
	// errLost is the outcome of work on a disk that has been lost.
	errLost = errors.New("the disk is out")
)

// A guard is the only way to a further disk. The kernel cannot interrupt a call that hangs, so each runs on a goroutine
// of its own, and is left behind if it takes too long or the guard has ended. So no lock is held for a disk that is out.
type guard struct {
	vfs.FS
	onHang func() // is called before the call that hangs returns
	ended  chan struct{}
	mu     sync.RWMutex   // is held to end
	calls  sync.WaitGroup // those that began before the end, though they may have been left behind
}

func newGuard(fs vfs.FS) *guard {
	g := &guard{FS: fs, ended: make(chan struct{})}
	g.onHang = g.end
	return g
}

func (g *guard) end() {
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.hasEnded() {
		close(g.ended)
	}
}

// begin counts a call, unless the guard has ended.
func (g *guard) begin() bool {
	g.mu.RLock()
	defer g.mu.RUnlock()
	if g.hasEnded() {
		return false
	}
	g.calls.Add(1)
	return true
}

func (g *guard) hasEnded() bool {
	select {
	case <-g.ended:
		return true
	default:
		return false
	}
}

func guarded[T any](g *guard, call func() (T, error)) (T, error) { return await(g, call, func(T) {}) }

// opened is guarded for a call whose result must be closed.
func opened[T io.Closer](g *guard, call func() (T, error)) (T, error) {
	return await(g, call, func(late T) { late.Close() })
}

// await gives discard the result of a call that has succeeded too late.
func await[T any](g *guard, call func() (T, error), discard func(T)) (none T, _ error) {
	if !g.begin() {
		return none, errLost
	}
	type outcome struct {
		value T
		err   error
	}
	done := make(chan outcome, 1)
	go func() {
		value, err := call()
		done <- outcome{value, err}
	}()
	leave := func(why error) (T, error) {
		go func() {
			defer g.calls.Done()
			if late := <-done; late.err == nil {
				discard(late.value)
			}
		}()
		return none, why
	}
	limit := time.NewTimer(hangLimit)
	defer limit.Stop()
	for hadGrace := false; ; hadGrace = true {
		select {
		case o := <-done:
			g.calls.Done()
			return o.value, o.err
		case <-g.ended:
			return leave(errLost)
		case <-limit.C:
		}
		if hadGrace {
			g.onHang()
			return leave(errHangs)
		}
		limit.Reset(hangGrace)
	}
}

func (g *guard) do(call func() error) error {
	_, err := guarded(g, func() (struct{}, error) { return struct{}{}, call() })
	return err
}

func (g *guard) file(open func() (vfs.File, error)) (vfs.File, error) {
	f, err := opened(g, open)
	if err != nil {
		return nil, err
	}
	return guardedFile{f, g}, nil
}

func (g *guard) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return g.file(func() (vfs.File, error) { return g.FS.Create(name, category) })
}

func (g *guard) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return g.file(func() (vfs.File, error) { return g.FS.Open(name, options...) })
}

func (g *guard) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return g.file(func() (vfs.File, error) { return g.FS.OpenReadWrite(name, category, options...) })
}

func (g *guard) OpenDir(name string) (vfs.File, error) {
	return g.file(func() (vfs.File, error) { return g.FS.OpenDir(name) })
}

func (g *guard) Remove(name string) error {
	return g.do(func() error { return g.FS.Remove(name) })
}

func (g *guard) Rename(from, to string) error {
	return g.do(func() error { return g.FS.Rename(from, to) })
}

func (g *guard) MkdirAll(dir string, mode os.FileMode) error {
	return g.do(func() error { return g.FS.MkdirAll(dir, mode) })
}

func (g *guard) List(dir string) ([]string, error) {
	return guarded(g, func() ([]string, error) { return g.FS.List(dir) })
}

func (g *guard) Stat(name string) (vfs.FileInfo, error) {
	return guarded(g, func() (vfs.FileInfo, error) { return g.FS.Stat(name) })
}

func (g *guard) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	return guarded(g, func() (vfs.DiskUsage, error) { return g.FS.GetDiskUsage(path) })
}

func (g *guard) Lock(name string) (io.Closer, error) {
	lock, err := opened(g, func() (io.Closer, error) { return g.FS.Lock(name) })
	if err != nil {
		return nil, err
	}
	return guardedLock{lock, g}, nil
}

// close reaches the disk even if the guard has ended, but is then not waited for.
func (g *guard) close(c io.Closer) error {
	closeOnce := sync.OnceValue(c.Close)
	err := g.do(closeOnce)
	if err == errLost {
		go closeOnce()
	}
	return err
}

type guardedLock struct {
	lock  io.Closer
	guard *guard
}

func (l guardedLock) Close() error { return l.guard.close(l.lock) }

// A guardedFile may still be writing a caller's bytes after the call has failed. Those lie beyond all records that were confirmed.
type guardedFile struct {
	vfs.File
	guard *guard
}

func (f guardedFile) Close() error    { return f.guard.close(f.File) }
func (f guardedFile) Sync() error     { return f.guard.do(f.File.Sync) }
func (f guardedFile) SyncData() error { return f.guard.do(f.File.SyncData) }

func (f guardedFile) Stat() (vfs.FileInfo, error) { return guarded(f.guard, f.File.Stat) }

func (f guardedFile) Write(b []byte) (int, error) {
	return guarded(f.guard, func() (int, error) { return f.File.Write(b) })
}

func (f guardedFile) WriteAt(b []byte, offset int64) (int, error) {
	return guarded(f.guard, func() (int, error) { return f.File.WriteAt(b, offset) })
}

func (f guardedFile) Read(b []byte) (int, error) { return f.read(b, f.File.Read) }

func (f guardedFile) ReadAt(b []byte, offset int64) (done int, _ error) {
	for part := range slices.Chunk(b, format.MaxBlock) {
		at := offset + int64(done)
		n, err := f.read(part, func(own []byte) (int, error) { return f.File.ReadAt(own, at) })
		if done += n; err != nil {
			return done, err
		}
	}
	return done, nil
}

// read goes through memory of its own, since a call that is left behind may fill that at any time.
func (f guardedFile) read(b []byte, fill func([]byte) (int, error)) (int, error) {
	loan := new(bufpool.Buffers)
	own := loan.Get(len(b))
	n, err := guarded(f.guard, func() (int, error) { return fill(own) })
	if err != errLost && err != errHangs {
		copy(b, own[:n])
		loan.Release()
	}
	return n, err
}
