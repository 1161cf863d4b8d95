package transfer

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/sys/diskspace"
	"forkguard.dev/forkguard/internal/sys/unnamed"
)

// A file must be on the disk before it has its name, or a loss of power could leave the name on an empty one.
// To sync a small file costs several times as much as to write it, so those of a tree are synced in batches.

const (
	// maxWaiting bounds the bytes of the files that have no names yet.
	maxWaiting = 256 << 20
	// A batch gathers for this long, unless it is the last or has a quarter of what may wait.
	gatherTime = 50 * time.Millisecond
	// namingShare is how many files of a batch one goroutine names.
	namingShare = 128
)

// A batcher syncs files that have been written, and then hands each back to its writer.
type batcher struct {
	observer Observer
	room     *semaphore.Weighted
	queue    chan written
	running  sync.WaitGroup
}

type written struct {
	file unnamed.File
	size int64
	then func(synced error)
}

// newBatcher returns nil where no file can be made without a name.
func newBatcher(o Observer) *batcher {
	if unnamed.MaxOpen() == 0 {
		return nil
	}
	b := &batcher{observer: o, room: semaphore.NewWeighted(maxWaiting), queue: make(chan written, unnamed.MaxOpen())}
	b.running.Go(b.run)
	return b
}

// roomFor bounds the number of files too.
func roomFor(size int64) int64 { return max(size, maxWaiting/int64(unnamed.MaxOpen())) }

func (b *batcher) run() {
	for first := range b.queue {
		batch := b.gather(first)
		files, bytes := make([]unnamed.File, len(batch)), int64(0)
		for i, w := range batch {
			files[i], bytes = w.file, bytes+w.size
		}
		failures, _ := fromDisk(b.observer, func() ([]error, error) { return unnamed.Sync(files, bytes), nil })
		for share := range slices.Chunk(batch, namingShare) {
			synced := failures[:len(share)]
			failures = failures[len(share):]
			b.running.Go(func() {
				for i, w := range share {
					w.then(synced[i])
					b.room.Release(roomFor(w.size))
				}
			})
		}
	}
}

func (b *batcher) gather(first written) []written {
	batch, taken := []written{first}, roomFor(first.size)
	timer := time.NewTimer(gatherTime)
	defer timer.Stop()
	for taken < maxWaiting/4 || len(b.queue) > 0 {
		select {
		case w, isOpen := <-b.queue:
			if !isOpen {
				return batch
			}
			batch, taken = append(batch, w), taken+roomFor(w.size)
		case <-timer.C:
			taken = maxWaiting
		}
	}
	return batch
}

// drain returns once the files that have been begun have their names.
func (b *batcher) drain(ctx context.Context) {
	if b.room.Acquire(ctx, maxWaiting) == nil {
		b.room.Release(maxWaiting)
	}
}

// close returns once every file has been handed back. No more may come.
func (b *batcher) close() {
	if b != nil {
		close(b.queue)
		b.running.Wait()
	}
}

// A sharedDir is a folder that is open for as long as files are being made in it.
type sharedDir struct {
	root *os.Root
	name string

	mu      sync.Mutex
	dir     *unnamed.Dir
	users   int
	isUnfit bool
}

// create returns a file that must be given to finish, or false if none can be made here.
func (s *sharedDir) create(label string, perm fs.FileMode) (unnamed.File, bool) {
	s.mu.Lock()
	if s.users == 0 && !s.isUnfit {
		var err error
		s.dir, err = unnamed.OpenDir(s.root, s.name)
		s.isUnfit = err != nil
	}
	dir := s.dir
	if dir != nil {
		s.users++
	}
	s.mu.Unlock()
	if dir == nil {
		return unnamed.File{}, false
	}
	file, err := dir.Create(label, perm)
	if err != nil {
		s.release()
	}
	return file, err == nil
}

func (s *sharedDir) finish(file unnamed.File) {
	file.Close()
	s.release()
}

func (s *sharedDir) release() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.users--; s.users == 0 {
		s.dir.Close()
		s.dir = nil
	}
}

// errAlone means that a file cannot join a batch, and is to be written by itself.
var errAlone = errors.New("the file must be written by itself")

// writeInBatch writes f in dir with no name, and to tee unless that is nil. If it succeeds, then is
// called later: with an error, or once the file is on the disk.
func (t *target) writeInBatch(ctx context.Context, dir *sharedDir, name string, f *client.File, tee Tee, then func(unnamed.File, error)) error {
	info := f.Info()
	if t.batcher == nil || !info.Mode.IsRegular() || info.Size >= leastResumed {
		return errAlone
	}
	room := roomFor(info.Size)
	file, err := fromDisk(t.Observer, func() (unnamed.File, error) {
		if err := t.batcher.room.Acquire(ctx, room); err != nil {
			return unnamed.File{}, err
		}
		file, ok := dir.create(t.path(name), whileWriting(info.Mode))
		if !ok {
			t.batcher.room.Release(room)
			return file, errAlone
		}
		return file, nil
	})
	if err != nil {
		return err
	}
	out := &sparseWriter{file: file.File, size: info.Size, observer: t.Observer, tee: tee}
	_, err = f.WriteTo(ctx, out)
	if err = cmp.Or(out.err, err); err == nil {
		err = onDisk(t.Observer, func() error {
			return cmp.Or(t.ifKept("mode", name, file.Chmod(fetchedMode(info.Mode))), t.ifKept("time", name, file.SetModTime(info.ModTime)))
		})
	}
	if err == nil {
		t.batcher.queue <- written{file, info.Size, func(synced error) {
			defer dir.finish(file)
			then(file, synced)
		}}
		return nil
	}
	dir.finish(file)
	t.batcher.room.Release(room)
	if errors.Is(err, diskspace.ErrFull) { // The files that wait may be about to replace others.
		onDisk(t.Observer, func() error { t.batcher.drain(ctx); return nil })
		t.Observer.Found(out.offset)
		return errAlone
	}
	return t.explainFetch(err, name)
}

// placeSoon is place for one of many files in dir. It calls done once, perhaps after it has returned.
func (t *target) placeSoon(ctx context.Context, dir *sharedDir, name string, f *client.File, done func(error)) {
	err := t.writeInBatch(ctx, dir, name, f, nil, func(file unnamed.File, err error) {
		if err == nil {
			err = t.name(file, name, new(f.Info()))
		}
		done(err)
	})
	if err == errAlone {
		done(t.place(ctx, name, f))
	} else if err != nil {
		done(err)
	}
}

// name is install for a file that has no name.
func (t *target) name(file unnamed.File, name string, info *client.Info) error {
	if err := t.linkAs(file, name); !errors.Is(err, fs.ErrExist) {
		return err
	}
	temp := temporaryBeside(name)
	if err := onDisk(t.Observer, func() error { return t.checkReplaceable(name) }); err != nil {
		return err
	}
	if err := t.linkAs(file, temp); err != nil {
		return err
	}
	return t.install(temp, name, info)
}

// linkAs takes a name in the folder where the file was made.
func (t *target) linkAs(file unnamed.File, name string) error {
	return onDisk(t.Observer, func() error {
		err := file.Link(filepath.Base(name))
		if errors.Is(err, diskspace.ErrFull) && t.client.MakeRoom(holeSize) {
			err = file.Link(filepath.Base(name))
		}
		return err
	})
}
