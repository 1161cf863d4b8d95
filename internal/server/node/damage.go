package node

import (
	"context"
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"forkguard.dev/forkguard/internal/server/ledger"
	"forkguard.dev/forkguard/internal/server/ledger/catchup"
	"forkguard.dev/forkguard/internal/server/ledger/store"
	"forkguard.dev/forkguard/internal/server/ledger/tree"
	"forkguard.dev/forkguard/internal/sys/durable"
)

// A damaged ledger is set aside, and gets a successor at its own last checkpoint: a new ledger with only that
// state, made of whatever the damaged one and the other nodes can give. So the node needs no leader for that, and
// takes no other history. It then serves, and fetches the rest like any new node.

const (
	ledgerFolder    = "ledger"
	successorFolder = "ledger.new"
)

const (
	// firstResumeAfter gives a leader time to bring a node up to date that has no ledger.
	firstResumeAfter = 2 * time.Second
	maxResumePause   = time.Minute
	// A node that serves from a damaged ledger stops for each further attempt, so those become rare.
	firstMendAfter = 5 * time.Second
	maxMendPause   = time.Hour

	openTries = 3
)

// watch replaces the ledger if it proves damaged. It also heeds introductions, since only one goroutine may replace the replica.
func (n *Node) watch(ctx context.Context) {
	resumePause, mendPause := firstResumeAfter, firstMendAfter
	resumeDue := time.After(resumePause)
	idleShelf := time.Tick(time.Minute) // an operator may have changed or deleted what is on it
	lookForWord := time.Tick(time.Second)
	var mendDue <-chan time.Time
	for {
		if !n.damaged.Load() {
			mendDue = nil
			mendPause = firstMendAfter
		} else if mendDue == nil {
			mendDue = time.After(mendPause)
		}
		r := n.replica.Load()
		var err error
		select {
		case <-ctx.Done():
			return
		case cause := <-r.damaged:
			err = n.mend(ctx, r, cause)
		case <-mendDue:
			mendDue = nil
			mendPause = min(2*mendPause, maxMendPause)
			if n.damaged.Load() {
				err = n.mend(ctx, r, store.ErrDamaged)
			}
		case <-idleShelf:
			n.shelf.close()
		case <-lookForWord:
			if n.membership.hasJustBeenToldToBegin() {
				err = ErrRestart
			}
		case news := <-n.introduced:
			err = n.heed(r, news)
		case <-resumeDue:
			resumePause = min(2*resumePause, maxResumePause)
			if target := r.strandedBehind(); target != nil {
				err = n.resume(ctx, r, target)
			} else {
				resumePause = firstResumeAfter
			}
			resumeDue = time.After(resumePause)
		}
		if err != nil {
			n.fail(err)
			return
		}
	}
}

// mend replaces r, whose ledger has shown damage. If no successor can be made, the node opens that ledger
// again, which checks the present state against its hashes, and goes on with it for the time being.
func (n *Node) mend(ctx context.Context, r *replica, cause error) error {
	if errors.Is(cause, tree.ErrPages) {
		n.config.Logger.Error("opening the ledger again, to make the tree's pages anew", "error", cause)
		return n.reopenOnceReadable(ctx, r)
	}
	r.close()
	n.config.Logger.Error("making a new ledger in place of the damaged one", "error", cause)
	mended, err := n.replaceDamaged(ctx, n.shelfFirst)
	if err != nil || ctx.Err() != nil {
		return err
	}
	n.damaged.Store(!mended)
	if !mended {
		if len(n.others()) == 0 && !isUnreadable(cause) {
			return n.errAlone(cause)
		}
		n.config.Logger.Error(n.damageTrouble())
		select { // the damage may show again at once
		case <-ctx.Done():
			return nil
		case <-time.After(time.Second):
		}
	}
	return n.reopenOnceReadable(ctx, r)
}

func isUnreadable(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG)
}

// reopenOnceReadable is reopen that waits for the disk of a node that is alone.
func (n *Node) reopenOnceReadable(ctx context.Context, r *replica) error {
	for {
		err := n.reopen(r)
		if !isUnreadable(err) {
			return err
		}
		n.config.Logger.Error("cannot read the ledger; the node goes on by itself once it can", "error", err)
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(firstResumeAfter):
		}
	}
}

// shelfFirst is for a ledger whose present state is whole. peersFirst is for one in which many
// directories may be in a bad block, on each of which Pebble spends long.
func (n *Node) shelfFirst(ctx context.Context) catchup.Fetch {
	return n.fetch(ctx, roomToCatchUp, n.shelfSources(), n.peerSources(ctx))
}

func (n *Node) peersFirst(ctx context.Context) catchup.Fetch {
	return n.fetch(ctx, roomToCatchUp, n.peerSources(ctx), n.shelfSources())
}

// replaceDamaged reports whether the ledger, which is closed, has been replaced by a successor. If not, it is left in its place.
func (n *Node) replaceDamaged(ctx context.Context, from func(context.Context) catchup.Fetch) (bool, error) {
	name, err := n.shelf.put(ledgerFolder, ownDamaged)
	if err != nil {
		return false, err
	}
	target, err := n.shelf.target(name)
	if err != nil {
		n.config.Logger.Warn("the damaged ledger does not say where it stood", "error", err)
	}
	if err != nil || !n.makeSuccessor(ctx, target, from(ctx)) {
		return false, n.shelf.takeBack(name)
	}
	return true, durable.Rename(n.path(successorFolder), n.path(ledgerFolder))
}

// makeSuccessor reports whether there now is one in successorFolder.
func (n *Node) makeSuccessor(ctx context.Context, target *store.Target, from catchup.Fetch) bool {
	o := store.Options{Dir: n.path(successorFolder), Logger: n.config.Logger, Closing: ctx.Done(), TreeMemory: n.config.TreeCache}
	err := os.RemoveAll(o.Dir)
	if err == nil {
		err = ledger.Succeed(o, &n.genesis, target, from)
	}
	if err != nil {
		n.config.Logger.Warn("cannot make a ledger in place of the damaged one", "error", errors.Join(err, os.RemoveAll(o.Dir)))
		return false
	}
	n.config.Logger.Info("made a ledger in place of the damaged one", "index", target.Index())
	return true
}

// reopen replaces r.
func (n *Node) reopen(r *replica) error {
	r.close()
	next, err := n.openReplica()
	if err == nil {
		n.replica.Store(next)
	}
	return err
}

// openDespiteReadErrors takes a read that fails at each of several tries for damage, as from a bad sector.
// A node that is alone does not: nobody could replace that part, and the disk may yet recover.
func (n *Node) openDespiteReadErrors(open func() (*ledger.Ledger, error)) (*ledger.Ledger, error) {
	for try := 1; ; try++ {
		l, err := open()
		switch {
		case !isUnreadable(err) || errors.Is(err, store.ErrDamaged) || len(n.others()) == 0:
			return l, err
		case try == openTries:
			return nil, fmt.Errorf("%w: %w", store.ErrDamaged, err)
		}
		n.config.Logger.Warn("cannot read the ledger; trying again", "error", err)
		time.Sleep(time.Second)
	}
}

// setAsideUnopened makes way for an empty ledger, if the node's own is too damaged to open. A leader
// can fill that, or else resume replaces it. A node that is alone must do without both.
func (r *replica) setAsideUnopened(cause error) error {
	n := r.node
	n.damaged.Store(false)
	if len(n.others()) > 0 {
		n.config.Logger.Error("starting afresh from the other nodes", "error", cause)
		_, err := n.shelf.put(ledgerFolder, ownDamaged)
		return err
	}
	n.config.Logger.Error("making a new ledger in place of the damaged one", "error", cause)
	if mended, err := n.replaceDamaged(r.open, n.shelfFirst); mended || err != nil {
		return err
	}
	return n.errAlone(cause)
}

// strandedBehind returns the last checkpoint of a damaged ledger, if the node has none in its place and its log goes on from there.
// That may be so of every node, and then none can lead.
func (r *replica) strandedBehind() *store.Target {
	index, base := r.Durable(), r.log.Load().Base()
	hasLedger := index > 0 && index >= base
	if hasLedger || r.catchingUp.Load() || r.Status().Ready {
		return nil
	}
	if t := r.node.shelf.newestOwn(); t != nil && t.Index() > index && t.Index() >= base {
		return t
	}
	return nil
}

// resume replaces r if a successor at a target can be made, and is still needed by then.
func (n *Node) resume(ctx context.Context, r *replica, target *store.Target) error {
	defer os.RemoveAll(n.path(successorFolder))
	if !n.makeSuccessor(ctx, target, n.peersFirst(ctx)) || r.strandedBehind() == nil {
		return nil
	}
	r.close()
	if target.Index() > r.Durable() { // or else it has caught up at the last moment
		if _, err := n.shelf.put(ledgerFolder, ownDamaged); err != nil {
			return err
		}
		if err := durable.Rename(n.path(successorFolder), n.path(ledgerFolder)); err != nil {
			return err
		}
	}
	return n.reopen(r)
}

// tidyLedgers finishes what a crash has left of a change of ledgers. Earlier versions made those in the other folders.
func (n *Node) tidyLedgers() error {
	if n.shelf.has("ledger.old") && !n.shelf.has(ledgerFolder) {
		if err := n.shelf.takeBack("ledger.old"); err != nil {
			return err
		}
	}
	return errors.Join(os.RemoveAll(n.path(successorFolder)), os.RemoveAll(n.path("ledger.spare")), os.RemoveAll(n.path("ledger.old")))
}

func (n *Node) errAlone(cause error) error {
	return fmt.Errorf("%w; there is no other node to get it from, so restore %s from a backup", cause, n.config.DataDir)
}

func (n *Node) damageTrouble() string {
	if !n.damaged.Load() {
		return ""
	}
	return "its ledger is damaged, and the nodes together cannot give what a new one needs; do not empty any node's data"
}
