//go:build linux

package writeback

import (
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
)

func TestTheQueueHoldsOnlyWhatItCanSaveInHalfATerm(t *testing.T) {
	for roundTrip := time.Millisecond; roundTrip < 5*time.Second; roundTrip += roundTrip / 4 {
		var s linkSpeed
		for range s.recent {
			s.noteUpdate(roundTrip)
		}
		s.noteUpdate(time.Minute)
		updates := 1 + (s.mostChanges()+maxBatch-1)/maxBatch
		if s.mostChanges() > 0 && time.Duration(updates)*roundTrip > drainTime || roundTrip < drainTime/3 && s.mostChanges() < maxQueued {
			t.Errorf("%d changes are deferred %v from the servers", s.mostChanges(), roundTrip)
		}
	}
}

func (b queueBench) offerMkdir(at string) bool {
	b.own()
	return b.queue.Offer(b.Context(), NewTicket(ActionMkdir, at, client.Mkdir(at, client.Attr{})), func() []Effect { return []Effect{{Path: at}} })
}

func TestNothingIsDeferredOverALinkThatIsTooSlow(t *testing.T) {
	b := newQueueBench(t)
	for range b.queue.speed.recent {
		b.queue.speed.noteUpdate(drainTime)
	}
	if b.offerMkdir("/d/e") {
		t.Error("a change was deferred")
	}
}

func TestNothingIsDeferredBehindAnUpdateOfAProtectedDirectory(t *testing.T) {
	b := newQueueBench(t)
	_, err := b.alice.Apply(t.Context(), client.Mkdir("/keys", client.Attr{}))
	b.check(err)
	b.check(b.alice.SetRule(t.Context(), client.Rule{Path: "/keys", Writers: []string{client.Everyone}, Protected: true}))
	done, err := b.queue.BeforeUpdate(t.Context(), []string{"/keys/f"})
	b.check(err)
	defer done()
	if b.offerMkdir("/d/e") {
		t.Error("a change was deferred")
	}
}
