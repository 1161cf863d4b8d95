package node

import (
	"errors"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/server/ledger"
	"forkguard.dev/forkguard/internal/server/raftlog"
	"forkguard.dev/forkguard/internal/server/rebuild"
)

const frozenTrouble = "its log is stopped for a rebuild"

// freeze stops the log until the node is started again. It reports whether the caller is the first to do so.
func (n *Node) freeze() bool {
	if n.frozen.Swap(true) {
		return false
	}
	n.replica.Load().log.Load().Freeze(frozenTrouble)
	return true
}

// A survivor is the node as one rebuild sees it.
type survivor struct {
	node   *Node
	frozen *replica // if this rebuild has frozen the node
}

func (n *Node) serveRebuild(conn *wire.Conn) {
	s := &survivor{node: n}
	rebuild.Serve(conn, s)
	if s.frozen != nil {
		n.fail(ErrRestart)
	}
}

func (s *survivor) Freeze() error {
	r := s.node.replica.Load()
	if r.log.Load().Status().Ready {
		return errors.New("it is in a cluster that works")
	}
	if !s.node.freeze() {
		return errors.New("another rebuild is under way")
	}
	s.frozen = r
	return r.log.Load().SalvageParcels()
}

func (s *survivor) Report() (rebuild.Report, error) {
	n := s.node
	r := n.replica.Load()
	report := rebuild.Report{Cluster: n.cluster, LastWorking: n.membership.lastWorking(), Ready: r.log.Load().Status().Ready, Known: *n.members.Load()}
	if report.Ready {
		return report, nil
	}
	if err := r.checkpoint(); err != nil {
		return report, err
	}
	err := history{n}.read(func(l *ledger.Ledger) {
		tip := l.History.Tip()
		report.Head = l.History.Head(tip.Size())
		report.Partial = l.History.Partial()
		report.Index = l.History.Durable()
		report.Term = l.History.Term()
		report.Policy = tip.State.Policy.Number
		report.Listed = tip.State.Policy.Nodes
	})
	return report, err
}

func (s *survivor) Holds(head format.Head) (bool, error) { return history{s.node}.Holds(head) }

func (s *survivor) Tail(index, term uint64) raftlog.Tail {
	return s.node.replica.Load().log.Load().Tail(index, term)
}

func (s *survivor) Accept(order rebuild.Order, tail [][]byte) error {
	if s.frozen != s.node.replica.Load() {
		return errors.New("its ledger may have changed since it was looked at")
	}
	s.node.config.Logger.Warn("the cluster is being rebuilt", "cluster", order.Cluster.ID, "epochs", order.Head.Size, "voters", order.Voters)
	if order.Fate != rebuild.SetAside && !s.node.isEmpty() {
		if err := takeOverDisks(s.node.config.DataDir, s.node.cluster); err != nil {
			return err
		}
	}
	return storeOrder(s.node.config.DataDir, order, tail)
}
