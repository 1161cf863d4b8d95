package client_test

import (
	"fmt"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/inproc"
	"forkguard.dev/forkguard/internal/lab/skip"
)

// The invitation names only the first eight nodes, and the leader is among them.
func TestClientsSpreadOverAllNodesButTheLeader(t *testing.T) {
	skip.Slow(t)
	const nodes, invited = 12, 8
	var users []string
	for i := range 48 {
		users = append(users, fmt.Sprint("user", i))
	}
	c := inproc.Start(t, nodes, users...)
	for _, name := range users[1:] {
		check(client.Accept(c.Home(name), c.Client(users[0]).InvitationToFirst(invited)))
	}
	for deadline := time.Now().Add(45 * time.Second); ; time.Sleep(100 * time.Millisecond) {
		for _, name := range users {
			if _, err := c.Client(name).Stat(t.Context(), "/"); err != nil {
				t.Fatal(err)
			}
		}
		onLeader, onUninvited := len(users), 0
		for i := range nodes {
			s := c.Stats(i)
			if s.Log.HasLeader && s.Log.Leader == s.ID {
				onLeader = s.Frontend.Sessions
			}
			if i >= invited {
				onUninvited += s.Frontend.Sessions
			}
		}
		if onLeader == 0 && onUninvited >= 3 {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("%d clients are on the leader, and %d on nodes that the invitation left out", onLeader, onUninvited)
		}
	}
}
