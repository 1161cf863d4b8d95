package ledger_test

import (
	"bytes"
	"log/slog"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/skip"
	"forkguard.dev/forkguard/internal/server/ledger"
	"forkguard.dev/forkguard/internal/server/ledger/store"
)

// A tightDisk cuts the first write to each file short, unless it is roomy.
type tightDisk struct {
	vfs.FS
	roomy atomic.Bool
	cut   atomic.Int32
}

type tightFile struct {
	vfs.File
	disk *tightDisk
	cut  bool
}

func (d *tightDisk) Create(name string, c vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := d.FS.Create(name, c)
	return &tightFile{File: f, disk: d}, err
}

func (f *tightFile) Write(p []byte) (int, error) {
	if f.cut || f.disk.roomy.Load() || f.disk.cut.Add(1) > 2 {
		return f.File.Write(p)
	}
	f.cut = true
	n, _ := f.File.Write(p[:len(p)/2])
	return n, syscall.ENOSPC
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(p []byte) (int, error) { return f(p) }

func TestWritesThatFindNoRoomWaitForIt(t *testing.T) {
	skip.Slow(t)
	s := newStory(t)
	for range 5 {
		s.Order(nil)
	}
	var snapshot bytes.Buffer
	if s.Saver.Checkpoint(nothing) != nil || s.Store.Snapshot(&snapshot) != nil {
		t.Fatal("no snapshot")
	}
	disk := &tightDisk{FS: vfs.NewMem()}
	o := store.Options{Dir: "/l", FS: disk, Logger: slog.New(slog.DiscardHandler), Closing: t.Context().Done()}
	var waits atomic.Int32
	o.OnDiskFull = func() { waits.Add(1) }
	// The disk fills once the ledger is open: under its log, and then under a table.
	disk.roomy.Store(true)
	err := store.Receive(o, readerFunc(func(p []byte) (int, error) { disk.roomy.Store(false); return snapshot.Read(p) }))
	if err != nil || disk.cut.Load() < 2 {
		t.Fatalf("%v, after %d short writes", err, disk.cut.Load())
	}
	if waits.Load() != 2 {
		t.Errorf("%d of the 2 waits were reported", waits.Load())
	}
	l := fx.Must(ledger.Open(o, &team.Genesis))
	defer l.Close()
	if l.History.Tip().Header != s.History.Tip().Header {
		t.Errorf("it has %d epochs, not %d", l.History.Tip().Size(), s.Size())
	}
}
