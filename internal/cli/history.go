package cli

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"iter"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"forkguard.dev/forkguard/client"
)

func init() { register(groupHistory, newLog, newDiff, newRestore) }

// A tree is the present one, or a view.
type tree interface {
	Stat(context.Context, string) (client.Info, error)
	OpenFile(context.Context, string) (*client.File, error)
	List(context.Context, string) iter.Seq2[client.Info, error]
}

// tree returns what --at names, or else c itself, which saves a round trip.
func (a *app) tree(ctx context.Context, c *client.Client) (tree, error) {
	if a.at == "" {
		return c, nil
	}
	return a.view(ctx, c, a.at)
}

// logFlags say which lines a log has.
type logFlags struct {
	limit             int
	since             string
	asJSON, recursive bool
}

func newLog(a *app) *cobra.Command {
	var (
		f          logFlags
		exhaustive bool
	)
	cmd := &cobra.Command{
		Use:   "log [-r] PATH",
		Short: "List the versions of a path, or who changed what below it, newest first",
		Long: `Print a line for each version of PATH: its epoch, its time by the writer's clock,
the writer, what was done, the size and the version. Give the epoch to --at.
With -r, print a line for each change at or below PATH, as 'forkguard watch' would have.

The servers can invent no version, and hide none of a file that is listed. They
could leave out a file that came and went while PATH was otherwise empty for many
thousands of epochs. Each such stretch is named on standard error, and
--exhaustive reads all of its epochs to rule that out.`,
		Example:           "  forkguard log /docs/plan.txt\n  forkguard cat --at 1042 /docs/plan.txt\n  forkguard log -r /docs --since 7d",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: a.complete(remoteArg),
		RunE: func(cmd *cobra.Command, args []string) error {
			a.piped, a.repeatable = true, true
			return a.withClient(cmd, func(ctx context.Context, c *client.Client) error {
				if err := checkSlashes(ctx, c, args...); err != nil {
					return err
				}
				log := c.Log(remote(args[0]))
				log.Exhaustive, log.Progress = exhaustive, a.dog.feed
				return a.printLog(ctx, c, log, remote(args[0]), f)
			})
		},
	}
	cmd.Flags().IntVarP(&f.limit, "count", "n", 0, "stop after this many lines")
	cmd.Flags().BoolVarP(&f.recursive, "recursive", "r", false, "list the changes to all that is below PATH too")
	cmd.Flags().Var((*moment)(&f.since), "since", "leave out what came before this `moment`: an epoch, a snapshot, a date, or an age such as 7d")
	cmd.Flags().BoolVar(&f.asJSON, "json", false, "print a JSON object a line")
	// For its gain, and why it is off, see Exhaustive in client.Log.
	cmd.Flags().BoolVar(&exhaustive, "exhaustive", false, "read every epoch in which PATH was empty")
	return cmd
}

func (a *app) printLog(ctx context.Context, c *client.Client, log *client.Log, name string, f logFlags) error {
	since, err := a.epochBefore(ctx, c, f.since)
	if err != nil {
		return err
	}
	var (
		lines     int
		hasOlder  bool
		unwritten error
	)
	printed := func(err error) (goesOn bool) {
		unwritten, lines = err, lines+1
		return err == nil && lines != f.limit
	}
	if f.recursive {
		err = log.EachChange(ctx, since, func(change client.RecentChange) bool {
			change.Time = a.zone.Local(change.Time)
			return printed(printChange(a.stdout, change, f.asJSON))
		})
	} else {
		err = log.Each(ctx, func(v client.Version) bool {
			hasOlder = v.Epoch <= since
			return !hasOlder && printed(a.printVersion(v, f.asJSON))
		})
	}
	if err = cmp.Or(err, unwritten); err != nil {
		return err
	}
	a.sayWhatALogLacks(log, since)
	switch {
	case lines > 0 || hasOlder:
	case f.recursive:
		_, err = c.Stat(ctx, name)
	default:
		err = &client.Error{Op: "log", Path: name, Kind: client.ErrNotExist}
	}
	return err
}

func (a *app) sayWhatALogLacks(log *client.Log, since uint64) {
	for _, s := range log.Unproven {
		if s.Last > since {
			a.say("forkguard: not proved: that no file came and went here in epochs %d to %d; --exhaustive checks", s.First, s.Last)
		}
	}
	if log.Horizon > since && a.jobHome != "" {
		a.say("forkguard: history before epoch %d is older than the token, or has expired", log.Horizon)
	} else if log.Horizon > since {
		a.say("forkguard: history before epoch %d has expired", log.Horizon)
	}
	if log.Hidden > since {
		a.say("forkguard: history up to epoch %d is from before a directory was made private, and this device came later", log.Hidden)
	}
}

func (a *app) printVersion(v client.Version, asJSON bool) error {
	v.Time = a.zone.Local(v.Time)
	action := cmp.Or(v.Action, "earlier")
	object := map[string]any{"epoch": v.Epoch, "time": v.Time, "writer": v.User, "device": v.Device, "action": action}
	what := "gone"
	if v.Info != nil {
		object["size"], object["version"] = v.Info.Size, strconv.FormatUint(v.Info.Version, 10)
		what = fmt.Sprintf("%-14s version %d", count(int(v.Info.Size), "byte"), v.Info.Version)
	}
	if asJSON {
		return printJSONLine(a.stdout, object)
	}
	_, err := fmt.Fprintf(a.stdout, "%-8d %s  %-10s %-8s %s\n", v.Epoch, v.Time.Format(time.DateTime), printable(v.User), action, what)
	return err
}

func newDiff(a *app) *cobra.Command {
	var from, to string
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "diff --from MOMENT [--to MOMENT] [PATH]",
		Short: "List what differs between two moments",
		Long: `List what was added (+), removed (-) or changed (M) at or below PATH. A directory
that was added or removed stands for all that is in it, and ? marks one that this
device has no keys to. The cost follows what changed, not the size of the tree.`,
		Example:           "  forkguard diff --from release-1.4\n  forkguard diff --from 1042 --to 2210 /src",
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: a.complete(remoteArg),
		RunE: func(cmd *cobra.Command, args []string) error {
			a.piped, a.repeatable = true, true
			return a.withClient(cmd, func(ctx context.Context, c *client.Client) error {
				if err := checkSlashes(ctx, c, args...); err != nil {
					return err
				}
				return a.diff(ctx, c, from, to, remote(append(args, "/")[0]), asJSON)
			})
		},
	}
	cmd.Flags().Var((*moment)(&from), "from", "the earlier `moment`: an epoch, a snapshot, a date, or an age such as 7d")
	cmd.Flags().Var((*moment)(&to), "to", "the later `moment` (default: now)")
	cmd.Flags().BoolVar(&asJSON, "json", false, "print a JSON object a line")
	cmd.MarkFlagRequired("from")
	return cmd
}

type differenceRow struct {
	Change string `json:"change"`
	jsonPath
	Type string `json:"type"`
}

var signNames = map[string]string{"M": "changed", "?": "unreadable", "+": "added", "-": "removed"}

func (a *app) diff(ctx context.Context, c *client.Client, from, to, name string, asJSON bool) error {
	before, err := a.view(ctx, c, from, name)
	if err != nil {
		return err
	}
	after, err := a.view(ctx, c, to, name)
	if err != nil {
		return err
	}
	out := bufio.NewWriter(a.stdout)
	err = before.Diff(ctx, after, name, func(d client.Difference) error {
		a.dog.feed()
		sign := "M"
		switch {
		case d.Unreadable:
			sign = "?"
		case d.Before == nil:
			sign = "+"
		case d.After == nil:
			sign = "-"
		}
		info := cmp.Or(d.After, d.Before)
		if asJSON {
			return printJSONLine(out, differenceRow{signNames[sign], pathInJSON(d.Path), typeNames[info.Mode.Type()]})
		}
		if info.IsDir() {
			d.Path += "/"
		}
		_, err := fmt.Fprintln(out, sign, printable(d.Path))
		return err
	})
	return cmp.Or(err, out.Flush())
}

func newRestore(a *app) *cobra.Command {
	var version uint64
	cmd := &cobra.Command{
		Use:   "restore --at MOMENT | --version N PATH",
		Short: "Bring back an earlier file or directory",
		Long: `Make PATH what it was. In a directory, what has been added since is removed; see
first what that is with diff. Nothing is uploaded. A restore is an update like any
other: it shows in the log, and can itself be undone. It is refused if it would show
anything to people who could not read it then.`,
		Example:           "  forkguard restore --at 1042 /docs/plan.txt\n  forkguard restore --at release-1.4 /src",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: a.complete(remoteArg),
		RunE: func(cmd *cobra.Command, args []string) error {
			return a.withClient(cmd, func(ctx context.Context, c *client.Client) error {
				if err := checkSlashes(ctx, c, args...); err != nil {
					return err
				}
				if err := a.checkNoLoss(ctx, c); err != nil {
					return err
				}
				if a.at == "" {
					return a.restoreVersion(ctx, c, remote(args[0]), version)
				}
				then, err := a.view(ctx, c, a.at)
				if err != nil {
					return err
				}
				return then.Restore(ctx, remote(args[0]), func(int) { a.dog.feed() })
			})
		},
	}
	a.atFlag(cmd)
	cmd.Flags().Uint64Var(&version, "version", 0, "this `version` of a file, for when one epoch holds several")
	cmd.MarkFlagsOneRequired("at", "version")
	cmd.MarkFlagsMutuallyExclusive("at", "version")
	return cmd
}

func (a *app) restoreVersion(ctx context.Context, c *client.Client, name string, version uint64) error {
	var found *client.Info
	log := c.Log(name)
	log.Progress = a.dog.feed
	err := log.Each(ctx, func(v client.Version) bool {
		if v.Info != nil && v.Info.Version == version && !v.Info.IsDir() {
			found = v.Info
		}
		return found == nil
	})
	if err != nil || found == nil {
		return cmp.Or(err, fmt.Errorf("the log of %s holds no file with version %d", name, version))
	}
	return c.RestoreVersion(ctx, name, *found)
}
