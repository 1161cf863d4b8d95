//go:build !release && !windows

package cli

import (
	"context"
	"io"
	"log/slog"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"forkguard.dev/forkguard/internal/lab/cluster"
)

func init() {
	register(groupDev, newDev)
	registerUnder("dev", newDevUp, newDevDown, newDevFault, newDevNode)
}

func newDev(*app) *cobra.Command {
	return &cobra.Command{Use: "dev", Short: "Run, break and load a cluster on this machine"}
}

// startupContext bounds the wait for a local cluster. Unless told otherwise it
// is patient: a node may have much to catch up on.
func (a *app) startupContext(cmd *cobra.Command) (context.Context, context.CancelFunc) {
	if cmd.Flags().Changed("timeout") {
		return context.WithTimeout(cmd.Context(), a.timeout)
	}
	return context.WithTimeout(cmd.Context(), 5*time.Minute)
}

func newDevUp(a *app) *cobra.Command {
	var o cluster.Options
	cmd := &cobra.Command{
		Use:   "up DIR",
		Short: "Start a cluster in DIR, or those of its nodes that are not running",
		Long: `Start a cluster on loopback, each node a process of its own, and return when it
is ready. Node N keeps its data in DIR/nodes/N/data; its pid and log are beside
that. Each user's home is DIR/users/NAME, and the first user administers.`,
		Example: `  forkguard dev up /tmp/fg
  echo hello | forkguard --home /tmp/fg/users/alice put - /hello
  forkguard --home /tmp/fg/users/bob cat /hello`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if cmd.Flags().Changed("nodes") && o.Nodes < 1 {
				return usagef("--nodes must be at least 1")
			}
			if cmd.Flags().Changed("zones") && o.Zones < 1 {
				return usagef("--zones must be at least 1")
			}
			ctx, cancel := a.startupContext(cmd)
			defer cancel()
			o.Dir = args[0]
			c, err := cluster.Up(ctx, o)
			if err == nil && len(o.Only) == 0 {
				a.say("%s ready. Try: forkguard --home %s ls /", count(c.Nodes(), "node"), c.Home(c.Users()[0]))
			}
			return err
		},
	}
	cmd.Flags().IntVar(&o.Nodes, "nodes", 0, "how many nodes a new cluster has (default 3)")
	cmd.Flags().IntVar(&o.Zones, "zones", 0, "put node N in zone N mod this `number`, also in a cluster that exists")
	cmd.Flags().StringSliceVar(&o.Users, "users", nil, "the users' `names` (default alice,bob,carol)")
	// For its gain, and why it is off, see cluster.Options.
	cmd.Flags().BoolVar(&o.Hostile, "hostile", false, "start servers that can be told to attack")
	cmd.Flags().IntSliceVar(&o.Only, "only", nil, "start just these `nodes`, and do not wait for them")
	return cmd
}

func newDevDown(*app) *cobra.Command {
	return &cobra.Command{
		Use:   "down DIR",
		Short: "Stop the cluster in DIR and keep its data",
		Args:  cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			c, err := cluster.Attach(args[0])
			if err != nil {
				return err
			}
			return c.Down()
		},
	}
}

func newDevFault(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "fault DIR (kill|pause|cut|slow|wipe N|leader|any) | heal",
		Short: "Break a node, or heal them all",
		Long: `Break a node of the cluster in DIR, or undo every fault.

  kill    SIGKILL
  pause   SIGSTOP
  cut     silently hold up all its traffic, with nodes and with clients
  slow    delay all that it sends by 40 ms, and one packet in 50 by 200 ms more
  wipe    SIGKILL, and empty its disk
  heal    restart, resume and reconnect every node, and wait until all are ready`,
		Example: "  forkguard dev fault /tmp/fg kill leader\n  forkguard dev fault /tmp/fg heal",
		Args:    checkFault,
		ValidArgsFunction: func(_ *cobra.Command, args []string, _ string) ([]string, cobra.ShellCompDirective) {
			switch len(args) {
			case 0:
				return nil, cobra.ShellCompDirectiveFilterDirs
			case 1:
				return append([]string{"heal"}, cluster.Faults...), cobra.ShellCompDirectiveNoFileComp
			}
			return []string{"leader", "any"}, cobra.ShellCompDirectiveNoFileComp
		},
		RunE: func(cmd *cobra.Command, args []string) error {
			c, err := cluster.Attach(args[0])
			if err != nil {
				return err
			}
			if args[1] == "heal" {
				return a.heal(cmd, c)
			}
			if n, err := strconv.Atoi(args[2]); err == nil && (n < 0 || n >= c.Nodes()) {
				return usagef("there is no node %d: the nodes are 0 to %d", n, c.Nodes()-1)
			}
			ctx, cancel := context.WithTimeout(cmd.Context(), a.timeout)
			defer cancel()
			n, err := c.Fault(ctx, args[1], args[2])
			if err == nil {
				a.say("%s: node %d", args[1], n)
			}
			return err
		},
	}
}

func (a *app) heal(cmd *cobra.Command, c *cluster.Cluster) error {
	ctx, cancel := a.startupContext(cmd)
	defer cancel()
	if err := c.Heal(ctx); err != nil {
		return err
	}
	return c.Wait(ctx)
}

func checkFault(_ *cobra.Command, args []string) error {
	if len(args) == 2 && args[1] == "heal" {
		return nil
	}
	if len(args) != 3 || !slices.Contains(cluster.Faults, args[1]) {
		return usagef("give DIR and heal, or DIR, one of %s, and a node", strings.Join(cluster.Faults, ", "))
	}
	if _, err := strconv.Atoi(args[2]); err != nil && args[2] != "leader" && args[2] != "any" {
		return usagef("a node is a number, leader or any, not %q", args[2])
	}
	return nil
}

func newDevNode(a *app) *cobra.Command {
	var temporary bool
	cmd := &cobra.Command{
		Use:    "node DIR N",
		Short:  "Be one node of a local cluster; dev up runs this",
		Hidden: true,
		Args:   cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			c, err := cluster.Attach(args[0])
			if err != nil {
				return err
			}
			ctx, cancel := context.WithCancel(cmd.Context())
			defer cancel()
			if temporary {
				go func() {
					io.Copy(io.Discard, a.stdin)
					cancel()
				}()
			}
			if args[1] == cluster.AdversaryArg {
				return c.RunAdversary(ctx, temporary, a.stdout)
			}
			n, err := strconv.Atoi(args[1])
			if err != nil {
				return usageError{err}
			}
			return c.RunNode(ctx, n, a.stdout, slog.New(slog.NewTextHandler(a.stderr, nil)))
		},
	}
	// For its gain, and why it is off, see cluster.Options.
	cmd.Flags().BoolVar(&temporary, "temporary", false, "end when standard input does")
	return cmd
}
