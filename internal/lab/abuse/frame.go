package abuse

import (
	"context"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// A Frame is any bytes, for any service. That of a call comes without its number.
type Frame struct {
	Service wire.Service
	Kind    wire.Kind
	Body    []byte
}

func (f *Frame) Code(c *codec.Coder) {
	if f.Service != wire.Session {
		c.Fixed([]byte("a number"))
	}
	c.Fixed(f.Body)
}

// Send sends the frame first on a new connection, which lasts until ctx ends.
func (f Frame) Send(ctx context.Context, node format.Node, key format.PrivateKey) {
	if conn, err := wire.NewEndpoint(key, nil).DialAny(ctx, node.Addr, f.Service); err == nil {
		context.AfterFunc(ctx, func() { conn.Close() })
		conn.Send(f.Kind, &f)
	}
}

// Send gets a frame as far into a node as it can. A session is greeted first and a
// request is signed, and an update's changes are ordered and applied as well.
func (u *User) Send(ctx context.Context, node format.Node, f Frame) {
	if f.Service != wire.Session || f.Kind == wire.KindHello {
		f.Send(ctx, node, u.Key)
		return
	}
	var r wire.Request
	if f.Kind == wire.KindRequest && codec.Decode(f.Body, &r) == nil {
		u.Sign(&r.Structure)
		f.Body = codec.Encode(&r)
	}
	if conn, err := u.Session(ctx, node); err == nil {
		conn.Send(f.Kind, &f)
	}
	if len(r.Structure.Update.Changes) == 0 {
		return
	}
	if pending, err := u.submit(ctx, r.Structure.Update.Changes); err == nil {
		pending.Wait(ctx)
	}
}
