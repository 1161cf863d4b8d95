package node

import (
	"path/filepath"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/server/backup"
	"forkguard.dev/forkguard/internal/server/raftlog"
	"forkguard.dev/forkguard/internal/server/rebuild"
)

// A Folder is what a node knows of its cluster, for the commands that work beside it or while it is stopped.
type Folder struct {
	data       string
	membership *membership
}

// OpenFolder reads the folder of the node with the given KeyFile, DataDir and Join.
func OpenFolder(c Config, genesis *format.Genesis) (*Folder, error) {
	m, err := openMembership(filepath.Dir(c.KeyFile), genesis, c.Join)
	return &Folder{c.DataDir, m}, err
}

// Nodes returns the newest list that is known, by id.
func (f *Folder) Nodes() []format.Node { return f.membership.nodes() }

// Restored returns what the node would have once a backup is restored onto it.
// A restore takes back the policy, but moves no machine.
func (f *Folder) Restored(b backup.Contents) rebuild.Report {
	known := f.Nodes()
	fileIsNewer := f.membership.saved.policy > b.Policy.Number
	for i, n := range known[:min(len(known), len(b.Policy.Nodes))] {
		// The file or the join line may be older than the backup, which then shows that the node has left that address.
		hasMovedOn := slices.ContainsFunc(b.Amendments, func(a format.Amendment) bool {
			return slices.ContainsFunc(a.Nodes, func(then format.Node) bool { return samePlace(then, n) })
		})
		if hasMovedOn && !fileIsNewer {
			known[i].Addr = b.Policy.Nodes[i].Addr
		}
	}
	return rebuild.Report{
		LastWorking: f.membership.lastWorking(), Head: b.Head, Index: raftlog.SeedIndex,
		Policy: b.Policy.Number, Listed: b.Policy.Nodes, Known: known,
	}
}

// WithRetirements returns Nodes, with all that were ever removed as removed, though a restore may have brought them back.
func (f *Folder) WithRetirements() []format.Node {
	nodes := f.Nodes()
	for i, n := range nodes {
		if slices.Contains(f.membership.saved.retired, n.ID) {
			nodes[i].State = format.NodeRemoved
		}
	}
	return nodes
}

// Enter makes the restored data that of the plan's cluster.
func (f *Folder) Enter(plan rebuild.Plan) error { return enterCluster(f.data, f.membership, plan) }
