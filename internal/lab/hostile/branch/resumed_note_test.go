package branch

import (
	"context"
	"sync"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// Bob and Carol have worked on two sides. The servers move Bob past a resume on true vouches, with no vector, and fall silent.
func TestAJumpPastAResumeHidesNoFork(t *testing.T) { faketime.Test(t, testAJumpPastAResumeHidesNoFork) }

func testAJumpPastAResumeHidesNoFork(t *testing.T) {
	faketime.Parallel(t)
	w := newWorld(t, "bob", "carol", "dave")
	carols := w.split("carol")
	ofCarol := w.noteOf("carol")
	w.main.pad(10)
	w.noteOf("bob")
	w.resume("founder", w.main)
	w.noteOf("dave")

	var jump sync.Once
	w.main.intercept(func(conn *wire.Conn, r *wire.Request) bool {
		jump.Do(func() {
			head := w.head()
			policy := w.state().Policy.Hash
			vouches := []format.Vouch{w.vouch("founder", head, policy), w.vouch("dave", head, policy)}
			reply := new(wire.Reply)
			w.Use(func(h *History) {
				reply.Tally = wholeTally(h.Tip().State.Tally)
				w.jump(reply, &Cursor{Size: r.Structure.View.Size}, head.Size, vouches)
				reply.Signature = w.checkpoint(head.Size).Signature
			})
			conn.Send(wire.KindReply, reply)
		})
		return false
	})
	carols.intercept(ignoreAll)
	carols.noPrefixes.Store(true)
	w.main.noPrefixes.Store(true)
	w.command("bob", func(ctx context.Context, c *client.Client) {
		ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
		defer cancel()
		c.Stat(ctx, "/")
	})

	toBob, _ := w.compare("bob", ofCarol)
	toCarol, err := w.compare("carol", w.note("bob"))
	if !w.hasAlarm("bob") && !w.hasAlarm("carol") {
		t.Errorf("Bob is told %v, and Carol %v (%v)", toBob, toCarol, err)
	}
}
