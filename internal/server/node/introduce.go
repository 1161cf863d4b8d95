package node

import (
	"context"
	"math"
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/server/ledger"
)

// If the whole folders of all the voters of some time go back to then, nothing on their machines
// tells of later nodes, and each hangs up on those as strangers. They then introduce themselves:
// it sends the number of its policy, and they send the signed amendments after that, one to a frame.
const introductionService wire.Service = "forkguard1/introduction"

const introductionTimeout = 10 * time.Second

// An introduction shows that the cluster has grown since this node's folder was written.
type introduction struct {
	base   format.Hash // of this node's policy, which the amendments continue
	policy *state.Policy
	from   format.NodeID
}

func policyNumber(n *uint64) codec.Value {
	return codec.Func(func(c *codec.Coder) { codec.Uint(c, n) })
}

// introduceAll introduces this node to each peer that hangs up on it.
func (n *Node) introduceAll(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case id := <-n.hungUp:
			members := *n.members.Load()
			if id < n.self && int(id) < len(members) { // a later node knows all before it
				n.introduce(ctx, members[id])
			}
		}
	}
}

// introduce gives up at any error. It is called again for as long as the peer hangs up.
func (n *Node) introduce(ctx context.Context, to format.Node) {
	dialing, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	conn, err := n.endpoint.Dial(dialing, to.Addr, to.Key, introductionService)
	if err != nil {
		return
	}
	ctx, hangUp := context.WithTimeout(ctx, introductionTimeout)
	defer hangUp()
	context.AfterFunc(ctx, func() { conn.Close() })
	var known uint64
	_, body, err := conn.Recv()
	if err != nil || codec.Decode(body, policyNumber(&known)) != nil {
		return
	}
	var later []format.Amendment
	history{n}.read(func(l *ledger.Ledger) { later = l.History.Amendments(known+1, math.MaxUint64) })
	for i := range later {
		if conn.Send(0, &later[i]) != nil {
			return
		}
	}
	if len(later) > 0 {
		conn.Recv() // until the peer has read enough
	}
}

// hearIntroduction serves a stranger, who is believed only as far as an administrator has signed.
func (n *Node) hearIntroduction(conn *wire.Conn) {
	r := n.replica.Load()
	status := r.log.Load().Status()
	hasOtherVoter := slices.ContainsFunc(status.Voters, func(id format.NodeID) bool { return id != n.self })
	if conn.Realm == "" || hasOtherVoter && !status.Surveyed && (!status.Ready || r.markers.catchUp() != nil) {
		return
	}
	policy := r.current.Load().ledger.History.Tip().State.Policy
	// An old policy may have administrators who have been revoked since.
	isBehind := len(policy.Nodes) < len(*n.members.Load()) || policy.Number < r.log.Load().Heard().Policy
	if isBehind || n.isMember(conn.Peer) {
		return
	}
	known, base := policy.Number, policy.Hash
	if conn.Send(0, policyNumber(&known)) != nil {
		return
	}
	defer time.AfterFunc(introductionTimeout, func() { conn.Close() }).Stop()
	for {
		var next format.Amendment
		_, body, err := conn.Recv()
		if err != nil || codec.Decode(body, &next) != nil {
			return
		}
		policy, err = policy.Amend(next)
		if err != nil {
			return
		}
		conn.Trust()
		caller := slices.IndexFunc(policy.Nodes, func(m format.Node) bool {
			return m.Key == conn.Peer && m.State != format.NodeRemoved
		})
		if caller >= 0 {
			offer(n.introduced, introduction{base, policy, policy.Nodes[caller].ID})
			return
		}
	}
}

// heed restarts r, which then waits for the node that has introduced itself as for a voter.
func (n *Node) heed(r *replica, news introduction) error {
	if int(news.from) < len(*n.members.Load()) { // it has become known meanwhile
		return nil
	}
	if news.base != r.current.Load().ledger.History.Tip().State.Policy.Hash { // the signer may have been revoked meanwhile
		return nil
	}
	n.config.Logger.Error("this node's folder is from before other nodes were added; it serves nobody until it has caught up with them", "node", news.from)
	r.close()
	if err := n.membership.update(news.policy, false); err != nil {
		return err
	}
	if err := n.membership.saveIntroduction(n.self, news.from); err != nil {
		return err
	}
	return n.reopen(r)
}

// offer sends v on c, unless that would wait.
func offer[T any](c chan T, v T) {
	select {
	case c <- v:
	default:
	}
}
