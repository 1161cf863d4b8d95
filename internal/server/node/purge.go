package node

import (
	"errors"
	"os"
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/sys/durable"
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
	}
}

func (e *eraser) step() error {
	if !e.Status().Ready {
		return nil
	}
	policy := e.current.Load().ledger.History.Tip().State.Policy
	if !slices.Equal(policy.Purged, e.forgotten) {
		if err := e.log.Load().Forget(e.open, e.advance); err != nil {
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

// advance brings the checkpoint past the present end of the log, though the cluster may be idle.
func (e *eraser) advance() {
	e.current.Load().frontend.Barrier() // if it fails, the log calls again
	e.hurryCheckpoint()
}

func notIn(old, now []format.Hash) []format.Hash {
	had := make(map[format.Hash]bool, len(old))
	for _, h := range old {
		had[h] = true
	}
	return slices.DeleteFunc(slices.Clone(now), func(h format.Hash) bool { return had[h] })
}
