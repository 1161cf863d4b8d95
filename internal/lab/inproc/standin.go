package inproc

import (
	"context"
	"path/filepath"

	"forkguard.dev/forkguard/internal/lab/loopback"
	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/server/node"
)

// StandIn answers sessions with a node's key until the test ends, and returns its address.
func (c *Cluster) StandIn(i int, handle func(*wire.Conn)) string {
	key, err := node.ReadKey(filepath.Join(c.NodeDir(i), "key"))
	c.must(err)
	l, err := loopback.Listen()
	c.must(err)
	context.AfterFunc(c.t.Context(), func() { l.Close() })
	go wire.NewEndpoint(key, nil).Serve(c.t.Context(), l, []wire.Service{wire.Session}, handle)
	return l.Addr().String()
}
