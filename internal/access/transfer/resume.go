package transfer

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/sys/filelock"
)

// leastResumed is the size from which a file is written so that a later get can go on with it.
const leastResumed = 16 << 20

// A partial is a file that is being fetched. A large one has a name that tells which file it is to become,
// and is locked. So one with such a name and no lock was left by a get that has ended.
type partial struct {
	*os.File
	name        string
	isResumable bool
	isLeftover  bool
}

// resumablePrefix is followed by random letters, so that nobody can plant a file where one is about to be made.
func resumablePrefix(name string) string {
	sum := sha256.Sum256([]byte(filepath.Base(name)))
	return fmt.Sprintf("%s%x-", partialPrefix, sum[:8])
}

// openPartial returns a file in which to fetch what is to be at name: at temp, or else beside it.
func (t *target) openPartial(temp, name string, info *client.Info) (*partial, error) {
	create := func(at string) (*os.File, error) {
		return t.root.OpenFile(at, os.O_RDWR|os.O_CREATE|os.O_EXCL, whileWriting(info.Mode))
	}
	if t.resumes && info.Size >= leastResumed {
		prefix := filepath.Join(filepath.Dir(temp), resumablePrefix(name))
		for _, left := range t.leftoversIn(filepath.Dir(temp)) {
			if !strings.HasPrefix(left, prefix) {
				continue
			}
			if file := t.adopt(left, info.Mode); file != nil {
				return &partial{file, left, true, true}, nil
			}
		}
		at := prefix + rand.Text()
		if file, err := create(at); err == nil {
			if filelock.Try(file) == nil {
				return &partial{file, at, true, false}, nil
			}
			file.Close()
			t.root.Remove(at)
		}
	}
	file, err := create(temp)
	return &partial{File: file, name: temp}, err
}

// leftoversIn lists a folder once. It returns paths from the root.
func (t *target) leftoversIn(dir string) []string {
	list, _ := t.leftovers.LoadOrStore(dir, sync.OnceValue(func() []string {
		folder, err := t.root.OpenFile(dir, os.O_RDONLY|onlyDir, 0)
		if err != nil {
			return nil
		}
		defer folder.Close()
		names, _ := folder.Readdirnames(0)
		var paths []string
		for _, name := range slices.DeleteFunc(names, func(name string) bool { return !IsPartial(name) }) {
			paths = append(paths, filepath.Join(dir, name))
		}
		return paths
	}))
	return list.(func() []string)()
}

// adopt opens and locks a leftover, if no other account can have changed or opened it that could not a new file. Otherwise it returns nil.
func (t *target) adopt(left string, mode fs.FileMode) *os.File {
	old, err := t.root.Lstat(left)
	if err != nil || !old.Mode().IsRegular() {
		return nil
	}
	file, err := t.root.OpenFile(left, os.O_RDWR, 0)
	if err != nil {
		return nil
	}
	if !isOnlyOurs(file, old, whileWriting(mode)) {
		file.Close()
		return nil
	}
	locked := filelock.Try(file)
	opened, err := file.Stat()
	named, gone := t.root.Lstat(left) // Its writer may have just finished.
	if cmp.Or(locked, err, gone) != nil || !os.SameFile(opened, old) || !os.SameFile(named, old) {
		file.Close()
		return nil
	}
	return file
}

// keepSharedStart cuts a leftover down to the bytes that are right, and returns how many those are.
func (t *target) keepSharedStart(ctx context.Context, p *partial, f *client.File) (int64, error) {
	info, err := fromDisk(t.Observer, p.Stat)
	if err != nil {
		return 0, err
	}
	left := &sparseFile{file: p.File, size: info.Size()}
	in := newSource(left, left, t.Observer)
	length, err := f.SharedStart(ctx, in)
	if err := cmp.Or(in.err, err); err != nil {
		return 0, err
	}
	t.Observer.Found(left.offset - length) // they are fetched after all
	return length, onDisk(t.Observer, func() error { return p.Truncate(length) })
}

// isWorthKeeping reports whether a partial is left for the next get, after an error with so many bytes written.
func (p *partial) isWorthKeeping(ctx context.Context, err error, written int64) bool {
	isInterrupted := ctx.Err() != nil || errors.Is(err, client.ErrNoAnswer)
	return p.isResumable && isInterrupted && (p.isLeftover || written >= leastResumed/2)
}
