package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"forkguard.dev/forkguard/client"
)

func init() { register(groupHistory, newSnapshot) }

type snapshotRow struct {
	Name  string    `json:"name"`
	Epoch uint64    `json:"epoch"`
	Time  time.Time `json:"time"`
}

func newSnapshot(a *app) *cobra.Command {
	add := a.policyCommand("add NAME", "Keep the tree as it is now, or as it was; prints the epoch", "snapshot add release-1.4", cobra.ExactArgs(1),
		func(ctx context.Context, c *client.Client, args []string) error {
			v, err := a.view(ctx, c, a.at, "/")
			if err == nil {
				err = c.AddSnapshot(ctx, args[0], v)
			}
			if err == nil {
				_, err = fmt.Fprintln(a.stdout, v.Epoch())
			}
			return err
		})
	a.atFlag(add)
	list := a.listerCommand("snapshot", "List the snapshots, oldest first",
		func(ctx context.Context, c *client.Client, asJSON bool) error {
			snapshots, err := c.Snapshots(ctx)
			if err == nil && asJSON {
				rows := []snapshotRow{}
				for _, s := range snapshots {
					rows = append(rows, snapshotRow{s.Name, s.Epoch, a.zone.Local(s.Time)})
				}
				return printJSON(a.stdout, rows)
			}
			for i := 0; err == nil && i < len(snapshots); i++ {
				s := &snapshots[i]
				_, err = fmt.Fprintf(a.stdout, "%-8d %s  %s\n", s.Epoch, a.zone.Local(s.Time).Format(time.DateTime), printable(s.Name))
			}
			return err
		})
	remove := a.policyCommand("remove NAME", "Let a snapshot's state expire", "snapshot remove release-1.4", cobra.ExactArgs(1),
		func(ctx context.Context, c *client.Client, args []string) error {
			return c.RemoveSnapshot(ctx, args[0])
		})
	cmd := &cobra.Command{
		Use:   "snapshot",
		Short: "Name states of the whole tree that never expire",
		Long:  "Administrators add and remove snapshots. Anyone can give their names to --at.",
	}
	cmd.AddCommand(add, list, remove)
	return cmd
}
