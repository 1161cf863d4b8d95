package tip

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/sys/heap"
)

// Under a bulk load a state leaves memory within seconds, before the spot checks have asked
// for the epoch after it. Rebuilding states cannot keep up, and the devices would stall. But a
// replay needs only the epoch's witness, which is far smaller and falls out of applying it.
const (
	// An epoch is part of a bulk load if it weighs this much more than single changes would.
	bulkWeight = 64
	// Witnesses are kept for this many epochs after such a one, since their states leave memory just as soon.
	epochsAfterBulk = 1024
	// That is longer than a device lets a spot check last.
	witnessLife     = 2 * time.Minute
	maxWitnessBytes = 256 << 20
	// A witness may show this much that its replay does not need.
	MaxStrayBytes = 16 << 10
)

// A WitnessCache holds the witnesses of recent epochs. It is safe for concurrent use.
type WitnessCache struct {
	vouched atomic.Uint64

	mu      sync.Mutex
	kept    []keptWitness // the oldest first
	bytes   int
	keepFor int // how many more epochs are wanted; belongs to the goroutine that applies
}

type keptWitness struct {
	proof.Witness
	epoch uint64
	made  time.Time
}

func (k *keptWitness) size() int { return len(k.Files) + len(k.Registry) }

// Wants is called for each new epoch that has structures, and reports whether to keep its witness.
func (c *WitnessCache) Wants(e *epoch.Epoch) bool {
	if e.Weight-len(e.Counted) >= bulkWeight {
		c.keepFor = epochsAfterBulk
	}
	if c.keepFor == 0 {
		return false
	}
	c.keepFor--
	return true
}

// Add keeps the witness of one of the newest epochs.
func (c *WitnessCache) Add(epoch uint64, w proof.Witness) {
	k := keptWitness{Witness: w, epoch: epoch, made: time.Now()}
	c.mu.Lock()
	defer c.mu.Unlock()
	i, _ := c.find(epoch)
	c.kept = slices.Insert(c.kept, i, k)
	c.bytes += k.size()
	for c.bytes > heap.Buffer(maxWitnessBytes, 32<<20) {
		c.dropOldest()
	}
}

// Get returns the witness of an epoch, if it is still kept.
func (c *WitnessCache) Get(epoch uint64) (proof.Witness, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	i, found := c.find(epoch)
	if !found {
		return proof.Witness{}, false
	}
	return c.kept[i].Witness, true
}

func (c *WitnessCache) find(epoch uint64) (int, bool) {
	return slices.BinarySearchFunc(c.kept, epoch, func(k keptWitness, epoch uint64) int { return cmp.Compare(k.epoch, epoch) })
}

// SetVouched gives the size that enough users have vouched for. The next user to come must replay all that follows.
func (c *WitnessCache) SetVouched(size uint64) { c.vouched.Store(size) }

// Age drops the witnesses that have outlived witnessLife, unless their epochs still await vouches.
func (c *WitnessCache) Age(horizon uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	awaitedFrom := max(c.vouched.Load(), horizon)
	for len(c.kept) > 0 && c.kept[0].epoch < awaitedFrom && time.Since(c.kept[0].made) > witnessLife {
		c.dropOldest()
	}
}

func (c *WitnessCache) dropOldest() {
	c.bytes -= c.kept[0].size()
	c.kept[0] = keptWitness{}
	c.kept = c.kept[1:]
}
