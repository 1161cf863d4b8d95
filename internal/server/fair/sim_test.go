package fair

import (
	"flag"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
)

var seed = flag.Uint64("seed", 1, "of the simulated traffic")

// A sim is a cluster that applies one entry at a time, made of all saves that have reached the log.
type sim struct {
	rng     *rand.Rand
	nodes   [5]Scheduler
	devices []*device

	ordering time.Duration // from a node to the log
	perEntry time.Duration
	slowness float64       // 1 is a machine that applies 20,000 small saves a second
	replay   float64       // how many times as long a voucher takes
	starved  time.Duration // how long a voucher waits for a CPU
	stalls   bool          // one entry in a hundred waits up to 50 ms for a CPU

	now     time.Time
	log     []*save
	entry   []*save
	took    time.Duration
	doneAt  time.Time
	working time.Duration // on saves, in all

	size      uint64
	unvouched []*save
	vouchedAt time.Time // when the voucher will have caught up
}

// A device either saves at a rate, or keeps a window full.
type device struct {
	user    format.UserID
	node    *Scheduler
	rate    float64
	window  int
	changes int

	queued   []*save
	onItsWay int // to the end of its entry
	open     int // to its vouch
	isHeld   bool

	holds int // times that it was told to wait
	waits []time.Duration
	work  time.Duration
}

type save struct {
	from                         *device
	deposit                      Deposit
	size                         uint64
	arrived, loggedAt, vouchedAt time.Time
}

const step = 100 * time.Microsecond

func newSim(t *testing.T) *sim {
	t.Logf("-seed %d", *seed)
	return &sim{rng: rand.New(rand.NewPCG(*seed, 0)), now: start, ordering: 2 * time.Millisecond, perEntry: 300 * time.Microsecond, slowness: 1}
}

// add gives each device a user of its own.
func (s *sim) add(count int, like device) []*device {
	for range count {
		d := like
		d.user = format.UserID(len(s.devices))
		d.node = &s.nodes[s.rng.IntN(len(s.nodes))]
		d.changes = max(d.changes, 1)
		s.devices = append(s.devices, &d)
	}
	return s.devices[len(s.devices)-count:]
}

// run forgets what it has measured before.
func (s *sim) run(length time.Duration) {
	s.working = 0
	for _, d := range s.devices {
		d.holds, d.waits, d.work = 0, nil, 0
	}
	for i := range int(length / step) {
		s.now = s.now.Add(step)
		for _, d := range s.devices {
			isTick := i%100 == 0
			if s.arrive(d) || d.isHeld && isTick {
				s.release(d)
			}
		}
		if !s.now.Before(s.doneAt) {
			s.endEntry()
			s.beginEntry()
		}
		for ; len(s.unvouched) > 0 && !s.now.Before(s.unvouched[0].vouchedAt); s.unvouched = s.unvouched[1:] {
			v := s.unvouched[0]
			v.from.open--
			for i := range s.nodes {
				s.nodes[i].NoteVouched(v.size)
			}
			v.from.waits = append(v.from.waits, s.now.Sub(v.arrived))
		}
	}
}

func (s *sim) arrive(d *device) bool {
	count := max(d.window-d.open, 0)
	if d.rate > 0 && s.rng.Float64() < d.rate*step.Seconds() {
		count++
	}
	d.open += count
	for range count {
		d.queued = append(d.queued, &save{from: d, arrived: s.now})
	}
	return count > 0
}

func (s *sim) release(d *device) {
	for d.isHeld = false; len(d.queued) > 0; d.queued = d.queued[1:] {
		deposit, ok := d.node.Admit(Sender{User: d.user, IsIdle: d.onItsWay == 0}, Save{Changes: d.changes, Bytes: 500 + 200*d.changes}, s.now)
		if !ok {
			d.isHeld = true
			d.holds++
			return
		}
		v := d.queued[0]
		v.deposit, v.loggedAt = deposit, s.now.Add(s.ordering)
		s.log = append(s.log, v)
		d.onItsWay++
	}
}

func (s *sim) beginEntry() {
	s.took = s.perEntry
	for ; len(s.log) > 0 && !s.now.Before(s.log[0].loggedAt); s.log = s.log[1:] {
		d := s.log[0].from
		work := time.Duration(s.slowness * float64(44+6*d.changes) * float64(time.Microsecond))
		d.work += work
		s.working += work
		s.took += work
		s.entry = append(s.entry, s.log[0])
	}
	if s.stalls && s.rng.IntN(100) == 0 {
		s.took += time.Duration(s.rng.Int64N(int64(50 * time.Millisecond)))
	}
	s.doneAt = s.now.Add(s.took)
}

func (s *sim) endEntry() {
	lag := max(s.vouchedAt.Sub(s.now), 0) + time.Duration(s.replay*float64(s.took-s.perEntry))
	s.vouchedAt = s.now.Add(lag)
	s.size++
	e := Entry{Took: s.took, VouchLag: lag + s.starved, Size: s.size, Ordering: s.ordering + s.took}
	for _, v := range s.entry {
		e.Saves = append(e.Saves, Applied{User: v.from.user, Bytes: 100 * v.from.changes, Cost: 4000 * v.from.changes})
	}
	for i := range s.nodes {
		s.nodes[i].Charge(e, s.now)
	}
	for _, v := range s.entry {
		v.from.node.Refund(&v.deposit)
		v.from.onItsWay--
		v.size = s.size
		v.vouchedAt = s.vouchedAt.Add(s.starved)
	}
	s.unvouched = append(s.unvouched, s.entry...)
	for _, v := range s.entry {
		s.release(v.from)
	}
	s.entry = nil
}

func holds(devices []*device) (sum int) {
	for _, d := range devices {
		sum += d.holds
	}
	return sum
}

func p99(devices []*device) time.Duration {
	var waits []time.Duration
	for _, d := range devices {
		waits = append(waits, d.waits...)
	}
	slices.Sort(waits)
	return waits[len(waits)*99/100]
}

// spread returns the most work that one device had done, over the least.
func spread(devices []*device) float64 {
	least, most := devices[0].work, devices[0].work
	for _, d := range devices {
		least, most = min(least, d.work), max(most, d.work)
	}
	return float64(most) / float64(least)
}
