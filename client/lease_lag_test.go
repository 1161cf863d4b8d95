package client_test

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/inproc"
	"forkguard.dev/forkguard/internal/sys/dial"
)

// atNode reopens a user's client so that it reaches one node alone.
func atNode(t *testing.T, cluster *inproc.Cluster, name string, node int) user {
	only := cluster.Addr(node)
	return reopen(t, cluster, name, client.Options{Dial: func(ctx context.Context, addr string) (net.Conn, error) {
		if addr != only {
			return nil, errors.New("out of reach")
		}
		return dial.TCP(ctx, addr)
	}})
}

func TestAReadThroughALaggingNodeSeesWhatALeaseHasDeferred(t *testing.T) {
	faketime.Test(t, testAReadThroughALaggingNodeSeesWhatALeaseHasDeferred)
}

func testAReadThroughALaggingNodeSeesWhatALeaseHasDeferred(t *testing.T) {
	cluster := inproc.StartCuttable(t, 3)
	leader := int(cluster.Stats(0).Log.Leader)
	lagging := (leader + 1) % 3
	alice, bob := atNode(t, cluster, "alice", leader), atNode(t, cluster, "bob", lagging)
	alice.apply(client.Mkdir("/d", client.Attr{}))
	bob.stat("/d")

	heal := cluster.CutOff(lagging)
	alice.ownAndDefer("/d")
	if cluster.Header(lagging).Holders > 0 {
		t.Fatal("the node knows of the lease")
	}
	time.AfterFunc(20*time.Millisecond, heal)
	bob.stat("/d/deferred")
}
