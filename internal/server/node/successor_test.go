package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/inquiry"
	"forkguard.dev/forkguard/internal/lab/faketime"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/loopback"
	"forkguard.dev/forkguard/internal/server/ledger/catchup"
	"forkguard.dev/forkguard/internal/server/ledger/store"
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
		p.configs[i].Listener = fx.Must(loopback.ListenAgain(p.configs[i].Listener.Addr().String()))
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
	index := max(p.replica(0).current.Load().ledger.History.Durable(), p.replica(1).current.Load().ledger.History.Durable()) + 1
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

// mend tells a node that its ledger is damaged, and waits until it has dealt with that.
func (p *pair) mend(node int) {
	before := p.replica(node)
	before.damaged <- errors.New("a bad bit in old history")
	p.waitFor("the replica is replaced", func() bool { return p.replica(node) != before })
}

func (p *pair) head(node int) format.Head {
	return fx.Must(p.replica(node).current.Load().ledger.History.Target()).Head
}

func (p *pair) holds(node int, head format.Head) bool {
	return p.replica(node).current.Load().ledger.History.Contains(head)
}

// If all nodes took older ledgers, none would have the updates in between.
func TestASuccessorStandsWhereTheDamagedLedgerStood(t *testing.T) {
	t.Parallel()
	for name, others := range map[string]func(*pair){
		"are down": func(p *pair) { p.start(0) },
		// No log has the last updates, as when the voters are lost and only a learner's ledger has them.
		"have lost everything": func(p *pair) {
			fx.Must(0, errors.Join(os.RemoveAll(p.path(0, "log")), os.RemoveAll(p.path(1, ""))))
			p.start(0, 1)
		},
	} {
		faketime.Run(t, "the others "+name, func(t *testing.T) {
			faketime.Parallel(t)
			p := startPair(t)
			p.save("/file")
			p.stop(0, 1)
			others(p)
			index, head := p.replica(0).Durable(), p.head(0)
			p.mend(0)
			if now := p.replica(0).Durable(); now < index || !p.holds(0, head) || p.nodes[0].damaged.Load() {
				t.Errorf("the ledger has gone from entry %d to %d", index, now)
			}
			p.waitFor("it has its history", func() bool { return !p.replica(0).current.Load().ledger.Store.Wants() })
		})
	}
}

func TestADamagedLedgerIsNotReplacedByOneOfAnotherHistory(t *testing.T) {
	faketime.Test(t, testADamagedLedgerIsNotReplacedByOneOfAnotherHistory)
}

func testADamagedLedgerIsNotReplacedByOneOfAnotherHistory(t *testing.T) {
	faketime.Parallel(t)
	p := startPair(t)
	p.fork()
	for i := range p.nodes { // so that no leader is elected
		fx.Must(0, os.RemoveAll(p.path(i, "log")))
	}
	p.start(0, 1)
	own, foreign := p.head(0), p.head(1)
	p.mend(0)
	if !p.holds(0, own) || p.holds(0, foreign) {
		t.Error("the node has changed its history")
	}
}

func TestALedgerWhoseHeadCannotBeReadIsReplacedByTheLeaders(t *testing.T) {
	faketime.Test(t, testALedgerWhoseHeadCannotBeReadIsReplacedByTheLeaders)
}

func testALedgerWhoseHeadCannotBeReadIsReplacedByTheLeaders(t *testing.T) {
	faketime.Parallel(t)
	p := startPair(t)
	p.save("/file")
	head := p.head(0)
	p.stop(0)
	p.spoil(0, ledgerFolder)
	p.start(0)
	p.waitFor("node 0 has everything", func() bool { return p.nodes[0].Stats().Ready() && p.holds(0, head) })
	p.waitFor("the damaged ledger is kept", func() bool { return p.nodes[0].shelf.has(unused) })
}

func TestALedgerOfAnotherHistoryIsSetAsideForTheLeaders(t *testing.T) {
	faketime.Test(t, testALedgerOfAnotherHistoryIsSetAsideForTheLeaders)
}

func testALedgerOfAnotherHistoryIsSetAsideForTheLeaders(t *testing.T) {
	faketime.Parallel(t)
	p := startPair(t)
	p.fork()
	fx.Must(0, os.Rename(p.path(1, ledgerFolder), p.path(0, "foreign")))
	fx.Must(0, os.RemoveAll(p.path(1, "")))
	p.start(0, 1)
	p.waitFor("node 1 is ready", func() bool { return p.nodes[1].Stats().Ready() })
	p.stop(1)
	fx.Must(0, errors.Join(os.RemoveAll(p.path(1, ledgerFolder)), os.Rename(p.path(0, "foreign"), p.path(1, ledgerFolder))))
	fx.Must(0, store.Renumber(store.Options{Dir: p.path(1, ledgerFolder)}, 0))
	head := p.head(0)
	p.start(1)
	p.waitFor("node 1 has the leader's history", func() bool { return p.nodes[1].Stats().Ready() && p.holds(1, head) })
	if kept := fx.Must(p.nodes[1].shelf.target(unused)); p.holds(1, kept.Head) {
		t.Error("the ledger that was kept is not the foreign one")
	}
}

func TestResumingLeavesANodeAloneThatHasCaughtUp(t *testing.T) {
	faketime.Test(t, testResumingLeavesANodeAloneThatHasCaughtUp)
}

func testResumingLeavesANodeAloneThatHasCaughtUp(t *testing.T) {
	faketime.Parallel(t)
	p := startPair(t)
	p.save("/file")
	n, r := p.nodes[0], p.replica(0)
	fx.Must(0, n.resume(p.ctx, r, fx.Must(r.current.Load().ledger.History.Target())))
	if p.replica(0) != r || n.shelf.has(successorFolder) {
		t.Error("the node has restarted its replica, and dropped its clients")
	}
}

func TestANodeDoesNotResumeWhileItCatchesUp(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	p.save("/file")
	var snapshot bytes.Buffer
	fx.Must(0, p.replica(1).Snapshot(&snapshot))
	p.stop(0, 1)
	fx.Must(0, os.Rename(p.path(0, ledgerFolder), p.path(0, "aside")))
	p.start(0)
	r := p.replica(0)
	var restoring sync.WaitGroup
	defer restoring.Wait()
	old := r.current.Load()
	old.reading.RLock() // which holds the catching up back
	defer old.reading.RUnlock()
	restoring.Go(func() { r.Restore(&snapshot) })
	p.waitFor("the ledger's services are being stopped", old.frontend.Closed)
	fx.Must(0, os.Rename(p.path(0, "aside"), p.path(0, ownDamaged)))
	if r.strandedBehind() != nil {
		t.Error("the node would make a second ledger")
	}
	status := fx.Must(inquiry.AskNode(p.ctx, p.configs[0].Listener.Addr().String()))
	if status.Ready || !strings.Contains(status.Trouble, "catching up") {
		t.Errorf("the node says %+v", status)
	}
}

func TestALedgerIsPutBackIfACrashCameBeforeItsSuccessor(t *testing.T) {
	faketime.Test(t, testALedgerIsPutBackIfACrashCameBeforeItsSuccessor)
}

func testALedgerIsPutBackIfACrashCameBeforeItsSuccessor(t *testing.T) {
	faketime.Parallel(t)
	for _, name := range []string{"ledger.old", ownDamaged} {
		p := startPair(t)
		saved := p.save("/file")
		p.stop(0, 1)
		fx.Must(0, os.Rename(p.path(0, ledgerFolder), p.path(0, name)))
		p.start(0)
		p.waitFor("the node has gone on from "+name, func() bool { return p.replica(0).Durable() >= saved })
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
	faketime.Test(t, testALedgerThatWasSetAsideOutlastsAnEmptyOne)
}

func testALedgerThatWasSetAsideOutlastsAnEmptyOne(t *testing.T) {
	faketime.Parallel(t)
	p := startPair(t)
	saved := p.save("/file")
	p.stop(0, 1)
	fx.Must(0, os.Rename(p.path(0, ledgerFolder), p.path(0, "aside")))
	p.start(0)
	p.stop(0)
	fx.Must(0, os.Rename(p.path(0, "aside"), p.path(0, ownDamaged)))
	p.spoil(0, ledgerFolder)
	p.start(0)
	p.waitFor("the node has gone on from it", func() bool { return p.replica(0).Durable() >= saved })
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

func TestANodeThatIsWellAgainKeepsOnlyALedgerOfAnotherHistoryAndNeverResumesIt(t *testing.T) {
	faketime.Test(t, testANodeThatIsWellAgainKeepsOnlyALedgerOfAnotherHistoryAndNeverResumesIt)
}

func testANodeThatIsWellAgainKeepsOnlyALedgerOfAnotherHistoryAndNeverResumesIt(t *testing.T) {
	faketime.Parallel(t)
	p := startPair(t)
	p.fork()
	fx.Must(0, os.Rename(p.path(1, ledgerFolder), p.path(0, "foreign")))
	fx.Must(0, os.CopyFS(p.path(0, ownDamaged), os.DirFS(p.path(0, ledgerFolder))))
	fx.Must(0, os.Rename(p.path(0, "foreign"), p.path(0, ownDamaged+".2")))
	fx.Must(0, os.RemoveAll(p.path(1, "")))
	p.start(0, 1)
	shelf := &p.nodes[0].shelf
	p.waitFor("no damaged ledger is left", func() bool { return len(shelf.names(ownDamaged)) == 0 })
	if kept := shelf.names(unused); len(kept) != 1 || p.holds(0, fx.Must(shelf.target(kept[0])).Head) {
		t.Errorf("it has kept %v", kept)
	}
}

func TestNoLedgerThatWasKeptIsDeletedToMakeRoomForAnother(t *testing.T) {
	s := &shelf{dir: t.TempDir()}
	for i, as := range []string{unused, unused, ownDamaged, ownDamaged, unused, ownDamaged} {
		fx.Must(0, os.MkdirAll(filepath.Join(s.dir, ledgerFolder, fmt.Sprint("saves", i)), 0o700))
		fx.Must(s.put(ledgerFolder, as))
		if kept := fx.Must(filepath.Glob(s.dir + "/ledger.*/saves*")); len(kept) != i+1 || len(s.names(ownDamaged, unused)) != i+1 {
			t.Fatalf("of %d ledgers, it has kept %v", i+1, kept)
		}
	}
}

func TestANodeThatWasAwayGoesOnInItsOwnLedger(t *testing.T) {
	faketime.Test(t, testANodeThatWasAwayGoesOnInItsOwnLedger)
}

func testANodeThatWasAwayGoesOnInItsOwnLedger(t *testing.T) {
	faketime.Parallel(t)
	p := startPair(t)
	p.save("/first")
	p.stop(1)
	old := filepath.Join(t.TempDir(), "data")
	fx.Must(0, os.CopyFS(old, os.DirFS(p.path(1, ""))))
	p.start(1)
	p.save("/missed")
	p.stop(1)
	fx.Must(0, errors.Join(os.RemoveAll(p.path(1, "")), os.Rename(old, p.path(1, ""))))
	p.start(1)
	own, head := p.replica(1).current.Load().ledger, p.head(0)
	p.waitFor("node 1 has caught up", func() bool { return p.nodes[1].Stats().Log.Ready && p.holds(1, head) })
	if p.replica(1).current.Load().ledger != own || own.Store.Wants() {
		t.Error("it has not replayed what it missed")
	}
	p.save("/later")
}

// Node 1 has a new disk, and no room for old history.
func TestALeavingNodeIsNotDrainedWhileOthersLackItsHistory(t *testing.T) {
	faketime.Test(t, testALeavingNodeIsNotDrainedWhileOthersLackItsHistory)
}

func testALeavingNodeIsNotDrainedWhileOthersLackItsHistory(t *testing.T) {
	faketime.Parallel(t)
	p := startPair(t)
	p.save("/file")
	leaving := p.nodes[0]
	if !leaving.othersHaveHistory(p.ctx) {
		t.Error("it must wait for a node that has everything")
	}
	p.stop(1)
	if leaving.othersHaveHistory(p.ctx) {
		t.Error("it may leave while no other node answers")
	}
	fx.Must(0, os.RemoveAll(p.path(1, ledgerFolder)))
	p.configs[1].backfillReserve = math.MaxUint64
	p.start(1)
	p.waitFor("node 1 says why it waits", func() bool { return strings.Contains(p.nodes[1].Stats().Trouble(), "no room for the history") })
	p.waitFor("node 1 serves", func() bool { return p.nodes[1].Stats().Log.Ready })
	if leaving.othersHaveHistory(p.ctx) || p.nodes[1].Stats().Ready() {
		t.Error("it may leave while the other node lacks its history")
	}
	p.stop(1)
	p.configs[1].backfillReserve = 0
	p.start(1)
	p.waitFor("node 0 may leave", func() bool { return leaving.othersHaveHistory(p.ctx) && p.nodes[1].Stats().Ready() })
}

func TestADamagedLedgerStaysInUseIfNoSuccessorCanBeMade(t *testing.T) {
	faketime.Test(t, testADamagedLedgerStaysInUseIfNoSuccessorCanBeMade)
}

func testADamagedLedgerStaysInUseIfNoSuccessorCanBeMade(t *testing.T) {
	faketime.Parallel(t)
	p := startPair(t)
	saved := p.save("/file")
	n, r := p.nodes[0], p.replica(0)
	r.close()
	mended, err := n.replaceDamaged(p.ctx, func(context.Context) catchup.Fetch { return catchup.Fetch{} })
	if err != nil || mended || len(n.shelf.names(ownDamaged, successorFolder)) > 0 {
		t.Fatalf("it was replaced: %v, and left %v: %v", mended, n.shelf.names(ownDamaged, successorFolder), err)
	}
	n.damaged.Store(true)
	fx.Must(0, n.reopen(r))
	if index := p.replica(0).Durable(); index < saved {
		t.Errorf("the ledger has gone back from entry %d to %d", saved, index)
	}
	n.introduced <- introduction{} // which has the node look at its state again
	p.waitFor("a later attempt has made a successor", func() bool { return !n.damaged.Load() && n.Stats().Ready() })
}
