package serve

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/server/backup"
	"forkguard.dev/forkguard/internal/server/blocks/disks"
	"forkguard.dev/forkguard/internal/server/node"
	"forkguard.dev/forkguard/internal/server/rebuild"
	"forkguard.dev/forkguard/internal/sys/durable"
)

// A task is what a backup, a restore and a rebuild need of one node's folder.
type task struct {
	backup.Job
	folder *node.Folder
	data   string
}

func (c *Config) task(backupDir string, progress func(int64)) (*task, error) {
	n := node.Config{KeyFile: c.path("key"), DataDir: c.path(c.Data)}
	if err := cmp.Or(c.checkMembership(&n), c.checkDisks(&n)); err != nil {
		return nil, err
	}
	key, err := node.ReadKey(n.KeyFile)
	if err != nil {
		return nil, err
	}
	genesis := new(format.Genesis)
	if err := codec.Decode(n.Genesis, genesis); err != nil {
		return nil, err
	}
	folder, err := node.OpenFolder(n, genesis)
	return &task{backup.Job{Dir: backupDir, Key: key, Genesis: genesis, Disks: n.Disks, Progress: progress, Patience: time.Minute}, folder, n.DataDir}, err
}

func withoutRemoved(nodes []format.Node) []format.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n format.Node) bool { return n.State == format.NodeRemoved })
}

// Backup copies the running cluster that this node belongs to into dir.
func (c *Config) Backup(ctx context.Context, dir string, progress func(int64)) (backup.Summary, error) {
	t, err := c.task(dir, progress)
	if err != nil {
		return backup.Summary{}, err
	}
	return t.Make(ctx, withoutRemoved(t.folder.Nodes()))
}

// backupStamp names the file whose time is that of the last whole backup.
func backupStamp(keyFile string) string { return filepath.Join(filepath.Dir(keyFile), "backed-up") }

// NoteBackup has the node's metrics show a backup that has just ended, unless that lacks something.
func (c *Config) NoteBackup(s backup.Summary) error {
	if s.Lacks != "" || s.Missing > 0 {
		return nil
	}
	return durable.WriteFile(backupStamp(c.path("key")), nil)
}

// Restore makes this node's data from the backup in dir, for a cluster whose other nodes do the same.
// For ownShare, see backup.Job.
func (c *Config) Restore(ctx context.Context, dir string, ownShare bool, progress func(int64)) (backup.Summary, error) {
	t, err := c.task(dir, progress)
	if err != nil {
		return backup.Summary{}, err
	}
	t.OwnShare = ownShare
	t.Restoring = func(b backup.Contents) (backup.Seeding, error) {
		restored := t.folder.Restored(b)
		plan := rebuild.PlanAlone(restored)
		seeding := t.seeding(plan)
		seeding.Known = t.folder.WithRetirements()
		return seeding, t.checkNoOtherWorks(ctx, plan.Cluster, restored.Known)
	}
	return t.Restore(ctx, t.data)
}

func (t *task) seeding(plan rebuild.Plan) backup.Seeding {
	return backup.Seeding{Voters: plan.Voters, Origin: disks.Origin(plan.Cluster.Origin), Finish: func() error { return t.folder.Enter(plan) }}
}

func (t *task) checkNoOtherWorks(ctx context.Context, own rebuild.Cluster, nodes []format.Node) error {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	for _, site := range rebuild.Answering(ctx, wire.NewEndpoint(t.Key, nil), withoutRemoved(nodes)) {
		if site.Ready && !own.IsSibling(site.Cluster.ID) {
			return fmt.Errorf("node %d is in a cluster that works: start this node empty, and it catches up; "+
				"to go back to the backup, stop every node first", site.Node.ID)
		}
	}
	return nil
}
