package device

import (
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

func TestOnlyARunOfReadsEarnsListingAhead(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		answerTakes, pause time.Duration
		want               bool
	}{
		"a walk":                         {answerTakes: ms, want: true},
		"a walk far from the servers":    {answerTakes: 200 * ms, want: true},
		"a walk with work between reads": {answerTakes: ms, pause: 2 * ms, want: true},
		"a read now and then":            {answerTakes: ms, pause: 30 * ms},
		"a read a day":                   {answerTakes: ms, pause: 24 * time.Hour},
	} {
		var credit readAheadCredit
		now := time.Now()
		for range 40 {
			credit.earn(now)
			now = now.Add(c.answerTakes)
			credit.markBusy(now)
			now = now.Add(c.pause)
		}
		if credit.allows() != c.want {
			t.Errorf("%s: the credit is %d", name, credit.entries)
		}
	}
}

func TestAMissAfterAPauseListsNothingAhead(t *testing.T) {
	s := newTreeStage(t)
	s.locked(func(d *Device) {
		d.config.LeaseBytes = 0
		d.leaser.trimCache()
		d.leaser.ahead.entries = maxAheadCredit
		d.leaser.ahead.busy.Store(new(time.Now().Add(-time.Second)))
		query := &format.Query{Path: fx.Path("top/dir/file")}
		reading, more := d.leaser.lookUpLeased(query)
		if reading != nil || len(more) > 0 {
			t.Errorf("after a pause: the cache answered %v, and %d listings were added", reading, len(more))
		}
		d.leaser.ahead.entries = maxAheadCredit
		d.leaser.ahead.markBusy(time.Now().Add(time.Hour))
		_, more = d.leaser.lookUpLeased(query)
		if len(more) == 0 {
			t.Error("in a run of reads, nothing was listed ahead")
		}
	})
}

// On a slow disk, each read would otherwise lose more credit than it earns.
func TestWaitingForTheDiskIsNoPause(t *testing.T) {
	s := newStage(t)
	stalled, resume := s.stallDisk()
	var synced time.Time
	go func() {
		defer resume()
		for !stalled() && s.ctx.Err() == nil {
			time.Sleep(time.Millisecond)
		}
		synced = time.Now()
	}()
	fx.Must(s.read(s.ctx, leasedStat("")))
	if busy := *s.bob.leaser.ahead.busy.Load(); busy.Before(synced) {
		t.Errorf("%v of the wait count as a pause", synced.Sub(busy))
	}
}
