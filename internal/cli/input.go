package cli

import (
	"context"
	"errors"
	"fmt"
	"hash"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"forkguard.dev/forkguard/internal/access/fetched"
	"forkguard.dev/forkguard/internal/sys/diskspace"
	"forkguard.dev/forkguard/internal/sys/pasted"
)

// local returns the absolute form of a local path.
func (a *app) local(name string) (string, error) {
	if mount := a.mounted.Load(); mount != nil {
		(*mount).ExpectOwnCalls()
	}
	switch {
	case name == "": // most likely an unset variable, which must not mean the working directory
		return "", usagef("a local path is empty")
	case a.guest != nil && a.guest.foreign:
		return "", fmt.Errorf("%s: the process that holds this home would open it, and that sees other files than this command does, "+
			"as from outside a container: use - for standard input or output, or a home of its own", name)
	case filepath.IsAbs(name):
		return filepath.ToSlash(name), nil
	case os.IsPathSeparator(name[0]): // On Windows, that is the root of the present drive.
		return filepath.ToSlash(filepath.VolumeName(a.dir) + name), nil
	case a.dir == "" || a.guest == nil && !isWorkingDir(a.dir):
		return "", fmt.Errorf("%s: the working directory has been removed or renamed, or cannot be reached", name)
	}
	return filepath.ToSlash(a.dir + "/" + name), nil // not cleaned: ".." after a symlink is the kernel's business
}

// isWorkingDir reports whether a path still leads there. On a shared file system, getcwd does not know of other machines' renames.
func isWorkingDir(dir string) bool {
	here, err := os.Stat(".")
	if err != nil {
		return false
	}
	there, err := os.Stat(dir)
	return err == nil && os.SameFile(here, there)
}

// followLocal is local for a path that is about to be opened. It refuses one that leads through a symlink that get has made.
func (a *app) followLocal(name string) (string, error) {
	local, err := a.local(name)
	if err != nil {
		return "", err
	}
	return local, a.checkLinks(local)
}

func (a *app) checkLinks(local string) error {
	dir, err := a.homeDir()
	if err != nil {
		return nil // without a home it has fetched nothing
	}
	return fetched.In(dir).Check(local)
}

// statLocal is os.Stat for a local path as the user gave it.
func (a *app) statLocal(name string) (os.FileInfo, error) {
	local, err := a.followLocal(name)
	if err != nil {
		return nil, err
	}
	return os.Stat(local)
}

// openLocal opens a file that exists, by a local path as the user gave it.
func (a *app) openLocal(name string, flag int) (*os.File, error) {
	local, err := a.followLocal(name)
	if err != nil {
		return nil, err
	}
	return os.OpenFile(local, flag, 0)
}

// remote returns the absolute form of a path in the file system.
func remote(name string) string {
	if name == "" {
		return "" // most likely an unset variable: let it fail instead of meaning the root
	}
	parts := strings.FieldsFunc(name, func(r rune) bool { return r == '/' })
	return "/" + strings.Join(slices.DeleteFunc(parts, func(part string) bool { return part == "." }), "/")
}

// namesDirectory reports whether a path, as the user gave it, can only be a directory's.
func namesDirectory(name string) bool {
	return strings.HasSuffix(name, "/") || strings.HasSuffix(name, "/.")
}

// findings are what only the process that the user has started can find out, by what was asked. A host gets them with the
// command, and never looks for itself. They are kept, as a pipe cannot be read again for the next host.
type findings map[string][]byte

// findOnce returns the answer to a question, for which it calls find in the user's own process, and only once.
func (a *app) findOnce(question string, find func() ([]byte, error)) ([]byte, error) {
	if answer, ok := a.findings[question]; ok {
		return answer, nil
	}
	if a.hosted != nil {
		return nil, errors.New("the process that holds this home lacks an input of this command")
	}
	answer, err := find()
	if err != nil {
		return nil, err
	}
	if a.findings == nil {
		a.findings = findings{}
	}
	a.findings[question] = answer
	return answer, nil
}

// decideOnce is findOnce for yes or no. Only a yes is passed on.
func (a *app) decideOnce(question string, decide func() bool) bool {
	_, err := a.findOnce(question, func() ([]byte, error) {
		if decide() {
			return nil, nil
		}
		return nil, fs.ErrNotExist
	})
	return err == nil
}

// isStream reports whether a local name is a pipe, a device, or something else
// that only the process the user started can open.
func (a *app) isStream(name string) bool {
	return name == "-" || a.decideOnce("is a stream: "+name, func() bool {
		if isOwnDescriptor(name) {
			return true
		}
		local, err := a.followLocal(name)
		if err != nil {
			return false
		}
		info, err := os.Stat(local)
		return err == nil && !info.IsDir() && (!info.Mode().IsRegular() || leadsToOwnDescriptor(local))
	})
}

// isOwnDescriptor reports whether a path means another file to each process.
func isOwnDescriptor(name string) bool {
	return slices.ContainsFunc([]string{"/dev/std", "/dev/fd/", "/proc/self/"}, func(own string) bool { return strings.HasPrefix(name, own) })
}

// leadsToOwnDescriptor follows symlinks, as far as Linux does.
func leadsToOwnDescriptor(local string) bool {
	for range 40 {
		target, err := os.Readlink(local)
		if err != nil {
			return false
		}
		if !filepath.IsAbs(target) {
			dir, _ := filepath.Split(local)
			target = dir + target
		}
		if local = target; isOwnDescriptor(filepath.Clean(local)) {
			return true
		}
	}
	return false
}

// checkOwnGroup comes before a command makes local files.
func (a *app) checkOwnGroup() error {
	if !a.makesFiles {
		a.makesFiles = true
		a.fileMakers.Add(1)
	}
	if a.guest != nil && a.guest.otherGroup {
		return errors.New("the process that holds this home would make the files, and they would get its group and not this command's: " +
			"run both in one group, use - for standard output, or use a home of its own")
	}
	return nil
}

// redirectInput makes a.stdin read the local name. In a host it does already.
func (a *app) redirectInput(name string) (err error) {
	if name != "-" && a.hosted == nil {
		a.stdin, err = a.openLocal(name, os.O_RDONLY)
	}
	return err
}

// redirectOutput is redirectInput's twin, for a name that is a stream.
func (a *app) redirectOutput(name string) (err error) {
	if name != "-" && a.hosted == nil {
		a.stdout, err = a.openLocal(name, os.O_WRONLY|os.O_APPEND)
	}
	return err
}

// readInput returns all of a small local file, or of standard input for "-".
// Call it before withClient: whoever writes the input may need the home.
func (a *app) readInput(ctx context.Context, name string, limit int64) ([]byte, error) {
	return a.findOnce("contents: "+name, func() ([]byte, error) {
		in := a.stdin
		if name != "-" {
			file, err := a.openLocal(name, os.O_RDONLY)
			if err != nil {
				return nil, err
			}
			defer file.Close()
			in = file
		}
		_, idle := newWatchdog(ctx, a.timeout)
		defer idle.stop()
		data, err := io.ReadAll(io.LimitReader(&heldStream{ctx: ctx, dog: idle, in: in}, limit+1))
		if int64(len(data)) > limit {
			return nil, fmt.Errorf("%s is longer than %d bytes", name, limit)
		}
		return data, err
	})
}

const maxPasted = 16 << 20

// readPasted returns the text of an argument that holds a word of some kind, or else that of the file that it names.
// It also returns what to call that text in an error.
func (a *app) readPasted(ctx context.Context, arg, kind string) (source, text string, err error) {
	if pasted.Holds(arg, kind) {
		return "argument", arg, nil
	}
	data, err := a.readInput(ctx, arg, maxPasted)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENAMETOOLONG) {
		err = fmt.Errorf(`%.60q is no file, and nothing in it starts with "forkguard-%s-"`, arg, kind)
	}
	return arg, pasted.Text(data), err
}

// A spool is an input that can be drained to disk while its reader waits for
// the home. Otherwise "forkguard cat A | forkguard put - B" could wait for ever.
type spool struct {
	in       io.Reader
	dir      string
	starting sync.Once
	wanted   atomic.Bool
	ended    atomic.Bool // all of the input has been drained

	mu   sync.Mutex // held while draining
	rest io.Reader  // what was drained, then what was not
}

// spoolLeaves is the room that a spool leaves to the holder of the home, if that is under an eighth of the disk.
const spoolLeaves = 64 << 20

func (s *spool) start() {
	s.starting.Do(func() {
		s.mu.Lock()
		go func() {
			defer s.mu.Unlock()
			s.rest = s.drain()
		}()
	})
}

func (s *spool) drain() io.Reader {
	f, err := os.CreateTemp(s.dir, "spool")
	if err != nil {
		return failedReader{err}
	}
	os.Remove(f.Name())
	var size int64
	written := crc32.NewIEEE()
	for buffer := make([]byte, 64<<10); !s.wanted.Load(); {
		n, err := s.in.Read(buffer)
		if _, err := f.Write(buffer[:n]); err != nil {
			return s.abandon(err)
		}
		if free, total := diskspace.Of(s.dir); free < min(total/8, spoolLeaves) {
			return s.abandon(syscall.ENOSPC)
		}
		size += int64(n)
		written.Write(buffer[:n])
		if err != nil {
			s.ended.Store(true)
			return io.MultiReader(readBack(f, size, written.Sum32()), failedReader{err})
		}
	}
	return io.MultiReader(readBack(f, size, written.Sum32()), s.in)
}

// readBack reads the start of a file, and fails at the end of that if it has another checksum.
// A file that was never synced can read as zeros, with no error, after its disk has failed to write.
func readBack(f *os.File, size int64, want uint32) io.Reader {
	got := crc32.NewIEEE()
	return io.MultiReader(io.TeeReader(io.NewSectionReader(f, 0, size), got), sumCheck{got, want})
}

// A sumCheck is an empty reader that fails unless a checksum is right.
type sumCheck struct {
	got  hash.Hash32
	want uint32
}

func (c sumCheck) Read([]byte) (int, error) {
	if c.got.Sum32() != c.want {
		return 0, errors.New("the disk failed to keep the input while this command waited for the home")
	}
	return 0, io.EOF
}

// abandon lets the writer finish, so that the home comes free and err is seen.
func (s *spool) abandon(err error) io.Reader {
	s.ended.Store(true) // it fails at once
	go io.Copy(io.Discard, s.in)
	return failedReader{fmt.Errorf("keeping the input while waiting for the home: %w", err)}
}

func (s *spool) Read(p []byte) (int, error) {
	s.wanted.Store(true)
	s.starting.Do(func() { s.rest = s.in })
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.rest.Read(p)
}

type failedReader struct{ err error }

func (r failedReader) Read([]byte) (int, error) { return 0, r.err }
