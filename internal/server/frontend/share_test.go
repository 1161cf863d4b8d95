package frontend

import (
	"testing"
	"testing/synctest"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/server/fair"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
)

// entryOf returns the epochs of an entry with one structure of a device's.
func (f *Frontend) entryOf(device format.DeviceID, bytes, cost int, took time.Duration) []*epoch.Epoch {
	counted := []format.Counted{{Structure: format.Structure{Device: device}}}
	return []*epoch.Epoch{{State: f.tip.State, Counted: counted, Bytes: []int{bytes}, Costs: []int{cost}, Took: took}}
}

func (s *session) mustWait() bool { return s.frontend.shares.InDebt(s.sender(false), time.Now()) }

func TestAUserWhoKeepsTheNodeBusyWaitsExceptToSeal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const device = 1
		f, user := bareFront(), team.Policy.Devices[device].User
		busy, other := f.sessionOf(user), f.sessionOf(user+1)
		busy.saves = []*save{saveOf(busy, format.OpSeal, 1), saveOf(busy, format.OpUpdate, 1)}
		other.saves = []*save{saveOf(other, format.OpUpdate, 1)}
		check := func(when string, want int) {
			t.Helper()
			busy.release()
			other.release()
			if len(f.sequencer.saves) != want {
				t.Fatalf("%s, %d saves are with the proposer", when, len(f.sequencer.saves))
			}
		}
		check("at first", 3)
		f.charge(f.entryOf(device, 1<<10, 16<<20, time.Hour), time.Now())
		f.sequencer.requeue()
		check("after a costly epoch", 2)
		time.Sleep(time.Second)
		check("once that is paid for", 3)
	})
}

// A leak would leave the user less room for good.
func TestEveryWayOutOfTheProposerReturnsTheDeposit(t *testing.T) {
	for name, leave := range map[string]func(*session){
		"applied":   func(s *session) { s.noteCounter(1, time.Now()) },
		"withdrawn": func(s *session) { s.saves[0].withdraw() },
		"closed":    (*session).unregister,
	} {
		f := bareFront()
		f.vouchers.due = 1
		f.sessions = map[format.DeviceID][]*session{}
		f.waiting = map[*session]struct{}{}
		bulk, sibling := f.sessionOf(1), f.sessionOf(1)
		bulk.saves = []*save{saveOf(bulk, format.OpUpdate, 1)}
		bulk.saves[0].demand.Bytes = 16 << 20
		bulk.release()
		sibling.saves = []*save{saveOf(sibling, format.OpUpdate, 1)}
		if sibling.release(); !sibling.throttled {
			t.Fatal("a user may have any amount on its way")
		}
		bulk.throttled = true
		leave(bulk)
		if sibling.release(); !sibling.saves[0].released {
			t.Errorf("a save that was %s still takes room", name)
		}
	}
}

func TestAUserWhoAddsTooMuchToTheHistoryWaits(t *testing.T) {
	const device = 1
	user := team.Policy.Devices[device].User
	for _, c := range []struct {
		name        string
		bytes, cost int
		catchingUp  bool
		waits       bool
	}{
		{name: "100,000 small files", bytes: 45 << 20, cost: 400 << 20},
		{name: "large witnesses", bytes: 128 << 20, cost: 128 << 20, waits: true},
		{name: "much work", bytes: 1 << 20, cost: 1 << 30, waits: true},
		{name: "old epochs", bytes: 1 << 30, cost: 1 << 30, catchingUp: true},
	} {
		f := bareFront()
		now := time.Now()
		f.isCurrent.Store(!c.catchingUp)
		for range 100 {
			f.charge(f.entryOf(device, c.bytes/100, c.cost/100, 0), now)
		}
		s := f.sessionOf(user)
		s.saves = []*save{saveOf(s, format.OpSeal, 1), saveOf(s, format.OpUpdate, 1)}
		s.release()
		if !s.saves[0].released || s.saves[1].released == c.waits {
			t.Errorf("after %s, the seal goes: %v, the update goes: %v", c.name, s.saves[0].released, s.saves[1].released)
		}
		if f.sessionOf(user + 1).mustWait() {
			t.Errorf("after %s, another user waits", c.name)
		}
	}
}

func TestAFloodOfSealsWaitsForTheRation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const device, aSecondsWorth = 1, 50
		f, user := bareFront(), team.Policy.Devices[device].User
		flooder := f.sessionOf(user)
		f.charge(f.entryOf(device, 1<<30, 0, 0), time.Now())
		passed := 0
		for range 10_000 {
			flooder.saves = []*save{saveOf(flooder, format.OpSeal, 1)}
			flooder.release()
			if flooder.saves[0].released {
				passed++
			} else if !flooder.throttled {
				t.Fatal("a seal that waits will not be looked at again")
			}
		}
		if passed < aSecondsWorth || passed > aSecondsWorth+1 {
			t.Errorf("%d seals passed", passed)
		}

		sibling := f.sessionOf(user)
		sibling.device = flooder.device + 1
		sibling.saves = []*save{saveOf(sibling, format.OpSeal, 1)}
		sibling.release()
		if !sibling.saves[0].released {
			t.Error("the seal of the user's other device waits")
		}
	})
}

func TestASessionWithHoldsHasSomeCreditWhileADeviceLags(t *testing.T) {
	const device = 1
	for seconds, passes := range map[int]bool{4: true, 16: false} {
		f, user := bareFront(), team.Policy.Devices[device].User
		f.charge(f.entryOf(device, seconds*fair.ByteRate, 0, 0), time.Now())
		f.shares.NoteReplayer(1, time.Now().Add(time.Hour))
		holder := f.sessionOf(user)
		other := f.sessionOf(user)
		holder.noteRenewal(&format.Renewal{Keep: []uint32{1}})
		if holder.mustWait() == passes || !other.mustWait() {
			t.Errorf("at a debt of %d s, the holder waits: %v, the other waits: %v", seconds, holder.mustWait(), other.mustWait())
		}
	}
}

// The ledger leaves out an update that would break a young hold. Proposing it again
// as it is would repeat that for ever, since it bears the node's old word on the time.
func TestASaveThatWasLeftOutIsLookedAtAgainWhileThereAreHolds(t *testing.T) {
	f := bareFront()
	f.tip.Header.Holders = 1
	s := f.sessionOf(1)
	v := saveOf(s, format.OpUpdate, 1)
	v.released = true
	f.sequencer.inflight = []*batch{{saves: []*save{v}}}
	f.sequencer.requeue()
	if len(f.sequencer.saves) > 0 || v.released || !s.throttled {
		t.Error("the save was not handed back to its session")
	}
	f.tip.Header.Holders = 0
	f.leases.aged = 7
	s.saves = []*save{v}
	s.release()
	if len(f.sequencer.saves) != 1 || v.entry.UnagedFrom != f.leases.aged+1 || v.entry.Void {
		t.Errorf("the save was not proposed again with the node's new word on the time: %+v", v.entry)
	}
}
