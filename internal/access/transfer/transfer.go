// Package transfer copies files and trees between a local disk and Forkguard,
// with their modes, modification times, symlinks and empty directories.
//
// A local disk is not taken on trust. It holds keys and mounts that a transfer must
// keep out of (private.go, mounts.go), its files change while they are read (steady.go),
// and it may lack modes, holes or the difference between "a" and "A" (place.go, names.go).
// Whatever goes wrong with one entry costs only that entry (walk.go).
// Only what differs is copied, and sync.go has the rules for that.
package transfer

import (
	"io"
	"io/fs"
)

const modeBits = fs.ModePerm | fs.ModeSetuid | fs.ModeSetgid | fs.ModeSticky

// An Observer follows a transfer. It is called from many goroutines.
type Observer interface {
	// Found adds to the bytes that have to be copied.
	Found(bytes int64)
	// Advanced reports any progress at all, and the bytes that it copied.
	Advanced(bytes int64)
	// Skipped reports an entry or an attribute that was left out.
	Skipped(reason error)
	// Local adds n to the number of calls that wait for the local disk, and so not for the servers.
	Local(n int)
}

// Options are what a transfer needs beside its two paths. The zero value will do.
type Options struct {
	Observer Observer
	// Umask applies, with this process's, to the folders that get makes on the way to its target.
	Umask fs.FileMode
	// Home is the absolute path by which this device finds its home. get replaces no symlink on it.
	Home string
	// Linking is told of each fetched symlink, which gets its name only if that succeeds.
	Linking func(target string, link fs.FileInfo) error
	// Growing lets put save the start of a file that is still growing. That suits a log, but may be half a download.
	Growing bool

	Sync
}

func (o Options) withDefaults() Options {
	if o.Observer == nil {
		o.Observer = unobserved{}
	}
	if o.Linking == nil {
		o.Linking = func(string, fs.FileInfo) error { return nil }
	}
	if o.Report == nil {
		o.Report = func(Change) {}
	}
	return o
}

type unobserved struct{}

func (unobserved) Found(int64)    {}
func (unobserved) Advanced(int64) {}
func (unobserved) Skipped(error)  {}
func (unobserved) Local(int)      {}

// onDisk runs work that asks no server.
func onDisk(o Observer, work func() error) error {
	o.Local(1)
	defer o.Local(-1)
	return work()
}

// fromDisk is onDisk for work with a result.
func fromDisk[T any](o Observer, work func() (T, error)) (T, error) {
	o.Local(1)
	defer o.Local(-1)
	return work()
}

// A meter is a writer that reports how much it is given.
type meter struct{ Observer }

func (m meter) Write(p []byte) (int, error) {
	m.Advanced(int64(len(p)))
	return len(p), nil
}

func (m meter) WriteHole(length int64) error {
	m.Advanced(length)
	return nil
}

// A localReader reads a local file for the client. It keeps the file's error, which the client
// would return as one of its own.
type localReader struct {
	in       io.Reader
	observer Observer
	err      error
}

func (r *localReader) Read(p []byte) (int, error) {
	n, err := fromDisk(r.observer, func() (int, error) { return r.in.Read(p) })
	if err != nil && err != io.EOF {
		r.err = err
	}
	return n, err
}
