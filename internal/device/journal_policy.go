package device

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/sys/durable"
)

// The policy of a large team takes megabytes. So it is in a file of its own, named by its hash, and
// the journal holds the amendments since. The file is written again once those are a part in policyParts of it.
const policyParts = 16

// A storedPolicy is what the journal knows of that file.
type storedPolicy struct {
	hash format.Hash // or zeros, if there is no file
	room int         // for more amendments, in bytes

	later     []format.Amendment // that have been accepted since, while there is room
	journaled int                // how many of those the entries hold
}

// note takes amendments that have been accepted.
func (s *storedPolicy) note(amendments []format.Amendment) {
	for i := 0; i < len(amendments) && s.room > 0; i++ {
		s.room -= len(codec.Encode(&amendments[i]))
		s.later = append(s.later, amendments[i])
	}
}

// leadsTo reports whether the file and the later amendments will do for a policy, which may be nil.
func (s *storedPolicy) leadsTo(p *state.Policy) bool {
	if len(s.later) == 0 {
		return p == nil || p.Hash == s.hash
	}
	last := &s.later[len(s.later)-1]
	return s.room > 0 && p != nil && p.Number == last.Number && p.HasVersion(last.Number-uint64(len(s.later)), s.hash)
}

func (j *journal) policyPath(h format.Hash) string {
	return filepath.Join(j.dir, policyPrefix+h.String()[:32])
}

// readPolicy returns the one with a hash, given the amendments that the entries hold.
func (j *journal) readPolicy(h format.Hash, later []format.Amendment) (*state.Policy, error) {
	j.policy.hash = h
	if len(later) > 0 {
		j.policy.hash = later[0].Prev
	}
	path := j.policyPath(j.policy.hash)
	data, err := os.ReadFile(path)
	body, _ := cutRecord(data)
	p := new(state.Policy)
	err = cmp.Or(err, codec.Decode(body, p))
	if err == nil {
		p, err = p.AmendAgain(later...)
	}
	if err == nil && p.Hash != h {
		err = errors.New("it is not the policy that the journal names")
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %s: %w", ErrDamaged, path, err)
	}
	j.policy.room = len(data) / policyParts
	j.policy.note(later)
	j.policy.journaled = len(j.policy.later)
	return p, nil
}

// storePolicy sees to it that there is a file from which a new journal can reach a policy.
func (j *journal) storePolicy(p *state.Policy) (storedPolicy, error) {
	if p == nil {
		return storedPolicy{hash: j.policy.hash}, nil
	}
	if j.policy.leadsTo(p) {
		return j.policy, nil
	}
	data := appendRecord(nil, p)
	return storedPolicy{hash: p.Hash, room: len(data) / policyParts}, durable.WriteFile(j.policyPath(p.Hash), data)
}
