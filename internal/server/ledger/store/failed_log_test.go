package store

import (
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// A logless disk creates no log once the ledger has opened.
type logless struct {
	vfs.FS
	opened *atomic.Bool
}

func (l logless) Create(name string, c vfs.DiskWriteCategory) (vfs.File, error) {
	if l.opened.Load() && strings.HasSuffix(name, ".log") {
		return nil, syscall.EIO
	}
	return l.FS.Create(name, c)
}

// Pebble panics, and names no error, if it cannot create its next log.
func TestALogThatCannotBeCreatedStopsTheNodeInWords(t *testing.T) {
	wantStopInWords(t, syscall.EIO, func(opened *atomic.Bool) vfs.FS { return logless{vfs.NewMem(), opened} })
}

// It does the same if it cannot sync the log that it leaves.
func TestALogThatCannotBeSyncedStopsTheNodeInWords(t *testing.T) {
	wantStopInWords(t, syscall.EIO, func(opened *atomic.Bool) vfs.FS {
		return errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			isSync := op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData
			if opened.Load() && isSync && strings.HasSuffix(op.Path, ".log") {
				return syscall.EIO
			}
			return nil
		}))
	})
}

// It does the same if it cannot learn the size of a log that it reuses.
func TestALogWhoseFstatFailsStopsTheNodeInWords(t *testing.T) {
	wantStopInWords(t, syscall.EIO, func(*atomic.Bool) vfs.FS { return sizeless{vfs.NewMem()} })
}

type sizeless struct{ vfs.FS }

func (s sizeless) ReuseForWrite(old, name string, c vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := s.FS.ReuseForWrite(old, name, c)
	return sizelessFile{f}, err
}

type sizelessFile struct{ vfs.File }

func (sizelessFile) Stat() (vfs.FileInfo, error) { return nil, syscall.EIO }

// It does the same if it cannot sync the folder of its next log.
func TestAFolderThatCannotBeSyncedStopsTheNodeInWords(t *testing.T) {
	wantStopInWords(t, syscall.EIO, unsyncableFolder(syscall.EIO))
}

func TestAFolderWhoseSyncFindsNoRoomStopsTheNodeInWords(t *testing.T) {
	wantStopInWords(t, syscall.ENOSPC, unsyncableFolder(syscall.ENOSPC))
}

func unsyncableFolder(failure error) func(opened *atomic.Bool) vfs.FS {
	return func(opened *atomic.Bool) vfs.FS {
		return errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if opened.Load() && op.Kind == errorfs.OpFileSync && op.Path == "ledger" {
				return failure
			}
			return nil
		}))
	}
}

// wantStopInWords has a child process change logs on a faulty disk.
func wantStopInWords(t *testing.T, failure error, faulty func(opened *atomic.Bool) vfs.FS) {
	const inChild = "FORKGUARD_TEST_FAILED_LOG"
	if os.Getenv(inChild) != "" {
		disk := new(retryingFS)
		disk.FS = faulty(&disk.mayWait)
		db, err := pebble.Open("ledger", &pebble.Options{FS: disk})
		if err != nil {
			t.Fatal(err)
		}
		disk.mayWait.Store(true)
		for range 100 { // so that logs are reused too
			db.Set([]byte("key"), nil, pebble.NoSync)
			db.Flush()
		}
		return
	}
	child := exec.Command(os.Args[0], "-test.run", "^"+t.Name()+"$")
	child.Env = append(os.Environ(), inChild+"=1")
	said, err := child.CombinedOutput()
	if err == nil || !strings.Contains(string(said), "the ledger cannot be written: "+failure.Error()) {
		t.Errorf("it ended with %v, and said %q", err, said)
	}
}
