package device

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

func TestPaddingThatDidNotFitIsNoRoomForAnOutcome(t *testing.T) {
	full, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
	if err != nil {
		t.Skip(err)
	}
	defer full.Close()
	j := &journal{file: full, size: outcomeRoom}
	j.pad()
	if err := j.reserveOutcome(100); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("on a full disk, reserving gave %v", err)
	}
}

func TestAJournalThatFillsQuicklyGetsMoreRoom(t *testing.T) {
	const roomy = 1 << 40
	for name, c := range map[string]struct {
		added  int
		lasted time.Duration
		free   int64
		want   int
	}{
		"a quiet device":           {journalSlack, time.Hour, roomy, journalSlack},
		"a busy one":               {journalSlack, fileLasts / 4, roomy, 4 * journalSlack},
		"a flood":                  {journalSlack, 0, roomy, maxSlack},
		"a disk that is filling":   {journalSlack, 0, 2 * freeParts * journalSlack, 2 * journalSlack},
		"a disk that does not say": {journalSlack, 0, 0, journalSlack},
	} {
		if got := nextSlack(c.added, c.lasted, c.free); got != c.want {
			t.Errorf("for %s, the slack is %d, want %d", name, got, c.want)
		}
	}
}

func TestABusyRunLeavesAShortJournal(t *testing.T) {
	s := newStage(t)
	update := s.submit(fx.Write("f", 1))
	size := func() int64 { return fx.Must(os.Stat(filepath.Join(s.bob.config.Dir, journalFile))).Size() }
	s.locked(func(d *Device) {
		d.journal.slack = maxSlack
		for marker := d.journal.marker; d.journal.size < 2*journalSlack; {
			if fx.Must(0, d.writeJournal(journalEntry{})); !bytes.Equal(d.journal.marker, marker) {
				t.Fatal("the file was replaced within its slack")
			}
		}
	})
	s.restart()
	if _, err := update.Wait(s.ended()); !errors.Is(err, ErrMayApply) || len(s.pending()) != 1 || size() > journalSlack {
		t.Errorf("the update gave %v, and %d are pending in %d bytes", err, len(s.pending()), size())
	}
}
