package device

import (
	"context"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// countCallTimeout bounds each call about a count. A node answers within a second.
const countCallTimeout = 10 * time.Second

// CountBlocks has one node count the copies of every live block, and waits for that. Nothing verifies the answer.
func (d *Device) CountBlocks(ctx context.Context, node format.Node, fence bool) (*wire.CountAnswer, error) {
	conn, err := d.dialNode(ctx, node, wire.Archive)
	if err != nil {
		return nil, err
	}
	caller := wire.NewRPCClient(conn)
	defer caller.Close()
	for last := new(wire.CountAnswer); ; {
		answer := new(wire.CountAnswer)
		calling, cancel := context.WithTimeout(ctx, countCallTimeout)
		err := caller.Call(calling, wire.CallCount, &wire.CountRequest{Ticket: last.Ticket, Fence: fence}, answer)
		cancel()
		if err != nil || answer.Count != nil {
			return answer, err
		}
		if last.Ticket != 0 && answer.Counted != last.Counted {
			d.config.Activity.NoteApparent()
		}
		last = answer
	}
}
