package device

import (
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/demand"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

func TestAMissAfterAPauseListsNothingAhead(t *testing.T) {
	s := newTreeStage(t)
	s.locked(func(d *Device) {
		d.config.LeaseBytes = 0
		d.leaser.trimCache()
		earnAllAt := func(at time.Time) {
			d.leaser.ahead = demand.ReadAhead{}
			for range 100 {
				d.leaser.ahead.Earn(at)
			}
		}
		earnAllAt(time.Now().Add(-time.Second))
		query := &format.Query{Path: fx.Path("top/dir/file")}
		reading, more := d.leaser.lookUpLeased(query)
		if reading != nil || len(more) > 0 {
			t.Errorf("after a pause: the cache answered %v, and %d listings were added", reading, len(more))
		}
		earnAllAt(time.Now().Add(time.Hour))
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
	if busy := s.bob.leaser.ahead.LastBusy(); busy.Before(synced) {
		t.Errorf("%v of the wait count as a pause", synced.Sub(busy))
	}
}
