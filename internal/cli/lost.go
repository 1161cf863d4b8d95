package cli

import (
	"context"
	"errors"
	"fmt"
	"path"
	"time"

	"github.com/spf13/cobra"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

func init() { registerUnder("cluster", newClusterLost) }

func newClusterLost(a *app) *cobra.Command {
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "lost [PATH]",
		Short: "Count the copies of all blocks, and name the files that are lost",
		Long: `Have the servers count the copies of every block, and print each file at or below
PATH that has a block which no node that answers can give. Give --at to name
those in a snapshot or an old state. It exits 1 if any block is lost, wherever.
This reads no contents, and is the servers' own word: 'forkguard check' verifies.
For administrators.`,
		Example:           "  forkguard cluster lost\n  forkguard cluster lost --at release-1.4 /src",
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: a.complete(remoteArg),
		RunE: func(cmd *cobra.Command, args []string) error {
			a.piped = true
			return a.withClient(cmd, func(ctx context.Context, c *client.Client) error {
				blocks, err := c.CountBlocks(ctx)
				if err != nil {
					return err
				}
				if blocks.Zoned {
					a.say("%s", describeZoneRisk(blocks.ZoneRisk))
				}
				a.say("%s", describeCount(blocks.Short, blocks.Lost, blocks.Absent))
				if blocks.Lost == 0 {
					return nil
				}
				err = a.eachLostFile(ctx, c, blocks, remote(append(args, "/")[0]), func(name string) error {
					if asJSON {
						return printJSONLine(a.stdout, pathInJSON(name))
					}
					_, err := fmt.Fprintln(a.stdout, printable(name))
					return err
				})
				return errors.Join(err, fmt.Errorf("lost in all, with old versions and snapshots: %s", count(blocks.LostVersions, "version")))
			})
		},
	}
	a.atFlag(cmd)
	cmd.Flags().BoolVar(&asJSON, "json", false, "print a JSON object a line")
	return cmd
}

func (a *app) eachLostFile(ctx context.Context, c *client.Client, blocks *client.BlockCount, top string, visit func(name string) error) error {
	a.dog.feed()
	v, err := a.view(ctx, c, a.at, top)
	if err != nil {
		return err
	}
	var walk func(name string, info client.Info) error
	walk = func(name string, info client.Info) error {
		if blocks.IsLost(info) {
			return visit(name)
		}
		if !info.IsDir() {
			return nil
		}
		a.dog.feed()
		for child, err := range v.List(ctx, name) {
			if errors.Is(err, client.ErrPermission) {
				a.say("forkguard: warning: %v", err)
				return nil
			}
			if err == nil {
				err = walk(path.Join(name, child.Name), child)
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
	info, err := v.Stat(ctx, top)
	if err != nil {
		return err
	}
	return walk(top, info)
}

func describeCount(short, lost int, absent []int) string {
	text := fmt.Sprintf("blocks: %d short of copies, %d lost", short, lost)
	if lost > 0 && len(absent) > 0 {
		text += fmt.Sprintf(", unless nodes %v come back", absent)
	}
	return text
}

// A countRow is the leader's last count of the blocks.
type countRow struct {
	Short      int       `json:"short"`
	Lost       int       `json:"lost"`
	Absent     []int     `json:"absent_nodes,omitempty"`
	AgeSeconds int       `json:"age_seconds"`
	Zones      *zonesRow `json:"zones,omitempty"`
}

func newCountRow(c *wire.BlockCount) *countRow {
	if c == nil {
		return nil
	}
	row := &countRow{Short: int(c.Short), Lost: int(c.Lost), AgeSeconds: int(c.Age)}
	if c.Zones != nil {
		row.Zones = &zonesRow{c.Zones.Risk == "", int(c.Zones.InOneZone), c.Zones.Risk}
	}
	for _, id := range c.Absent {
		row.Absent = append(row.Absent, int(id))
	}
	return row
}

// latestCount returns nil if no node has one.
func latestCount(rows []statusRow) (latest *countRow) {
	for _, r := range rows {
		if r.Blocks != nil && (latest == nil || r.Blocks.AgeSeconds < latest.AgeSeconds) {
			latest = r.Blocks
		}
	}
	return latest
}

// describeLatestCount is a line of cluster status.
func describeLatestCount(rows []statusRow) string {
	latest := latestCount(rows)
	if latest == nil {
		return "blocks: not counted yet"
	}
	text := fmt.Sprintf("%s (counted %v ago)", describeCount(latest.Short, latest.Lost, latest.Absent), time.Duration(latest.AgeSeconds)*time.Second)
	if latest.Lost > 0 {
		text += "; 'forkguard cluster lost' names the files"
	}
	return text
}
