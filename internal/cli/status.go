package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/vfs/holders"
	"forkguard.dev/forkguard/internal/access/writeback"
	"forkguard.dev/forkguard/internal/core/format"
)

func init() {
	register(groupTrust, newStatus)
	register(groupServers, newCluster)
	registerUnder("cluster", newClusterStatus)
}

func newStatus(a *app) *cobra.Command {
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show this device, and any alarm",
		Long:  "Show what this device knows. It asks no server, and exits 4 if there is an alarm.",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return a.withoutServers(cmd, func(_ context.Context, c *client.Client) error {
				home, err := a.homeDir()
				if err != nil {
					return err
				}
				s := c.Status()
				fields := []field{
					{"user", s.User}, {"device", s.Device}, {"home", home}, {"file_system", s.FS.String()},
					{"generation", s.Generation}, {"epochs", s.Head.Size}, {"head", s.Head.Root.String()},
					{"sealed", s.Sealed}, {"pending_updates", s.Pending}, {"unproven_notes", s.Floors},
					{"bad_answers", s.BadAnswers}, {"node", s.Node},
				}
				if s.LacksCharter {
					fields = append(fields, field{"root_keys", noRootKeys})
				}
				if c.HasUnfinishedKeyChange() {
					fields = append(fields, field{"keys", "a revocation or a private directory is unfinished: an administrator must repeat that command, or run 'forkguard rekey'"})
				}
				if kept := writeback.Unsaved(home); len(kept) > 0 {
					fields = append(fields, field{"unsaved_changes", strings.Join(kept, " ")})
				}
				if writeback.HasDeferred(home) {
					fields = append(fields, field{"deferred_changes", "waiting to be saved"})
				}
				lost := holders.Describe(home)
				if host := a.mounted.Load(); host != nil {
					lost = append(lost, (*host).LostLocks()...)
				}
				if len(lost) > 0 {
					fields = append(fields, field{"lost_locks", strings.Join(lost, "; ")})
				}
				if s.Alarm == nil {
					fields = append(fields, a.forkCheck(c)...)
					return printFields(a.stdout, asJSON, append(fields, field{"alarm", nil}))
				}
				printFields(a.stdout, asJSON, append(fields, field{"alarm", s.Alarm.Reason}, field{"evidence", s.Alarm.Path}))
				return s.Alarm
			})
		},
	}
	cmd.Flags().BoolVar(&asJSON, "json", false, "print one JSON object")
	return cmd
}

func newCluster(*app) *cobra.Command {
	return &cobra.Command{Use: "cluster", Short: "Look after the cluster as a whole"}
}

// A nodeRow is a node's status in words.
type nodeRow struct {
	ID      int    `json:"id"`
	Addr    string `json:"addr"`
	State   string `json:"state"`
	Role    string `json:"role"`
	Size    uint64 `json:"epochs"`
	Trouble string `json:"trouble,omitempty"`
}

// A statusRow is a nodeRow with the node's zone, count of the blocks, version and disk, if it has those.
type statusRow struct {
	nodeRow
	Zone   string    `json:"zone,omitempty"`
	Blocks *countRow `json:"blocks,omitempty"`

	Version   string `json:"version,omitempty"`
	DiskFree  uint64 `json:"disk_free_bytes"`
	DiskTotal uint64 `json:"disk_total_bytes"` // 0 if the node has not said
}

func (r statusRow) disk() string {
	if r.DiskTotal == 0 {
		return "-"
	}
	return humanize.IBytes(r.DiskFree) + " of " + humanize.IBytes(r.DiskTotal)
}

func describeNode(s client.NodeStatus) nodeRow {
	row := nodeRow{ID: int(s.ID), Addr: s.Addr, State: "ready", Role: "learner", Size: s.Size, Trouble: s.Trouble}
	switch {
	case !s.Up:
		row.State, row.Role = "down", "-"
	case !s.Ready:
		row.State = "behind"
	}
	switch {
	case s.Leader:
		row.Role = "leader"
	case s.Voter:
		row.Role = "voter"
	}
	if s.Drained {
		row.Role += ", drained"
	} else if s.State == format.NodeDraining {
		row.Role += ", leaving"
	}
	return row
}

func newClusterStatus(a *app) *cobra.Command {
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Ask every node how it is",
		Long:  "Ask every node how it is. Nothing verifies what they say. It exits 3 if none is ready.",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return a.withoutServers(cmd, func(_ context.Context, c *client.Client) error {
				ctx, cancel := context.WithTimeout(cmd.Context(), a.timeout) // a name server may take longer than a brief try
				defer cancel()
				var rows []statusRow
				var nodes []format.Node
				ready := false
				for _, s := range c.Nodes(ctx) {
					rows = append(rows, statusRow{describeNode(s), string(s.FailureZone), newCountRow(s.Blocks), s.Version, s.DiskFree, s.DiskTotal})
					nodes = append(nodes, format.Node{State: s.State, FailureZone: s.FailureZone})
					ready = ready || s.Ready
				}
				a.warnOfLopsidedZones(format.FailureZoneSizes(nodes))
				if err := a.printNodes(rows, asJSON); err != nil || ready {
					return err
				}
				return fmt.Errorf("%w: no node is ready", client.ErrNoAnswer)
			})
		},
	}
	cmd.Flags().BoolVar(&asJSON, "json", false, "print a JSON list")
	return cmd
}

func (a *app) printNodes(rows []statusRow, asJSON bool) error {
	if asJSON {
		return printJSON(a.stdout, rows)
	}
	out := tabwriter.NewWriter(a.stdout, 0, 0, 2, ' ', 0)
	zoned := slices.ContainsFunc(rows, func(r statusRow) bool { return r.Zone != "" })
	zoneColumn := func(text string) string {
		if !zoned {
			return ""
		}
		return "\t" + printable(text)
	}
	fmt.Fprintln(out, "NODE\tADDRESS\tSTATE\tROLE\tEPOCHS"+zoneColumn("ZONE")+"\tVERSION\tFREE DISK")
	for _, r := range rows {
		fmt.Fprintf(out, "%d\t%s\t%s\t%s\t%d%s\t%s\t%s\n", r.ID, printable(r.Addr), r.State, r.Role, r.Size, zoneColumn(r.Zone),
			printable(cmp.Or(r.Version, "-")), r.disk())
	}
	for _, r := range rows {
		if r.Trouble != "" {
			fmt.Fprintf(out, "node %d: %s\n", r.ID, printable(r.Trouble))
		}
	}
	if zoned {
		fmt.Fprintln(out, describeZones(latestCount(rows)))
	}
	fmt.Fprintln(out, describeLatestCount(rows))
	return out.Flush()
}
