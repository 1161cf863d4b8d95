package cli

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/spf13/cobra"

	"forkguard.dev/forkguard/client"
)

func init() { registerUnder("node", newNodeRemove) }

func newNodeRemove(a *app) *cobra.Command {
	var (
		force      bool
		fewerZones bool
		acceptLost uint
	)
	cmd := a.policyCommand("remove ID", "Drain a node, and then shut it out for good",
		"node remove --timeout 6h 3", cobra.ExactArgs(1),
		func(ctx context.Context, c *client.Client, args []string) error {
			id, err := parseNodeID(args[0])
			if err != nil {
				return err
			}
			if force {
				return a.forceOut(ctx, c, id, fewerZones)
			}
			if err := a.beforeLeaving(ctx, c, id, fewerZones); err != nil {
				return err
			}
			return a.removeNode(ctx, c, client.Removal{Node: id, AcceptLost: int(min(acceptLost, math.MaxInt))})
		})
	// It may take hours, in which the administrator needs 'cluster status' and 'node undrain'.
	cmd.PreRun = func(*cobra.Command, []string) { a.piped = true }
	cmd.Long = `Drain a node, and remove it once every block of every file, old versions and
snapshots included, has been counted on the nodes that stay or in the object store.
If some are lost, it names their files and leaves the node draining.`
	cmd.Flags().UintVar(&acceptLost, "accept-lost", 0, "give up this `number` of lost blocks for good, though the node may have their only copies")
	// --force shuts a node out at once, with no count and no wait for its blocks to be copied.
	// It is off because that node may hold their only copies: removing three of seven without the wait lost 9
	// files of 300. Give it only for a node that cannot be trusted. See journal/counting-blocks.md.
	cmd.Flags().BoolVar(&force, "force", false, "count nothing and wait for nothing: for a node that cannot be trusted")
	fewerZonesFlag(cmd, &fewerZones)
	cmd.MarkFlagsMutuallyExclusive("force", "accept-lost")
	return cmd
}

// forceOut removes a node, whichever zones that leaves.
func (a *app) forceOut(ctx context.Context, c *client.Client, id int, fewerZones bool) error {
	if fewerZones {
		if err := a.beforeLeaving(ctx, c, id, true); err != nil {
			return err
		}
	}
	if err := c.SetNodeState(ctx, id, client.Removed); err != nil {
		return err
	}
	a.warnOfZones(c.KnownNodes())
	return nil
}

// namedAtRemoval is how many lost files a refusal names.
const namedAtRemoval = 20

func (a *app) removeNode(ctx context.Context, c *client.Client, r client.Removal) error {
	fewest := math.MaxInt
	r.Counted = func(count *client.BlockCount) {
		if count.Short < fewest {
			fewest = count.Short
			a.dog.feed()
		}
	}
	err := c.RemoveNode(ctx, r)
	refusal, refused := errors.AsType[*client.NotRemovedError](err)
	if !refused {
		return err
	}
	advice := []string{"leave it running, or start it if you can, and give the command again with a longer --timeout"}
	if count := refusal.Count; count != nil {
		if count.Lost > r.AcceptLost {
			a.saySomeLostFiles(ctx, c, count)
			advice = []string{fmt.Sprintf("start it on its old disk if you can; only if those blocks are lost for good, give --accept-lost %d", count.Lost)}
		}
		others := slices.DeleteFunc(slices.Clone(count.Absent), func(id int) bool { return id == r.Node })
		if len(others) > 0 {
			advice = append(advice, fmt.Sprintf("nodes %v are down too: start them, or 'node drain' those that are lost for good", others))
		}
	}
	advice = append(advice, fmt.Sprintf("it goes on draining, unless you run 'node undrain %d'", r.Node))
	return advisedError{err, advice}
}

func (a *app) saySomeLostFiles(ctx context.Context, c *client.Client, blocks *client.BlockCount) {
	named := 0
	errEnough := errors.New("enough")
	err := a.eachLostFile(ctx, c, blocks, "/", func(name string) error {
		if named == namedAtRemoval {
			return errEnough
		}
		named++
		a.say("lost: %s", printable(name))
		return nil
	})
	if err != nil || named < blocks.LostVersions {
		a.say("Lost in all, with old versions and snapshots: %s. See 'forkguard cluster lost --help'.", count(blocks.LostVersions, "version"))
	}
}
