package frontend

import (
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/server/ledger"
)

// epochOf returns an epoch with one structure of a device's.
func (f *Frontend) epochOf(device format.DeviceID, bytes, cost int) *ledger.Epoch {
	counted := []format.Counted{{Structure: format.Structure{Device: device}}}
	return &ledger.Epoch{State: f.tip.State, Counted: counted, Bytes: []int{bytes}, Costs: []int{cost}}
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
		if !c.catchingUp {
			f.lastReady = now
		}
		for range 100 {
			f.chargeReplay(f.epochOf(device, c.bytes/100, c.cost/100), now)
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
	f := bareFront()
	flooder := f.sessionOf(1)
	flooder.limits.refilledAt = time.Now().Add(time.Hour)
	began := time.Now()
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
	most := int((sealBurst+time.Since(began))/sealInterval) + 1
	if passed < int(sealBurst/sealInterval) || passed > most {
		t.Errorf("%d seals passed, and at most %d may", passed, most)
	}

	sibling := f.sessionOf(1)
	sibling.device = flooder.device + 1
	sibling.saves = []*save{saveOf(sibling, format.OpSeal, 1)}
	sibling.release()
	if !sibling.saves[0].released {
		t.Error("the seal of the user's other device waits")
	}
}

func TestASessionWithHoldsHasSomeCreditWhileADeviceLags(t *testing.T) {
	for debt, passes := range map[time.Duration]bool{replayBurst / 2: true, 2 * replayBurst: false} {
		f := bareFront()
		f.recordLag(Lag{BytesPerSecond: 1}, time.Now().Add(time.Hour))
		holder := f.sessionOf(1)
		other := f.sessionOf(1)
		holder.noteRenewal(&format.Renewal{Keep: []uint32{1}})
		holder.limits.refilledAt = time.Now().Add(debt)
		if holder.mustWait() == passes || !other.mustWait() {
			t.Errorf("at a debt of %v, the holder waits: %v, the other waits: %v", debt, holder.mustWait(), other.mustWait())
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
	f.inflight = []*batch{{saves: []*save{v}}}
	f.requeue()
	if len(f.saves) > 0 || v.released || !s.throttled {
		t.Error("the save was not handed back to its session")
	}
	f.tip.Header.Holders = 0
	f.aged = 7
	s.saves = []*save{v}
	s.release()
	if len(f.saves) != 1 || v.entry.UnagedFrom != f.aged+1 || v.entry.Void {
		t.Errorf("the save was not proposed again with the node's new word on the time: %+v", v.entry)
	}
}
