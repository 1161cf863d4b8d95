package device

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"forkguard.dev/forkguard/internal/lab/fixture"
)

// A backup reads the padding of a journal in use, pauses, and then reads records that were synced over and beyond that.
func TestACopyThatTheJournalOvertookOpensAsAnOlderOne(t *testing.T) {
	home := t.TempDir()
	data, ends := signInto(t, home, 4, 4, nil)
	backup := t.TempDir()
	fixture.Must(0, os.CopyFS(backup, os.DirFS(home)))
	open := func(dir string) (unsettled int, err error) {
		fixture.Must(0, os.WriteFile(filepath.Join(dir, journalFile), data, 0o600))
		_, _, requests, err := openJournal(dir)
		return len(requests), err
	}
	data[ends[2]-1] ^= 1
	if _, err := open(backup); !errors.Is(err, ErrDamaged) {
		t.Error("a copy with a flipped bit gives:", err)
	}
	clear(data[ends[1]:ends[2]])
	if unsettled, err := open(backup); unsettled != 2 || err != nil {
		t.Errorf("the copy has %d structures: %v", unsettled, err)
	}
	if _, err := open(home); !errors.Is(err, ErrDamaged) {
		t.Error("the same hole in the original gives:", err)
	}
}
