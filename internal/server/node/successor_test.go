package node

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/loopback"
	"forkguard.dev/forkguard/internal/server/ledger"
	"forkguard.dev/forkguard/internal/server/raftlog"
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
	p.waitFor("the old ledger is being closed", old.frontend.Closed)
	if !r.receiving.Load() {
		t.Error("the node says that no snapshot is on its way")
	}
}

func TestALedgerIsPutBackIfACrashCameBeforeItsSuccessor(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	saved := p.save("/file")
	p.stop(0, 1)
	fx.Must(0, os.Rename(p.path(0, "ledger"), p.path(0, "ledger.old")))
	p.start(0)
	if index := p.replica(0).Durable(); index < saved {
		t.Errorf("the ledger has gone back from entry %d to %d", saved, index)
	}
}

func TestWithoutALeaderASuccessorNeedsWhatTheLastCheckpointHolds(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	saved := p.save("/file")
	p.stop(0, 1)
	p.start(0)
	r := p.replica(0)
	log := r.log.Load()
	p.waitFor("the log is replayed", func() bool { return log.Status().Applied >= log.Status().Commit })
	r.current.Load().ledger.Skip(saved + 1_000_000)
	if oldest := r.closeForSuccessor(); oldest < r.Durable() {
		t.Errorf("a ledger at entry %d may replace one at %d", oldest, r.Durable())
	}
}

// spoil keeps a closed ledger from opening.
func (p *pair) spoil(node int, name string) {
	for _, path := range fx.Must(filepath.Glob(p.path(node, name+"/MANIFEST-*"))) {
		fx.Must(0, os.WriteFile(path, bytes.Repeat([]byte("damage"), 100), 0o600))
	}
}

// The node has set its ledger aside. The empty one that it began instead is then damaged too.
func TestALedgerThatWasSetAsideOutlastsAnEmptyOne(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	saved := p.save("/file")
	p.stop(0, 1)
	fx.Must(0, os.Rename(p.path(0, "ledger"), p.path(0, "aside")))
	p.start(0)
	p.stop(0)
	fx.Must(0, os.Rename(p.path(0, "aside"), p.path(0, "ledger.damaged")))
	p.spoil(0, "ledger")
	p.start(0)
	p.waitFor("the ledger is salvaged", func() bool {
		n := p.nodes[0]
		fx.Must(0, n.replica.Load().withSetAside(func(*ledger.Remains) error { return nil }))
		return n.replica.Load().Durable() >= saved
	})
}

// fork leaves both nodes stopped, with different histories.
func (p *pair) fork() {
	p.save("/shared")
	p.stop(0, 1)
	old := p.t.TempDir()
	folders := map[string]string{"0": p.path(0, ""), "1": p.path(1, ""), "home": p.home}
	for name, folder := range folders {
		fx.Must(0, os.CopyFS(filepath.Join(old, name), os.DirFS(folder)))
	}
	fx.Must(0, filepath.WalkDir(old, func(path string, _ fs.DirEntry, _ error) error { return os.Chmod(path, 0o700) }))
	p.start(0, 1)
	p.save("/kept")
	p.stop(0, 1)
	kept := filepath.Join(old, "kept")
	fx.Must(0, os.Rename(p.path(0, ""), kept))
	for name, folder := range folders {
		fx.Must(0, os.RemoveAll(folder))
		fx.Must(0, os.Rename(filepath.Join(old, name), folder))
	}
	p.start(0, 1)
	p.save("/abandoned")
	p.stop(0, 1)
	fx.Must(0, os.RemoveAll(p.path(0, "")))
	fx.Must(0, os.Rename(kept, p.path(0, "")))
}

func TestANodeThatIsWellAgainKeepsOnlyALedgerOfAnotherHistoryAndNeverSalvagesIt(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	p.fork()
	fx.Must(0, os.CopyFS(p.path(0, "ledger.damaged"), os.DirFS(p.path(0, "ledger"))))
	fx.Must(0, os.Rename(p.path(1, "ledger"), p.path(0, "foreign")))
	fx.Must(0, os.RemoveAll(p.path(1, "")))
	fx.Must(0, os.MkdirAll(p.path(1, ""), 0o700))
	fx.Must(0, os.Rename(p.path(0, "foreign"), p.path(1, "ledger.damaged")))
	p.start(0, 1)
	for i, wantKept := range []bool{false, true} {
		p.waitFor("the ledger is no longer set aside", func() bool {
			p.replica(i).retireSetAside()
			_, err := os.Stat(p.path(i, "ledger.damaged"))
			return err != nil
		})
		_, err := os.Stat(p.path(i, "ledger.unused"))
		if kept := err == nil; kept != wantKept {
			t.Errorf("node %d has kept it: %v", i, kept)
		}
	}
}

func TestNoLedgerThatWasKeptIsDeletedToMakeRoomForAnother(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	p.save("/file")
	p.stop(0)
	fx.Must(0, os.CopyFS(p.path(0, "aside"), os.DirFS(p.path(0, "ledger"))))
	p.start(0)
	n, r := p.nodes[0], p.replica(0)
	// keep stands for a ledger that may hold the only copy of some saves.
	keep := func(name, saves string) {
		fx.Must(0, os.MkdirAll(p.path(0, name), 0o700))
		fx.Must(0, os.WriteFile(p.path(0, name+"/"+saves), nil, 0o600))
	}
	wantKept := func(saves string) {
		if len(fx.Must(filepath.Glob(p.path(0, "ledger.*/"+saves)))) != 1 {
			t.Errorf("the %s ledger is gone", saves)
		}
	}
	keep("ledger.unused", "first")
	fx.Must(0, os.Rename(p.path(0, "aside"), p.path(0, "ledger.damaged")))
	p.waitFor("the ledger is no longer set aside", func() bool {
		r.retireSetAside()
		return !n.has("ledger.damaged")
	})
	wantKept("first")

	p.stop(0)
	keep("ledger.damaged", "second")
	fx.Must(0, r.discardLedger(ledger.ErrDamaged))
	wantKept("second")

	keep("ledger.unused", "third")
	keep("ledger", "fourth")
	fx.Must(0, r.discardLedger(ledger.ErrDamaged))
	wantKept("third")
	wantKept("fourth")
}

func TestADamagedLedgerIsNotReplacedByOneOfAnotherHistory(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	p.fork()
	for i := range p.nodes { // so that no leader is elected
		fx.Must(0, os.RemoveAll(p.path(i, "log")))
	}
	p.start(0, 1)
	n, r := p.nodes[0], p.replica(0)
	p.waitFor("node 1 gives its ledger", func() bool {
		return raftlog.FetchSnapshot(p.ctx, n.endpoint, n.others()[0], 0, func(in io.Reader) error {
			_, err := io.Copy(io.Discard, in)
			return err
		}) == nil
	})
	if n.fetchLedger(p.ctx, 0) {
		t.Error("it is fetched while the node's own is open")
	}
	r.close()
	if n.fetchLedger(p.ctx, 0) {
		t.Error("it is fetched while the node's own is closed")
	}
}

func TestALedgerWhoseHeadCannotBeReadIsReplacedByOneOfItsOwnHistory(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	p.save("/file")
	p.replica(0).close()
	p.spoil(0, "ledger")
	p.waitFor("a ledger has come", func() bool {
		p.replica(1).hurryCheckpoint()
		return p.nodes[0].fetchLedger(p.ctx, 0)
	})
}
