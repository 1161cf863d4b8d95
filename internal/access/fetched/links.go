// Package fetched records the local symlinks that a device has fetched, so that no later command follows one.
package fetched

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"

	"forkguard.dev/forkguard/internal/sys/durable"
	"forkguard.dev/forkguard/internal/sys/fileid"
)

const linksFile = "fetched-links"

// Links are the local symlinks that this device has fetched.
// A colleague has chosen where they lead, and nothing on the disk tells them from
// the user's own. Each is known by its target and its time, which it keeps when it is moved.
//
// A fetched link gets a slightly other time than the link that it is a copy of. An older
// record also has "own" lines, for the user's links whose copies were given the same time.
type Links struct {
	home string

	mu    sync.Mutex
	known map[string]bool // nil until the file has been read
}

// In returns a home's record of them. It needs no lock on the home.
func In(home string) *Links { return &Links{home: home} }

// identify returns what the record knows a symlink by.
func identify(target string, link fs.FileInfo) string {
	sum := sha256.Sum256(fmt.Appendf(nil, "%d %s", link.ModTime().UnixNano(), target))
	return fmt.Sprintf("%x", sum[:16])
}

// identifyOwn returns what the record knows the user's own symlink by: its id, and its
// inode and time of change, which no fetched link can be given.
func identifyOwn(link fs.FileInfo, id string) string {
	stat := fileid.StatOf(link)
	return fmt.Sprintf("own:%x:%x:%s", stat.Inode, stat.ChangeTime, id)
}

// has reads the file if it has not done so yet. l.mu is held.
func (l *Links) has(id string) (bool, error) {
	if l.known != nil {
		return l.known[id], nil
	}
	data, err := os.ReadFile(filepath.Join(l.home, linksFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	l.known = map[string]bool{}
	for line := range strings.FieldsSeq(string(data)) {
		lineID := line[strings.LastIndex(line, ":")+1:]
		if !l.known[lineID] { // a link that was put after such a one was fetched may be that one
			l.known[line] = true
		}
	}
	return l.known[id], nil
}

// isFetched reports whether a symlink may be one of them. l.mu is held.
func (l *Links) isFetched(target string, link fs.FileInfo) (bool, error) {
	id := identify(target, link)
	fetched, err := l.has(id)
	if !fetched {
		return false, err
	}
	return !l.known[identifyOwn(link, id)], nil
}

// Add records a symlink, durably. Call it before the link gets its name.
func (l *Links) Add(target string, link fs.FileInfo) error {
	id := identify(target, link)
	l.mu.Lock()
	known, err := l.has(id)
	l.mu.Unlock()
	if known || err != nil {
		return err
	}
	f, err := os.OpenFile(filepath.Join(l.home, linksFile), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	_, err = f.WriteString("\n" + id) // the line before may be torn
	return errors.Join(err, f.Sync(), f.Close(), durable.SyncDir(l.home))
}

// maxLinks is more symlinks than any kernel follows for one path.
const maxLinks = 255

// Check fails if an absolute path leads through one of them, or ends in one.
func (l *Links) Check(path string) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	at, rest := cutRoot(path) // at holds no symlink
	for links := 0; rest != ""; {
		var name string
		name, rest, _ = strings.Cut(rest, "/")
		next := filepath.Join(at, name)
		info, err := os.Lstat(next)
		if errors.Is(err, syscall.ENAMETOOLONG) { // the kernel could still get there, by way of the symlinks
			return &fs.PathError{Op: "open", Path: path, Err: syscall.ENAMETOOLONG}
		}
		if err != nil || info.Mode().Type() != fs.ModeSymlink {
			at = next // one that is missing may be made, and left again by ".."
			continue
		}
		target, err := os.Readlink(next)
		if err != nil {
			return err
		}
		fetched, err := l.isFetched(target, info)
		if err != nil {
			return err
		}
		if fetched {
			return fmt.Errorf("%s is a symlink that an earlier get made, or has the target and time of one, so a colleague may have chosen where it leads: "+
				"name that place yourself, or make the link anew if it is your own", next)
		}
		links++
		if links > maxLinks {
			return &fs.PathError{Op: "open", Path: path, Err: syscall.ELOOP}
		}
		if filepath.IsAbs(target) {
			at, target = cutRoot(target)
		}
		rest = filepath.ToSlash(target) + "/" + rest
	}
	return nil
}

// cutRoot returns the root of an absolute path's disk, and the rest with slashes.
func cutRoot(path string) (root, rest string) {
	volume := filepath.VolumeName(path)
	return volume + string(filepath.Separator), filepath.ToSlash(path[len(volume):])
}
