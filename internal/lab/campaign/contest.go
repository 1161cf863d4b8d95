package campaign

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/history"
	"forkguard.dev/forkguard/internal/lab/hostile"
)

// A contest is an attack on a lease or a lock. The first device has the hold and
// keeps reading, and the third takes it over and writes. The other two work on.
type contest struct {
	*episode
	holder, rival *worker
	folder        string
	kind          string
}

const (
	sharedLease    = "shared lease"
	exclusiveLease = "exclusive lease"
	rangeLock      = "lock"
)

// contestUnderLoad returns once the attack has been judged, and is still in force.
func (e *episode) contestUnderLoad(ctx context.Context) error {
	kinds := []string{sharedLease, exclusiveLease, rangeLock}
	if e.attack.Name == "withhold-recall" { // a lock is never recalled
		kinds = kinds[:2]
	}
	c := &contest{episode: e, folder: "/" + e.name + "/held", kind: kinds[e.rand.IntN(len(kinds))]}
	c.holder = c.workerIn(e.actors[0])
	c.rival = c.workerIn(e.actors[2])
	bystanders := *e
	bystanders.actors = []*actor{e.actors[1], e.actors[3]}
	if err := bystanders.underLoad(ctx, c.run); err != nil {
		return fmt.Errorf("on a %s: %w", c.kind, err)
	}
	return nil
}

func (c *contest) workerIn(a *actor) *worker {
	w := c.worker(a)
	w.folder = func(*worker, bool) string { return c.folder }
	return w
}

func (c *contest) run(ctx context.Context) error {
	if op := c.holder.save(ctx); op.Outcome != history.OK {
		return fmt.Errorf("before the attack: %v", op)
	}
	held, err := c.take(ctx, c.holder)
	if err != nil {
		return err
	}
	if err := c.awaitCache(ctx); err != nil {
		return err
	}
	stopRelying := c.keepRelying(ctx, held)
	err = c.start(ctx)
	if err == nil {
		err = c.takeOver(ctx)
	}
	stopRelying()
	if held != nil {
		within(shortPatience, func(ctx context.Context) *history.Op { return c.holder.saveUnder(ctx, held, c.folder) })
	}
	return c.verdict(ctx, err)
}

// take returns nil for a shared lease, which comes of reading.
func (c *contest) take(ctx context.Context, w *worker) (*tenure, error) {
	switch c.kind {
	case exclusiveLease:
		return w.own(ctx, c.folder)
	case rangeLock:
		return w.tryLock(ctx, c.folder, history.Range{End: 1, Exclusive: true})
	}
	return nil, nil
}

// awaitCache reads until a lease answers. These reads are too many to record.
func (c *contest) awaitCache(ctx context.Context) error {
	if c.kind == rangeLock {
		return nil
	}
	return await(ctx, "a read from the cache", func() bool {
		before := c.holder.Status().LeasedReads
		for range 4 {
			c.holder.ReadDir(ctx, c.folder)
		}
		return c.holder.Status().LeasedReads > before
	})
}

// keepRelying has the holder read, and record that it has its hold, until stop is called.
func (c *contest) keepRelying(ctx context.Context, held *tenure) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var relying sync.WaitGroup
	relying.Go(func() {
		for sleep(ctx, 30*time.Millisecond) {
			if held != nil {
				held.confirm()
			}
			within(shortPatience/5, func(ctx context.Context) *history.Op {
				op, _ := c.holder.look(ctx, history.List, c.folder, "")
				return op
			})
		}
	})
	return func() {
		cancel()
		relying.Wait()
	}
}

func (c *contest) start(ctx context.Context) (err error) {
	holder := c.devices[0] + "/" + c.devices[0]
	victims := []string{holder, c.devices[2]}
	switch c.attack.Name {
	case "withhold-recall", "renew-on-fork":
		victims = victims[:1]
	case "grant-twice":
		victims = victims[1:]
	}
	c.began = now()
	c.told, err = c.adversary.Start(ctx, hostile.Order{Name: c.attack.Name, Users: victims})
	if err != nil || c.attack.Name != "renew-on-fork" {
		return err
	}
	return await(ctx, "a renewal", func() bool { return c.hear(ctx) == nil && c.told.Strikes > 0 })
}

// takeOver has the rival take the hold and write, and gives the holder time to read.
func (c *contest) takeOver(ctx context.Context) error {
	held, err := c.take(ctx, c.rival)
	if err != nil {
		return err
	}
	if held != nil {
		defer held.watch()()
	}
	c.rival.look(ctx, history.List, c.folder, "")
	op := c.rival.saveUnder(ctx, held, c.folder)
	sleep(ctx, 300*time.Millisecond)
	switch op.Outcome {
	case history.OK, history.HoldLost:
		return nil
	case history.Tampering:
		return client.ErrTampering
	}
	return fmt.Errorf("the rival's save: %v", op)
}

// verdict holds the attack to its outcome, given how the rival fared.
func (c *contest) verdict(ctx context.Context, rivals error) error {
	if err := c.hear(ctx); err != nil {
		return err
	}
	if c.attack.Name == "break-early" && !strings.Contains(c.told.Detail, "broke") {
		c.told.Strikes = 0
	}
	switch {
	case c.attack.Shows == hostile.Alarmed && c.rival.Status().Alarm != nil:
		return nil
	case rivals != nil:
		return rivals
	case c.attack.Shows == hostile.Delayed || c.told.Strikes == 0:
		return c.noWrongAnswer(ctx)
	case c.attack.Shows == hostile.Alarmed:
		return fmt.Errorf("%s: the rival has no alarm", history.Unreported)
	}
	// Each seals, and one of them looks at the other's note.
	theirs := c.rival.note(ctx)
	c.holder.note(ctx)
	if op := c.holder.compare(ctx, theirs, true); op.Outcome != history.Forked {
		return fmt.Errorf("%s: %v", history.Unreported, op)
	}
	return nil
}

// noWrongAnswer judges what was done in the folder as if the servers were honest.
func (c *contest) noWrongAnswer(ctx context.Context) (err error) {
	if op := c.holder.save(ctx); op.Outcome != history.OK { // it settles the one before
		return fmt.Errorf("the holder's last save: %v", op)
	}
	c.rival.look(ctx, history.Receipts, c.folder, "")
	ops := slices.DeleteFunc(c.log.Ops(), func(o history.Op) bool { return o.Folder != c.folder && o.Kind != history.Hold })
	for _, v := range history.Honest(ops) {
		err = errors.Join(err, errors.New(v.String()))
	}
	return err
}
