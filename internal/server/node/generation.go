package node

import (
	"os"
	"path/filepath"
	"sync/atomic"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/server/rebuild"
	"forkguard.dev/forkguard/internal/sys/durable"
)

// A node counts up a generation at each start, and every few seconds while its log grows. It writes that
// into its data, and then beside its key. So data with a lower number than the key's has gone back.
const (
	keyGenerationName  = "generation"
	dataGenerationName = "log.generation"
)

type generation struct {
	cluster rebuild.ID // a restore puts old data in place, but also starts a new cluster
	number  uint64
}

func (g *generation) Code(c *codec.Coder) {
	codec.Uint(c, &g.cluster)
	codec.Uint(c, &g.number)
}

// generations are used by one goroutine at a time.
type generations struct {
	inData, byKey string // paths
	newest        generation
	wentBack      bool   // and the node has not caught up since
	commit        uint64 // the log's, at the last count

	keyFolderFails atomic.Bool // any goroutine may read this
}

func (n *Node) openGenerations() *generations {
	g := &generations{inData: n.path(dataGenerationName), byKey: filepath.Join(filepath.Dir(n.config.KeyFile), keyGenerationName)}
	inData, byKey := readGeneration(g.inData, n.cluster.ID), readGeneration(g.byKey, n.cluster.ID)
	g.newest = generation{n.cluster.ID, max(inData, byKey)}
	g.wentBack = inData < byKey
	return g
}

// readGeneration returns 0 unless the file has one of that cluster.
func readGeneration(path string, cluster rebuild.ID) uint64 {
	var g generation
	data, err := os.ReadFile(path)
	if err != nil || unseal(data, &g) != nil || g.cluster != cluster {
		return 0
	}
	return g.number
}

func (g *generations) count(commit uint64) error {
	g.newest.number++
	if err := durable.WriteFile(g.inData, seal(&g.newest)); err != nil {
		return err
	}
	g.wentBack = false
	err := durable.WriteFile(g.byKey, seal(&g.newest))
	g.keyFolderFails.Store(err != nil)
	if err == nil {
		g.commit = commit
	}
	return err
}

// countGeneration leaves data that has gone back behind until the node has caught up, and has its blocks.
func (r *replica) countGeneration() {
	g, status := r.generations, r.log.Load().Status()
	isStillOld := g.wentBack && (!status.Ready || r.node.blocks.Stats().Refilling)
	if status.Commit == g.commit || status.Stopped || isStillOld {
		return
	}
	if err := g.count(status.Commit); err != nil {
		r.node.config.Logger.Warn("cannot record how new the data is", "error", err)
	}
}
