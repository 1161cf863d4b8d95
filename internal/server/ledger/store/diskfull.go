package store

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	retryEvery   = 100 * time.Millisecond // how often a write that waits tries again
	tableBackoff = time.Second            // how long after that no table is begun
)

// retryingFS hides a full disk from Pebble, which cannot survive a failed
// write to its log or its manifest. Such a write waits for room.
type retryingFS struct {
	vfs.FS
	logger        *slog.Logger
	closing       <-chan struct{}
	onFull        func()       // or nil
	mayWaitToOpen func() bool  // or nil
	mayWait       atomic.Bool  // the ledger is open, and closing is set
	full          atomic.Int64 // when a write last found no room, in Unix nanoseconds
}

// walCategory is how Pebble marks its write-ahead log.
const walCategory vfs.DiskWriteCategory = "pebble-wal"

func isDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// abort is for when Pebble can neither go on nor be told so. To the files it is
// the same as a crash.
func abort(why any) {
	fmt.Fprintf(os.Stderr, "forkguard: stopping, as the ledger cannot be written: %v\nNothing that was saved is lost. See to the disk, and start again.\n", why)
	os.Exit(1)
}

func (d *retryingFS) recentlyFull() bool {
	return time.Since(time.Unix(0, d.full.Load())) < tableBackoff
}

// pause follows a write that found no room.
func (d *retryingFS) pause(err error) {
	if !d.mayWait.Load() && (d.mayWaitToOpen == nil || !d.mayWaitToOpen()) {
		abort(err)
	}
	if !d.recentlyFull() {
		d.logger.Error("the disk is full; the ledger waits for room", "error", err)
	}
	d.full.Store(time.Now().UnixNano())
	if d.onFull != nil {
		d.onFull()
	}
	select {
	case <-time.After(retryEvery):
	case <-d.closing:
		abort(err)
	}
}

func (d *retryingFS) retry(try func() error) error {
	err := try()
	for ; isDiskFull(err); err = try() {
		d.pause(err)
	}
	return err
}

func (d *retryingFS) open(name string, category vfs.DiskWriteCategory, open func() (vfs.File, error)) (f vfs.File, err error) {
	table := strings.HasSuffix(name, ".sst")
	if table && d.recentlyFull() { // Pebble would try again without a break
		time.Sleep(tableBackoff)
	}
	if err := d.retry(func() error { f, err = open(); return err }); err != nil {
		if d.mayWait.Load() && category == walCategory { // Pebble would panic, and not say why
			abort(err)
		}
		return nil, err
	}
	return &retryingFile{File: f, disk: d, table: table, log: category == walCategory}, nil
}

func (d *retryingFS) Create(name string, c vfs.DiskWriteCategory) (vfs.File, error) {
	return d.open(name, c, func() (vfs.File, error) { return d.FS.Create(name, c) })
}

func (d *retryingFS) ReuseForWrite(old, name string, c vfs.DiskWriteCategory) (vfs.File, error) {
	return d.open(name, c, func() (vfs.File, error) { return d.FS.ReuseForWrite(old, name, c) })
}

func (d *retryingFS) Rename(old, name string) error {
	return d.retry(func() error { return d.FS.Rename(old, name) })
}

func (d *retryingFS) OpenDir(name string) (vfs.File, error) {
	f, err := d.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return &patientFolder{f, d}, nil
}

type patientFolder struct {
	vfs.File
	disk *retryingFS
}

// Sync ends the process if the disk fails, for the reason that patientFile.checked gives.
func (f *patientFolder) Sync() error {
	err := f.File.Sync()
	if err != nil && f.disk.mayWait.Load() {
		abort(err)
	}
	return err
}

type retryingFile struct {
	vfs.File
	disk  *retryingFS
	table bool
	log   bool // the write-ahead log
}

// checked ends the process if the log has failed. Pebble may be changing logs, and would then panic and not say why.
func (f *retryingFile) checked(err error) error {
	if err != nil && f.log && f.disk.mayWait.Load() {
		abort(err)
	}
	return err
}

func (f *retryingFile) Sync() error { return f.checked(f.File.Sync()) }

func (f *retryingFile) SyncData() error { return f.checked(f.File.SyncData()) }

func (f *retryingFile) Close() error { return f.checked(f.File.Close()) }

func (f *retryingFile) Stat() (vfs.FileInfo, error) {
	info, err := f.File.Stat()
	return info, f.checked(err)
}

func (f *retryingFile) SyncTo(length int64) (fullSync bool, err error) {
	fullSync, err = f.File.SyncTo(length)
	return fullSync, f.checked(err)
}

func (f *retryingFile) Write(p []byte) (done int, err error) {
	for {
		n, err := f.File.Write(p[done:])
		if done += n; !isDiskFull(err) {
			return done, f.checked(err)
		}
		// Pebble does survive a failed table, and deletes it. If that waited, it
		// would keep the last of the room from the Raft log.
		if f.disk.pause(err); f.table {
			return done, err
		}
	}
}

// Preallocate does nothing. Pebble would set 35 MB aside for each of its logs, even out of the disk's reserve.
func (f *retryingFile) Preallocate(offset, length int64) error { return nil }
