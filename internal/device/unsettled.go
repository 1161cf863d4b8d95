package device

import (
	"context"
	"slices"
	"time"
)

// An update is unsettled while it may still apply: from Submit until a verified reply has ended it, or it
// is sure never to be signed again. What its caller has been told has no part in that.

// unsettled returns this run's updates that are. The mutex is held.
func (pl *pipeline) unsettled() (updates []*PendingUpdate) {
	for _, p := range pl.lane.serial {
		if !p.finished {
			updates = append(updates, p)
		}
	}
	for _, f := range pl.inFlight {
		if f.origin != nil {
			updates = append(updates, f.origin)
		}
	}
	return updates
}

// stillUnsettled returns what is left of such a list. The mutex is held.
func (pl *pipeline) stillUnsettled(updates []*PendingUpdate) []*PendingUpdate {
	now := pl.unsettled()
	return slices.DeleteFunc(updates, func(p *PendingUpdate) bool { return !slices.Contains(now, p) })
}

// AwaitUpdates waits until none of the updates that have been submitted under h can still apply. It takes as long as the servers do.
func (h *Hold) AwaitUpdates() error {
	d := h.device
	d.mu.Lock()
	defer d.mu.Unlock()
	under := slices.DeleteFunc(d.pipeline.unsettled(), func(p *PendingUpdate) bool { return !slices.Contains(p.fences, h.serial) })
	if len(under) == 0 {
		return nil
	}
	return d.await(d.ctx, func() bool {
		under = d.pipeline.stillUnsettled(under)
		return len(under) == 0
	})
}

type settleFirstKey struct{}

// SettleFirst returns a context whose reads come after the updates that their callers have stopped waiting for.
func SettleFirst(ctx context.Context) context.Context {
	return context.WithValue(ctx, settleFirstKey{}, true)
}

// settleAbandoned is settleInherited for such updates of this run. It is as patient as they are.
func (rd *reader) settleAbandoned(ctx context.Context) error {
	if ctx.Value(settleFirstKey{}) == nil {
		return nil
	}
	rd.mu.Lock()
	defer rd.mu.Unlock()
	abandoned := slices.DeleteFunc(rd.pipeline.unsettled(), func(p *PendingUpdate) bool { return !p.reported.Load() })
	if len(abandoned) == 0 || rd.fatal != nil {
		return nil
	}
	if err := rd.repairJournal(); err != nil {
		return err
	}
	rd.session.expectReply(time.Now())
	failed := rd.failAllCount
	err := rd.await(ctx, func() bool {
		abandoned = rd.pipeline.stillUnsettled(abandoned)
		isGivenUp := rd.failAllCount != failed && slices.ContainsFunc(abandoned, func(p *PendingUpdate) bool { return p.finished })
		return len(abandoned) == 0 || isGivenUp
	})
	if err == nil && len(abandoned) > 0 {
		return rd.failAllErr
	}
	return err
}
