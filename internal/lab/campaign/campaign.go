// Package campaign puts real clusters under load through the public client,
// breaks or corrupts them, and has package history judge what the clients saw.
//
// The seed fixes the faults and each worker's choices. It cannot fix the timing
// of real processes, so a failure leaves behind its record and its cluster.
package campaign

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/cluster"
	"forkguard.dev/forkguard/internal/lab/history"
)

// Options describe a campaign.
type Options struct {
	Dir    string // for the clusters; only those that fail stay
	Binary string // the forkguard program
	Seed   uint64
	// Faults and Attacks are how many must strike, of those that Only matches.
	Faults, Attacks int
	Only            *regexp.Regexp
	// Rollbacks is how many random histories are cut off and recovered from.
	Rollbacks int
	Clusters  int // at a time
	// Nodes is the size of the clusters that suffer faults; 0 mixes 3 to 6.
	Nodes int
	// S3, if set, is the store for their blocks, as http://KEY:SECRET@HOST:PORT.
	// That tests the nodes' use of a store; no gain was measured. It is off because it needs one, such as .ci/ceph
	// starts. Set it after a change to that code. See journal/uploading-small-blocks.md.
	S3 string
	// BreakS3 adds faults of the store itself, in a proxy before it.
	// That tests saves while the store is down or slow; no gain was measured. It is off because it needs S3. Turn
	// it on after a change to how nodes wait for the store. See journal/uploading-small-blocks.md.
	BreakS3 bool
	// Mount gives each node a file system of its own, which takes root. Without
	// it no disk fills up or loses power.
	// With it, a build that did not sync its blocks lost a file within three power cuts. It is off only because it
	// takes root, so turn it on whenever you have that. See journal/judging-a-record.md.
	Mount bool
	// Crowd is how many clients write in one directory, for CrowdTime.
	Crowd     int
	CrowdTime time.Duration
	Logger    *slog.Logger
}

// faultsPerTrial is how many faults one cluster lives through.
const faultsPerTrial = 40

// A run gathers the reports of clusters that work side by side.
type run struct {
	*Options
	mu     sync.Mutex
	report *Report
}

// Run carries out a campaign. It has failed if the report has Failures.
func Run(ctx context.Context, o Options) *Report {
	r := &run{Options: &o, report: newReport()}
	r.faults(ctx)
	r.attacks(ctx)
	r.rollbacks(ctx)
	if o.Crowd > 0 {
		r.finished("crowd", r.crowd(ctx))
	}
	if ctx.Err() != nil {
		r.report.Failures = append(r.report.Failures, "interrupted")
	}
	return r.report
}

func (r *run) finished(name string, part *Report) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.report.add(part)
	r.Logger.Info("cluster done", "name", name, "faults", struck(r.report.Faults), "attacks", struck(r.report.Attacks))
	for _, failure := range part.Failures {
		r.Logger.Error("failed", "where", failure)
	}
}

// inRounds hands out work to clusters, in shares, until enough of it has struck
// or some has failed. A kind that never strikes is a failure too.
func (r *run) inRounds(ctx context.Context, what string, want, share int, tallies map[string]Tally, plan func(number, count int) func(dir string) *Report) {
	for number, round := 0, 0; struck(tallies) < want && round < 5 && len(r.report.Failures) == 0; round++ {
		var g errgroup.Group
		g.SetLimit(r.Clusters)
		left := want - struck(tallies)
		share := min(share, (left+r.Clusters-1)/r.Clusters)
		for ; left > 0 && ctx.Err() == nil; left, number = left-share, number+1 {
			name, work := fmt.Sprint(what, number), plan(number, min(left, share))
			g.Go(func() error {
				r.finished(name, work(filepath.Join(r.Dir, name)))
				return nil
			})
		}
		g.Wait()
	}
	if n := struck(tallies); n < want {
		r.report.Failures = append(r.report.Failures, fmt.Sprintf("only %d %s of %d struck", n, what, want))
	}
	for name, t := range tallies {
		if t.Struck == 0 && t.Missed > 3 {
			r.report.Failures = append(r.report.Failures, name+" never struck")
		}
	}
}

// A deck deals all its cards, in random order, before it deals any again.
type deck[T any] struct {
	cards, left []T
	rand        *rand.Rand
}

func (d *deck[T]) deal(count int) (hand []T) {
	for len(hand) < count && len(d.cards) > 0 {
		if len(d.left) == 0 {
			d.left = slices.Clone(d.cards)
			d.rand.Shuffle(len(d.left), func(i, j int) { d.left[i], d.left[j] = d.left[j], d.left[i] })
		}
		hand, d.left = append(hand, d.left[0]), d.left[1:]
	}
	return hand
}

func (r *run) faults(ctx context.Context) {
	d := deck[fault]{rand: rand.New(rand.NewPCG(r.Seed, 2))}
	for _, f := range faults {
		if r.Only.MatchString(f.name) && (r.Mount || !f.mounts) && (r.BreakS3 || !f.store) && f.suits(r.Nodes) {
			d.cards = append(d.cards, slices.Repeat([]fault{f}, f.weight)...)
		}
	}
	r.inRounds(ctx, "faults", r.Faults, faultsPerTrial, r.report.Faults, func(number, count int) func(string) *Report {
		hand, seed, nodes := d.deal(count), d.rand.Uint64(), []int{3, 5, 3, 4}[number%4]
		if slices.ContainsFunc(hand, func(f fault) bool { return f.name == "dead-voter" }) {
			nodes = 6
		}
		nodes = cmp.Or(r.Nodes, nodes)
		return func(dir string) *Report { return runTrial(ctx, r.Options, dir, seed, nodes, hand) }
	})
}

func (r *run) crowd(ctx context.Context) *Report {
	dir, report, log := filepath.Join(r.Dir, "crowd"), newReport(), new(history.Log)
	servers, c, err := found(ctx, cluster.Options{Dir: dir, Binary: r.Binary})
	if c.log = log; err == nil {
		err = c.crowd(ctx, r.Crowd, r.CrowdTime)
		err = errors.Join(err, dissolve(servers, c))
	}
	report.judge(dir, log, err)
	report.Outcomes = map[string]int{fmt.Sprintf("saves by %d clients in one directory", r.Crowd): report.Outcomes["update: ok"]}
	return report
}

// Watch only loads and checks a cluster that is running, while somebody else
// breaks it. It enrols its own users through an administrator. When the time is
// up the faults must end, and every user must get back to work.
func Watch(ctx context.Context, o Options, admin *client.Client, length time.Duration) *Report {
	report, prefix := newReport(), fmt.Sprintf("w%x-", unique()>>32)
	c := cast{admin: admin, dir: filepath.Join(o.Dir, prefix+"homes"), log: new(history.Log)}
	l, err := startLoad(ctx, c, prefix, rand.New(rand.NewPCG(o.Seed, 3)))
	if err == nil {
		o.Logger.Info("the load has begun")
		sleep(ctx, length)
		err = errors.Join(l.progress(ctx), l.finish(ctx))
		if failed := l.failed(); len(failed) > 0 {
			err = errors.Join(err, fmt.Errorf("%d calls failed, the first being %v", len(failed), failed[0]))
		}
		l.close()
	}
	report.judge(c.dir, c.log, err)
	return report
}
