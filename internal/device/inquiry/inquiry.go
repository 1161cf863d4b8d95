// Package inquiry asks nodes about themselves, for whoever operates them: how they are, how many copies they hold, and what they have freed.
// Nothing proves the answers, and no read or save rests on one.
package inquiry

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/meter"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/sys/dial"
)

// A Cluster is the nodes as one device can reach them.
type Cluster struct {
	Endpoint *wire.Endpoint
	Nodes    func() []format.Node
	Dial     func(context.Context, format.Node) (*wire.Conn, error) // also tries a node's former address
	Activity *meter.Activity
}

// NodeStatus is what a node says of itself. Nothing verifies it.
type NodeStatus struct {
	wire.NodeStatus
	Addr  string
	State format.NodeState
	Up    bool

	FailureZone format.FailureZone
	Version     string // of its program, if it says
}

// AskNode asks whoever is at addr. It needs no enrolment.
func AskNode(ctx context.Context, addr string) (NodeStatus, error) {
	var seed [32]byte
	rand.Read(seed[:])
	conn, err := wire.NewEndpoint(format.NewPrivateKey(seed), nil).DialAny(ctx, addr, wire.Archive)
	return askStatus(ctx, addr, conn, err)
}

func askStatus(ctx context.Context, addr string, conn *wire.Conn, err error) (NodeStatus, error) {
	s := NodeStatus{Addr: addr}
	if err == nil {
		caller := wire.NewRPCClient(conn)
		defer caller.Close()
		err = caller.Call(ctx, wire.CallStatus, nil, &s.NodeStatus)
	}
	if lookup, ok := errors.AsType[*dial.LookupError](err); ok {
		s.Trouble = lookup.Error()
	}
	s.Up = err == nil
	return s, err
}

// cutLogs makes wire.CallCutLog at every node at once, and describes those that fail.
func (c Cluster) cutLogs(ctx context.Context) (failures []string) {
	nodes := c.Nodes()
	failures = make([]string, len(nodes))
	var asking sync.WaitGroup
	for i, n := range nodes {
		asking.Go(func() {
			conn, err := c.Endpoint.Dial(ctx, n.Addr, n.Key, wire.Archive)
			if err == nil {
				caller := wire.NewRPCClient(conn)
				defer caller.Close()
				err = caller.Call(ctx, wire.CallCutLog, nil, nil)
			}
			if err != nil {
				failures[i] = fmt.Sprintf("node %d has not cut its log (%v)", n.ID, err)
			}
		})
	}
	asking.Wait()
	return slices.DeleteFunc(failures, func(failure string) bool { return failure == "" })
}

// Statuses asks every node at once.
func (c Cluster) Statuses(ctx context.Context) []NodeStatus {
	const limit = 2 * time.Second
	nodes := c.Nodes()
	statuses := make([]NodeStatus, len(nodes))
	var asking sync.WaitGroup
	for i, n := range nodes {
		asking.Go(func() {
			conn, err := c.Endpoint.DialWithin(ctx, limit, n.Addr, n.Key, wire.Archive)
			ctx, cancel := context.WithTimeout(ctx, limit)
			defer cancel()
			statuses[i], _ = askStatus(ctx, n.Addr, conn, err)
			statuses[i].ID, statuses[i].State = n.ID, n.State
			statuses[i].FailureZone = n.FailureZone
			if err == nil {
				statuses[i].Version, _ = AskVersion(ctx, c.Endpoint, n, limit)
			} else if errors.Is(err, wire.ErrOtherVersion) {
				statuses[i].Version, statuses[i].Trouble = AskVersion(ctx, c.Endpoint, n, limit)
			}
		})
	}
	asking.Wait()
	return statuses
}

// Space adds up the disks of the active nodes that answer, and divides by the number of copies that they keep.
func (c Cluster) Space(ctx context.Context) (total, free uint64, isKnown bool) {
	var active, answered uint64
	for _, node := range c.Statuses(ctx) {
		if node.State != format.NodeActive {
			continue
		}
		active++
		if node.Up {
			answered++
			total += node.DiskTotal
			free += node.DiskFree
		}
	}
	if answered == 0 {
		return 0, 0, false
	}
	copies := min(active, blockrpc.Replicas)
	return total / copies, min(free, total) / copies, true
}
