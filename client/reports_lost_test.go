package client_test

import (
	"context"
	"sync"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/verify"
	"forkguard.dev/forkguard/internal/lab/loopback"
)

// forkBob has Bob work on a branch, while Alice goes on. Carol, the listener, has heard of neither.
func (w *watchedTeam) forkBob() {
	w.saveUnreported("carol", w.nodeAddr, 1)
	w.saveUnreported("bob", twin(w.t, w.Cluster), 3)
	w.saveUnreported("alice", w.nodeAddr, 20)
}

func TestARestartedListenerRemembersWhatTheServersHaveNotProved(t *testing.T) {
	w := newWatchedTeam(t)
	w.forkBob()
	bob := w.open("bob", nodeAt(""))
	receipt := receiptOf(bob)
	bob.Close(bob.ctx)

	carol := w.open("carol", nodeAt(""))
	ctx, stop := context.WithCancel(carol.ctx)
	var listening sync.WaitGroup
	listening.Go(func() { carol.Gossip(ctx, client.Peering{Listener: w.listener}) })
	carol.awaitReport("the listener has the receipt", func() bool { return w.report(receipt).placement == verify.Ahead })
	stop()
	listening.Wait()
	carol.Close(ctx)

	carol = w.open("carol", nil)
	gossips(t, carol.Client, client.Peering{Listener: must(loopback.Listen())})
	carol.awaitReport("the listener has the alarm", carol.hasAlarm)
}

// See journal/bugs/an-unattended-job-can-be-discarded.md.
func TestAForkWhoseReportWasLostIsFoundByTheDevicesNextOne(t *testing.T) {
	w := newWatchedTeam(t)
	w.forkBob()
	carol, alice := w.open("carol", nil), w.open("alice", nil)
	gossips(t, carol.Client, client.Peering{Listener: w.listener})
	later := receiptOf(alice)
	carol.awaitReport("the listener has caught up", func() bool { return carol.hasAlarm() || w.report(later).placement == verify.OnHistory })
	if carol.hasAlarm() {
		t.Fatal("Bob's first report was not lost")
	}
	w.open("bob", nodeAt(""))
	carol.awaitReport("the listener has the alarm", carol.hasAlarm)
}
