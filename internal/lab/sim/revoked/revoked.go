// Package revoked simulates servers that hold revoked keys. Like package sim, it
// runs the real verifier under a scheduler that draws every choice from one seed.
// But its servers are no ledgers: they can forge any state under any policy that
// has ever been, order an amendment again on top, and pass on each vouch and mark
// that an honest device gives them.
//
// Devices that are behind do get fooled here. The promise is to those that have
// seen the keys revoked, and to the newcomers whom they invite.
package revoked

import (
	"errors"
	"fmt"
	"math/rand/v2"

	"forkguard.dev/forkguard/internal/core/format"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

// The administrator signs amendments and nothing else, and the thief has stolen
// her other device. Mallory helps the servers and is never found out. Oscar helps
// them too, and is. The rest are honest, and each is a user of its own.
const (
	admin format.DeviceID = iota
	thief
	mallory
	oscar
	firstHonest
)

var team = fx.NewPresentTeam(0, 0, 1, 2, 3, 4, 5, 6, 7, 8)

// The ways in which a run can fail.
var (
	ErrForgedRead = errors.New("a forged file was read")
	ErrMissedFork = errors.New("sealed notes missed a fork")
	ErrFalseAlarm = errors.New("the truth was refused")
)

// A Schedule is one run.
type Schedule struct {
	Seed uint64
	// KeepOscar leaves Oscar his vouch, though the devices are promised all the
	// same. That is more than the protocol stands, so it shows that a run can fail.
	KeepOscar bool
	Log       func(format string, args ...any) // gets the transcript, if set
}

// Counts say how often each thing happened.
type Counts map[string]int

type world struct {
	Schedule
	*rand.Rand
	counts  Counts
	failure error

	points     []*point
	devices    []*device
	amendments []amendment
	vouches    []vouch
	marks      []mark
}

var actions = []struct {
	weight int
	do     func(*world)
}{
	{1, (*world).orderNothing},
	{2, (*world).amend},
	{3, (*world).orderAgain},
	{5, (*world).forge},
	{5, (*world).jump},
	{8, (*world).relay},
	{3, (*world).read},
	{3, (*world).seal},
	{2, (*world).invite},
}

const stepsPerRun = 70

// Run plays the schedule, and returns the first broken promise.
func (s Schedule) Run() (Counts, error) {
	w := &world{Schedule: s, Rand: rand.New(rand.NewPCG(s.Seed, 0)), counts: Counts{}}
	w.found()
	for id := firstHonest; int(id) < len(team.Keys); id++ {
		w.devices = append(w.devices, newDevice(id, w.points[0]))
	}
	if w.IntN(4) > 0 {
		w.revokeEarly()
	}
	var deck []func(*world)
	for _, a := range actions {
		for range a.weight {
			deck = append(deck, a.do)
		}
	}
	for step := 0; step < stepsPerRun && w.failure == nil; step++ {
		pick(w, deck)(w)
	}
	for i, a := range w.devices {
		for _, b := range w.devices[:i] {
			w.exchangeNotes(a, b)
		}
	}
	return w.counts, w.failure
}

// revokeEarly starts a run with a revocation that one device sees. Left to
// chance, most histories would be false before they had one.
func (w *world) revokeEarly() {
	w.amendAt(w.points[len(w.points)-1], thiefRevoked|oscarSilenced)
	w.readFrom(w.devices[0], w.points[len(w.points)-1])
}

func pick[T any](w *world, list []T) T { return list[w.IntN(len(list))] }

// note counts an event and adds it to the transcript.
func (w *world) note(event string, details ...any) {
	w.counts[event]++
	if w.Log != nil {
		w.Log("%s %v", event, details)
	}
}

func (w *world) fail(kind error, why string, args ...any) {
	if w.failure == nil {
		w.failure = fmt.Errorf("%w: %s", kind, fmt.Sprintf(why, args...))
	}
}
