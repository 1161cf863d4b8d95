package frontend

import (
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// Clients choose their nodes at random, and a node evens that out by sending
// some away to choose again. A device that comes back may have nowhere else to
// go, and is left in peace for a while.
const (
	// Every operation waits for the leader and the voters, so clusters of these
	// sizes keep them free of clients.
	spareLeaderFrom = 8
	spareVotersFrom = 20

	shedAfter      = time.Second // a short command is not worth moving
	shedAgain      = time.Minute
	redirectAtOnce = 4
	// A node with fewer operations a second than this is never overloaded.
	lightLoadRate = 2000
)

// LoadMsg is how many operations a node took in the last second.
type LoadMsg struct {
	Node format.NodeID
	Rate uint32
}

func (l *LoadMsg) Code(c *codec.Coder) {
	codec.Uint(c, &l.Node)
	codec.Uint(c, &l.Rate)
}

// PeerMsg is what nodes tell each other outside the log.
type PeerMsg struct {
	Vouch       *VouchMsg
	Load        *LoadMsg
	Yield       *YieldMsg
	Recall      *RecallMsg
	Lag         *Lag
	Checking    *Checking
	Countersign *CountersignMsg
	Latency     *LatencyMsg
	// Urgent, which is not sent, picks the nodes that are waiting for it. Nil picks all.
	Urgent func(format.NodeID) bool
}

func (n *PeerMsg) Code(c *codec.Coder) {
	codec.Option(c, &n.Vouch)
	codec.Option(c, &n.Load)
	codec.Option(c, &n.Yield)
	codec.Option(c, &n.Recall)
	codec.Option(c, &n.Lag)
	codec.Option(c, &n.Checking)
	codec.Option(c, &n.Countersign)
	codec.Option(c, &n.Latency)
}

type balancer struct {
	redirectedAt map[format.DeviceID]time.Time
	loads        map[format.NodeID]peerLoad
	measured     time.Time
}

type peerLoad struct {
	rate int
	at   time.Time
}

// ReceiveLoad takes another node's.
func (f *Frontend) ReceiveLoad(l LoadMsg) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if int(l.Node) < len(f.tip.State.Policy.Nodes) {
		f.loads[l.Node] = peerLoad{int(l.Rate), time.Now()}
	}
}

func (f *Frontend) balance(status LogStatus, now time.Time) {
	nodes := 0
	for _, n := range f.tip.State.Policy.Nodes {
		if n.State == format.NodeActive {
			nodes++
		}
	}
	spared := status.Leader && nodes >= spareLeaderFrom || status.Voter && nodes >= spareVotersFrom
	if status.Ready && spared {
		f.redirectAny(now)
	}
	if now.Sub(f.measured) < time.Second {
		return
	}
	if own := f.measureRates(now); status.Ready && !spared {
		f.Broadcast(PeerMsg{Load: &LoadMsg{f.Self, uint32(own)}})
		if mean := f.meanRate(own, now); own > max(lightLoadRate, mean*5/4) {
			f.redirectBusiest(own/50, own-mean, now)
		}
	}
}

// measureRates sets each session's rate, and returns their sum.
func (f *Frontend) measureRates(now time.Time) (sum int) {
	seconds, atWork := now.Sub(f.measured).Seconds(), 0
	for _, sessions := range f.sessions {
		for _, s := range sessions {
			operations := int(s.operations.Swap(0))
			atWork += min(operations, 1)
			s.rate = int(float64(operations) / seconds)
			sum += s.rate
		}
	}
	f.measured = now
	f.sequencer.setCrowded(atWork >= crowdSessions)
	return sum
}

func (f *Frontend) meanRate(own int, now time.Time) int {
	sum, count := own, 1
	for _, l := range f.loads {
		if now.Sub(l.at) < 3*time.Second {
			sum, count = sum+l.rate, count+1
		}
	}
	return sum / count
}

func (f *Frontend) redirectAny(now time.Time) {
	count := 0
	for _, sessions := range f.sessions {
		if s := sessions[0]; s.movable(now) {
			s.redirect(now)
			if count++; count == redirectAtOnce {
				return
			}
		}
	}
}

// redirectBusiest moves a session with a rate above least, or it would not help, and
// up to most, or it would only overload another node.
func (f *Frontend) redirectBusiest(least, most int, now time.Time) {
	var busiest *session
	for _, sessions := range f.sessions {
		if s := sessions[0]; s.rate > least && s.rate <= most && s.movable(now) {
			busiest, least = s, s.rate
		}
	}
	if busiest != nil {
		busiest.redirect(now)
	}
}

func (s *session) movable(now time.Time) bool {
	if s.backlog.lags(now) {
		return false // its reads would get new tickets, which are further from its head
	}
	return now.Sub(s.began) > shedAfter && now.Sub(s.frontend.redirectedAt[s.device]) > shedAgain && !s.isActive()
}

func (s *session) redirect(now time.Time) {
	s.frontend.redirectedAt[s.device] = now
	s.refuse(wire.Busy, "other nodes have more time")
}
