//go:build !release && !windows

package cli

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"

	"forkguard.dev/forkguard/internal/lab/bench"
	"forkguard.dev/forkguard/internal/lab/load/report"
	"forkguard.dev/forkguard/internal/lab/trace"
)

func init() { registerUnder("dev", newDevTrace, newDevLoad, newDevSearch) }

// recipeFlags describe a generated trace.
type recipeFlags struct {
	trace.Recipe
	maxGB float64
}

func addRecipeFlags(cmd *cobra.Command, profile string) *recipeFlags {
	r, flags := new(recipeFlags), cmd.Flags()
	flags.StringVar(&r.Profile, "generate", profile, "the `kind` of trace to generate: "+strings.Join(trace.Profiles, ", "))
	flags.Uint64Var(&r.Seed, "seed", 1, "a generated trace is new for each seed")
	flags.Uint64Var(&r.TreeSeed, "tree-seed", 0, "the seed of the generated tree, if that is to stay while --seed changes")
	flags.IntVar(&r.Users, "users", 1000, "users in a generated trace")
	flags.IntVar(&r.Files, "files", 100_000, "files in a generated tree")
	flags.Float64SliceVar(&r.Scales, "scale", []float64{1}, "`multiples` of the peak (3,000 updates and 60,000 reads a second), held in turn")
	flags.Lookup("scale").DefValue = "1"
	flags.DurationVar(&r.Duration, "duration", 30*time.Second, "how long each multiple is held")
	flags.Float64Var(&r.maxGB, "max-gb", 2, "generated sizes shrink until the tree and all writes fit in this")
	return r
}

func (r *recipeFlags) generate() (trace.Source, error) {
	r.MaxBytes = int64(r.maxGB * 1e9)
	src, err := trace.Generate(r.Recipe)
	if err != nil {
		return nil, usageError{err}
	}
	return src, nil
}

func newDevTrace(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "trace DIR",
		Short: "Generate a workload for dev load",
		Long: `Write tree.tsv and ops.tsv into DIR. The kinds:

  peak     builds and developers: many stats and misses, mostly small files. A few
           devices make most of the traffic, and any device may have a burst
  steady   the peak with no such bursts: 1% of the users, all alike, make half of it
  crowd    the peak, with 90% of the updates from 200 users in one directory
  writes   1 KB saves alone, evenly from all users
  churn    the peak's updates and a tenth of its reads, on a tree that keeps its size
  faults   the peak, while the leader is killed, paused and cut off, and a node wiped
  vouchers the peak, while the users who vouch are killed, and later paused
  return   the peak from 5% of the users; near the end the rest return within 3 s
  solo     one user who saves and reads 1 KB files, one at a time
  bursts   the peak's mean, with a fifth of the time five times as busy as the rest
  chains   scripts of 420 operations, each of which waits for the one before
  even     the peak from all users alike, so that at a small --scale most are idle
  hot      all reads and saves go to 16 files
  open     as even, but no operation waits for another, so an overload offers no less

and, for leases:

  private     the peak, with each user in a tree of their own
  readmostly  the peak, with reads in one shared tree that is saved in every 10 s,
              and all other updates in the users' own directories`,
		Example: "  forkguard dev trace /tmp/peak --files 1000000 --gzip",
		Args:    cobra.ExactArgs(1),
	}
	recipe := addRecipeFlags(cmd, "peak")
	compress := cmd.Flags().Bool("gzip", false, "compress the files")
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		src, err := recipe.generate()
		if err != nil {
			return err
		}
		return trace.Folder(args[0]).Save(src, *compress)
	}
	return cmd
}

// benchFlags are what dev load and dev search have in common.
type benchFlags struct {
	bench.Config
	*app
	asJSON bool
	html   string
}

func addBenchFlags(a *app, cmd *cobra.Command) *benchFlags {
	b, flags := &benchFlags{app: a}, cmd.Flags()
	flags.IntVar(&b.Nodes, "nodes", 5, "nodes in the cluster that it starts")
	flags.StringVar(&b.Work, "work", "", "the `folder` in which those keep their data for the run (default a temporary one)")
	flags.StringVar(&b.Cluster, "cluster", "", "use the running cluster that dev up made in this `folder`")
	flags.StringVar(&b.Admin, "admin", "", "use any running cluster, given the `home` of its administrator")
	flags.DurationVar(&b.Delay, "delay", 0, "add this to each round trip between a client and a node")
	flags.Float64Var(&b.FarShare, "far", 1, "the `part` of the users to whom --delay applies; user 0 is always among them")
	// For its gain, and why it is off, see load.Options.
	flags.BoolVar(&b.QuickCheck, "quick-check", false, "in the end, list every directory but read only the files that changed")
	flags.BoolVar(&b.SplitCores, "split-cores", true, "with 16 cores or more, keep the nodes and the clients on separate ones during the replay")
	// For its gain, and why it is off, see bench.Config.
	flags.BoolVar(&b.NoLeases, "no-leases", false, "the clients take no leases, so every read goes to the servers")
	flags.BoolVar(&b.asJSON, "json", false, "print one JSON object")
	flags.StringVar(&b.html, "html", "", "also write a report with charts to this `file`")
	cmd.MarkFlagsMutuallyExclusive("cluster", "admin", "work")
	cmd.PreRunE = func(*cobra.Command, []string) error {
		b.Timeout, b.Progress = a.timeout, a.phase
		if b.Nodes < 1 || b.Delay < 0 {
			return usagef("--nodes must be at least 1, and --delay not negative")
		}
		if !(b.FarShare > 0 && b.FarShare <= 1) || flags.Changed("far") && b.Delay == 0 {
			return usagef("--far must be above 0 and at most 1, and needs --delay")
		}
		return nil
	}
	return b
}

// print shows reports as a table, or else summary as JSON.
func (b *benchFlags) print(summary any, reports []*report.Report) error {
	var err error
	if b.asJSON {
		err = printJSON(b.stdout, summary)
	} else {
		err = report.WriteTable(b.stdout, reports)
	}
	if err != nil || b.html == "" {
		return err
	}
	var page bytes.Buffer
	return cmp.Or(report.WriteHTML(&page, reports), os.WriteFile(b.html, page.Bytes(), 0o666))
}

type loadCommand struct {
	*benchFlags
	recipe    *recipeFlags
	share     string
	peers     []string
	peersOnly bool
}

func newDevLoad(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "load {TRACE_DIR | --generate KIND}",
		Short: "Replay a workload, check every answer and report the latency",
		Long: `Start a cluster, load the trace's tree, and issue each operation when it is due,
from a real client for each user. Then check every answer, and the whole tree.
The exit code is 0 only if nothing failed, was wrong or lost, or raised an alarm.
An operation has failed once it has waited for --timeout.`,
		Example: `  forkguard dev load --generate peak --scale 0.1 --html report.html
  forkguard dev load /tmp/peak --json --peer etcd=127.0.0.1:2379 --peer local=/mnt/scratch`,
		Args: cobra.MaximumNArgs(1),
	}
	l, flags := &loadCommand{benchFlags: addBenchFlags(a, cmd), recipe: addRecipeFlags(cmd, "")}, cmd.Flags()
	flags.StringVar(&l.Profiles, "cpuprofile", "", "write CPU profiles of the replay, here and on local nodes, into this `folder`")
	flags.StringArrayVar(&l.peers, "peer", nil, "also run on this `system`: etcd=HOST:PORT,... or NAME=DIRECTORY")
	flags.StringVar(&l.PeerFaults, "peer-faults", "", "a `program` that carries out the fault lines on a peer, as bench/peers.sh has")
	// For its gain, and why it is off, see bench.Config.
	flags.StringVar(&l.Keep, "keep", "", "keep the tree's description and the users in this `folder`, and start from those kept there")
	flags.BoolVar(&l.peersOnly, "peers-only", false, "leave Forkguard out")
	flags.StringVar(&l.share, "share", "", "be process `I/N` (from 0) of N that share the users; only share 0 names the cluster")
	flags.StringVar(&l.Meet, "meet", "", "the `address` at which share 0 listens for the others")
	cmd.MarkFlagsRequiredTogether("share", "meet")
	cmd.MarkFlagsMutuallyExclusive("share", "peer")
	cmd.RunE = l.run
	return cmd
}

func (l *loadCommand) source(args []string) (src trace.Source, name string, err error) {
	switch {
	case (len(args) == 1) == (l.recipe.Profile != ""):
		return nil, "", usagef("give either a trace's folder or --generate")
	case len(args) == 1:
		return trace.Folder(args[0]), args[0], nil
	}
	src, err = l.recipe.generate()
	return src, l.recipe.String(), err
}

func (l *loadCommand) parse() (peers []bench.Peer, err error) {
	if l.share != "" {
		if _, err := fmt.Sscanf(l.share, "%d/%d", &l.Share, &l.Shares); err != nil || l.Share < 0 || l.Share >= l.Shares {
			return nil, usagef("--share is like 0/4, 1/4, 2/4 or 3/4")
		}
	}
	if l.Keep != "" && l.Share == 0 && l.Cluster+l.Admin == "" {
		return nil, usagef("--keep needs a cluster that stays: give --cluster or --admin")
	}
	if l.peersOnly && len(l.peers) == 0 {
		return nil, usagef("--peers-only needs a --peer")
	}
	for _, text := range l.peers {
		peer, err := l.ParsePeer(text)
		if err != nil {
			return nil, usageError{err}
		}
		peers = append(peers, peer)
	}
	return peers, nil
}

func (l *loadCommand) run(cmd *cobra.Command, args []string) error {
	src, name, err := l.source(args)
	if err != nil {
		return err
	}
	peers, err := l.parse()
	if err != nil {
		return err
	}
	var reports []*report.Report
	add := func(r *report.Report, failure error) {
		if err = errors.Join(err, failure); failure == nil {
			r.Trace, reports = name, append(reports, r)
			if len(l.recipe.Scales) > 1 {
				r.Divide(l.recipe.Scales, l.recipe.Duration)
			}
		}
	}
	if !l.peersOnly {
		if add(l.Run(cmd.Context(), src)); err != nil {
			return err
		}
	}
	for _, peer := range peers {
		add(l.RunPeer(cmd.Context(), src, peer))
	}
	if len(reports) == 0 {
		return err
	}
	reports[0].Peers = reports[1:]
	if err = errors.Join(err, l.print(reports[0], reports)); err == nil && !reports[0].Clean() {
		return exitCode(exitFailed)
	}
	return err
}

func newDevSearch(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "search",
		Short: "Find the highest multiple of the peak that stays within the latency limits",
		Long: `Run dev load on generated traces, starting at --scale, until the highest multiple
that is carried is known to a tenth. Each try loads a new tree.`,
		Args: cobra.NoArgs,
	}
	b, recipe := addBenchFlags(a, cmd), addRecipeFlags(cmd, "peak")
	var limits bench.Limits
	cmd.Flags().Float64Var(&limits.Read, "read-p99", 15, "the limit for reads, in `ms`")
	cmd.Flags().Float64Var(&limits.Save, "save-p99", 25, "the limit for saves, in `ms`")
	tries := cmd.Flags().Uint("tries", 8, "the most multiples to try")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		var found struct {
			Multiple float64          `json:"multiple"`
			Runs     []*report.Report `json:"runs"`
		}
		found.Multiple, err = bench.Search(recipe.Scales[0], max(1, int(*tries)), func(scale float64) (bool, error) {
			recipe.Scales = []float64{scale}
			src, err := recipe.generate()
			if err != nil {
				return false, err
			}
			r, err := b.Run(cmd.Context(), src)
			if err != nil {
				return false, err
			}
			r.System, r.Trace, found.Runs = fmt.Sprintf("×%g", scale), recipe.Profile, append(found.Runs, r)
			a.say("×%g: read p99 %.1f ms, save p99 %.1f ms, %d failed", scale, r.Read.P99, r.Save.P99, r.Failed)
			return limits.Met(r), nil
		})
		if err != nil {
			return err
		}
		slices.SortFunc(found.Runs, func(a, b *report.Report) int { return a.Ops - b.Ops })
		found.Runs[0].Note("The highest multiple carried within p99 %g ms for reads and %g ms for saves was %g.", limits.Read, limits.Save, found.Multiple)
		lied := func(r *report.Report) bool { return r.Wrong+r.Lost+r.Alarms > 0 }
		if err = b.print(found, found.Runs); err == nil && (found.Multiple == 0 || slices.ContainsFunc(found.Runs, lied)) {
			return exitCode(exitFailed)
		}
		return err
	}
	return cmd
}

// phase shows a step of a long job: on a terminal as a bar, and in any case
// with a line at its end if it was slow.
func (a *app) phase(name string, total int, done *atomic.Int64) (end func()) {
	start, ended := time.Now(), make(chan struct{})
	var drawing sync.WaitGroup
	if a.columns > 0 {
		drawing.Go(func() {
			bars := mpb.New(mpb.WithOutput(a.stderr), mpb.WithWidth(a.columns-1), mpb.WithAutoRefresh())
			bar := bars.AddBar(0, mpb.PrependDecorators(decor.Name(name+" "), decor.CountersNoUnit("%d / %d")))
			defer bars.Wait()
			defer bar.Abort(true)
			for bar.SetTotal(int64(total), false); ; bar.SetCurrent(done.Load()) {
				select {
				case <-ended:
					return
				case <-time.After(redrawEvery):
				}
			}
		})
	}
	return func() {
		close(ended)
		drawing.Wait()
		if took := time.Since(start); took >= time.Second {
			a.say("%s took %.1f s", name, took.Seconds())
		}
	}
}
