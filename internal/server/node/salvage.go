package node

import (
	"context"
	"errors"
	"io"
	"os"
	"sync"
	"time"

	"forkguard.dev/forkguard/internal/server/ledger"
)

// A ledger whose present state is damaged does not open, and is set aside. If that happens on
// every node, none can give a snapshot. So a node that waits for one in vain makes it from the
// ledger that it has set aside, with patches from the others, which may come from theirs.

// firstSalvageAfter gives the other nodes time to send a snapshot. The pause doubles up to mendEvery.
const firstSalvageAfter = 2 * time.Second

// setAside is the ledger in ledger.damaged, which is open while anybody uses it.
type setAside struct {
	mu     sync.Mutex
	users  int
	ledger *ledger.Remains
}

func (r *replica) withSetAside(use func(*ledger.Remains) error) error {
	s := &r.node.setAside
	remains, err := s.acquire(r.ledgerOptions("ledger.damaged"))
	if err != nil {
		return err
	}
	defer s.release()
	return use(remains)
}

func (s *setAside) acquire(o ledger.Options) (_ *ledger.Remains, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.users == 0 {
		s.ledger, err = ledger.OpenRemains(o)
	}
	if err == nil {
		s.users++
	}
	return s.ledger, err
}

func (s *setAside) release() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.users--
	if s.users == 0 {
		s.ledger.Close()
	}
}

// isStranded reports whether the node has set a ledger aside, and cannot go on from its log alone.
func (r *replica) isStranded() bool {
	return r.Durable() < r.log.Load().Base() && r.node.has("ledger.damaged")
}

// setAsideIsNewer reports whether a ledger was set aside that reaches further than the present one, which is closed.
func (r *replica) setAsideIsNewer() (newer bool) {
	r.withSetAside(func(remains *ledger.Remains) error {
		present, _ := indexOf(r.ledgerOptions("ledger"))
		newer = remains.Durable() > present
		return nil
	})
	return newer
}

// retireSetAside keeps the ledger that was set aside from being salvaged, once the node is well again.
// It is deleted only if the present one has all of its updates.
func (r *replica) retireSetAside() {
	n := r.node
	n.setAside.mu.Lock()
	defer n.setAside.mu.Unlock()
	if !r.Status().Ready || n.damaged.Load() || n.setAside.users > 0 || !n.has("ledger.damaged") {
		return
	}
	unused, err := n.markUnused("ledger.damaged")
	if err == nil {
		err = r.withLedger(func(present *ledger.Ledger) error { return r.checkIsSuperseded(unused, present) })
	}
	if err == nil {
		err = os.RemoveAll(n.path(unused))
	}
	if err != nil {
		n.config.Logger.Warn("the damaged ledger is not deleted, and is no longer used", "error", err)
	}
}

func (r *replica) checkIsSuperseded(name string, by *ledger.Ledger) error {
	remains, err := ledger.OpenRemains(r.ledgerOptions(name))
	if err != nil {
		return err
	}
	defer remains.Close()
	head, err := remains.Head(remains.Size())
	if err == nil && (by.Durable() < remains.Durable() || !by.Contains(head)) {
		return errors.New("it may have updates that the present one lacks")
	}
	return err
}

// salvage replaces r if the node is stranded, and a whole ledger can be made.
func (n *Node) salvage(ctx context.Context, r *replica) error {
	if !r.isStranded() || r.receiving.Load() {
		return nil
	}
	spare := n.spare(ctx)
	defer os.RemoveAll(spare.Dir)
	var index uint64
	err := r.withSetAside(func(remains *ledger.Remains) error {
		index = remains.Durable()
		if index < r.log.Load().Base() {
			return errOutdated
		}
		return receiveFrom(spare, func(w io.Writer) error { return remains.PatchedSnapshot(w, r.fillGap) })
	})
	if err != nil {
		n.config.Logger.Warn("cannot make a whole ledger from the damaged one", "error", err)
		return nil
	}
	if !r.isStranded() { // a snapshot has come meanwhile
		return nil
	}
	r.close()
	isNewer := index > r.Durable() // or at the last moment
	n.config.Logger.Info("made a whole ledger from the damaged one", "used", isNewer)
	return n.reopen(r, isNewer)
}

var errOutdated = errors.New("the log does not go on from it")

// receiveFrom makes a new ledger of the snapshot that send writes.
func receiveFrom(o ledger.Options, send func(io.Writer) error) error {
	if err := os.RemoveAll(o.Dir); err != nil {
		return err
	}
	in, out := io.Pipe()
	var sending sync.WaitGroup
	defer sending.Wait()
	defer in.Close()
	sending.Go(func() { out.CloseWithError(send(out)) })
	return ledger.Receive(o, in)
}
