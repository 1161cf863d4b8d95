package serve

import (
	"context"
	"path/filepath"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/server/backup"
	"forkguard.dev/forkguard/internal/server/node"
)

// Backup copies the running cluster that this node belongs to into dir.
func (c *Config) Backup(ctx context.Context, dir string, progress func(int64)) (backup.Summary, error) {
	job, nodes, err := c.job(dir, progress)
	if err != nil {
		return backup.Summary{}, err
	}
	return job.Make(ctx, nodes)
}

// Restore makes this node's data from the backup in dir. For ownShare, see backup.Job.
func (c *Config) Restore(ctx context.Context, dir string, ownShare bool, progress func(int64)) (backup.Summary, error) {
	job, _, err := c.job(dir, progress)
	if err != nil {
		return backup.Summary{}, err
	}
	job.OwnShare = ownShare
	return job.Restore(ctx, c.path(c.Data))
}

func (c *Config) job(dir string, progress func(int64)) (job *backup.Job, nodes []format.Node, err error) {
	n := node.Config{KeyFile: c.path("key")}
	if err := c.checkMembership(&n); err != nil {
		return nil, nil, err
	}
	job = &backup.Job{Dir: dir, Genesis: new(format.Genesis), Progress: progress, Patience: time.Minute}
	job.Restoring = func(policy *state.Policy, amendments []format.Amendment) ([]format.Node, error) {
		return node.NoteRestore(filepath.Dir(n.KeyFile), job.Genesis, n.Join, policy, amendments)
	}
	if job.Key, err = node.ReadKey(n.KeyFile); err == nil {
		err = codec.Decode(n.Genesis, job.Genesis)
	}
	if err == nil {
		nodes, err = node.KnownNodes(filepath.Dir(n.KeyFile), job.Genesis, n.Join)
	}
	return job, nodes, err
}
