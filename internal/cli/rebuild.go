package cli

import (
	"bytes"
	"fmt"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/ops/serve"
	"forkguard.dev/forkguard/internal/server/rebuild"
)

func init() { registerUnder("node", newNodeRebuild, newNodeRejoin) }

func newNodeRebuild(a *app) *cobra.Command {
	var (
		given serve.Config
		r     serve.Rebuild
		from  uint16
	)
	cmd := &cobra.Command{
		Use:   "rebuild DIR NODE...",
		Short: "Make a new cluster of the nodes that are left, or from a backup",
		Long: `Make a new cluster when the old one can have no leader again. Name every node that
is left, by its number or as KEY@HOST:PORT. They must all run. DIR is the folder of
one of them, best the one with the lowest number.

This shows what each node has, and what would be kept: the furthest history, with
all that any log holds beyond it. What only other nodes had is lost. Nothing is
changed without --yes. A node that is left out cannot disturb the new cluster.

With --backup, that history is kept instead. It is restored onto the node in DIR,
which must be stopped and have an empty data folder. The others catch up from it.`,
		Example: "  forkguard node rebuild /var/lib/forkguard 0 3 4\n  forkguard node rebuild /var/lib/forkguard 0 3 4 --yes",
		Args:    cobra.MinimumNArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			config, err := a.nodeConfig(args[0], given)
			if err != nil {
				return err
			}
			if cmd.Flags().Changed("from") {
				r.From = new(format.NodeID(from))
			}
			if r.Backup != "" {
				if r.Backup, err = a.local(r.Backup); err != nil {
					return err
				}
			}
			p := a.newProgress(cmd.Name())
			r.Left = args[1:]
			r.Progress = func(bytes int64) { p.done.Add(bytes) }
			r.Show = func(s *rebuild.Survey) error {
				_, err := a.stdout.Write(describeRebuild(s))
				return err
			}
			summary, err := config.Rebuild(cmd.Context(), r)
			p.stop()
			if err != nil {
				return err
			}
			a.warnOfWhatIsMissing(summary)
			a.say("%s", afterRebuild(r))
			if r.Apply {
				a.sayWhoseBucket(config)
			}
			return nil
		},
	}
	flags := cmd.Flags()
	flags.BoolVar(&r.Apply, "yes", false, "carry the plan out")
	flags.StringVar(&r.Backup, "backup", "", "keep the history in this `folder`")
	flags.Uint16Var(&from, "from", 0, "keep the history of the node with this `number`, if two have parted")
	cmd.MarkFlagsMutuallyExclusive("backup", "from")
	folderFlags(cmd, &given)
	return cmd
}

func afterRebuild(r serve.Rebuild) string {
	switch {
	case !r.Apply:
		return "Nothing was changed. To go on, run this again with --yes."
	case r.Backup != "":
		return "Start this node. Then go on as after any restore: see docs/backup.md."
	}
	return "The nodes are starting as the new cluster. Drain and remove each lost node, and run 'forkguard check'."
}

func describeRebuild(s *rebuild.Survey) []byte {
	var out bytes.Buffer
	planned := s.Plan.Cluster.ID != 0
	table := tabwriter.NewWriter(&out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NODE\tADDRESS\tCLUSTER\tEPOCHS\tLEDGER")
	for _, site := range s.Sites {
		fate := "-"
		if planned {
			fate = [...]string{rebuild.Kept: "kept", rebuild.Behind: "catches up", rebuild.SetAside: "set aside"}[site.Fate]
		}
		fmt.Fprintf(table, "%d\t%s\t%v\t%d\t%s\n", site.Node.ID, printable(site.Node.Addr), site.Cluster.ID, site.Head.Size, fate)
	}
	table.Flush()
	if !planned {
		return out.Bytes()
	}
	if s.Source == nil {
		fmt.Fprintf(&out, "keeps: the backup's %s\n", count(int(s.Plan.Head.Size), "epoch"))
	} else {
		fmt.Fprintf(&out, "keeps: node %d's %s\n", s.Source.Node.ID, count(int(s.Plan.Head.Size), "epoch"))
	}
	if len(s.Tail) > 0 {
		fmt.Fprintf(&out, "keeps: %s after those, from node %d's log\n", count(len(s.Tail), "record"), s.TailFrom)
	}
	for _, site := range s.Sites {
		if site.AheadInVain {
			fmt.Fprintf(&out, "loses: later updates, which node %d's log no longer holds, nor any of these ledgers\n", site.Node.ID)
		}
	}
	if leftOut := s.Plan.LeftOut; len(leftOut) > 0 {
		fmt.Fprintf(&out, "loses: whatever only nodes %v have\n", leftOut)
	}
	fmt.Fprintf(&out, "voters: %v\n", s.Plan.Voters)
	return out.Bytes()
}

func newNodeRejoin(a *app) *cobra.Command {
	var given serve.Config
	cmd := &cobra.Command{
		Use:   "rejoin DIR",
		Short: "Bring back a node that a rebuild or a restore has left behind",
		Long: `Have the node in DIR join the cluster that works, at its next start. It keeps its
blocks. Its ledger and its log are renamed, and not deleted, as they may hold saves
that the cluster lacks. It refuses unless a cluster that works answers.`,
		Example: "  forkguard node rejoin /var/lib/forkguard && systemctl restart forkguard-node",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			config, err := a.nodeConfig(args[0], given)
			if err != nil {
				return err
			}
			if err := config.Rejoin(cmd.Context()); err != nil {
				return err
			}
			a.say("Restart the node.")
			return nil
		},
	}
	folderFlags(cmd, &given)
	return cmd
}
