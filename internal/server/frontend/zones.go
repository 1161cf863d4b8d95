package frontend

import (
	"context"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// Zones is asked only while the active nodes are in exactly two failure zones, where one alone may commit a save.
type Zones interface {
	// AwaitBoth returns once both have all that this node has applied.
	AwaitBoth(context.Context) error
	// Probe returns once both have shown that they work.
	Probe(context.Context) error
	// Silent returns a zone that saves wait for, and for how long it has said nothing.
	Silent() (format.FailureZone, time.Duration)
}

const (
	// zonePatience is how long a zone may be silent before an administrator's saves are void.
	zonePatience = 10 * time.Second
	// leastZoneWait is for a zone that has just come back.
	leastZoneWait = 250 * time.Millisecond
)

func (f *Frontend) hasTwoZones() bool {
	return f.Zones != nil && format.InTwoFailureZones(f.Ledger.History.Tip().State.Policy.Nodes)
}

// needsBothZones leaves out what an administrator must be able to do without one: read, and change the nodes.
func needsBothZones(s *format.Structure) bool {
	return s.Op == format.OpUpdate || s.Op == format.OpAmend && len(s.Amendment.Nodes) == 0
}

// wouldStallAdmin reports whether a save would keep an administrator's device waiting for a silent zone.
// That device could then not drop the zones. It first waits for the zone, as the saves of others do.
func (s *session) wouldStallAdmin(structure *format.Structure) (bool, error) {
	f := s.frontend
	if !f.hasTwoZones() || !needsBothZones(structure) || !f.Ledger.History.Tip().State.Policy.Users[s.user].Admin {
		return false, nil
	}
	s.setArriving(true)
	defer s.setArriving(false)
	_, silentFor := f.Zones.Silent()
	ctx, cancel := context.WithTimeout(s.ctx, max(zonePatience-silentFor, leastZoneWait))
	defer cancel()
	return f.Zones.Probe(ctx) != nil, s.ctx.Err()
}

// awaitZones holds back a reply that would confirm a save, until both zones have that.
func (s *session) awaitZones(reply *wire.Reply) error {
	f := s.frontend
	if len(reply.Saves) == 0 || !f.hasTwoZones() {
		return nil
	}
	confirms := false
	f.mu.Lock()
	for i, v := range s.saves[:min(len(s.saves), len(reply.Saves))] {
		confirms = confirms || needsBothZones(&v.entry.Structure) && reply.Saves[i].Result.Status != format.Void
	}
	closed := s.closed
	f.mu.Unlock()
	if !confirms && !closed {
		return nil
	}
	return f.Zones.AwaitBoth(s.ctx)
}
