//go:build !release && !windows

package cli

import (
	"context"
	"log/slog"
	"os"
	"regexp"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/campaign"
)

func init() { registerUnder("dev", newCampaign, newVictim, newHolder) }

func newCampaign(a *app) *cobra.Command {
	var (
		o       campaign.Options
		only    string
		watch   time.Duration
		verbose bool
	)
	cmd := &cobra.Command{
		Use:   "campaign",
		Short: "Break and corrupt clusters under load, and check every promise",
		Long: `Start clusters of real processes, load them through the client, inflict faults
and attacks, and check all that the clients sent and got back. A cluster that
fails is left in --dir with its record. See internal/lab/campaign/README.md.

With --watch it starts and breaks nothing: it loads and checks the running cluster
that --home administers, in /work and /keys, while you break it. The users that it
enrols stay, so use a cluster made for the purpose.`,
		Example: `  forkguard dev campaign --faults 50 --attacks 50 --crowd 0
  sudo unshare -m forkguard dev campaign --mount`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if o.Only, err = regexp.Compile(only); err != nil || o.Clusters < 1 || o.Nodes < 0 || o.Nodes == 2 {
				return usagef("--only takes a regular expression, --clusters at least 1, and --nodes 1 or at least 3")
			}
			if o.BreakS3 && o.S3 == "" {
				return usagef("--break-s3 needs --s3")
			}
			level := slog.LevelInfo
			if verbose {
				level = slog.LevelDebug
			}
			o.Logger = slog.New(slog.NewTextHandler(a.stderr, &slog.HandlerOptions{Level: level}))
			return a.campaign(cmd.Context(), o, watch)
		},
	}
	f := cmd.Flags()
	f.Uint64Var(&o.Seed, "seed", 1, "what picks the faults and the work")
	f.IntVar(&o.Faults, "faults", 1000, "how many faults must strike")
	f.IntVar(&o.Attacks, "attacks", 1000, "how many attacks must strike")
	f.IntVar(&o.Rollbacks, "rollbacks", 200, "how many random histories a restore cuts off, for their users to recover from")
	f.StringVar(&only, "only", "", "use just the faults and attacks that match this `pattern`")
	f.IntVar(&o.Crowd, "crowd", 200, "how many clients then write in one directory")
	f.DurationVar(&o.CrowdTime, "crowd-time", time.Minute, "and for how long")
	f.IntVar(&o.Clusters, "clusters", 8, "how many clusters run side by side")
	f.IntVar(&o.Nodes, "nodes", 0, "how many nodes a cluster has for the faults (default 3 to 6)")
	// For the gains of these three, and why they are off, see campaign.Options.
	f.StringVar(&o.S3, "s3", "", "for the faults, keep blocks in new buckets of the throwaway store at this `URL`: http://KEY:SECRET@HOST:PORT")
	f.BoolVar(&o.BreakS3, "break-s3", false, "add faults of that store: it goes down, hangs, errs or slows")
	f.BoolVar(&o.Mount, "mount", false, "mount a disk for each node, to fill it and cut its power (needs root)")
	f.StringVar(&o.Dir, "dir", os.TempDir(), "where to make the clusters")
	f.DurationVar(&watch, "watch", 0, "only load and check a running cluster, for this long")
	f.BoolVar(&verbose, "each", false, "log each fault and attack")
	return cmd
}

func (a *app) campaign(ctx context.Context, o campaign.Options, watch time.Duration) (err error) {
	if o.Binary, err = os.Executable(); err != nil {
		return err
	}
	if o.Dir, err = os.MkdirTemp(o.Dir, "forkguard-campaign-"); err != nil {
		return err
	}
	defer os.Remove(o.Dir) // if nothing failed
	var report *campaign.Report
	if watch > 0 {
		home, err := a.homeDir()
		if err != nil {
			return err
		}
		admin, err := client.Open(ctx, client.Options{Home: home, Passphrase: a.passphrase})
		if err != nil {
			return err
		}
		defer admin.Close(ctx)
		report = campaign.Watch(ctx, o, admin, watch)
	} else {
		report = campaign.Run(ctx, o)
	}
	if report.Print(a.stdout); len(report.Failures) > 0 {
		return exitCode(exitFailed)
	}
	return nil
}

func newVictim(a *app) *cobra.Command {
	return &cobra.Command{
		Use:    "victim HOME MOMENT SEED",
		Short:  "Be a client that is killed at some moment; dev campaign runs this",
		Hidden: true,
		Args:   cobra.ExactArgs(3),
		RunE: func(cmd *cobra.Command, args []string) error {
			seed, err := strconv.ParseUint(args[2], 10, 64)
			if err != nil {
				return usageError{err}
			}
			return campaign.Victim(cmd.Context(), args[0], args[1], seed, a.stdout)
		},
	}
}

func newHolder(a *app) *cobra.Command {
	return &cobra.Command{
		Use:    "holder HOME NUMBER SEED",
		Short:  "Be a client that works under leases and locks; dev campaign runs this",
		Hidden: true,
		Args:   cobra.ExactArgs(3),
		RunE: func(cmd *cobra.Command, args []string) error {
			number, err := strconv.Atoi(args[1])
			if err != nil {
				return usageError{err}
			}
			seed, err := strconv.ParseUint(args[2], 10, 64)
			if err != nil {
				return usageError{err}
			}
			return campaign.Holder(cmd.Context(), args[0], number, seed, a.stdin, a.stdout)
		},
	}
}
