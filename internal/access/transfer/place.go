package transfer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/sys/diskspace"
	"forkguard.dev/forkguard/internal/sys/durable"
)

const partialPrefix = ".forkguard-partial-"

// A target is the local folder that a get writes in.
type target struct {
	Options
	client  *client.Client
	root    *os.Root  // nothing is written but through it
	lacking *sync.Map // the attributes that its disk has refused

	batcher *batcher // nil if each file is synced by itself

	resumes   bool // see resume.go
	leftovers sync.Map
}

func (t *target) path(name string) string { return strings.TrimSuffix(t.root.Name(), "/") + "/" + name }

// place writes f under a temporary name, and gives it its own only when it is whole.
func (t *target) place(ctx context.Context, name string, f *client.File) error {
	temp, err := t.stage(ctx, name, f)
	if err != nil {
		return err
	}
	return t.install(temp, name, new(f.Info()))
}

// stage writes f beside name, and returns where.
func (t *target) stage(ctx context.Context, name string, f *client.File) (temp string, err error) {
	temp = temporaryBeside(name)
	err = t.tryToStage(ctx, temp, name, f, nil)
	if errors.Is(err, diskspace.ErrFull) && t.client.MakeRoom(f.Info().Size) {
		t.Observer.Found(f.Info().Size)
		err = t.tryToStage(ctx, temp, name, f, nil)
	}
	return temp, err
}

func (t *target) tryToStage(ctx context.Context, temp, name string, f *client.File, tee Tee) error {
	if err := onDisk(t.Observer, func() error { return t.checkReplaceable(name) }); err != nil {
		return err
	}
	var err error
	if f.Info().Mode.Type() == fs.ModeSymlink {
		err = onDisk(t.Observer, func() error { return t.link(temp, name, f.Info()) })
	} else {
		err = t.write(ctx, temp, name, f, tee)
	}
	if err != nil {
		t.discard(temp)
	}
	return t.explain(err, temp, name)
}

var errNewer = errors.New("the local file is newer")

// install gives a staged file its name. Renaming replaces a symlink there instead of following it.
func (t *target) install(temp, name string, info *client.Info) error {
	err := onDisk(t.Observer, func() error {
		if t.hasNewer(name, info) {
			return errNewer
		}
		return t.root.Rename(temp, name)
	})
	if err != nil {
		t.discard(temp)
	}
	return t.explain(err, temp, name)
}

// hasNewer reports whether Update keeps what is at name now.
func (t *target) hasNewer(name string, info *client.Info) bool {
	if !t.Update || !info.Mode.IsRegular() {
		return false
	}
	now, err := t.root.Lstat(name)
	return err == nil && now.Mode().IsRegular() && now.ModTime().After(info.ModTime)
}

func (t *target) discard(temp string) {
	onDisk(t.Observer, func() error { return t.root.Remove(temp) })
}

// explain puts a file's name in its error, in place of the temporary one.
func (t *target) explain(err error, temp, name string) error {
	if failed, ok := err.(*fs.PathError); ok && (strings.HasSuffix(failed.Path, temp) || strings.Contains(failed.Path, resumablePrefix(name))) {
		return &fs.PathError{Op: "write", Path: t.path(name), Err: failed.Err}
	}
	if failed, ok := err.(*os.LinkError); ok {
		return &fs.PathError{Op: strings.TrimSuffix(failed.Op, "at"), Path: t.path(name), Err: failed.Err}
	}
	return t.explainFetch(err, name)
}

// explainFetch puts a file's name in an error of the client.
func (t *target) explainFetch(err error, name string) error {
	if errors.Is(err, client.ErrTampering) {
		return lostBlock{fmt.Errorf("%s: %w", t.path(name), err)}
	}
	if errors.As(err, new(*client.Error)) && concernsOneEntry(err) { // it has only the last name
		return fmt.Errorf("%s: %w", t.path(name), err)
	}
	return err
}

// isUnsupported reports whether a disk has refused a call on our own file as one that it does not offer.
func isUnsupported(err error) bool {
	return errors.Is(err, errors.ErrUnsupported) || errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EINVAL)
}

// ifKept returns the error of setting an attribute, unless the disk keeps none such, as many sticks and
// shares do not. The file is worth having without it, so that is only said, once.
func (t *target) ifKept(attribute, name string, err error) error {
	if !isUnsupported(err) {
		return err
	}
	if _, said := t.lacking.LoadOrStore(attribute, true); !said {
		t.Observer.Skipped(fmt.Errorf("the %s of %s, and of any other entry for which the disk refuses one", attribute, t.path(name)))
	}
	return nil
}

// whileWriting returns the mode to make an entry with. It stays if the disk allows no other.
func whileWriting(mode fs.FileMode) fs.FileMode { return mode.Perm()&^0o022 | 0o600 }

// fetchedMode returns a file's. The copy belongs to whoever fetched it, so set-id bits would lend
// that user's rights to somebody else's program.
func fetchedMode(saved fs.FileMode) fs.FileMode {
	return saved & modeBits &^ (fs.ModeSetuid | fs.ModeSetgid)
}

func (t *target) write(ctx context.Context, temp, name string, f *client.File, tee Tee) error {
	info := f.Info()
	file, err := fromDisk(t.Observer, func() (*partial, error) { return t.openPartial(temp, name, &info) })
	if err != nil {
		return err
	}
	out := &sparseWriter{file: file.File, size: info.Size, observer: t.Observer, tee: tee}
	if file.isLeftover {
		out.offset, err = t.keepSharedStart(ctx, file, f)
	}
	if err == nil {
		_, err = f.WriteRestTo(ctx, out, out.offset)
	}
	err = cmp.Or(out.err, err)
	return onDisk(t.Observer, func() error {
		out.starts.Wait() // or the file would stay open, and locked, after it has been closed
		if err != nil && file.isWorthKeeping(ctx, err, out.offset) {
			file.Close()
			return err
		}
		if file.name != temp {
			defer t.root.Remove(file.name) // if it has failed
		}
		if err == nil {
			err = t.ifKept("mode", name, file.Chmod(fetchedMode(info.Mode)))
		}
		if err == nil {
			err = file.Sync() // or a loss of power could leave its name on an empty file
			if errors.Is(err, errors.ErrUnsupported) || errors.Is(err, syscall.EINVAL) {
				err = nil
			}
		}
		if err == nil && file.name != temp {
			err = t.root.Rename(file.name, temp) // while it is locked
		}
		if err := cmp.Or(err, file.Close()); err != nil {
			return err
		}
		return t.ifKept("time", name, t.setModTime(temp, info.ModTime))
	})
}

// holeSize is the block of most disks, and so the least that a hole saves.
const holeSize = 4096

var zeros [holeSize]byte

// A sparseWriter writes a file from its end on, and leaves a hole for each block of zeros.
// It keeps the file's error, which the client would return as one of its own.
type sparseWriter struct {
	file     *os.File
	size     int64
	observer Observer
	tee      Tee // or nil
	offset   int64
	err      error

	unstarted  int64 // bytes since the disk was last told to begin
	isStarting atomic.Bool
	starts     sync.WaitGroup
}

// startEvery is how much is written before the disk is told to begin on it. Otherwise it would idle until the sync.
const startEvery = 16 << 20

func (w *sparseWriter) Write(p []byte) (int, error) {
	if w.err = onDisk(w.observer, func() error { return w.write(p) }); w.err != nil {
		return 0, w.err
	}
	if w.tee != nil {
		w.tee.Write(p)
	}
	if w.unstarted += int64(len(p)); w.unstarted >= startEvery && w.isStarting.CompareAndSwap(false, true) {
		w.unstarted = 0
		w.starts.Go(func() {
			defer w.isStarting.Store(false)
			durable.StartWriting(w.file)
		})
	}
	w.offset += int64(len(p))
	w.observer.Advanced(int64(len(p)))
	return len(p), nil
}

func (w *sparseWriter) WriteHole(length int64) error {
	if w.tee != nil {
		w.tee.WriteHole(length - 1)
	}
	w.offset += length - 1
	w.observer.Advanced(length - 1)
	_, err := w.Write(zeros[:1]) // which sets the size, if it is the last
	return err
}

func (w *sparseWriter) write(p []byte) error {
	unwritten := 0
	for at := 0; at < len(p); {
		end := min(len(p), at+holeSize-int((w.offset+int64(at))%holeSize))
		isLast := w.offset+int64(end) == w.size // writing that sets the size, on any disk
		if !isLast && bytes.Equal(p[at:end], zeros[:end-at]) {
			if _, err := w.file.WriteAt(p[unwritten:at], w.offset+int64(unwritten)); err != nil {
				return err
			}
			unwritten = end
		}
		at = end
	}
	_, err := w.file.WriteAt(p[unwritten:], w.offset+int64(unwritten))
	return err
}

func (t *target) link(temp, name string, info client.Info) error {
	if info.Target == "" || len(info.Target) > client.MaxTarget || strings.Contains(info.Target, "\x00") {
		return &fs.PathError{Op: "symlink", Path: t.path(name), Err: errors.New("no local file can be like it")}
	}
	if err := t.root.Symlink(info.Target, temp); err != nil {
		return err
	}
	var link fs.FileInfo
	for _, modTime := range fetchedLinkTimes(info.ModTime) {
		err := t.ifKept("time", name, t.setModTime(temp, modTime))
		if err == nil {
			link, err = t.root.Lstat(temp)
		}
		if err != nil {
			return err
		}
		if link.ModTime().Equal(modTime) { // or else the disk has rounded it, perhaps to the original's
			break
		}
	}
	return t.Linking(info.Target, link)
}

// fetchedLinkTimes returns the times to try for a fetched symlink, from fine to coarse. A fetched link is
// known by its target and time, so it must not have the time of the user's own link that it is a copy of.
func fetchedLinkTimes(saved time.Time) []time.Time {
	micro := saved.Truncate(time.Microsecond)
	return []time.Time{
		micro.Add((saved.Sub(micro) + 1) % time.Microsecond),
		micro.Add(time.Microsecond),
		saved.Truncate(time.Second).Add(2 * time.Second),
	}
}
