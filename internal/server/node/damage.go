package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/server/ledger"
	"forkguard.dev/forkguard/internal/server/raftlog"
	"forkguard.dev/forkguard/internal/sys/durable"
)

// mendEvery is how often a node that serves from a damaged ledger asks for a whole one.
const mendEvery = time.Minute

// watch replaces the ledger if it proves damaged, but only once another has arrived whole.
// The other nodes' may be damaged too. So if none arrives, the node opens its own again,
// which checks the present state against its hashes, and goes on with that for the time being.
// It also heeds introductions, since only one goroutine may replace the replica.
func (n *Node) watch(ctx context.Context) {
	salvagePause := firstSalvageAfter
	salvageDue := time.After(salvagePause)
	retirementDue := time.Tick(mendEvery)
	var retry <-chan time.Time
	for {
		if !n.damaged.Load() {
			retry = nil
		} else if retry == nil {
			retry = time.After(mendEvery)
		}
		r := n.replica.Load()
		var err error
		select {
		case <-ctx.Done():
			return
		case cause := <-r.damaged:
			err = n.mend(ctx, r, cause)
		case news := <-n.introduced:
			err = n.heed(r, news)
		case <-salvageDue:
			salvagePause = min(2*salvagePause, mendEvery)
			if !r.isStranded() {
				salvagePause = firstSalvageAfter
			}
			err = n.salvage(ctx, r)
			salvageDue = time.After(salvagePause)
		case <-retirementDue:
			r.retireSetAside()
		case <-retry:
			retry = nil
			if n.fetchLedger(ctx, r.oldestSuccessor(r.hasLeader())) {
				err = n.takeFetched(ctx, r)
			}
		}
		if err != nil {
			n.failed <- err
			return
		}
	}
}

func (n *Node) mend(ctx context.Context, r *replica, cause error) error {
	oldest := r.closeForSuccessor()
	if len(n.others()) == 0 {
		return n.errAlone(cause)
	}
	n.config.Logger.Error("fetching a new ledger from the other nodes", "error", cause)
	n.damaged.Store(true)
	fetched := n.fetchLedger(ctx, oldest)
	if !fetched {
		n.config.Logger.Error(n.damageTrouble())
		select { // the damage may show again at once
		case <-ctx.Done():
			return nil
		case <-time.After(time.Second):
		}
	}
	return n.reopen(r, fetched)
}

func (r *replica) hasLeader() bool { return r.log.Load().Status().HasLeader }

// oldestSuccessor returns the index that a ledger must have reached to replace r's without loss.
// The log must go on from it. And unless some node leads, r's ledger may hold updates that no log does.
func (r *replica) oldestSuccessor(hasLeader bool) uint64 {
	log := r.log.Load()
	if hasLeader {
		return log.Base()
	}
	return max(log.Base(), r.Durable())
}

// closeForSuccessor closes r, and returns its final oldestSuccessor.
func (r *replica) closeForSuccessor() uint64 {
	hadLeader := r.hasLeader()
	r.close() // which writes a last checkpoint
	return r.oldestSuccessor(hadLeader)
}

// takeFetched replaces r, which has run while a ledger was fetched. If the log has left
// that ledger behind, it fetches another while the log stands still, or else keeps its own.
func (n *Node) takeFetched(ctx context.Context, r *replica) error {
	oldest := r.closeForSuccessor()
	index, known := indexOf(n.spare(ctx))
	return n.reopen(r, known && index >= oldest || n.fetchLedger(ctx, oldest))
}

// spare is where a ledger is made that may replace a damaged one.
func (n *Node) spare(ctx context.Context) ledger.Options {
	return ledger.Options{Dir: n.path("ledger.spare"), Logger: n.config.Logger, Closing: ctx.Done()}
}

// indexOf returns the index that a closed ledger has reached, and whether that can be read.
func indexOf(o ledger.Options) (index uint64, known bool) {
	remains, err := ledger.OpenRemains(o) // which loads no tree
	if err != nil {
		return 0, false
	}
	defer remains.Close()
	return remains.Durable(), true
}

// fetchLedger reports whether some other node's ledger, of at least an index, has arrived in ledger.spare.
// It passes over those of another history.
func (n *Node) fetchLedger(ctx context.Context, oldest uint64) bool {
	spare := n.spare(ctx)
	receive := func(snapshot io.Reader) error { return ledger.Receive(spare, snapshot) }
	for _, other := range n.others() {
		err := os.RemoveAll(spare.Dir)
		if err == nil {
			err = raftlog.FetchSnapshot(ctx, n.endpoint, other, oldest, receive)
		}
		if err == nil {
			err = n.replica.Load().checkSameHistory(spare)
		}
		if err == nil {
			return true
		}
		n.config.Logger.Warn("cannot get a ledger", "node", other.ID, "error", err)
	}
	os.RemoveAll(spare.Dir)
	return false
}

// checkSameHistory returns an error if a closed ledger may be of another history than r's, which is open or closed.
func (r *replica) checkSameHistory(o ledger.Options) error {
	other, err := ledger.OpenRemains(o)
	if err != nil {
		return nil
	}
	defer other.Close()
	own, err := r.headUpTo(other.Size())
	if err != nil {
		return nil
	}
	if others, err := other.Head(own.Size); err == nil && others != own {
		return errors.New("that ledger is from another history")
	}
	return nil
}

// headUpTo returns the head of r's ledger at a size, or its last if it is shorter.
func (r *replica) headUpTo(size uint64) (head format.Head, err error) {
	if r.open.Err() == nil {
		err = r.withLedger(func(l *ledger.Ledger) error {
			head = l.Head(min(size, l.Tip().Size()))
			return l.Err()
		})
		return head, err
	}
	own, err := ledger.OpenRemains(r.ledgerOptions("ledger"))
	if err != nil {
		return head, err
	}
	defer own.Close()
	return own.Head(min(size, own.Size()))
}

// reopen replaces r, and also its ledger if another has been fetched.
func (n *Node) reopen(r *replica, fetched bool) error {
	r.close()
	if fetched {
		if err := n.installLedger("ledger.spare"); err != nil {
			return err
		}
		n.blocks.Refill()
	}
	next, err := n.openReplica()
	if err == nil {
		n.replica.Store(next)
	}
	return err
}

// installLedger puts a whole ledger in the place of the present one, which must be closed.
func (n *Node) installLedger(name string) error {
	os.RemoveAll(n.path("ledger.old"))
	os.Rename(n.path("ledger"), n.path("ledger.old"))
	if err := durable.Rename(n.path(name), n.path("ledger")); err != nil {
		return err
	}
	os.RemoveAll(n.path("ledger.old"))
	n.damaged.Store(false)
	return nil
}

// recoverLedger puts the ledger back if a crash came between the renames of installLedger.
func (n *Node) recoverLedger() error {
	if n.has("ledger.old") && !n.has("ledger") {
		return durable.Rename(n.path("ledger.old"), n.path("ledger"))
	}
	return nil
}

func (n *Node) has(name string) bool {
	_, err := os.Stat(n.path(name))
	return err == nil
}

// markUnused renames a closed ledger so that it is never salvaged, and returns its new name.
// It replaces no other, since any may hold the only copy of some saves.
func (n *Node) markUnused(name string) (string, error) {
	unused := "ledger.unused"
	for i := 2; n.has(unused); i++ {
		unused = fmt.Sprintf("ledger.unused.%d", i)
	}
	return unused, durable.Rename(n.path(name), n.path(unused))
}

// discardLedger sets aside a ledger that is too damaged to open, if other nodes can replace it.
// It does not take the place of a newer one that has yet to be salvaged.
func (r *replica) discardLedger(cause error) error {
	n := r.node
	if len(n.others()) == 0 {
		return n.errAlone(cause)
	}
	n.config.Logger.Error("starting afresh from the other nodes", "error", cause)
	n.damaged.Store(false)
	if r.setAsideIsNewer() {
		_, err := n.markUnused("ledger")
		return err
	}
	if n.has("ledger.damaged") {
		if _, err := n.markUnused("ledger.damaged"); err != nil {
			return err
		}
	}
	return durable.Rename(n.path("ledger"), n.path("ledger.damaged"))
}

func (n *Node) errAlone(cause error) error {
	return fmt.Errorf("%w; there is no other node to get it from, so restore %s from a backup", cause, n.config.DataDir)
}

// others returns the other nodes that have not been removed.
func (n *Node) others() []format.Node {
	return slices.DeleteFunc(slices.Clone(*n.members.Load()), func(m format.Node) bool {
		return m.ID == n.self || m.State == format.NodeRemoved
	})
}

func (n *Node) damageTrouble() string {
	if !n.damaged.Load() {
		return ""
	}
	return "its ledger is damaged, and no other node has given it a whole one; do not empty any node's data"
}
