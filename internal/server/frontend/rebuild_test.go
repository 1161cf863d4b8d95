package frontend

import (
	"context"
	"testing"

	"golang.org/x/sync/semaphore"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// connected returns a session that has no more use for a turn, and its client's end.
func connected(ctx context.Context, t *testing.T) (*session, *wire.Conn) {
	l, err := faketime.Listen()
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	endpoint, accepted := wire.NewEndpoint(format.NewPrivateKey([32]byte{1}), nil), make(chan *wire.Conn)
	go endpoint.Serve(t.Context(), l, Services, func(c *wire.Conn) { accepted <- c; <-t.Context().Done() })
	client, err := endpoint.DialAny(t.Context(), l.Addr().String(), wire.Session)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { client.Close() })
	s := &session{frontend: new(Frontend), conn: <-accepted, ctx: ctx}
	s.refusal.Store(new(wire.SessionRefusal))
	return s, client
}

func TestWaitingForAnOldTurn(t *testing.T) {
	queue := semaphore.NewWeighted(1)
	first, _ := connected(t.Context(), t)
	over := first.awaitRebuildPermit(queue)
	if over == nil {
		t.Fatal("a free turn was not taken")
	}

	ended, end := context.WithCancel(t.Context())
	end()
	if gone, _ := connected(ended, t); gone.awaitRebuildPermit(queue) != nil {
		t.Error("a session that has ended took a turn")
	}
	waiting, client := connected(t.Context(), t)
	if waiting.awaitRebuildPermit(queue) != nil {
		t.Error("two sessions have one turn")
	}
	if kind, _, err := client.Recv(); kind != wire.KindHeartbeat || err != nil {
		t.Errorf("the client that waited heard %d, %v", kind, err)
	}
	if over(); !queue.TryAcquire(1) {
		t.Error("the turn was not given back")
	}
}
