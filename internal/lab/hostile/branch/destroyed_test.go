package branch

import (
	"context"
	"errors"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/faketime"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// The servers act alone, and have destroyed the block of a file that is still in the tree. Bob has been
// away for a retention period, and they answer his read from the state that he left at.
func TestALiveFileThatWasDestroyedIsNotCalledExpired(t *testing.T) {
	for name, oldState := range map[string]bool{"control": false, "an old state": true} {
		faketime.Run(t, name, func(t *testing.T) {
			w := newWorld(t, "bob")
			w.command("founder", func(ctx context.Context, c *client.Client) {
				w.ok(c.SetRetention(ctx, time.Second))
				fx.Must(c.WriteFile(ctx, "/release", []byte("release")))
			})
			w.command("bob", func(ctx context.Context, c *client.Client) { fx.Must(c.Stat(ctx, "/")) })
			w.Use(func(h *History) {
				w.Horizon = h.Add(Draft{Tickets: Random()}).Header.Size()
				w.Marks = w.backdate(h.Head())
			})
			time.Sleep(1200 * time.Millisecond)
			w.blocks.Clear()
			w.main.intercept(func(conn *wire.Conn, r *wire.Request) bool {
				if !oldState || r.Structure.Op != format.OpRead || r.Late {
					return true
				}
				var reply *wire.Reply
				w.Use(func(*History) { // All of it is true.
					w.Lie = func(h *History, r *wire.Request) (accepted uint64) {
						h.Add(TicketFor(&r.Structure))
						return w.Horizon - 1
					}
					_, reply = w.giveReceipt(&Cursor{Size: r.Structure.View.Size}, r)
					w.Lie = nil
				})
				conn.Send(wire.KindReply, reply)
				return false
			})
			w.command("bob", func(ctx context.Context, c *client.Client) {
				if _, _, err := c.ReadFile(ctx, "/release"); !errors.Is(err, client.ErrTampering) {
					t.Error("the file is in the present tree, and its loss is not called tampering:", err)
				}
			})
		})
	}
}
