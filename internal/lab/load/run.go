// Package load replays a trace on a file system, open loop, and reports how
// long users waited and whether every answer was right.
package load

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/load/check"
	"forkguard.dev/forkguard/internal/lab/load/report"
	"forkguard.dev/forkguard/internal/lab/load/target"
	"forkguard.dev/forkguard/internal/lab/load/team"
)

// Servers are the nodes of a system, when they are on this machine.
type Servers interface {
	Pids() []int
	Fault(ctx context.Context, op, who string) (node int, err error)
	Heal(ctx context.Context) error
}

// A Progress is told when a phase begins, and returns what to call at its end.
type Progress func(phase string, total int, done *atomic.Int64) (end func())

// Options say where and how to replay.
type Options struct {
	System  target.System
	Servers Servers // without them, fault lines are skipped
	Root    string  // if not empty, a new directory to put the tree in

	// FarShare is the part of the users, from 0 to 1, who are far away. Their waits are also reported apart.
	FarShare float64

	Timeout    time.Duration // after which an operation has failed
	SplitCores bool          // the replay gives the Servers cores of their own
	// QuickCheck has the final check read only the files that changed. The time saved was not measured. It is off
	// because it would miss the loss of any other file's contents. Turn it on to measure speed on a large tree. No
	// journal entry is about it; see lab/load/README.md.
	QuickCheck bool

	Progress Progress
	// Profile, if set, is called in the same way around the replay.
	Profile func(length time.Duration) (end func())
	// NodeStages, if set, returns the time that the nodes have spent so far, or nil.
	NodeStages func() report.Stages

	since func(time.Time) time.Duration // the clock, if not time.Since
}

type run struct {
	Options
	*Plan
	failures examples
	tally    *report.Tally
	clock    *team.Clock // of the replay
	phases   []report.Phase
}

// Run loads the tree, replays the operations and checks the answers. Every
// share of a team gets the report of the whole.
func (p *Plan) Run(ctx context.Context, o Options) (*report.Report, error) {
	n := &run{Options: o, Plan: p, tally: new(report.Tally)}
	if n.since == nil {
		n.since = time.Since
	}
	n.Progress = n.timing(o.Progress)
	began := time.Now()
	if err := n.plantOrResume(ctx); err != nil {
		return nil, fmt.Errorf("loading the tree: %w", err)
	}
	loading := time.Since(began)
	if err := n.withClients(ctx, n.places(), func(c []target.Client) error { return n.replay(ctx, c) }); err != nil {
		return nil, err
	}
	if err := n.judge(ctx); err != nil {
		return nil, err
	}
	host, _ := os.Hostname() // only a label
	n.tally.Shares = []report.Share{{Host: host, Ops: n.tally.Ops, Phases: n.phases}}
	tallies, err := team.Exchange(ctx, p.team, n.tally)
	if err != nil {
		return nil, err
	}
	r := report.Sum(tallies)
	r.Users, r.Files, r.TreeBytes, r.LoadSeconds = p.total, p.history.Files, p.history.Bytes, loading.Seconds()
	n.explain(r)
	return r, nil
}

// timing returns a Progress that also records each phase.
func (n *run) timing(inner Progress) Progress {
	return func(phase string, total int, done *atomic.Int64) func() {
		began, end := time.Now(), inner(phase, total, done)
		return func() {
			n.phases = append(n.phases, report.Phase{Name: phase, Began: began, Ended: time.Now()})
			end()
		}
	}
}

func (n *run) explain(r *report.Report) {
	if n.resumed {
		r.Note("The tree and the users were those that an earlier run left.")
	}
	if len(n.faults) > len(r.Faults) {
		r.Note("%d fault lines were skipped: the servers are out of this tool's reach.", len(n.faults)-len(r.Faults))
	}
	if n.team.Size > 1 {
		r.Note("%d processes shared the users. Each knew the first one's clock to within %g ms, and drifted from it by up to %g ms.", n.team.Size, r.ClockDoubt, r.ClockDrift)
	}
	if n.QuickCheck {
		r.Note("In the end every directory was listed, but only the files that changed were read.")
	}
}

func (n *run) path(id check.PathID) string {
	if id == 0 && n.Root != "" {
		return n.Root
	}
	return n.Root + n.history.Paths.String(id)
}

// isFar spreads those users evenly over the trace's numbers, from 0 on.
func (n *run) isFar(user uint32) bool {
	return math.Ceil(float64(user+1)*n.FarShare) > math.Ceil(float64(user)*n.FarShare)
}

// places returns those of this share's users.
func (n *run) places() []target.Place {
	places := make([]target.Place, len(n.users))
	for user, i := range n.users {
		places[i] = target.Place(n.isFar(uint32(user)))
	}
	return places
}

// patience is the limit on what is not measured.
func (n *run) patience() time.Duration { return 4 * n.Timeout }

// withClients runs f with new clients, each of which has had its first answer.
func (n *run) withClients(ctx context.Context, places []target.Place, f func([]target.Client) error) error {
	clients, err := n.System.Connect(ctx, places)
	if err != nil {
		return fmt.Errorf("making clients: %w", err)
	}
	var done atomic.Int64
	end := n.Progress("connecting", len(places), &done)
	err = n.each(ctx, clients, func(ctx context.Context, c target.Client) error {
		defer done.Add(1)
		_, err := c.Stat(ctx, "/")
		return err
	})
	end()
	if err == nil {
		err = f(clients)
	}
	n.close(ctx, clients)
	for _, c := range clients {
		if alarm := c.Usage().Alarm; alarm != nil {
			if n.tally.Alarms++; n.tally.Alarms <= 3 {
				n.tally.Problems = append(n.tally.Problems, fmt.Sprintf("alarm: %v", alarm))
			}
		}
	}
	return err
}

// close ignores errors: a client that cannot seal has lost nothing by it.
func (n *run) close(ctx context.Context, clients []target.Client) {
	ctx, cancel := context.WithTimeout(ctx, n.Timeout)
	defer cancel()
	n.each(ctx, clients, func(ctx context.Context, c target.Client) error {
		c.Close(ctx)
		return nil
	})
}

func (n *run) each(ctx context.Context, clients []target.Client, f func(context.Context, target.Client) error) error {
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(256)
	for _, c := range clients {
		g.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, n.patience())
			defer cancel()
			return f(ctx, c)
		})
	}
	return g.Wait()
}

// settle is long enough for a client to seal what it has done.
const settle = 2500 * time.Millisecond

// replay runs the clock. The seals that close the clients count as its cost.
func (n *run) replay(ctx context.Context, clients []target.Client) error {
	connected := time.Now()
	defer roomyHeap(n.ops)()
	if usage(clients).Overhead > 0 {
		sleep(ctx, settle-time.Since(connected))
	}
	if n.SplitCores && n.Servers != nil && len(n.Servers.Pids()) > 0 {
		defer splitCores(n.Servers)()
	}
	if err := n.team.Wait(ctx); err != nil {
		return err
	}
	before := usage(clients)
	endStages := n.timeNodes()
	p := &replay{run: n, clients: clients, zero: time.Now().Add(100 * time.Millisecond), idle: make(chan *check.Record)}
	stopComparing := n.team.CompareClocks(ctx, p.now)
	madeBefore, checkedBefore := client.Signatures()
	endProgress, endProfile := n.Progress("replaying", n.ops, &p.done), func() {}
	if n.Profile != nil {
		endProfile = n.Profile(n.length)
	}
	meter := startMeter(n.Servers)
	var faults sync.WaitGroup
	faults.Go(func() { n.tally.Faults = p.injectFaults(ctx) })
	p.sleepUntil(ctx, 0)
	p.dispatch(ctx)
	n.tally.Length = max(p.now(), n.length)
	n.tally.MachineBusy = meter.machineBusy()
	faults.Wait()
	endProgress()
	endProfile()
	endStages()
	var err error
	if len(n.tally.Faults) > 0 {
		err = p.heal(ctx)
	}
	n.close(ctx, clients)
	meter.stop(n.tally)
	after := usage(clients)
	n.tally.Overhead, n.tally.SaveOverhead = after.Overhead-before.Overhead, after.SaveOverhead-before.SaveOverhead
	n.tally.Reads = after.Reads - before.Reads
	n.tally.LeasedReads = after.LeasedReads - before.LeasedReads
	n.tally.ClientStages = after.Stages
	n.tally.ClientStages.Add(before.Stages, -1)
	made, checked := client.Signatures()
	n.tally.Work = report.Work[int64]{
		RoundTrips: after.RoundTrips - before.RoundTrips, Syncs: after.Syncs - before.Syncs,
		Signed: int64(made - madeBefore), Checked: int64(checked - checkedBefore),
	}
	if err != nil {
		err = fmt.Errorf("healing the cluster: %w", err)
	}
	var clockErr error
	n.clock, clockErr = stopComparing()
	return cmp.Or(ctx.Err(), err, clockErr)
}

// timeNodes has the tally take the nodes' stages from now until end is called. It does
// not if the trace has faults, since a node that is started again counts from zero.
func (n *run) timeNodes() (end func()) {
	if n.NodeStages == nil || len(n.faults) > 0 {
		return func() {}
	}
	before := n.NodeStages()
	return func() {
		if after := n.NodeStages(); before != nil && after != nil {
			after.Add(before, -1)
			n.tally.NodeStages = after
		}
	}
}

func usage(clients []target.Client) (sum target.Usage) {
	for _, c := range clients {
		u := c.Usage()
		sum.Overhead += u.Overhead
		sum.SaveOverhead += u.SaveOverhead
		sum.Reads += u.Reads
		sum.LeasedReads += u.LeasedReads
		sum.RoundTrips += u.RoundTrips
		sum.Syncs += u.Syncs
		sum.Stages.Add(u.Stages, 1)
	}
	return sum
}

// judge checks this share's answers, and its part of the final tree.
func (n *run) judge(ctx context.Context) error {
	if err := n.poolUpdates(ctx); err != nil {
		return err
	}
	t := n.tally
	var traits []string
	if n.team.Size > 1 {
		traits = []string{fmt.Sprintf("share %02d", n.team.Share)}
	}
	t.Count(n.history.Records(), n.isFar, traits...)
	t.ClockDoubt, t.ClockDrift = n.clock.Doubt, n.clock.Drift.Abs()
	if n.clock.Jumped {
		t.Problems = append(t.Problems, fmt.Sprintf("the clock of share %d jumped against share 0's, which can make right answers look wrong", n.team.Share))
	}
	end := n.Progress("checking the answers", 0, new(atomic.Int64))
	judge, verdict := check.Answers(n.history)
	end()
	t.Wrong, t.Unchecked = verdict.Wrong, verdict.Unchecked
	t.Problems = append(t.Problems, verdict.Examples...)
	t.AddKinds(verdict.Kinds)

	left := judge.FinalTree()
	var leaving errgroup.Group
	leaving.Go(func() error { return n.leave(left) })
	inspected, err := n.inspect(ctx, judge, judge.Questions(left, n.QuickCheck))
	if err := leaving.Wait(); err != nil {
		t.Problems = append(t.Problems, fmt.Sprintf("the tree could not be kept: %v", err))
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	verdict = judge.Losses()
	t.Inspected, t.Lost, t.Unchecked = inspected, verdict.Wrong, t.Unchecked+verdict.Unchecked
	t.AddKinds(verdict.Kinds)
	if err != nil {
		t.Lost = max(t.Lost, 1)
		t.Problems = append(t.Problems, fmt.Sprintf("at the end, the tree could not be read: %v", err))
	}
	t.Problems = append(append(t.Problems, verdict.Examples...), n.failures.all()...)
	return nil
}

// An update is what the other shares need to know of a record. Reads, which
// are twenty times as many, are judged where they were made.
type update struct {
	Start, End time.Duration // by share 0's clock
	Place      uint64
	Outcome    check.Outcome
}

type updates struct {
	Length time.Duration
	List   []update
}

// poolUpdates fills in the foreign records, and agrees on the run's length.
// A share judges by its own clock, so only the foreign times are widened.
func (n *run) poolUpdates(ctx context.Context) error {
	own := updates{Length: n.tally.Length}
	for r := range n.history.Records() {
		if r.Op.IsUpdate() && !r.Foreign {
			start, end := n.clock.Export.Span(r.Start, r.End)
			own.List = append(own.List, update{start, end, r.Mark, r.Outcome})
		}
	}
	all, err := team.Exchange(ctx, n.team, own)
	if err != nil {
		return err
	}
	for _, share := range all {
		n.tally.Length = max(n.tally.Length, share.Length)
	}
	for r := range n.history.Records() {
		if !r.Foreign {
			continue
		}
		list := &all[int(r.User)%n.team.Size].List
		if len(*list) == 0 {
			return fmt.Errorf("share %d replayed another trace", int(r.User)%n.team.Size)
		}
		u := (*list)[0]
		r.Start, r.End = n.clock.Import.Span(u.Start, u.End)
		r.Mark, r.Outcome, *list = u.Place, u.Outcome, (*list)[1:]
	}
	return nil
}
