package device

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/sys/durable"
)

// A device learns the policy from replies to its own requests. So that it does not lose its cluster, it also asks
// when calls for blocks keep failing, when a node that is leaving sends it away, and now and then while it is idle.
const (
	// askForNodesAfter is the least time between two questions of an idle device that has a session. The most is about twice that.
	askForNodesAfter   = 30 * time.Second
	askForNodesLimit   = 10 * time.Second
	lookAtSessionEvery = 3 * time.Second
)

// ReviewPolicy brings the policy up to date, if the servers answer soon. It fails only if they will serve this device no more.
func (d *core) ReviewPolicy(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(SealFirst(ctx, false), askForNodesLimit)
	defer cancel()
	_, err := d.Read(ctx, ReadRequest{Queries: []format.Query{{Kind: format.Ping}}})
	if errors.Is(err, ErrNotEnrolled) {
		return err
	}
	return nil
}

// followNodes runs until the device is closed.
func (se *session) followNodes() {
	for asked := time.Now(); sleep(se.ctx, lookAtSessionEvery); {
		se.mu.Lock()
		pause := askForNodesAfter
		if se.conn == nil { // No node can send it away, and few nodes are soon replaced.
			pause = min(pause, time.Duration(max(len(se.nodes()), 3))*time.Second)
		}
		isIdle := !se.outstanding() && time.Since(se.watch.LastAnswered) >= pause
		se.mu.Unlock()
		if isIdle && time.Since(asked) >= pause {
			sleep(se.ctx, rand.N(pause))
			se.learnOfNewNodes()
			asked = time.Now()
		}
	}
}

// noteSentAway is told why a session has ended. The mutex is held.
func (se *session) noteSentAway(err error) {
	refusal, isRefusal := errors.AsType[*wire.SessionRefusal](err)
	if isRefusal && refusal.Reason == wire.NotReady && se.fatal == nil && !se.outstanding() {
		se.running.Go(se.learnOfNewNodes)
	}
}

// learnOfNewNodes makes a read, which adds to the history, only if a node says that the nodes have changed.
func (se *session) learnOfNewNodes() {
	known := se.KnownPolicy()
	if known == nil {
		return
	}
	ctx, cancel := context.WithTimeout(se.ctx, askForNodesLimit)
	defer cancel()
	unseen := &wire.Range{From: known.Number + 1, To: math.MaxUint64}
	later, err := callArchive(ctx, &se.history, wire.CallPolicy, unseen, func(*wire.Amendments) error { return nil })
	const fewAmendments = 16 // more are not worth fetching again each time
	changesNodes := func(a format.Amendment) bool { return len(a.Nodes) > 0 }
	if err == nil && (len(*later) > fewAmendments || slices.ContainsFunc(*later, changesNodes)) {
		se.ReviewPolicy(se.ctx)
	}
}

// formerAddressFile holds a node as the device last reached it, after the policy has given it an address that has yet to answer.
// That may be mistyped, and if the node is the only one, nobody could reach it to correct that.
const formerAddressFile = "former-address"

// noteMove is called, with the mutex held, before a new policy is published.
func (se *session) noteMove() {
	policy := se.verifier.Policy
	if policy == nil || policy == se.KnownPolicy() {
		return
	}
	for _, n := range se.nodes() {
		hasMoved := func(now format.Node) bool { return now.Key == n.Key && now.Addr != n.Addr }
		if n.Addr != se.addr || !slices.ContainsFunc(policy.Nodes, hasMoved) {
			continue
		}
		if former := se.former.Load(); former != nil && former.Key == n.Key {
			return // it was never reached at the address that it now leaves
		}
		se.former.Store(&n)
		if err := durable.WriteFile(filepath.Join(se.config.Dir, formerAddressFile), codec.Encode(&n)); err != nil {
			se.config.Logger.Warn("cannot record a moved node's former address", "error", err)
		}
	}
}

// readFormerAddress returns nil if there is none. It is only a hint, since whoever answers must prove the node's key.
func readFormerAddress(dir string) *format.Node {
	var n format.Node
	data, err := os.ReadFile(filepath.Join(dir, formerAddressFile))
	if err != nil || codec.Decode(data, &n) != nil {
		return nil
	}
	return &n
}

// dialEitherAddress falls back on a node's former address, and forgets that once the present one answers.
func (d *core) dialEitherAddress(ctx context.Context, limit time.Duration, node format.Node, service wire.Service) (*wire.Conn, error) {
	conn, err := d.config.Endpoint.DialWithin(ctx, limit, node.Addr, node.Key, service)
	switch former := d.former.Load(); {
	case former == nil || former.Key != node.Key:
	case err != nil && former.Addr != node.Addr:
		if conn, err := d.config.Endpoint.DialWithin(ctx, limit, former.Addr, node.Key, service); err == nil {
			return conn, nil
		}
	case err == nil && slices.Contains(d.nodes(), node) && d.former.CompareAndSwap(former, nil):
		os.Remove(filepath.Join(d.config.Dir, formerAddressFile)) // if it stays, the next run removes it
	}
	return conn, err
}
