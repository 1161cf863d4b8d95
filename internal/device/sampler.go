package device

import (
	"crypto/rand"
	"encoding/binary"
	"math"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/state"
)

// journal/spot-checks.md gives the reasons for these numbers.
const (
	// checksPerEpoch is how many busy devices replay each epoch, on average.
	checksPerEpoch = 4
	// A device replays about structureBudget structures and byteBudget bytes a second
	// at most, unless that is less than leastShare of them. Or servers could thin out
	// the checks by making the history heavy.
	structureBudget = 1000
	byteBudget      = 1536 << 10
	leastShare      = 1.0 / 8
	// Epochs are picked in runs, which share a vector and a batch of signatures.
	runLength = 32

	// A census of busy devices lasts this long, and until this device's counter has
	// risen by censusRise. It counts those whose counters rose by busyRise.
	censusLength = 4 * time.Second
	censusRise   = 3
	busyRise     = 2

	// Jumps are added up until they are this long or this old, and then picked from.
	drawEpochs = 4 * runLength
	drawEvery  = time.Second
	// A device that asked for nothing for idleAfter picks only among the last
	// recentEpochs of its next jump, which nodes have in memory.
	idleAfter    = 2 * time.Second
	recentEpochs = 1024
	// A jump that the device waited longer than this for is sampled more thinly, so
	// that it costs as much as one of this length.
	lateAfter = 5 * time.Second
)

// An epochRange is picked from run by run, each with the same chance.
type epochRange struct {
	from, to uint64 // sizes of the history
	chance   float64
	late     bool // its states may have left the nodes' memory
}

// skip moves the start to the next run that is picked, and reports whether there is
// one. It draws from the system's generator, for the servers must not foresee it.
func (s *epochRange) skip() bool {
	if s.from >= s.to || s.chance <= 0 {
		return false
	}
	var random [8]byte
	rand.Read(random[:])
	uniform := float64(binary.BigEndian.Uint64(random[:])>>11) / (1 << 53)
	// The number of runs before the next pick has a geometric distribution.
	skipped := runLength * math.Floor(math.Log1p(-uniform)/math.Log1p(-s.chance))
	if skipped >= float64(s.to-s.from) {
		return false
	}
	s.from += uint64(skipped)
	return true
}

// A sampler decides which of the epochs that a device has jumped over are open to
// its spot checks, and with what chance. Nothing is picked before the head covers
// it, so the servers cannot tell which epochs are safe to forge.
type sampler struct {
	chance float64 // 0 until the first census, so a short run of the program checks nothing

	censusBegan  time.Time
	censusVector format.Vector
	rate         float64 // of structures, in a second of the last census

	// What has been replayed. Each census halves both, so their ratio is a recent one.
	replayedBytes, replayedStructures float64

	undrawn  epochRange
	drawn    time.Time
	accepted time.Time // when the last reply was
	asked    time.Time // when the device last began to wait for one
}

// timeBetween includes any time for which the machine slept.
func timeBetween(from, to time.Time) time.Duration {
	return max(to.Sub(from), to.Round(0).Sub(from.Round(0)))
}

// jumped is told of every reply: the sizes that it jumped between, which may be the
// same. It returns the ranges that are now ready to be picked from.
func (s *sampler) jumped(from, to uint64, now time.Time) (ready []epochRange) {
	waitBegan := s.accepted
	idle := timeBetween(s.accepted, s.asked) > idleAfter
	s.accepted = now
	if s.chance == 0 {
		return nil
	}
	if idle {
		ready = s.draw(ready, now)
		from = max(from, to-min(to, recentEpochs))
		waitBegan = s.asked
	}
	waited := timeBetween(waitBegan, now)
	switch {
	case from == to:
	case waited > lateAfter && to-from > recentEpochs:
		ready = s.draw(ready, now)
		thinner := s.chance * lateAfter.Seconds() / waited.Seconds()
		ready = append(ready, epochRange{from, to - recentEpochs, thinner, true})
		s.add(to-recentEpochs, to)
	default:
		s.add(from, to)
	}
	if s.undrawn.to-s.undrawn.from >= drawEpochs || now.Sub(s.drawn) >= drawEvery {
		ready = s.draw(ready, now)
	}
	return ready
}

// add extends what is undrawn. Its chance never falls, so no
// false epoch within it can lower its own.
func (s *sampler) add(from, to uint64) {
	if s.undrawn.to == 0 {
		s.undrawn.from = from
	}
	s.undrawn.to = to
	s.undrawn.chance = max(s.undrawn.chance, s.chance)
}

func (s *sampler) draw(ready []epochRange, now time.Time) []epochRange {
	if s.undrawn.to > 0 {
		ready = append(ready, s.undrawn)
	}
	s.undrawn = epochRange{}
	s.drawn = now
	return ready
}

// count is given each fresh vector, and sets the chance by how many devices are
// about as busy as this one. Only enrolled ones count, whatever the vector says.
func (s *sampler) count(vector format.Vector, p *state.Policy, me format.DeviceID, now time.Time) {
	rise := func(d format.DeviceID) uint32 { return vector.At(d.Slot()) - s.censusVector.At(d.Slot()) }
	if s.censusVector != nil {
		length := now.Sub(s.censusBegan)
		if length < censusLength || rise(me) < censusRise {
			return
		}
		var busy, structures float64
		for i := range p.Devices {
			d := &p.Devices[i]
			structures += float64(rise(d.ID))
			if !d.Revoked && rise(d.ID) >= busyRise {
				busy++
			}
		}
		s.rate = structures / length.Seconds()
		s.chance = min(checksPerEpoch/busy, s.affordable(), 1)
		s.replayedBytes /= 2
		s.replayedStructures /= 2
	}
	s.censusBegan = now
	s.censusVector = vector
}

// weigh is given the epochs that a check has replayed. One user can give a few
// structures such witnesses that a device which tried to check them all would stall.
func (s *sampler) weigh(epochs []proof.Epoch) {
	s.replayedBytes += float64(replayBytes(epochs))
	for i := range epochs {
		s.replayedStructures += float64(len(epochs[i].Counted))
	}
	s.chance = min(s.chance, s.affordable())
}

// affordable returns the share of the history that the budgets allow for.
func (s *sampler) affordable() float64 {
	share := structureBudget / s.rate
	if s.replayedStructures >= 1 {
		bytesEach := s.replayedBytes / s.replayedStructures
		share = min(share, byteBudget/(bytesEach*s.rate))
	}
	return max(share, leastShare)
}
