package inquiry

import (
	"context"
	"time"

	"forkguard.dev/forkguard/internal/rpc/wire"
)

// WaiveZones has the nodes answer this device's saves though only one failure zone has them, from a second after the call
// until ctx ends. It is for an administrator who is dropping the zones, and whose amendment may be behind such a save.
func (c Cluster) WaiveZones(ctx context.Context) {
	for _, n := range c.Nodes() {
		go func() {
			const every = time.Second
			for tick := time.Tick(every); ; {
				select {
				case <-tick:
				case <-ctx.Done():
					return
				}
				if conn, err := c.Endpoint.DialWithin(ctx, 2*every, n.Addr, n.Key, wire.Archive); err == nil {
					caller := wire.NewRPCClient(conn)
					caller.Call(ctx, wire.CallWaiveZones, nil, nil) // if it fails, the amendment goes on waiting
					caller.Close()
				}
			}
		}()
	}
}
