package tip

import (
	"maps"
	"math/bits"
	"slices"
	"sync"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
)

// policyCache holds some old policies, since making one from the genesis checks the signature of every amendment.
// It keeps those that were used last, and milestones that are spread evenly over all amendments.
type policyCache struct {
	mu         sync.Mutex
	latest     []*state.Policy
	milestones map[uint64]*state.Policy // by number
}

const (
	latestPolicies = 4
	milestoneBits  = 4 // there are at most 16 milestones
)

// policyNumber returns the number of the amendment with a hash.
func (hist *History) policyNumber(h format.Hash) uint64 {
	versions := hist.Tip().State.Policy.Versions
	n := len(versions) - 1
	for n > 0 && versions[n].Hash != h {
		n--
	}
	return uint64(n)
}

// Policy returns the policy in force after an epoch.
func (hist *History) Policy(h *format.Header) (*state.Policy, error) {
	present := hist.Tip().State.Policy
	if present.Hash == h.Policy {
		return present, nil
	}
	return hist.policies.get(hist.Amendments(0, present.Number+1), hist.policyNumber(h.Policy))
}

// PolicyAt returns the policy in force at a size of the history. It needs no header.
func (hist *History) PolicyAt(size uint64) (*state.Policy, error) {
	return hist.Policy(&format.Header{Policy: hist.Tip().State.Policy.HashAt(size)})
}

// get returns the policy after the amendment with a number.
func (c *policyCache) get(amendments []format.Amendment, number uint64) (p *state.Policy, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.milestones == nil {
		founding, err := state.GenesisPolicy(&amendments[0])
		if err != nil {
			return nil, err
		}
		c.milestones = map[uint64]*state.Policy{0: founding}
	}
	stride := uint64(1) << max(bits.Len(uint(len(amendments)))-milestoneBits, 0)
	maps.DeleteFunc(c.milestones, func(n uint64, _ *state.Policy) bool { return n%stride != 0 })
	p = c.nearest(number)
	for p.Number < number {
		next := min(number, (p.Number/stride+1)*stride)
		p, err = p.Amend(amendments[p.Number+1 : next+1]...)
		if err != nil {
			return nil, err
		}
		if next%stride == 0 {
			c.milestones[next] = p
		}
	}
	if !slices.Contains(c.latest, p) {
		c.latest = slices.Insert(c.latest[:min(len(c.latest), latestPolicies-1)], 0, p)
	}
	return p, nil
}

// nearest returns the latest policy at hand that has at most a number.
func (c *policyCache) nearest(number uint64) *state.Policy {
	best := c.milestones[0]
	for _, p := range slices.AppendSeq(slices.Clone(c.latest), maps.Values(c.milestones)) {
		if best.Number < p.Number && p.Number <= number {
			best = p
		}
	}
	return best
}
