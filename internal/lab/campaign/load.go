package campaign

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/history"
)

const (
	steadyDevices    = 5
	workersPerDevice = 2
	thinkTime        = 60 * time.Millisecond // on average, between a worker's steps
)

// A cast is an administrator, the users that it enrols and the record of them all.
type cast struct {
	admin *client.Client
	dir   string // of the homes
	log   *history.Log
}

func (c *cast) home(name string) string { return filepath.Join(c.dir, name) }

// prepare makes the directories that all work is in. Each has keys of its own, as a token demands by default.
func (c *cast) prepare(ctx context.Context) error {
	if _, err := c.admin.Apply(ctx, client.EnsureDir(workDir, client.Attr{}), client.EnsureDir(protectedDir, client.Attr{})); err != nil {
		return err
	}
	everyone := []string{client.Everyone}
	if err := c.admin.SetRule(ctx, client.Rule{Path: workDir, Readers: everyone, Writers: everyone}); err != nil {
		return err
	}
	return c.admin.SetRule(ctx, client.Rule{Path: protectedDir, Readers: everyone, Writers: everyone, Protected: true})
}

func numbered(prefix string, n int) (names []string) {
	for i := range n {
		names = append(names, fmt.Sprint(prefix, i))
	}
	return names
}

// enrol gives each name a home, as a user of its own unless user says whose.
func (c *cast) enrol(ctx context.Context, names []string, user map[string]string) (err error) {
	requests := make([]client.Request, len(names))
	for i, name := range names {
		owner, ok := user[name]
		if !ok {
			owner = name
		}
		if requests[i], err = client.NewDevice(c.home(name), owner, name, nil); err != nil {
			return err
		}
		if err := client.Accept(c.home(name), c.admin.Invitation()); err != nil {
			return err
		}
	}
	return c.admin.Enrol(ctx, requests...)
}

// open starts a client with no cache, so that every read goes to the servers.
func (c *cast) open(ctx context.Context, name string, o client.Options) (*actor, error) {
	o.Home, o.CacheBytes, o.MemoryBytes = c.home(name), -1, -1
	opened, err := client.Open(ctx, o)
	return &actor{opened, name, c.log.Put}, err
}

// A load is the traffic that goes on through every fault.
type load struct {
	cast
	prefix  string // of its users and folders
	devices []*steady
	stop    context.CancelFunc
	running sync.WaitGroup
	notes   chan note

	mu       sync.Mutex
	failures []*history.Op // of calls that had all the time they could need
}

type steady struct {
	*actor
	reads, saves atomic.Int64
	skew         atomic.Int64 // how far its calendar is ahead
}

func startLoad(ctx context.Context, c cast, prefix string, seeds *rand.Rand) (*load, error) {
	l := &load{cast: c, prefix: prefix, notes: make(chan note, 1)}
	names := numbered(prefix+"user", steadyDevices)
	if err := errors.Join(c.prepare(ctx), c.enrol(ctx, names, nil)); err != nil {
		return nil, err
	}
	ctx, l.stop = context.WithCancel(ctx)
	for i, name := range names {
		d := new(steady)
		a, err := c.open(ctx, name, client.Options{NoVouches: i == 0, Clock: d.clock})
		if err != nil {
			l.close()
			return nil, err
		}
		d.actor = a
		l.devices = append(l.devices, d)
		for range workersPerDevice {
			w := sharedWorker(a, seeds.Uint64(), prefix)
			l.running.Go(func() { l.work(ctx, d, w) })
		}
	}
	return l, nil
}

func (l *load) work(ctx context.Context, d *steady, w *worker) {
	for sleep(ctx, time.Duration(w.rand.Int64N(int64(2*thinkTime)))) {
		switch n := w.rand.IntN(100); {
		case n < 4: // gives up at any point, and so leaves outcomes unknown
			within(time.Duration(w.rand.Int64N(int64(20*time.Millisecond))), w.step)
		case n < 6:
			within(patience, func(ctx context.Context) bool { return l.swapNotes(ctx, d.actor) })
		default:
			l.count(d, within(patience, w.step))
		}
	}
}

// swapNotes compares the note that is on offer, or else offers one.
func (l *load) swapNotes(ctx context.Context, a *actor) bool {
	select {
	case n := <-l.notes:
		a.compare(ctx, n, false)
		return true
	default:
	}
	select {
	case l.notes <- a.note(ctx):
	default:
	}
	return false
}

func (l *load) count(d *steady, ops []*history.Op) {
	for _, op := range ops {
		switch {
		case !op.Answered():
			l.mu.Lock()
			l.failures = append(l.failures, op)
			l.mu.Unlock()
		case op.Kind != history.Update:
			d.reads.Add(1)
		case op.Outcome == history.OK:
			d.saves.Add(1)
		}
	}
}

// failed returns the calls that have failed since it was last asked.
func (l *load) failed() (ops []*history.Op) {
	l.mu.Lock()
	defer l.mu.Unlock()
	ops, l.failures = l.failures, nil
	return ops
}

// progress waits until every device has both read and saved anew. It takes
// more of each than can have been under way.
func (l *load) progress(ctx context.Context) error {
	reads, saves := make([]int64, len(l.devices)), make([]int64, len(l.devices))
	for i, d := range l.devices {
		reads[i], saves[i] = d.reads.Load(), d.saves.Load()
	}
	for i, d := range l.devices {
		err := await(ctx, d.name+" to read and save", func() bool {
			return d.reads.Load() > reads[i]+workersPerDevice && d.saves.Load() > saves[i]+workersPerDevice || d.Status().Alarm != nil
		})
		if alarm := d.Status().Alarm; err != nil || alarm != nil {
			return fmt.Errorf("no progress: %v, %v, at %s", err, alarm, d.Status().Node)
		}
	}
	return nil
}

// finish ends the load. Every device settles its updates and compares every
// other's note, and then a newcomer reads back all that there is.
func (l *load) finish(ctx context.Context) error {
	l.stop()
	l.running.Wait()
	ctx, cancel := context.WithTimeout(ctx, 2*patience)
	defer cancel()
	var notes []note
	for _, d := range l.devices {
		if op := sharedWorker(d.actor, 0, l.prefix).save(ctx); op.Outcome != history.OK {
			return fmt.Errorf("the last save failed: %v", op)
		}
		notes = append(notes, d.note(ctx))
	}
	for _, d := range l.devices {
		for _, n := range notes {
			if op := d.compare(ctx, n, true); op.Outcome != history.Consistent {
				return fmt.Errorf("the last comparison failed: %v", op)
			}
		}
	}
	return l.audit(ctx, l.prefix+"auditor")
}

func (c *cast) audit(ctx context.Context, name string) error {
	if err := c.enrol(ctx, []string{name}, nil); err != nil {
		return err
	}
	a, err := c.open(ctx, name, client.Options{})
	if err != nil {
		return err
	}
	defer a.Close(ctx)
	var g errgroup.Group
	g.SetLimit(16)
	seen := map[string]bool{}
	for _, op := range c.log.Ops() {
		if op.Kind == history.Update && !seen[op.Folder] {
			seen[op.Folder] = true
			g.Go(func() error { return a.readBack(ctx, op.Folder) })
		}
	}
	return g.Wait()
}

func (a *actor) readBack(ctx context.Context, folder string) error {
	receipts, _ := a.look(ctx, history.Receipts, folder, "")
	listing, infos := a.look(ctx, history.List, folder, "")
	ops := []*history.Op{receipts, listing}
	for _, info := range infos {
		read, _ := a.look(ctx, history.Read, folder, info.Name)
		ops = append(ops, read)
	}
	for _, op := range ops {
		if op.Outcome != history.OK {
			return fmt.Errorf("%s: cannot read back: %v", history.LostSave, op)
		}
	}
	return nil
}

func (l *load) close() {
	l.stop()
	for _, d := range l.devices {
		within(time.Second, d.Close)
	}
	l.running.Wait()
}
