package cli

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
)

func init() { registerUnder("node", newNodeZone) }

func newNodeZone(a *app) *cobra.Command {
	cmd := a.policyCommand("zone ZONE=ID,ID...", "Put nodes in zones, so that any one zone can be lost",
		"node zone east=0,3 west=1,4 north=2,5", cobra.MinimumNArgs(1),
		func(ctx context.Context, c *client.Client, args []string) error {
			zones, err := parseZones(args)
			if err != nil {
				return err
			}
			if err := c.SetFailureZones(ctx, zones); err != nil {
				return err
			}
			a.say("Votes and blocks now move by themselves. See 'forkguard cluster status'.")
			return a.warnOfPresentZones(ctx, c)
		})
	cmd.Long = `Say which nodes may be lost together, such as those of a rack or a data centre.
With three zones or more, a save is confirmed only once it would survive the loss
of any one. The cluster serves while its votes and blocks move.

If one active node has a zone, all need one, so the first time name them all.
Exactly two zones are refused, since saves would stop without either.
=ID,ID... takes the nodes' zones away.`
	return cmd
}

func parseZones(args []string) (map[int]string, error) {
	zones := map[int]string{}
	for _, arg := range args {
		zone, ids, found := strings.Cut(arg, "=")
		if !found {
			return nil, usagef("%q names no nodes: write ZONE=ID,ID..., such as east=0,3", arg)
		}
		for text := range strings.SplitSeq(ids, ",") {
			id, err := parseNodeID(text)
			if err != nil {
				return nil, err
			}
			if _, named := zones[id]; named {
				return nil, usagef("node %d is named twice", id)
			}
			zones[id] = zone
		}
	}
	return zones, nil
}

func (a *app) warnOfPresentZones(ctx context.Context, c *client.Client) error {
	policy, err := c.Policy(ctx)
	if err == nil {
		a.warnOfZones(policy.Nodes)
	}
	return err
}

// warnOfZones tells of zones that will not do what their administrator may expect.
func (a *app) warnOfZones(nodes []client.Node) {
	sizes := map[format.FailureZone]int{}
	for _, n := range nodes {
		if n.State == client.Active && n.FailureZone != "" {
			sizes[format.FailureZone(n.FailureZone)]++
		}
	}
	if len(sizes) > 0 && len(sizes) < format.MinFailureZones {
		a.say("forkguard: warning: the nodes are in %s, and it takes %d to survive the loss of one", count(len(sizes), "zone"), format.MinFailureZones)
	}
	if len(sizes) == 2 {
		a.say("forkguard: warning: saves stop while either zone is silent; add a third, or drop the zones with 'forkguard node zone =ID,ID...'")
	}
	a.warnOfLopsidedZones(sizes)
}

func (a *app) warnOfLopsidedZones(sizes map[format.FailureZone]int) {
	if len(sizes) == 0 {
		return
	}
	zones := slices.SortedFunc(maps.Keys(sizes), func(a, b format.FailureZone) int { return cmp.Or(sizes[a]-sizes[b], cmp.Compare(a, b)) })
	smallest, largest := zones[0], zones[len(zones)-1]
	shares := blockrpc.Shares(sizes)
	ratio := float64(shares[smallest]) / float64(shares[largest])
	if ratio > 1.25 && sizes[largest] > sizes[smallest]+1 {
		a.say("forkguard: warning: zone %s has %s and zone %s has %d, so each node of %s stores %.1f times as much; add nodes to it",
			smallest, count(sizes[smallest], "node"), largest, sizes[largest], smallest, ratio)
	}
}

// A zonesRow is the leader's word on whether a zone can be lost.
type zonesRow struct {
	Safe      bool   `json:"any_can_be_lost"`
	InOneZone int    `json:"blocks_in_one_zone"`
	Risk      string `json:"risk,omitempty"`
}

// describeZones is a line of cluster status.
func describeZones(latest *countRow) string {
	if latest == nil || latest.Zones == nil {
		return "zones: not known to be safe until the blocks are counted"
	}
	return describeZoneRisk(latest.Zones.Risk)
}

func describeZoneRisk(risk string) string {
	if risk == "" {
		return "zones: any one can be lost"
	}
	return "zones: not safe from the loss of one: " + printable(risk)
}

// fewerZonesFlag adds --fewer-zones, which lets a third zone go with none in its place. It is off because the cluster
// then has no zones, and may keep a save in one place. Give it if no third zone is to come. See journal/bugs/draining-a-lost-zone.md.
func fewerZonesFlag(cmd *cobra.Command, isGiven *bool) {
	cmd.Flags().BoolVar(isGiven, "fewer-zones", false, "take all nodes out of their zones, if only two zones would be left")
}

// beforeLeaving sees to the zones, if only two would be left without a node. With fewerZones it
// drops them. Otherwise it refuses to let the last node of a third zone go while that is down.
func (a *app) beforeLeaving(ctx context.Context, c *client.Client, id int, fewerZones bool) error {
	policy, err := c.Policy(ctx)
	if err != nil {
		return err
	}
	var own string
	others := map[string]bool{}
	none := map[int]string{}
	for _, n := range policy.Nodes {
		if n.State != client.Removed {
			none[n.ID] = ""
		}
		switch {
		case n.State != client.Active:
		case n.ID == id:
			own = n.FailureZone
		default:
			others[n.FailureZone] = true
		}
	}
	isUp := func(n client.NodeStatus) bool { return int(n.ID) == id && n.Up }
	switch _, exists := none[id]; {
	case !exists || len(others) != 2:
		return nil
	case fewerZones:
		if err := c.SetFailureZones(ctx, none); err != nil {
			return err
		}
		a.say("The nodes now have no zones. Take zone out of each node.toml too.")
		return nil
	case own == "" || others[own] || slices.ContainsFunc(c.Nodes(ctx), isUp):
		return nil
	}
	return fmt.Errorf("node %d is down, and is the last of zone %s; without that zone, saves would stop with either of the two that are left: "+
		"first add a node in that zone or a new one, or give --fewer-zones to drop all zones", id, own)
}
