package frontend

import (
	"cmp"
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
)

// A node on a slow machine sends its clients away. It measures how long it goes without the processor,
// and how long its items take from proposing to applying, which covers its links, its relay and its disk.
// It is slow if either is far worse than on the median node. So when the leader or the whole
// cluster is slow, nobody moves.
//
// Load makes nodes slow too, one after another, and clients that move add to it. So they move only while the
// median node has room, and while at most a third of the nodes have lately been slow. Safety depends on none of this.
const (
	latencyWindow = 150 * time.Millisecond
	// A window is slow if a figure is over twice the median, plus slowMargin.
	slowMargin = 10 * time.Millisecond
	// A slow window adds two strikes, and any other takes one away.
	slowStrikes = 8
	// A node with no clients has no items to time. So it is taken to be well again after this long.
	slowFor = 5 * time.Second
	// A slow node sends away firstEvacuees in a window, and twice as many in each further slow one.
	// It stops in any window whose items were in time. So a passing backlog moves few clients.
	firstEvacuees, mostEvacuees = 16, 1024
	// The median node has room if its items take at most roomMargin longer than at best.
	// That best rises by bestRise in each window, as the leader may now be further away.
	roomMargin = 50 * time.Millisecond
	bestRise   = 50 * time.Microsecond
	// A node counts for this long as having lately been slow.
	slowLately = 15 * time.Second
)

// A LatencyMsg is a node's mean waits in its last window.
type LatencyMsg struct {
	Node        format.NodeID
	StallMicros uint32
	ItemMicros  uint32 // 0 if it had no items
	Slow        bool   // it finds itself so, whether or not its clients move
	Date        uint64 // by its own clock, in Unix seconds
}

func (l *LatencyMsg) Code(c *codec.Coder) {
	codec.Uint(c, &l.Node)
	codec.Uint(c, &l.StallMicros)
	codec.Uint(c, &l.ItemMicros)
	c.Bool(&l.Slow)
	codec.Uint(c, &l.Date)
}

// health is how a node's waits compare with the others'. The front's mutex guards it.
type health struct {
	lastTick, windowBegan time.Time
	itemTook              time.Duration // the longest of those that were ordered since the last tick
	stalls, items         timeAverage

	peers      map[format.NodeID]peerLatency
	strikes    int
	evacuees   int // in the last slow window
	slowUntil  time.Time
	bestMedian time.Duration // of the others' items
}

type peerLatency struct {
	LatencyMsg
	at, slowAt time.Time
}

// A timeAverage weighs each wait by the time that it stands for, as a stalled node takes few samples.
type timeAverage struct{ sum, weight float64 }

func (a *timeAverage) add(wait, during time.Duration) {
	a.sum += min(wait, time.Hour).Seconds() * during.Seconds()
	a.weight += during.Seconds()
}

// takeMicros returns 0 only if there were no samples, and starts anew.
func (a *timeAverage) takeMicros() (micros uint32) {
	if a.weight > 0 {
		micros = uint32(a.sum/a.weight*1e6) + 1
	}
	*a = timeAverage{}
	return micros
}

// ReceiveLatency takes another node's.
func (f *Frontend) ReceiveLatency(l LatencyMsg) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if int(l.Node) < len(f.tip.State.Policy.Nodes) {
		f.health.hear(l, time.Now())
		f.jobs.dates.hear(l.Node, l.Date, time.Now())
	}
}

func (h *health) hear(l LatencyMsg, now time.Time) {
	p := peerLatency{l, now, h.peers[l.Node].slowAt}
	if l.Slow {
		p.slowAt = now
	}
	h.peers[l.Node] = p
}

// checkHealth is called at every tick.
func (f *Frontend) checkHealth(status LogStatus, now time.Time) {
	h := &f.health
	if !status.Ready || h.lastTick.IsZero() {
		*h = health{lastTick: now, windowBegan: now, peers: h.peers, strikes: h.strikes, slowUntil: h.slowUntil, bestMedian: h.bestMedian}
		return
	}
	elapsed := max(now.Sub(h.lastTick), 0)
	h.lastTick = now
	h.stalls.add(max(elapsed-tickEvery, 0), elapsed)
	_, oldest := f.sequencer.waits(now)
	h.itemTook = max(h.itemTook, oldest)
	f.pressure.longest = max(f.pressure.longest, h.itemTook, elapsed-tickEvery)
	if h.itemTook > 0 {
		h.items.add(h.itemTook, elapsed)
		h.itemTook = 0
	}
	if now.Sub(h.windowBegan) >= latencyWindow {
		f.pressure.endWindow()
		f.evacuate(f.endLatencyWindow(now), now)
	}
}

// endLatencyWindow returns how many clients are to go.
func (f *Frontend) endLatencyWindow(now time.Time) int {
	h := &f.health
	h.windowBegan = now
	own := LatencyMsg{f.Self, h.stalls.takeMicros(), h.items.takeMicros(), h.strikes == slowStrikes, f.jobs.ownDate()}
	f.Broadcast(PeerMsg{Latency: &own, Urgent: func(format.NodeID) bool { return false }})
	var stalls, items []uint32
	latelySlow := 0
	for _, p := range h.peers {
		if now.Sub(p.slowAt) < slowLately {
			latelySlow++
		}
		if now.Sub(p.at) > 3*latencyWindow {
			continue
		}
		stalls = append(stalls, p.StallMicros)
		if p.ItemMicros > 0 {
			items = append(items, p.ItemMicros)
		}
	}
	othersHaveRoom := h.noteMedian(median(items))
	isWorse := isFarWorse(own.StallMicros, stalls) || isFarWorse(own.ItemMicros, items)
	if !isWorse || f.start.isSettling(now) {
		h.strikes = max(h.strikes-1, 0)
		h.evacuees /= 2
		if own.ItemMicros == 0 && now.Before(h.slowUntil) {
			return firstEvacuees
		}
		return 0
	}
	h.strikes = min(h.strikes+2, slowStrikes)
	areFew := latelySlow <= (len(f.tip.State.Policy.Nodes)-1)/3
	if h.strikes < slowStrikes || !othersHaveRoom || !areFew {
		return 0
	}
	if now.After(h.slowUntil) {
		f.Logger.Warn("this node is much slower than the others, so its clients are sent to them",
			"stalls", time.Duration(own.StallMicros)*time.Microsecond, "ordering", time.Duration(own.ItemMicros)*time.Microsecond)
	}
	h.slowUntil = now.Add(slowFor)
	h.evacuees = min(max(2*h.evacuees, firstEvacuees), mostEvacuees)
	return h.evacuees
}

// noteMedian takes the time of the median node's items, and reports whether that node has room.
func (h *health) noteMedian(took time.Duration) bool {
	if took > 0 {
		h.bestMedian = min(cmp.Or(h.bestMedian, took)+bestRise, took)
	}
	return took <= h.bestMedian+roomMargin
}

func median(micros []uint32) time.Duration {
	if len(micros) == 0 {
		return 0
	}
	slices.Sort(micros)
	return time.Duration(micros[len(micros)/2]) * time.Microsecond
}

// isFarWorse compares a figure with the median of the other nodes', if at least two have one.
func isFarWorse(micros uint32, others []uint32) bool {
	return len(others) >= 2 && time.Duration(micros)*time.Microsecond > 2*median(others)+slowMargin
}

// evacuate sends away even new clients and vouchers, but not one that has come back, nor one that lags.
func (f *Frontend) evacuate(most int, now time.Time) {
	for device, sessions := range f.sessions {
		if most == 0 {
			return
		}
		if s := sessions[len(sessions)-1]; now.Sub(f.redirectedAt[device]) > shedAgain && !s.backlog.lags(now) {
			s.redirect(now)
			most--
		}
	}
}
