package device

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"math"
	mathrand "math/rand/v2"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/verify"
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

	// A census of busy devices lasts this long, and until this device has had answers at censusBeats
	// times that are beatEvery apart. It waits up to censusPatience for a tally of that time.
	censusLength   = 4 * time.Second
	censusBeats    = 3
	beatEvery      = time.Second
	censusPatience = 2 * time.Minute
	// A sample of this many is off by about a tenth, if a quarter of them are busy.
	censusSample = 256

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

	last      census
	beats     int // since then
	lastBeat  time.Time
	epochRate float64 // in a second of the last census

	// What has been replayed. Each census halves them, so their ratios are recent ones.
	replayedBytes, replayedStructures, replayedEpochs float64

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

// A census is what a device knew at one moment of who was at work.
type census struct {
	at    time.Time
	size  uint64 // of its newest head
	tally uint64 // the size that seen is of
	seen  format.Seen
	since uint64 // the size at the census before, or 0
}

// count is told of each answer, and sets the chance by how many devices keep working, as this one does:
// those that have signed a view of the time since the last census, and also had of the time before. That leaves out
// most that ran one command and check nothing. Only enrolled ones count, whatever the tally says.
func (s *sampler) count(c *verify.Client, now time.Time) {
	this := census{at: now, size: c.Newest().Size(), tally: c.Window.Start(), seen: c.Window.Tally.Seen}
	if s.last.at.IsZero() {
		s.last = this
		s.lastBeat = now
		return
	}
	if now.Sub(s.lastBeat) >= beatEvery {
		s.beats++
		s.lastBeat = now
	}
	length := now.Sub(s.last.at)
	if length < censusLength || s.beats < censusBeats {
		return
	}
	s.epochRate = float64(this.size-s.last.size) / length.Seconds()
	// A tally from early in the census would show nearly nobody, and all would check everything.
	if this.tally < (s.last.size+this.size)/2 && length < censusPatience {
		s.chance = cmp.Or(s.chance, min(checksPerEpoch/float64(len(c.Policy.Devices)), s.affordable(), 1))
		return
	}
	busy := 1 + s.last.busyColleagues(c, this.seen)
	s.chance = min(checksPerEpoch/busy, s.affordable(), 1)
	s.replayedBytes /= 2
	s.replayedStructures /= 2
	s.replayedEpochs /= 2
	this.since = s.last.size
	s.last = this
	s.beats = 0
}

// busyColleagues counts those that a later tally shows to have kept working since a census. Where they are many, a sample will do.
func (last *census) busyColleagues(c *verify.Client, seen format.Seen) (busy float64) {
	isBusy := func(id format.DeviceID, size uint64) bool {
		isColleague := id != c.Device && c.Policy.Device(id) != nil
		return isColleague && size > last.size && last.seen.At(id) >= last.since
	}
	if devices := len(c.Policy.Devices); devices > 4*censusSample {
		hits := 0
		for range censusSample {
			if id := format.DeviceID(mathrand.N(devices)); isBusy(id, seen.At(id)) {
				hits++
			}
		}
		if hits >= censusSample/4 {
			return float64(hits*devices) / censusSample
		}
	}
	for id, size := range seen.All() {
		if isBusy(id, size) {
			busy++
		}
	}
	return busy
}

// weigh is given the epochs that a check has replayed. One user can give a few
// structures such witnesses that a device which tried to check them all would stall.
func (s *sampler) weigh(epochs []proof.Epoch) {
	s.replayedBytes += float64(replayBytes(epochs))
	s.replayedEpochs += float64(len(epochs))
	for i := range epochs {
		s.replayedStructures += float64(len(epochs[i].Counted) + len(epochs[i].Pins.Releases))
	}
	s.chance = min(s.chance, s.affordable())
}

// affordable returns the share of the history that the budgets allow for, if it is like what has been replayed.
func (s *sampler) affordable() float64 {
	if s.replayedEpochs == 0 {
		return 1
	}
	seconds := s.replayedEpochs / s.epochRate
	share := seconds * min(structureBudget/s.replayedStructures, byteBudget/s.replayedBytes)
	return max(share, leastShare)
}
