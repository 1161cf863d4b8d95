package wal

import (
	"os"
	"slices"
	"syscall"
	"testing"

	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

// A forgetfulDisk is what lies below Linux's cache: a sync that fails marks its pages as written all the same.
// The real files stand for the cache.
type forgetfulDisk struct {
	stored map[string][]byte
	dirty  []func()
	fails  bool
}

func (d *forgetfulDisk) write(f *os.File, data []byte, at int64) (int, error) {
	data = slices.Clone(data)
	d.dirty = append(d.dirty, func() {
		stored := d.stored[f.Name()]
		stored = append(stored, make([]byte, max(0, int(at)+len(data)-len(stored)))...)
		copy(stored[at:], data)
		d.stored[f.Name()] = stored
	})
	return f.WriteAt(data, at)
}

func (d *forgetfulDisk) sync(*os.File) error {
	dirty := d.dirty
	d.dirty = nil
	if d.fails {
		return syscall.EIO
	}
	for _, store := range dirty {
		store()
	}
	return nil
}

// open returns the log, and its records.
func (d *forgetfulDisk) open(dir string) (l *Log, bodies []string) {
	l = fx.Must((&Log{dir: dir, write: d.write, sync: d.sync}).open(func(body []byte) (uint64, error) {
		bodies = append(bodies, string(body))
		return 0, nil
	}))
	return l, bodies
}

// The process restarts after the failure, and counts on what it reads. Then the power fails.
func TestWhatIsReadAfterAFailedSyncIsOnTheDisk(t *testing.T) {
	dir := t.TempDir()
	disk := &forgetfulDisk{stored: map[string][]byte{}}
	l, _ := disk.open(dir)
	l.spare = make(chan error) // so that it stays in one segment
	fx.Must(0, l.Append([]byte("synced"), 0, true))
	fx.Must(0, l.Append([]byte("written"), 0, false))
	disk.fails = true
	if l.Append([]byte("failed"), 0, true) == nil {
		t.Fatal("the failure was not reported")
	}
	l.file.Close()
	disk.fails = false

	_, read := disk.open(dir)
	for name, data := range disk.stored {
		fx.Must(0, os.WriteFile(name, data, 0o600))
	}
	if _, kept := disk.open(dir); len(read) != 3 || !slices.Equal(kept, read) {
		t.Errorf("it read %q, but the disk has %q", read, kept)
	}
}

// A zeroed segment becomes ready between a failed sync and the next try.
func TestARecordThatIsTriedAgainIsThereOnce(t *testing.T) {
	dir := t.TempDir()
	disk := &forgetfulDisk{stored: map[string][]byte{}, fails: true}
	l, _ := disk.open(dir)
	if l.Append([]byte("first"), 0, true) == nil {
		t.Fatal("the failure was not reported")
	}
	disk.fails = false
	l.spare = make(chan error, 1)
	l.spare <- nil
	fx.Must(0, l.Append([]byte("first"), 0, true))
	fx.Must(0, l.Append([]byte("second"), 0, true))
	fx.Must(0, l.Close())
	if l, read := disk.open(dir); l.Damaged() || !slices.Equal(read, []string{"first", "second"}) {
		t.Errorf("it read %q, and damaged is %v", read, l.Damaged())
	}
}
