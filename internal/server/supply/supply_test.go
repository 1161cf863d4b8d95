package supply_test

import (
	"context"
	"net"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/loopback"
	"forkguard.dev/forkguard/internal/lab/skip"
	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/server/ledger/catchup"
	"forkguard.dev/forkguard/internal/server/supply"
)

func TestANodeIsReachedThoughEveryHandshakeIsSlow(t *testing.T) {
	skip.Slow(t)
	team := fx.NewTeam(0)
	server := team.Server()
	defer server.Close()
	listener := fx.Must(loopback.Listen())
	defer listener.Close()
	go wire.NewEndpoint(team.Node, nil).Serve(t.Context(), listener, []wire.Service{supply.Service}, func(conn *wire.Conn) {
		supply.Serve(t.Context(), conn, []catchup.GiveFunc{server.Giver.Give})
	})
	client := &supply.Client{Endpoint: wire.NewEndpoint(team.Node, func(ctx context.Context, addr string) (net.Conn, error) {
		select {
		case <-time.After(6 * time.Second):
		case <-ctx.Done():
		}
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	})}
	source := client.Source(t.Context(), format.Node{Key: team.Node.Public(), Addr: listener.Addr().String()})
	if _, err := source.Lack(); err == nil {
		t.Error("the first handshake was not too slow")
	}
	if _, err := source.Lack(); err != nil {
		t.Error(err)
	}
}
