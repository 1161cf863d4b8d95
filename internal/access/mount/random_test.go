//go:build linux

package mount_test

import (
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"forkguard.dev/forkguard/internal/access/mount"
	"forkguard.dev/forkguard/internal/lab/seeded"
)

var (
	seeds = flag.Int("seeds", 1, "runs of the random test, for each mode")
	steps = flag.Int("steps", 600, "operations in each of them, or a quarter of that with -short")
)

// TestAgainstLocalDirectory does the same random things to the mount and to a
// local directory, as several users if it can, and compares every result. At
// the end another machine must see the same tree.
func TestAgainstLocalDirectory(t *testing.T) {
	cluster := startCluster(t)
	other := mountAs(t, cluster, "bob", mount.Options{})
	steps := *steps
	if testing.Short() {
		steps /= 4
	}
	defer syscall.Umask(syscall.Umask(0))
	variants := map[string]mount.Options{}
	for mode, options := range modes {
		variants[mode] = options
		if os.Geteuid() == 0 {
			options.AllowOther = true
			variants[mode+"-shared"] = options
		}
	}
	for mode, options := range variants {
		for seed := range seeded.Seeds(t, uint64(*seeds)) {
			t.Run(fmt.Sprint(mode, seed), func(t *testing.T) {
				name := fmt.Sprint(mode, seed)
				sides := []*side{
					{root: filepath.Join(publicDir(t), name)},
					{root: filepath.Join(mountAs(t, cluster, "alice", options), name)},
				}
				for _, s := range sides {
					check(t, os.Mkdir(s.root, 0o777))
					s.source.Seed(seed, uint64(mode[0]))
					s.Rand = rand.New(&s.source)
					defer s.closeAll()
				}
				var history []string
				for range steps {
					before := sides[0].source
					op, want, wantErr := sides[0].step(false)
					_, got, gotErr := sides[1].step(false)
					history = append(history, op+" = "+want)
					// A private mount does not check the way to the attributes of a directory that is open.
					unchecked := !options.AllowOther && errors.Is(wantErr, syscall.EACCES) && sides[0].namedAnOpenDir() && !changesNames(op)
					if got != want && errors.Is(wantErr, fs.ErrPermission) && (gotErr != nil || unchecked) {
						// Of a call that is wrong in two ways, POSIX lets either be
						// reported. Root is told of the other one, if there is one.
						sides[0].source = before
						_, want, _ = sides[0].step(true)
					}
					if got != want {
						t.Fatalf("%s\nbut the mount: %s", strings.Join(history[max(0, len(history)-60):], "\n"), got)
					}
				}
				check(t, errors.Join(sides[0].closeAll(), sides[1].closeAll(), fsync(sides[1].root)))
				if want, got := describeTree(sides[0].root), describeTree(filepath.Join(other, name)); got != want {
					t.Fatalf("another mount sees\n%s\nwant\n%s", got, want)
				}
			})
		}
	}
}

// TestDirectoryTimes checks what the random test leaves out, here and on another
// machine: a directory keeps the mtime that it is given until a name in it changes.
func TestDirectoryTimes(t *testing.T) {
	for mode, options := range modes {
		a, b := twoMounts(t, options, mount.Options{})
		dir, old := a+"/d", time.Unix(1e6, 5)
		check(t, os.Mkdir(dir, 0o755))
		for _, step := range []struct {
			script  string
			changes bool
		}{
			{"echo 1 >f", true}, {"echo 2 >>f", false}, {"chmod 600 f", false}, {"mv f g", true}, {"mkdir e", true},
			{"echo 3 >e/f", false}, {"mv e/f .", true}, {"mv f e", true}, {"ln -s g l", true}, {"rm g", true}, {"rm -r e", true},
		} {
			check(t, os.Chtimes(dir, old, old))
			run(t, dir, step.script)
			for _, root := range []string{a, b} {
				info, err := os.Stat(root + "/d")
				if check(t, errors.Join(err, fsync(a))); info.ModTime().Equal(old) == step.changes {
					t.Errorf("%s: after %q, %s has the mtime %v", mode, step.script, root, info.ModTime())
				}
			}
		}
	}
}

// A side is one of the two directories. Both draw the same random numbers.
type side struct {
	*rand.Rand
	source rand.PCG
	root   string
	files  [4]int // descriptors; 0 if closed
	said   []any  // the arguments of this step
	named  string // its last path, if it has one
}

func (s *side) namedAnOpenDir() bool {
	var named, open unix.Stat_t
	if unix.Stat(s.named, &named) != nil || named.Mode&unix.S_IFMT != unix.S_IFDIR {
		return false
	}
	for _, fd := range s.files {
		if fd != 0 && unix.Fstat(fd, &open) == nil && open.Ino == named.Ino {
			return true
		}
	}
	return false
}

func pick[T any](s *side, from ...T) T {
	choice := from[s.IntN(len(from))]
	s.said = append(s.said, choice)
	return choice
}

func (s *side) path() string {
	s.named = s.root + "/" + pick(s, "", "", "", "a/", "a/", "b/", "a/b/") + pick(s, "a", "b", "c", "d")
	return s.named
}

func (s *side) slot() *int { return &s.files[pick(s, 0, 1, 2, 3)] }

func (s *side) fd() int {
	if fd := *s.slot(); fd != 0 {
		return fd
	}
	return -1
}

// size is sometimes large enough for a draft on disk, or a file of many blocks.
func (s *side) size() int64 {
	return pick(s, s.Int64N(10), s.Int64N(10), s.Int64N(9000), s.Int64N(9000), s.Int64N(9000), s.Int64N(400_000), s.Int64N(12<<s.IntN(21)))
}

func (s *side) mode() uint32 {
	mode := pick[uint32](s, 0o777, 0o777, 0o777, 0o755, 0o666, 0o770, 0o700, 0o1777, 0o2777, 0o4777)
	if os.Geteuid() != 0 {
		mode |= 0o700 // or the tree could not be cleaned up
	}
	return mode
}

func (s *side) closeAll() (err error) {
	for i, fd := range s.files {
		if s.files[i] = 0; fd != 0 {
			err = errors.Join(err, unix.Close(fd))
		}
	}
	return err
}

// step does one operation, and describes it and its outcome.
func (s *side) step(asRoot bool) (call, outcome string, err error) {
	s.said = nil
	if os.Geteuid() == 0 {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		user := pick(s, 0, 0, 1000, 1001)
		if asRoot {
			user = 0
		}
		unix.Setfsgid(user)
		unix.Setfsuid(user)
		defer unix.Setfsgid(0)
		defer unix.Setfsuid(0)
	}
	s.named = ""
	op := operations[s.IntN(len(operations))]
	result, err := op.do(s)
	if pathErr, ok := errors.AsType[*fs.PathError](err); ok {
		err = pathErr.Err
	}
	if err != nil {
		result = err
	}
	return fmt.Sprint(op.name, s.said), fmt.Sprint(result), err
}

func openOne(s *side) (any, error) {
	slot, flags := s.slot(), pick(s, unix.O_RDONLY, unix.O_WRONLY, unix.O_RDWR, unix.O_RDWR)
	flags |= pick(s, 0, unix.O_CREAT, unix.O_CREAT, unix.O_CREAT|unix.O_EXCL) | pick(s, 0, 0, unix.O_TRUNC, unix.O_APPEND)
	if *slot != 0 {
		if err := unix.Close(*slot); err != nil {
			return nil, err
		}
	}
	fd, err := unix.Open(s.path(), flags, s.mode())
	*slot = max(fd, 0)
	return nil, err
}

func writeSome(s *side) (any, error) {
	data := make([]byte, s.size())
	rand.NewChaCha8([32]byte{byte(s.Int())}).Read(data)
	return unix.Pwrite(s.fd(), data, s.size())
}

var operations = []struct {
	name string
	do   func(*side) (any, error)
}{
	{"open", openOne}, {"open", openOne}, {"open", openOne},
	{"pwrite", writeSome}, {"pwrite", writeSome},
	{"pread", func(s *side) (any, error) {
		data := make([]byte, 1+s.size())
		n, err := unix.Pread(s.fd(), data, s.size())
		return digest(data[:max(n, 0)]), err
	}},
	{"readfile", func(s *side) (any, error) {
		data, err := os.ReadFile(s.path())
		return digest(data), err
	}},
	{"fsync", func(s *side) (any, error) { return nil, unix.Fsync(s.fd()) }},
	{"ftruncate", func(s *side) (any, error) { return nil, unix.Ftruncate(s.fd(), s.size()) }},
	{"truncate", func(s *side) (any, error) { return nil, unix.Truncate(s.path(), s.size()) }},
	{"fstat", func(s *side) (any, error) {
		var st unix.Stat_t
		err := unix.Fstat(s.fd(), &st)
		return describeStat(&st), err
	}},
	{"lstat", func(s *side) (any, error) { return describe(s.path()) }},
	{"access", func(s *side) (any, error) {
		return nil, unix.Faccessat2(unix.AT_FDCWD, s.path(), pick[uint32](s, unix.R_OK, unix.W_OK, unix.X_OK), unix.AT_EACCESS)
	}},
	{"readdir", func(s *side) (any, error) { return os.ReadDir(filepath.Dir(s.path())) }},
	{"mkdir", func(s *side) (any, error) { return nil, unix.Mkdir(s.path(), s.mode()) }},
	{"rmdir", func(s *side) (any, error) { return nil, unix.Rmdir(s.path()) }},
	{"unlink", func(s *side) (any, error) { return nil, unix.Unlink(s.path()) }},
	{"rename", func(s *side) (any, error) { return nil, unix.Rename(s.path(), s.path()) }},
	{"rename-noreplace", func(s *side) (any, error) {
		return nil, unix.Renameat2(unix.AT_FDCWD, s.path(), unix.AT_FDCWD, s.path(), unix.RENAME_NOREPLACE)
	}},
	{"link", func(s *side) (any, error) { return nil, unix.Link(s.path(), s.path()) }},
	{"link", func(s *side) (any, error) { return nil, unix.Link(s.path(), s.path()) }},
	{"symlink", func(s *side) (any, error) { return nil, unix.Symlink(pick(s, "a", "c", "b/d"), s.path()) }},
	{"chmod", func(s *side) (any, error) { return nil, unix.Chmod(s.path(), s.mode()) }},
	{"fchmod", func(s *side) (any, error) { return nil, unix.Fchmod(s.fd(), s.mode()) }},
	{"lchown", func(s *side) (any, error) {
		return nil, unix.Lchown(s.path(), pick(s, -1, 1000, 1001), pick(s, -1, 1000, 1001))
	}},
	{"utimes", func(s *side) (any, error) {
		when := unix.NsecToTimespec(s.Int64N(1e17))
		return nil, unix.UtimesNano(s.path(), pick(s, nil, []unix.Timespec{when, when}))
	}},
	{"setxattr", func(s *side) (any, error) {
		return nil, unix.Setxattr(s.path(), "user.x", []byte(pick(s, "", "one", "two")), pick(s, 0, unix.XATTR_CREATE, unix.XATTR_REPLACE))
	}},
	{"removexattr", func(s *side) (any, error) { return nil, unix.Removexattr(s.path(), "user.x") }},
}

func digest(data []byte) string { return fmt.Sprintf("%d bytes %.4x", len(data), sha256.Sum256(data)) }

func describeStat(st *unix.Stat_t) string {
	if st.Mode&unix.S_IFMT == unix.S_IFDIR {
		st.Size, st.Mtim = 0, unix.Timespec{} // a new file changes its directory only when it is saved: see TestDirectoryTimes
	}
	if st.Mtim.Sec > 1e8 { // it is from the clock, not from utimes
		st.Mtim = unix.Timespec{}
	}
	return fmt.Sprintf("mode %o size %d owner %d:%d links %d mtime %v", st.Mode, st.Size, st.Uid, st.Gid, st.Nlink, st.Mtim)
}

func describe(path string) (string, error) {
	var st unix.Stat_t
	if err := unix.Lstat(path, &st); err != nil {
		return "", err
	}
	target, _ := os.Readlink(path)
	xattr := make([]byte, 10)
	n, err := unix.Lgetxattr(path, "user.x", xattr)
	return fmt.Sprintf("%s target %q xattr %q %v", describeStat(&st), target, xattr[:max(n, 0)], err), nil
}

func describeTree(root string) string {
	var lines []string
	filepath.WalkDir(root, func(path string, d fs.DirEntry, walkErr error) error {
		text, err := describe(path)
		var data []byte
		if err == nil && d.Type().IsRegular() {
			data, err = os.ReadFile(path)
		}
		lines = append(lines, fmt.Sprint(path[len(root):], " ", text, " ", digest(data), " ", err, walkErr))
		return nil
	})
	slices.Sort(lines)
	return strings.Join(lines, "\n")
}

// changesNames reports whether a step, as its history describes it, makes, moves or removes a name.
func changesNames(op string) bool {
	name, _, _ := strings.Cut(op, "[")
	return slices.Contains([]string{"mkdir", "rmdir", "unlink", "rename", "rename-noreplace", "link", "symlink"}, name)
}
