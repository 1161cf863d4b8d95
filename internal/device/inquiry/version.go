package inquiry

import (
	"context"
	"errors"
	"fmt"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/sys/release"
)

// AskVersion returns the release that a node says it runs, if it says, and
// which side to upgrade if that has another protocol.
func AskVersion(ctx context.Context, from *wire.Endpoint, node format.Node, limit time.Duration) (name, advice string) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	conn, err := from.Dial(ctx, node.Addr, node.Key, wire.Versions)
	if errors.Is(err, wire.ErrOtherVersion) {
		return "", "this program is too new for a node from before Forkguard 0.1.0: upgrade the node"
	}
	if err != nil {
		return "", ""
	}
	caller := wire.NewRPCClient(conn)
	defer caller.Close()
	var v wire.Version
	if caller.Call(ctx, wire.CallVersion, nil, &v) != nil {
		return "", ""
	}
	const mismatch = "this program (%s) is too %s for a node that says it runs %q: upgrade %s"
	switch {
	case v.Protocol > wire.Protocol():
		advice = fmt.Sprintf(mismatch, release.Version(), "old", v.Release, "this program")
	case v.Protocol < wire.Protocol():
		advice = fmt.Sprintf(mismatch, release.Version(), "new", v.Release, "the node")
	}
	return v.Release, advice
}
