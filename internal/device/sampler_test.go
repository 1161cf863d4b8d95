package device

import (
	"math"
	"slices"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/state"
)

func TestEveryRunIsPickedWithTheSameChance(t *testing.T) {
	const trials, runs = 20_000, 5
	for _, chance := range []float64{0, 0.1, 0.5, 1} {
		var picked [runs]float64
		for range trials {
			r := epochRange{from: 100, to: 100 + runs*runLength - 31, chance: chance} // the last run is one epoch
			for ; r.skip(); r.from += runLength {
				picked[(r.from-100)/runLength]++
			}
		}
		for run, count := range picked {
			if math.Abs(count/trials-chance) > 0.03 { // over eight standard deviations
				t.Errorf("with a chance of %v, run %d was picked %v times", chance, run, count)
			}
		}
	}
}

func TestTheChanceFollowsTheBusyDevices(t *testing.T) {
	policy := &state.Policy{Devices: make([]format.Device, 1000)}
	for i := range policy.Devices {
		policy.Devices[i].ID = format.DeviceID(i)
	}
	for name, c := range map[string]struct {
		devices int
		rise    uint32
		after   time.Duration
		want    float64
	}{
		"a short command":        {100, 50, time.Second, 0},
		"an idle device":         {100, 1, time.Hour, 0},
		"a small team":           {3, 10, 5 * time.Second, 1},
		"a hundred busy":         {100, 10, 5 * time.Second, checksPerEpoch / 100.0},
		"more than are enrolled": {50_000, 3, 5 * time.Second, checksPerEpoch / 1000.0},
		"a few who write a lot":  {2, 5000, 5 * time.Second, 0.5},
		"a flood of structures":  {2, 1 << 30, 5 * time.Second, leastShare},
	} {
		var s sampler
		began := time.Now()
		s.count(format.Vector{1}, policy, 0, began)
		var vector format.Vector
		for d := range c.devices {
			vector.Add(format.DeviceID(d).Slot(), c.rise)
		}
		s.count(vector, policy, 0, began.Add(c.after))
		if s.chance != c.want {
			t.Errorf("%s: the chance is %v, want %v", name, s.chance, c.want)
		}
	}
}

func TestWhatALongJumpLeavesToPickFrom(t *testing.T) {
	const from, to = 1000, 1_000_000
	for name, c := range map[string]struct {
		idle, waited time.Duration
		want         []epochRange
	}{
		"padding": {0, time.Second, []epochRange{{from, to, 0.5, false}}},
		"a break": {time.Hour, time.Second, []epochRange{{to - recentEpochs, to, 0.5, false}}},
		"an outage": {0, 10 * lateAfter, []epochRange{
			{from, to - recentEpochs, 0.05, true},
			{to - recentEpochs, to, 0.5, false},
		}},
	} {
		began := time.Now()
		s := sampler{chance: 0.5, accepted: began, asked: began.Add(c.idle)}
		if got := s.jumped(from, to, s.asked.Add(c.waited)); !slices.Equal(got, c.want) {
			t.Errorf("after %s: got %v, want %v", name, got, c.want)
		}
	}
}

func TestTheChanceFollowsTheSizeOfWitnesses(t *testing.T) {
	policy := &state.Policy{Devices: make([]format.Device, 1)}
	var s sampler
	var vector format.Vector
	now := time.Now()
	census := func(witness int) { // of 50 structures a second
		epoch := proof.Epoch{Counted: make([]format.Counted, 1)}
		epoch.Files = make([]byte, witness)
		s.weigh(slices.Repeat([]proof.Epoch{epoch}, runLength))
		now = now.Add(censusLength)
		vector.Add(format.DeviceID(0).Slot(), 200)
		s.count(slices.Clone(vector), policy, 0, now)
	}
	census(2000)
	census(2000)
	if s.chance != 1 {
		t.Errorf("with small witnesses the chance is %v", s.chance)
	}
	census(3 << 20)
	if s.chance != leastShare {
		t.Errorf("with large ones it is %v", s.chance)
	}
	for range 10 {
		census(2000)
	}
	if s.chance != 1 {
		t.Errorf("afterwards it is %v", s.chance)
	}
}
