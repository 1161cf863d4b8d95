package backup

import (
	"context"
	"errors"
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/server/ledger"
	"forkguard.dev/forkguard/internal/server/ledger/catchup"
	"forkguard.dev/forkguard/internal/server/ledger/store"
	"forkguard.dev/forkguard/internal/server/supply"
)

// ErrIncomplete means that a backup has been made, and can be restored, but lacks a part of the history.
var ErrIncomplete = errors.New("the backup has the present files, but lacks a part of the history")

// completeLedger fetches what the donor's ledger lacked, from the previous backup and from every node.
// While some node does not answer, it asks again for as long as the job's patience lasts.
func (j *Job) completeLedger(ctx context.Context, l *ledger.Ledger, client *supply.Client, nodes []format.Node) error {
	if !l.Store.Wants() {
		return nil
	}
	from := catchup.Fetch{Pace: ctx.Err}
	if o, err := j.finishedLedger(); err == nil {
		previous, err := ledger.OpenRemains(o)
		if err != nil {
			return err
		}
		defer previous.Close()
		from.Sources = append(from.Sources, catchup.Local(previous.Give))
	}
	for _, n := range nodes {
		if n.State != format.NodeRemoved {
			from.Sources = append(from.Sources, client.Source(ctx, n))
		}
	}
	for began := time.Now(); ; {
		if err := l.Taker.Backfill(from, func() {}); err != nil || l.History.Lack().IsZero() || l.Store.Sought() || time.Since(began) >= j.Patience {
			return err
		}
		select {
		case <-time.After(askAgainAfter):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// wholeFirst moves the first node that lacks no history to the front. What another lacks might expire before it is fetched.
func wholeFirst(ctx context.Context, client *supply.Client, nodes []format.Node) []format.Node {
	for i, n := range nodes {
		if lack, err := client.Source(ctx, n).Lack(); err == nil && lack.IsZero() {
			return slices.Concat(nodes[i:], nodes[:i])
		}
	}
	return nodes
}

// unlessWanted passes on the error of a walk over the files, unless it only says that the ledger has a lack.
func unlessWanted(err error) error {
	if errors.Is(err, store.ErrWanted) {
		return nil
	}
	return err
}
