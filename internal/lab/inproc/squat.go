package inproc

import (
	"context"
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/home"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// Squat has a user who has not worked yet take the longest turn in the first
// protected directory, and do nothing with it. It returns a function that reports
// whether that turn is still open.
func (c *Cluster) Squat(user string) (open func() bool) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	key, err := home.Dir(c.Home(user)).Key(nil)
	c.must(err)
	c.mu.Lock()
	ledger := c.nodes[0].Frontend().Ledger
	c.mu.Unlock()
	tip := ledger.History.Tip()
	p := tip.State.Policy
	rule := &p.Rules[slices.IndexFunc(p.Rules, func(r format.Rule) bool { return r.Protects() })]
	me := slices.IndexFunc(p.Devices, func(d format.Device) bool { return d.Key == key.Public() })
	s := format.Structure{Device: format.DeviceID(me), Op: format.OpUpdate, Counter: 1, View: ledger.History.Head(tip.Size())}
	s.Update.KeyVersion = p.KeyVersion
	s.Update.Reserve = &format.ReservationRequest{Rule: rule.ID, Length: tip.State.Vector.At(rule.Slot()) + 1, Epochs: format.MaxReservationEpochs}
	s.Signature = key.Sign(format.StructureClaim(p.FS, s.Hash()))

	open = func() bool {
		tip := ledger.History.Tip()
		return tip.Reservation(rule.ID).Open(tip.Size())
	}
	ask := func() error {
		conn, err := wire.NewEndpoint(key, nil).Dial(ctx, p.Nodes[0].Addr, p.Nodes[0].Key, wire.Session)
		if err != nil {
			return err
		}
		defer conn.Close()
		defer context.AfterFunc(ctx, func() { conn.Close() })()
		err = conn.Send(wire.KindHello, &wire.Hello{FS: p.FS, Head: s.View, Accepted: s.View.Size, VectorSize: s.View.Size})
		if err == nil {
			err = conn.Send(wire.KindRequest, &wire.Request{Structure: s})
		}
		for err == nil && !open() {
			_, _, err = conn.Recv()
		}
		return err
	}
	// A node hangs up while it is not ready, and on a handshake that is slow. Any client then tries again.
	for !open() {
		err := ask()
		if ctx.Err() != nil {
			c.must(err)
		}
		if err != nil {
			time.Sleep(10 * time.Millisecond)
		}
	}
	return open
}
