package branch

import (
	"context"
	"errors"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/proof"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// The servers act alone, and have destroyed the block of a file that is still in the tree. Bob has been
// away for a retention period, and they answer his read as a quick one, from the head that he left at.
func TestALiveFileThatWasDestroyedIsNotCalledExpired(t *testing.T) {
	for name, quick := range map[string]bool{"control": false, "a quick answer": true} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, "bob")
			w.command("founder", func(ctx context.Context, c *client.Client) {
				w.ok(c.SetRetention(ctx, time.Second))
				fx.Must(c.WriteFile(ctx, "/release", []byte("release")))
			})
			w.command("bob", func(ctx context.Context, c *client.Client) { fx.Must(c.Stat(ctx, "/")) })
			w.command("founder", func(ctx context.Context, c *client.Client) { fx.Must(c.Stat(ctx, "/")) })
			w.Use(func(h *History) { // The founder's last seal is a true mark.
				for _, n := range h.Backward() {
					w.Horizon, w.Marks = n.Structure.View.Size, proof.TimeAttestations{{Structure: n.Structure}}
					break
				}
			})
			time.Sleep(1200 * time.Millisecond)
			w.blocks.Clear()
			w.main.intercept(func(conn *wire.Conn, r *wire.Request) bool {
				if !quick || !r.Quick {
					return true
				}
				reply, from := new(wire.Reply), r.Structure.View.Size
				w.Use(func(h *History) { // All of it is true.
					epoch := h.Order(r.Structure.Hash()).Header.Number
					reply.Unvouched, reply.UnvouchedSignature = h.steps(from, h.Size()), w.checkpoint(h.Size()).Signature
					reply.Reads, reply.Witness = []proof.ReadReceipt{{ID: r.ID, Epoch: epoch}}, Answers(&h.At(from).State, r.Structure.Queries)
					reply.UnvouchedFiles = reply.Files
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
