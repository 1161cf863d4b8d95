package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"slices"
	"syscall"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/kept"
	"forkguard.dev/forkguard/internal/sys/fileid"
)

// AttrOf returns what is kept of a local file's attributes.
func AttrOf(info fs.FileInfo) client.Attr {
	return client.Attr{Mode: SavedMode(info.Mode()), ModTime: new(info.ModTime())}
}

// IsSpecial reports whether a mount has made an entry as a FIFO, a socket or a device. Contents make a file of it.
func IsSpecial(info *client.Info) bool { return hasSpecialMark(info) && info.Size == 0 }

func hasSpecialMark(info *client.Info) bool {
	_, special := info.Xattrs[client.SpecialXattr]
	return special
}

// Upload stores what r holds, for the file at name, unless that is a private key. It calls r source.
// It decrypts a copy that a mount has kept.
func Upload(ctx context.Context, c *client.Client, name, source string, r io.Reader, o Observer) (*client.Content, error) {
	plain, err := fromDisk(o, func() (io.Reader, error) { return kept.Open(c, r) })
	if errors.Is(err, kept.ErrOtherDevice) {
		err = fmt.Errorf("%s: %w", source, err)
	}
	if err != nil {
		return nil, err
	}
	in := newSource(plain, r, o)
	if _, isAsItIs := plain.(kept.Plain); !isAsItIs {
		in.holes = nil
	}
	content, err := c.Upload(ctx, name, in)
	if holdsKey(c, in.head) { // a file this small leaves the device only with its update
		return nil, keyError(source)
	}
	return content, cmp.Or(in.err, err)
}

// A keyBuffer keeps enough of what it is given for holdsKey.
type keyBuffer []byte

func (b *keyBuffer) Write(p []byte) (int, error) {
	*b = append(*b, p[:min(len(p), maxKeyFile+1-len(*b))]...)
	return len(p), nil
}

// UploadFile stores one whole version of a local file, for the file at name, and describes that version.
func UploadFile(ctx context.Context, c *client.Client, local, name string, options Options) (*client.Content, fs.FileInfo, error) {
	o := options.withDefaults().Observer
	if err := onDisk(o, func() error { return CheckSource(local) }); err != nil {
		return nil, nil, err
	}
	var content *client.Content
	info, err := readToSave(local, 0, options.Growing, o, func(r io.Reader, _ fs.FileInfo) (err error) {
		content, err = Upload(ctx, c, name, local, r, o)
		return err
	})
	return content, info, err
}

// A file that changes is read maxReads times, with a pause for its writer to finish.
const (
	maxReads    = 3
	rereadPause = 50 * time.Millisecond
)

// stallTime is how long after its last write a file that is still open may be a download that has stalled. Downloads give up sooner.
const stallTime = 15 * time.Minute

// readToSave is readVersion for a put, whose user may delete the file next. Unless takesLogs, it refuses one that its writer has not finished.
func readToSave(local string, flag int, takesLogs bool, o Observer, use func(io.Reader, fs.FileInfo) error) (fs.FileInfo, error) {
	if takesLogs {
		return readVersion(local, flag, true, o, nil, use)
	}
	return readVersion(local, flag, false, o, checkFinished, use)
}

func checkFinished(f *os.File) error {
	info, err := f.Stat()
	if err != nil {
		return err
	}
	if idle := time.Since(info.ModTime()); idle < -time.Minute || idle > stallTime || isOwnOutput(info) || fileid.WritersOf(f) != fileid.HasWriters {
		return nil
	}
	return &fs.PathError{Op: "read", Path: f.Name(), Err: unfinished{}}
}

// unfinished is a kind of ErrChanged.
type unfinished struct{}

func (unfinished) Error() string {
	return "a program is still writing it, so it was not saved; if it is a log or a database, --growing saves what it holds so far"
}

func (unfinished) Unwrap() error { return ErrChanged }

func isOwnOutput(info fs.FileInfo) bool {
	return slices.ContainsFunc([]*os.File{os.Stdout, os.Stderr}, func(out *os.File) bool {
		own, err := out.Stat()
		return err == nil && os.SameFile(own, info)
	})
}

// readVersion opens a regular file and gives it to use, again and again if that fails with ErrChanged.
// The reader is one of [Steady]. A file that is longer at each opening may be a log or half a download.
// If takesLogs, it is last read as it was at one moment. prepare, unless nil, comes before each reading.
func readVersion(local string, flag int, takesLogs bool, o Observer, prepare func(*os.File) error, use func(io.Reader, fs.FileInfo) error) (fs.FileInfo, error) {
	var info fs.FileInfo
	grows := true
	for reads := 1; ; reads++ {
		earlier := info
		f, err := fromDisk(o, func() (f *os.File, err error) {
			f, info, err = openRegular(local, flag)
			return f, err
		})
		if err != nil {
			return nil, err
		}
		if reads > 1 {
			o.Found(info.Size())
			grows = grows && os.SameFile(earlier, info) && info.Size() > earlier.Size()
		}
		if prepare != nil {
			err = onDisk(o, func() error { return prepare(f) })
		}
		switch {
		case err != nil:
		case reads == maxReads && grows && takesLogs:
			info, err = readLog(f, o, use)
		default:
			err = use(steadySince(f, info), info)
		}
		onDisk(o, f.Close)
		switch {
		case !errors.Is(err, ErrChanged):
			return info, err
		case reads == maxReads && grows && !takesLogs && !errors.Is(err, unfinished{}):
			return info, fmt.Errorf("%w; it is still growing, and if it is a log, --growing saves what it holds so far", err)
		case reads == maxReads:
			return info, err
		}
		time.Sleep(rereadPause)
	}
}

// readLog gives use a version of a file that is still growing, and says so.
func readLog(f *os.File, o Observer, use func(io.Reader, fs.FileInfo) error) (fs.FileInfo, error) {
	version, err := fromDisk(o, func() (*logVersion, error) { return readToEnd(f) })
	if err != nil {
		return nil, err
	}
	if err := use(version, version.info); err != nil {
		return nil, err
	}
	o.Skipped(fmt.Errorf("%s is still growing: whatever follows its first %d bytes", f.Name(), version.info.Size()))
	return version.info, nil
}

// openRegular does not wait for a FIFO that has taken a file's place.
func openRegular(local string, flag int) (*os.File, fs.FileInfo, error) {
	f, err := os.OpenFile(local, os.O_RDONLY|syscall.O_NONBLOCK|flag, 0)
	if err != nil {
		return nil, nil, err
	}
	info, err := f.Stat()
	if err == nil && !info.Mode().IsRegular() {
		err = fmt.Errorf("%s is no longer a file", local)
	}
	if err != nil {
		f.Close()
		return nil, nil, err
	}
	return f, info, nil
}

// ApplyWithParents makes a change at name, after making whichever directories
// above it are missing. Those that exist are left alone: they may be under
// rules that do not let this user write.
func ApplyWithParents(ctx context.Context, c *client.Client, name string, change client.Change, o Observer) error {
	_, err := c.Apply(ctx, change)
	o.Advanced(0)
	parent := path.Dir(name)
	if !errors.Is(err, client.ErrNotExist) || parent == "/" {
		return err
	}
	if err := ApplyWithParents(ctx, c, parent, client.EnsureDir(parent, client.Attr{}), o); err != nil {
		return err
	}
	_, err = c.Apply(ctx, change)
	o.Advanced(0)
	return err
}
