package frontend

import (
	"context"
	"errors"
	"net"
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// Zones tells how much of the log is in two failure zones.
type Zones interface {
	// MayBeInOne reports whether one zone alone may have committed a save. The rest is asked only then.
	MayBeInOne() bool
	// AwaitTwo returns once two have all that this node has applied.
	AwaitTwo(context.Context) error
	// Probe returns once two have shown that they work.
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

func (f *Frontend) mayBeInOneZone() bool { return f.Zones != nil && f.Zones.MayBeInOne() }

// needsTwoZones leaves out what an administrator must be able to do without one: read, and change the nodes.
func needsTwoZones(s *format.Structure) bool {
	return s.Op == format.OpUpdate || s.Op == format.OpAmend && len(s.Amendment.Nodes) == 0
}

// wouldStallAdmin reports whether a save would keep an administrator's device waiting for a silent zone.
// That device could then neither read nor add a node. It first waits for the zone, as the saves of others do.
func (s *session) wouldStallAdmin(structure *format.Structure) (bool, error) {
	f := s.frontend
	if !f.mayBeInOneZone() || !needsTwoZones(structure) || !f.policy().Users[s.user].Admin {
		return false, nil
	}
	s.setArriving(true)
	defer s.setArriving(false)
	_, silentFor := f.Zones.Silent()
	ctx, cancel := context.WithTimeout(s.ctx, max(zonePatience-silentFor, leastZoneWait))
	defer cancel()
	return f.Zones.Probe(ctx) != nil, s.ctx.Err()
}

// awaitZones holds back a reply that would confirm a save, until two zones have that and its small blocks.
func (s *session) awaitZones(reply *wire.Reply) error {
	f := s.frontend
	if len(reply.Saves) == 0 || !f.mayBeInOneZone() {
		return nil
	}
	ctx, waive := context.WithCancel(s.ctx)
	defer waive()
	confirms := false
	var carried [][]byte
	f.mu.Lock()
	for i, v := range s.saves[:min(len(s.saves), len(reply.Saves))] {
		if needsTwoZones(&v.entry.Structure) && reply.Saves[i].Result.Status != format.Void {
			confirms = true
			carried = append(carried, v.entry.Blocks...)
		}
	}
	s.waiveZones = waive
	closed := s.closed.Load()
	f.mu.Unlock()
	if closed { // so its saves are no longer known
		return net.ErrClosed
	}
	if !confirms {
		return nil
	}
	err := f.Zones.AwaitTwo(ctx)
	if err == nil {
		// A node that has the entry may have got it in a snapshot, or may not be among its blocks' keepers.
		err = f.Blocks.Put(ctx, slices.DeleteFunc(carried, func(b []byte) bool { return blockrpc.CheckSize(b) != nil }))
	}
	if ctx.Err() != nil {
		return s.ctx.Err()
	}
	return err
}

// waiveZones lets go of the replies that are held back now for an administrator's device, which is dropping the zones.
func (f *Frontend) waiveZones(device format.DeviceID) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.tip.State.Policy.Administers(device) {
		return errors.New("only an administrator can do without a second zone")
	}
	for _, s := range f.sessions[device] {
		if s.waiveZones != nil {
			s.waiveZones()
		}
	}
	return nil
}
