package blockrpc

import (
	"context"
	"sync/atomic"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
)

// Nodes of one failure zone tend to fall silent together. So a caller that has waited for one in vain
// asks the other zones first, rather than wait for each in turn. This only ever changes the order of asking.

// A zoneWatch is shared by the peers of one failure zone.
type zoneWatch struct {
	heard, missed moment // the last answer from any of them, and the last time that one was waited for in vain
	probes        atomic.Int32
}

// maxZoneProbes is how many nodes of a suspect zone are probed at once.
const maxZoneProbes = 3

func (p *peer) noteHeard() {
	p.heard.mark()
	p.zone.heard.mark()
}

// noteMissed marks p.failed or p.overtaken.
func (p *peer) noteMissed(how *moment) {
	how.mark()
	p.zone.missed.mark()
}

// lagging reports whether n is down, or has yet to answer a call that it was overtaken on, or whether its
// whole zone has been silent since that held for another node. Then it probes n, whose answer clears the zone.
func (p *Pool) lagging(n *format.Node) bool {
	peer := p.peer(n)
	if peer.isUnanswered(&peer.failed) || peer.isUnanswered(&peer.overtaken) {
		return true
	}
	zone := peer.zone
	if n.FailureZone == "" || zone.missed.Load() <= zone.heard.Load() {
		return false
	}
	if zone.probes.Add(1) > maxZoneProbes {
		zone.probes.Add(-1)
		return true
	}
	go func() {
		defer zone.probes.Add(-1)
		p.probe(n)
	}()
	return true
}

// probe reports whether a node answers the cheapest of calls.
func (p *Pool) probe(n *format.Node) bool {
	return p.Call(context.Background(), n, KindBackpressure, 0, nil, new(Pressure)) == nil
}

// probeAfter is the least time that a long call gets before its node is probed, and the least that the probe gets.
const probeAfter = 100 * time.Millisecond

// watchForSilence returns a channel that is closed if a node that was asked just now says nothing at all, while another
// answers. That tells a dead node from an upload that takes long, which must not be sent twice. The watch ends with ctx.
func (p *Pool) watchForSilence(ctx context.Context, asked, other *format.Node) <-chan struct{} {
	silent, began := make(chan struct{}), now()
	staysSilentFor := func(d time.Duration) bool {
		select {
		case <-time.After(d):
			return p.peer(asked).heard.Load() < began
		case <-ctx.Done():
			return false
		}
	}
	go func() {
		for ctx.Err() == nil {
			began = now()
			if !staysSilentFor(probeAfter) {
				continue
			}
			go p.probe(asked)
			probed := time.Now()
			if !p.probe(other) {
				return
			}
			// The other may have had a connection, where this one needs three round trips.
			if staysSilentFor(probeAfter + 3*time.Since(probed)) {
				close(silent)
				return
			}
		}
	}()
	return silent
}

// HeardSince reports whether n has answered any call since a time.
func (p *Pool) HeardSince(n *format.Node, t time.Time) bool {
	return p.peer(n).heard.ago() < time.Since(t)
}
