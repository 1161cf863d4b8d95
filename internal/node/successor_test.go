package node

import (
	"bytes"
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/loopback"
)

// A pair is a cluster of two nodes that keep next to nothing of their logs.
type pair struct {
	t       *testing.T
	ctx     context.Context
	home    string
	configs [2]Config
	nodes   [2]*Node // nil while stopped
}

func startPair(t *testing.T) *pair {
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	t.Cleanup(cancel)
	p := &pair{t: t, ctx: ctx, home: filepath.Join(t.TempDir(), "alice")}
	var infos []client.NodeInfo
	for i := range p.configs {
		dir := t.TempDir()
		listener := fx.Must(loopback.Listen())
		infos = append(infos, client.NodeInfo{Key: fx.Must(Init(dir)), Addr: listener.Addr().String()})
		p.configs[i] = Config{KeyFile: filepath.Join(dir, "key"), DataDir: filepath.Join(dir, "data"), Listener: listener, keep: 1}
	}
	fx.Must(client.NewDevice(p.home, "alice", "test", nil))
	genesis := fx.Must(client.Found(ctx, client.Options{Home: p.home}, infos))
	t.Cleanup(func() { p.stop(0, 1) })
	for i := range p.configs {
		p.configs[i].Genesis = genesis
		p.nodes[i] = fx.Must(Start(p.configs[i]))
	}
	return p
}

func (p *pair) stop(nodes ...int) {
	for _, i := range nodes {
		if p.nodes[i] != nil {
			p.nodes[i].Close()
			p.nodes[i] = nil
		}
	}
}

func (p *pair) start(nodes ...int) {
	for _, i := range nodes {
		p.configs[i].Listener = fx.Must(net.Listen("tcp", p.configs[i].Listener.Addr().String()))
		p.nodes[i] = fx.Must(Start(p.configs[i]))
	}
}

func (p *pair) path(node int, name string) string {
	return filepath.Join(p.configs[node].DataDir, name)
}

func (p *pair) replica(node int) *replica { return p.nodes[node].replica.Load() }

func (p *pair) waitFor(what string, holds func() bool) {
	p.t.Helper()
	for !holds() {
		if p.ctx.Err() != nil {
			p.t.Fatal("timed out before: " + what)
		}
		time.Sleep(10 * time.Millisecond)
	}
}

// save returns the index of a new entry that both nodes have in their ledgers, and no longer in their logs.
func (p *pair) save(path string) uint64 {
	alice := fx.Must(client.Open(p.ctx, client.Options{Home: p.home}))
	fx.Must(alice.WriteFile(p.ctx, path, nil))
	fx.Must(0, alice.Close(p.ctx))
	index := max(p.replica(0).current.Load().ledger.Durable(), p.replica(1).current.Load().ledger.Durable()) + 1
	for i := range p.nodes {
		r := p.replica(i)
		p.waitFor("the log is compacted", func() bool {
			r.markers.catchUp() // which adds an entry
			r.hurryCheckpoint()
			return r.log.Load().Base() >= index
		})
	}
	return index
}

// If all nodes took such ledgers, none would have the updates in between.
func TestALedgerThatTheLogHasLeftBehindIsNotTaken(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	n, r := p.nodes[0], p.replica(0)
	p.waitFor("a ledger has come", func() bool { return n.fetchLedger(p.ctx, 0) })
	saved := p.save("/later")
	p.stop(1)
	fx.Must(0, n.takeFetched(p.ctx, r))
	if index := p.replica(0).Durable(); index < saved {
		t.Errorf("the ledger has gone back to entry %d, and the log has lost all up to %d", index, saved)
	}
}

// No log has the last updates, as when the voters are lost and only a learner's ledger has them.
func TestADamagedLedgerIsKeptIfNoOtherNodeHasItsUpdates(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	saved := p.save("/file")
	p.stop(0, 1)
	fx.Must(0, os.RemoveAll(p.path(0, "log")))
	fx.Must(0, os.RemoveAll(p.path(1, "")))
	p.start(0, 1)
	fx.Must(0, p.nodes[0].mend(p.ctx, p.replica(0), errors.New("a bad bit in old history")))
	if index := p.replica(0).Durable(); index < saved {
		t.Errorf("the ledger has gone back from entry %d to %d", saved, index)
	}
}

func TestASalvageLeavesANodeAloneThatHasGotASnapshot(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	p.save("/file")
	p.stop(0, 1)
	fx.Must(0, os.Rename(p.path(0, "ledger"), p.path(0, "aside")))
	p.configs[0].keep = 0
	p.start(0)
	n, r := p.nodes[0], p.replica(0)
	n.setAside.mu.Lock() // which holds the salvage up
	resume := sync.OnceFunc(n.setAside.mu.Unlock)
	defer resume()
	fx.Must(0, os.Rename(p.path(0, "aside"), p.path(0, "ledger.damaged")))
	time.Sleep(firstSalvageAfter + time.Second/2)
	p.start(1)
	p.waitFor("node 0 is ready", func() bool { return r.Status().Ready })

	resume()
	for range 2 { // there is room for the second once the salvage has ended
		n.introduced <- introduction{}
	}
	if p.replica(0) != r {
		t.Error("the node has restarted its replica, and dropped its clients")
	}
}

func TestNoSalvageBeginsWhileASnapshotIsLoaded(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	p.stop(1)
	r := p.replica(0)
	var snapshot bytes.Buffer
	fx.Must(0, r.Snapshot(&snapshot))
	var restoring sync.WaitGroup
	defer restoring.Wait()
	old := r.current.Load()
	old.reading.RLock() // which holds the change of ledgers up
	defer old.reading.RUnlock()
	restoring.Go(func() { r.Restore(&snapshot) })
	p.waitFor("the old ledger is being closed", old.front.Closed)
	if !r.receiving.Load() {
		t.Error("the node says that no snapshot is on its way")
	}
}
