package branch

import (
	"context"
	"errors"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/faketime"
)

// Colleagues would refuse a note with such a head, and so miss a fork.
func TestNoHeadIsTakenFromANodeThatAResumeDropped(t *testing.T) {
	faketime.Test(t, testNoHeadIsTakenFromANodeThatAResumeDropped)
}

func testNoHeadIsTakenFromANodeThatAResumeDropped(t *testing.T) {
	faketime.Parallel(t)
	w := newWorld(t, "laptop", "bob")
	w.addSecondNode("laptop")
	w.main.amendWith(w.keyOf("founder"), removingSecondNode)
	w.main.signAs(1, "second")
	w.noteOf("bob")
	w.main.signAs(0, "node")
	w.resume("laptop", w.main)
	w.main.signAs(1, "second")
	w.command("bob", func(ctx context.Context, c *client.Client) {
		ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
		defer cancel()
		if _, err := c.Stat(ctx, "/"); !errors.Is(err, client.ErrTampering) {
			t.Error("Bob reads:", err)
		}
	})
}
