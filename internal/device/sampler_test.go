package device

import (
	"math"
	"slices"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/core/verify"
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

// A workplace is a history that grows by 50 epochs a second, as device 0 sees it.
type workplace struct {
	sampler
	client verify.Client
	now    time.Time
}

func newWorkplace(enrolled int) *workplace {
	w := &workplace{now: time.Now()}
	w.client.Policy = &state.Policy{Devices: make([]format.Device, enrolled)}
	w.count(&w.client, w.now)
	return w
}

// work has some answers come over a time, while a range of devices sign views. With none, the tally stays as it is.
func (w *workplace) work(length time.Duration, answers int, from, to format.DeviceID) {
	c := &w.client
	for range answers {
		w.now = w.now.Add(length / time.Duration(answers))
		c.Head.Header.Number += uint64(50*length.Seconds()) / uint64(answers)
		for d := from; d < to; d++ {
			c.Window.Header = c.Head.Header
			c.Window.Tally.Seen = c.Window.Tally.Seen.Raise(d, c.Size())
		}
		w.count(c, w.now)
	}
}

func TestTheChanceFollowsTheBusyDevices(t *testing.T) {
	for name, c := range map[string]struct {
		devices format.DeviceID
		answers int
		after   time.Duration
		want    float64
	}{
		"a short command":          {100, 50, time.Second, 0},
		"an idle device":           {100, 1, time.Hour, 0},
		"a small team":             {3, 10, 5 * time.Second, 1},
		"a hundred busy":           {100, 10, 5 * time.Second, checksPerEpoch / 100.0},
		"more than are enrolled":   {5000, 5, 5 * time.Second, checksPerEpoch / 1000.0},
		"no tally as yet":          {0, 5, 5 * time.Second, checksPerEpoch / 1000.0},
		"a tally that is withheld": {0, 120, censusPatience, 1},
	} {
		w := newWorkplace(1000)
		w.work(c.after, c.answers, 0, c.devices)
		if w.chance != c.want {
			t.Errorf("%s: the chance is %v, want %v", name, w.chance, c.want)
		}
	}
}

func TestDevicesThatRunOneCommandDoNotThinOutTheChecks(t *testing.T) {
	w := newWorkplace(1000)
	w.work(censusLength, 4, 100, 200)
	w.work(censusLength, 4, 200, 300)
	if w.chance != 1 {
		t.Errorf("the chance is %v", w.chance)
	}
}

func TestTheChanceFollowsTheNumberOfStructures(t *testing.T) {
	for perSecond, want := range map[int]float64{500: 1, 2000: 0.5, 100_000: leastShare} {
		w := newWorkplace(2)
		w.weigh([]proof.Epoch{{Counted: make([]format.Counted, perSecond/50)}})
		w.work(censusLength, 4, 0, 2)
		if w.chance != want {
			t.Errorf("at %d a second, the chance is %v, want %v", perSecond, w.chance, want)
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
	s := newWorkplace(1)
	census := func(witness int) { // of 50 structures a second
		epoch := proof.Epoch{Counted: make([]format.Counted, 1)}
		epoch.Files = make([]byte, witness)
		s.weigh(slices.Repeat([]proof.Epoch{epoch}, runLength))
		s.work(censusLength, 4, 0, 1)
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

func TestAHugeTeamsBusyDevicesAreCountedByASampleOnlyIfTheyAreMany(t *testing.T) {
	for busy, tolerance := range map[format.DeviceID]float64{100: 0, 6000: 0.3} { // eight standard deviations
		w := newWorkplace(8000)
		w.work(5*time.Second, 5, 0, busy)
		if counted := checksPerEpoch / w.chance; math.Abs(counted/float64(busy)-1) > tolerance {
			t.Errorf("%v of %d are counted", counted, busy)
		}
	}
}
