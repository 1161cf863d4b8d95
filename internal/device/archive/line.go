// Package archive keeps a device's connection for questions that need no place in the order: when it is closed, and
// how long a call may take. It only carries the answers, which the device checks afterwards.
package archive

import (
	"context"
	"sync"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

const (
	// IdleFor is how long a connection outlasts its last call.
	IdleFor = 10 * time.Second
	// Most devices need the archive only for their keys, so the connection stays just this long after those.
	IdleAfterGrants = 100 * time.Millisecond
	// A node that beats is rebuilding an old state, or will be. Asking another would
	// double the work, so it gets this many timeouts.
	HeartbeatTimeouts = 16
)

// A Line is that connection, while there is one. It is safe for concurrent use.
type Line struct {
	// Credential, if it is set before the first call, is shown on each new connection.
	Credential *format.Charter

	mu     sync.Mutex
	caller *wire.RPCClient
	peer   format.PublicKey // of the node at its other end
	node   int              // its turn
	idle   *time.Timer
	calls  int // under way
}

// Drop closes a connection that has failed, or whichever there is if it is nil.
func (l *Line) Drop(caller *wire.RPCClient) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.caller != nil && (caller == nil || caller == l.caller) {
		l.caller.Close()
		l.idle.Stop()
		l.caller = nil
	}
}

// Leave closes the connection if it goes to some node. Its calls are then made at another.
func (l *Line) Leave(node format.PublicKey) {
	l.mu.Lock()
	caller, peer := l.caller, l.peer
	l.mu.Unlock()
	if caller != nil && peer == node {
		l.Drop(caller)
	}
}

// CountCalls is told when one begins or ends.
func (l *Line) CountCalls(more int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.calls += more
}

// CloseSoon has the connection closed after IdleAfterGrants, unless a call is under way or begins by then.
func (l *Line) CloseSoon() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.caller != nil && l.calls == 0 {
		l.idle.Reset(IdleAfterGrants)
	}
}

// callContext returns a context that ends after a timeout without a beat, or many with.
func (l *Line) callContext(ctx context.Context, caller *wire.RPCClient, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithTimeout(ctx, HeartbeatTimeouts*timeout)
	go func() {
		defer cancel()
		for wait := timeout; wait > 0; wait = timeout - time.Since(caller.LastHeartbeat()) {
			select {
			case <-ctx.Done():
				return
			case <-time.After(wait):
			}
			l.mu.Lock()
			if l.caller == caller {
				l.idle.Reset(IdleFor + timeout)
			}
			l.mu.Unlock()
		}
	}()
	return ctx, cancel
}

// Ask makes one call, which ends after a timeout without a heartbeat, or many with.
func (l *Line) Ask(ctx context.Context, caller *wire.RPCClient, timeout time.Duration, kind wire.Kind, request, result codec.Value) error {
	limit, cancel := l.callContext(ctx, caller, timeout)
	defer cancel()
	return caller.Call(limit, kind, request, result)
}

// Reuse returns the connection, and keeps it for a call with some timeout. If there is none, it returns the
// turn of the node to dial: home for a call's first attempt, and otherwise the next.
func (l *Line) Reuse(timeout time.Duration, isFirst bool, home int) (_ *wire.RPCClient, turn int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case l.caller != nil:
		l.idle.Reset(IdleFor + timeout)
	case isFirst:
		l.node = home
	default:
		l.node++
	}
	return l.caller, l.node
}

// Turn returns that of the node that was dialled last.
func (l *Line) Turn() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.node
}

// Adopt makes a new connection the one to use, unless another call has been faster, and returns that one.
func (l *Line) Adopt(ctx context.Context, conn *wire.Conn, timeout time.Duration) (*wire.RPCClient, error) {
	made := wire.NewRPCClient(conn)
	if l.Credential != nil {
		if err := made.Call(ctx, wire.CallShowCharter, l.Credential, wire.Nothing); err != nil {
			made.Close()
			return nil, err
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.caller != nil {
		made.Close()
		return l.caller, nil
	}
	l.peer = conn.Peer
	l.caller, l.idle = made, time.AfterFunc(IdleFor+timeout, func() { l.Drop(made) })
	return made, nil
}
