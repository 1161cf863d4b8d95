package hostile

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/lab/hostile/branch"
	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/server/frontend"
)

// historyService hands out a node's epochs, without witnesses.
const historyService wire.Service = "forkguard-hostile/history"

// An excerpt is some consecutive epochs, and the node's best vouches.
type excerpt struct {
	Epochs  []proof.Epoch
	Vouches []format.Vouch
	Size    uint64 // of the whole history
}

func (x *excerpt) Code(c *codec.Coder) {
	codec.List(c, &x.Epochs, wire.MaxFrame)
	codec.List(c, &x.Vouches, 1024)
	codec.Uint(c, &x.Size)
}

// ServeDoor is what a dishonest operator runs beside an honest node, until ctx
// ends: a way in for whoever has the node's key, in the name of any device.
func ServeDoor(ctx context.Context, l net.Listener, key format.PrivateKey, current func() *frontend.Frontend) {
	defer context.AfterFunc(ctx, func() { l.Close() })()
	services := append([]wire.Service{historyService}, frontend.Services...)
	wire.NewEndpoint(key, nil).Serve(ctx, l, services, func(conn *wire.Conn) {
		if conn.Peer != key.Public() {
			return
		}
		if conn.Service == historyService {
			wire.ServeRPC(conn, 1, func(_ wire.Kind, request []byte) (codec.Value, error) { return export(current(), request) })
		} else if _, device, err := conn.Recv(); err == nil && codec.Decode(device, identityOf(conn)) == nil {
			current().Serve(conn)
		}
	})
}

// identityOf is what a connection's handshake has shown of its peer.
func identityOf(conn *wire.Conn) codec.Func {
	return func(c *codec.Coder) {
		conn.Peer.Code(c)
		c.Bytes(&conn.Credential, wire.MaxFrame)
	}
}

func export(f *frontend.Frontend, request []byte) (codec.Value, error) {
	var r wire.Range
	if err := codec.Decode(request, &r); err != nil {
		return nil, err
	}
	// A node catches up with the others before it turns a stranger away.
	if _, err := f.Enrolled(format.PublicKey{}); !errors.Is(err, wire.ErrNotEnrolled) {
		return nil, fmt.Errorf("catching up: %w", err)
	}
	x := &excerpt{Vouches: f.Ledger.History.Vouches(), Size: f.Ledger.History.Tip().Size()}
	for number, bytes := r.From, 0; number < x.Size && bytes < 4<<20; number++ {
		e, err := f.Ledger.Past.Epoch(number)
		if err != nil {
			return nil, err
		}
		x.Epochs = append(x.Epochs, proof.Epoch{Header: e.Header, Counted: e.Counted, Pins: e.Pins})
		bytes += len(codec.Encode(&x.Epochs[len(x.Epochs)-1]))
	}
	return x, nil
}

var errRestored = errors.New("the real history is no longer the one that was copied")

// catchUp makes the mirror hold all that the real cluster committed before the call.
func (s *Server) catchUp(ctx context.Context) error {
	s.copying.Lock()
	defer s.copying.Unlock()
	for {
		err := s.copyFrom(ctx, s.nodes[s.source])
		if err == nil {
			return nil
		}
		if s.source = (s.source + 1) % len(s.nodes); errors.Is(err, errRestored) {
			s.mirror = s.mirror.Fork(1)
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("no node gave its history: %w", err)
		case <-time.After(20 * time.Millisecond):
		}
	}
}

func (s *Server) copyFrom(ctx context.Context, n *node) error {
	conn, err := n.dial(ctx, n.Door, historyService)
	if err != nil {
		return err
	}
	caller := wire.NewRPCClient(conn)
	defer caller.Close()
	for goal := uint64(0); goal == 0 || s.mirror.Size() < goal; {
		var x excerpt
		limit, cancel := context.WithTimeout(ctx, 5*time.Second)
		err := caller.Call(limit, 0, &wire.Range{From: s.mirror.Size() - 1}, &x)
		cancel()
		if err == nil {
			s.mirror.Use(func(h *branch.History) { err = extend(h, x.Epochs) })
		}
		if err != nil {
			return err
		}
		for _, v := range x.Vouches {
			s.mirror.Hear(v)
		}
		if goal == 0 {
			goal = x.Size
		}
	}
	return nil
}

// extend adds epochs, the first of which h already ends with.
func extend(h *branch.History, epochs []proof.Epoch) error {
	if len(epochs) == 0 || epochs[0].Header != h.Tip().Header {
		return errRestored
	}
	for _, e := range epochs[1:] {
		if !h.Copy(&e) {
			return errRestored
		}
	}
	return nil
}
