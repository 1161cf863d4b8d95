package raftlog

import (
	"context"

	"forkguard.dev/forkguard/internal/core/format"
)

// A move to a mistyped address can be corrected only through the log, which may need the moved voter. So a node with
// no leader goes back to where it last reached that peer, as if it had yet to learn of the move. Once it has reached
// the new address it never goes back, so it never talks to both processes.
// See journal/bugs/a-mistyped-move-stopped-a-cluster-of-two.md.

// dialLink opens the connection for k. ctx ends when k is disconnected.
func (l *Log) dialLink(ctx context.Context, p *peer, k *link) (connection, error) {
	listed := p.node.Load()
	conn, err := l.dialAt(p, listed, k.service)
	if err == nil {
		l.noteReached(ctx, p, listed)
		return conn, nil
	}
	if former := l.goBack(p); former != nil {
		return l.dialAt(p, former, k.service)
	}
	return nil, err
}

func (l *Log) noteReached(ctx context.Context, p *peer, at *format.Node) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if ctx.Err() != nil { // it may have moved during the dial
		return
	}
	p.reached = at
	if p.wentBack {
		p.wentBack = false
		p.disconnect()
	}
}

// goBack returns the former record of p, if that is to be called.
func (l *Log) goBack(p *peer) *format.Node {
	l.mu.Lock()
	defer l.mu.Unlock()
	listed := p.node.Load()
	hasMoved := p.reached != nil && p.reached.Key == listed.Key && p.reached.Addr != listed.Addr
	isStuck := !l.leader.known && l.ticks-l.leader.heard > staleTicks
	if !hasMoved || !isStuck && !p.wentBack {
		return nil
	}
	if !p.wentBack {
		l.cfg.Logger.Warn("there is no leader, and a moved node does not answer; trying its former address too",
			"node", p.id, "address", listed.Addr, "former", p.reached.Addr)
	}
	p.wentBack = true
	return p.reached
}
