package node

import (
	"context"
	"errors"
	"os"
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/sys/durable"
	"forkguard.dev/forkguard/internal/sys/longlock"
)

// Each node erases for itself whatever the policy has purged, so one that was down does when it has caught up.
const (
	// erasedFile lists the blocks that this node is done with. Losing it only has the work done again.
	erasedFile = "erased"
	purgePoll  = time.Second
	purgeRetry = 30 * time.Second
	// stragglerTime is longer than a write of a block, which was under way when it was purged, may take.
	stragglerTime = 5 * time.Minute
)

func hashList(list *[]format.Hash) codec.Func {
	return func(c *codec.Coder) { codec.List(c, list, format.MaxPurged) }
}

// An eraser follows the policy's list of purged blocks.
type eraser struct {
	*replica
	forgotten []format.Hash // the list as it was when the log was last cut
	erased    []format.Hash // when the blocks were last erased
	settled   []format.Hash // and when they were erased again, for stragglers
	at        time.Time     // of erased
}

func (r *replica) eraseLoop() {
	e := &eraser{replica: r}
	data, _ := os.ReadFile(r.node.path(erasedFile))
	if codec.Decode(data, hashList(&e.settled)) != nil {
		e.settled = nil
	}
	e.erased = e.settled
	e.forgotten = e.settled
	for pause := purgePoll; ; {
		select {
		case <-time.After(pause):
		case <-r.open.Done():
			return
		}
		pause = purgePoll
		if err := e.step(); err != nil && r.open.Err() == nil {
			r.node.config.Logger.Error("cannot erase purged contents; trying again", "error", err)
			pause = purgeRetry
		}
		r.cannotErase.Store(pause == purgeRetry)
	}
}

func (e *eraser) step() error {
	if e.node.blocks.TakeNewDisk() && len(e.erased) > 0 {
		e.erased, e.settled = nil, nil
		if err := os.RemoveAll(e.node.path(erasedFile)); err != nil {
			return err
		}
	}
	if !e.Status().Ready {
		return nil
	}
	policy := e.current.Load().ledger.History.Tip().State.Policy
	if !slices.Equal(policy.Purged, e.forgotten) {
		if err := e.cutLog(e.open, 0); err != nil {
			return err
		}
		e.forgotten = policy.Purged
	}
	switch {
	case !slices.Equal(policy.Purged, e.erased):
		e.membersChanged() // which Apply may not have reached yet, and which tells the blocks
		fresh := notIn(e.erased, policy.Purged)
		if err := errors.Join(e.node.blocks.Erase(e.open, fresh), e.node.redactOldLogs()); err != nil {
			return err
		}
		e.node.config.Logger.Info("erased purged contents", "versions", len(fresh), "in all", len(policy.Purged))
		e.erased = policy.Purged
		e.at = time.Now()
	case !slices.Equal(e.erased, e.settled) && time.Since(e.at) > stragglerTime:
		if err := e.node.blocks.Erase(e.open, notIn(e.settled, e.erased)); err != nil {
			return err
		}
		if err := durable.WriteFile(e.node.path(erasedFile), codec.Encode(hashList(&e.erased))); err != nil {
			return err
		}
		e.settled = e.erased
	}
	return nil
}

// redactOldLogs puts zeros in place of the purged blocks in the logs that have been set aside.
func (n *Node) redactOldLogs() error {
	return n.editOldLogs(func(block []byte) {
		if n.blocks.IsPurged(format.BlockHash(block)) {
			clear(block)
		}
	})
}

// A logCut lets the log be cut once at a time.
type logCut struct {
	mu      longlock.Mutex
	horizon uint64 // as it was before the last
}

// cutExpiredLog is for a purge that names no version, and so changes no policy. The log has the contents of small files.
func (r *replica) cutExpiredLog(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(r.open, cancel)()
	return r.cutLog(ctx, r.current.Load().ledger.History.Horizon())
}

// cutLog does nothing if a horizon is given, and the log has been cut since that was reached.
func (r *replica) cutLog(ctx context.Context, horizon uint64) error {
	r.logCut.mu.Lock()
	defer r.logCut.mu.Unlock()
	log := r.log.Load()
	switch {
	case horizon != 0 && horizon <= r.logCut.horizon:
		return nil
	case log == nil:
		return errors.New("the node is starting")
	}
	horizon = r.current.Load().ledger.History.Horizon()
	if err := log.Forget(ctx, r.advance); err != nil {
		return err
	}
	r.logCut.horizon = horizon
	return nil
}

// advance brings the checkpoint past the present end of the log, though the cluster may be idle.
func (r *replica) advance() {
	r.current.Load().frontend.Barrier() // if it fails, the log calls again
	r.hurryCheckpoint()
}

func notIn(old, now []format.Hash) []format.Hash {
	had := make(map[format.Hash]bool, len(old))
	for _, h := range old {
		had[h] = true
	}
	return slices.DeleteFunc(slices.Clone(now), func(h format.Hash) bool { return had[h] })
}
