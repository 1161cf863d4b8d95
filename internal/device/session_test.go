package device

import (
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

func TestADeviceIsPatientOnlyWhileItReplaysHeavyEpochs(t *testing.T) {
	now := time.Now()
	l := session{heavyUntil: now.Add(heavyFor)}
	if l.silenceLimit(now) <= silentFor || l.stallLimit(now) <= stalledFor {
		t.Errorf("it waits only %v for a word, and %v for an answer", l.silenceLimit(now), l.stallLimit(now))
	}
	later := now.Add(heavyFor)
	if l.silenceLimit(later) != silentFor || l.stallLimit(later) != stalledFor {
		t.Errorf("afterwards it waits %v and %v", l.silenceLimit(later), l.stallLimit(later))
	}
}

// Racks are numbered in order, and each node that is cut off costs a device a longer timeout than the last.
func TestADeviceDoesNotTryTheNodesOfOneRackInARow(t *testing.T) {
	const devices, cutOff = 1000, 10
	nodes := make([]format.Node, 40)
	for i := range nodes {
		nodes[i].ID = format.NodeID(i)
	}
	unlucky := 0 // about 2 are to be expected, and 175 if each went on to the next number
	for range devices {
		var l session
		tried := map[format.NodeID]bool{}
		for turn := range nodes {
			tried[l.nodeAt(nodes, turn).ID] = true
		}
		if len(tried) != len(nodes) {
			t.Fatalf("a round has only %d nodes", len(tried))
		}
		failures := 0
		for l.nodeAt(nodes, failures).ID < cutOff {
			failures++
		}
		if failures >= 4 {
			unlucky++
		}
	}
	if unlucky > 40 {
		t.Errorf("%d devices of %d meet four such nodes in a row", unlucky, devices)
	}
}

func TestANodeIsNotLeftForTheDevicesOwnDelay(t *testing.T) {
	for late, stays := range map[time.Duration]bool{time.Minute: true, 0: false} {
		s := newStage(t)
		go s.bob.Read(s.ctx, leasedStat(""))
		nextRequest(s.acceptSession())
		var conn *wire.Conn
		s.locked(func(d *Device) {
			conn = d.session.conn
			d.session.lastHeard = time.Now().Add(-time.Minute)
			d.due = time.Now().Add(-late)
		})
		s.bob.onTimer()
		s.locked(func(d *Device) {
			if (d.session.conn == conn) != stays {
				t.Errorf("after a minute's silence, with its timer %v late, staying is %v", late, !stays)
			}
		})
	}
}

func TestSlowAnswersAllowLongerSilence(t *testing.T) {
	now := time.Now()
	se := session{lastAnswered: now}
	for _, c := range []struct{ wait, least, most time.Duration }{
		{20 * time.Millisecond, silentFor, silentFor},
		{400 * time.Millisecond, 2 * time.Second, 3 * time.Second},
		{time.Hour, 2 * time.Second, maxTimeoutScale * silentFor},
		{20 * time.Millisecond, silentFor, silentFor},
	} {
		for range 12 {
			now = now.Add(c.wait)
			se.noteAnswer(now)
		}
		if limit := se.silenceLimit(now); limit < c.least || limit > c.most {
			t.Errorf("after waits of %v a node may be silent for %v", c.wait, limit)
		}
	}
}
