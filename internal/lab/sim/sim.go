// Package sim runs the real verifier against real ledgers, under a scheduler
// that draws every choice from one seed: who signs what, what is ordered where
// and when, which reply arrives, who crashes. An oracle that knows the whole
// tree of histories judges every answer, alarm and verdict.
//
// The network, Raft, blocks and package device are not in it. Its devices
// follow the same rules as that package, with no clock.
package sim

import (
	"fmt"
	"math/rand/v2"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/verify"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

// Devices 0 to 3 are honest, and 1 and 2 are one user's. Mallory has the next
// two and works with hostile servers. Oscar has the last.
var team = fx.NewPresentTeam(0, 1, 1, 2, 3, 3, 4)

const (
	honestDevices = 4
	mallory       = format.DeviceID(4)
	oscar         = format.DeviceID(6)
)

// A Schedule is one run.
type Schedule struct {
	Seed    uint64
	Hostile bool
	// Oscar joins Mallory. Two colluders are more than the protocol stands, so
	// this shows that the oracle can fail.
	Oscar bool
	Log   func(format string, args ...any) // gets the transcript, if set
}

// Counts say how often each thing happened.
type Counts map[string]int

// A Violation is a broken promise.
type Violation string

func (v Violation) Error() string { return string(v) }

type world struct {
	Schedule
	*rand.Rand
	counts Counts

	devices  []*device
	branches []*branch
	sent     []*verify.Op // all that has ever reached a server
	vouches  []vouch
	receipts []*format.Receipt // all that any device has taken
	notes    []keptNote
	oracle
}

// An action is one thing that the scheduler can do, to a device of its choice.
type action struct {
	weight  int
	hostile bool
	do      func(*world, *device)
}

var actions = []action{
	{12, false, (*world).read},
	{12, false, (*world).update},
	{4, false, (*world).seal},
	{1, false, (*world).amend},
	{22, false, (*world).order},
	{8, false, (*world).ticketAgain},
	{3, false, (*world).signRelease},
	{5, false, (*world).release},
	{30, false, (*world).answer},
	{4, false, (*world).exchange},
	{4, false, (*world).readOldNote},
	{2, false, (*world).frame},
	{2, false, (*world).crash},
	{1, false, (*world).restore},
	{2, false, (*world).clone},
	{1, false, (*world).restartServer},
	{3, true, (*world).fork},
	{1, true, (*world).move},
	{2, true, (*world).falsify},
	{4, true, (*world).collude},
	{5, true, (*world).tamper},
	{3, true, (*world).freeze},
	{1, true, (*world).dropPin},
	{1, true, (*world).falseRelease},
	{1, true, (*world).cutPower},
}

// Run plays the schedule, and then lets the servers answer everything so that
// it can demand progress.
func (s Schedule) Run() (counts Counts, err error) {
	w := &world{Schedule: s, Rand: rand.New(rand.NewPCG(s.Seed, 0)), counts: Counts{}}
	w.branches = []*branch{{team.Server(), w.begin()}}
	if w.IntN(4) == 0 {
		w.branches[0].Base = 1
	}
	defer func() {
		for _, b := range w.branches {
			b.Close()
		}
		switch failure := recover().(type) {
		case nil:
		case Violation:
			err = failure
		default:
			panic(fmt.Sprintf("seed %d: %v", s.Seed, failure))
		}
	}()
	for id := range format.DeviceID(2 + w.IntN(honestDevices-1)) {
		w.devices = append(w.devices, w.newDevice(id))
	}
	// Leaving some rare actions out of each run lets the others go deep.
	var deck []action
	for _, a := range actions {
		if (s.Hostile || !a.hostile) && (a.weight > 5 || w.IntN(3) > 0) {
			for range a.weight {
				deck = append(deck, a)
			}
		}
	}
	for range 40 + w.IntN(120) {
		if d := pick(w, w.devices); !d.alarmed {
			pick(w, deck).do(w, d)
		}
	}
	w.settle()
	return w.counts, nil
}

// settle has each device finish on its own branch, and judges their notes. Then all seal, and compare.
func (w *world) settle() {
	for _, d := range w.devices {
		w.drain(d, false)
	}
	for _, a := range w.devices {
		for _, b := range w.devices {
			w.judgeFork(a, b, a.done, b.done, w.verdictOn(a, b.Note(team.Policy.FS)))
		}
	}
	for _, d := range w.devices {
		w.drain(d, true)
	}
	for i, a := range w.devices {
		for _, b := range w.devices[:i] {
			w.compare(a, b)
		}
	}
}

// drain has the servers answer all that a device awaits.
func (w *world) drain(d *device, seals bool) {
	b := d.home
	b.Base = 0
	for round := 0; !d.alarmed && (d.busy() || seals && !d.Sealed()); round++ {
		w.require(round < 24, "P10: device %d makes no progress with servers that answer everything", d.Device)
		if seals {
			w.seal(d)
		}
		w.orderOn(b, w.legal(b, d.outstanding()), false)
		w.deliver(d, b, nil, b.Size())
	}
}

func pick[T any](w *world, list []T) T { return list[w.IntN(len(list))] }

// note counts an event and adds it to the transcript.
func (w *world) note(event string, details ...any) {
	if w.counts[event]++; w.Log != nil {
		w.Log("%s %v", event, details)
	}
}

func (w *world) require(ok bool, why string, args ...any) {
	if !ok {
		panic(Violation(fmt.Sprintf(why, args...)))
	}
}
