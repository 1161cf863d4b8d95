package client_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/device/gossip"
	"forkguard.dev/forkguard/internal/lab/faketime"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/inproc"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

func TestWhatIsOverALimitIsRefusedInWords(t *testing.T) {
	faketime.Test(t, testWhatIsOverALimitIsRefusedInWords)
}

func testWhatIsOverALimitIsRefusedInWords(t *testing.T) {
	alice, ctx := inproc.Start(t, 1).Client("alice"), t.Context()
	ballast := client.Attr{Xattrs: map[string][]byte{"user.x": make([]byte, 8000)}}
	fx.Must(alice.Apply(ctx, client.Mkdir("/keys", client.Attr{}), client.Mkdir("/x", client.Attr{}), client.Mkdir("/x/y", client.Attr{})))
	if err := alice.SetRule(ctx, client.Rule{Path: "/keys", Writers: []string{"alice"}, Protected: true}); err != nil {
		t.Fatal(err)
	}
	for _, file := range []string{"/f", "/keys/f"} {
		fx.Must(alice.Apply(ctx, client.Write(file, nil, ballast)))
		_, err := alice.Apply(ctx, slices.Repeat([]client.Change{client.SetAttr(file, client.Attr{})}, 4000)...)
		if !errors.Is(err, client.ErrTooLarge) || !strings.Contains(err.Error(), "split it") {
			t.Errorf("%s: %v", file, err)
		}
		fx.Must(alice.Apply(ctx, client.Remove(file)))
	}

	var deep string
	for range 255 {
		deep += "/d"
		fx.Must(alice.Apply(ctx, client.Mkdir(deep, client.Attr{})))
	}
	_, err := alice.Apply(ctx, client.Rename("/x", deep+"/x"))
	if !errors.Is(err, client.ErrNameTooLong) || !strings.Contains(err.Error(), "256 names deep") {
		t.Errorf("a rename that goes too deep: %v", err)
	}
	fx.Must(alice.Apply(ctx, client.Rename("/x/y", deep+"/y")))
}

func TestAStrangerAtADevicesPortAddsNothingToTheHistory(t *testing.T) {
	cluster, l := inproc.Start(t, 1), listen(t)
	bob := cluster.Client("bob")
	fx.Must(bob.WriteFile(t.Context(), "/f", nil))
	ctx, stop := context.WithCancel(t.Context())
	var gossiping sync.WaitGroup
	defer gossiping.Wait()
	defer stop()
	gossiping.Go(func() { bob.Gossip(ctx, client.Peering{Listener: l, Every: 1000 * time.Hour}) })
	before := cluster.Stats(0).Frontend.Reads
	evil := new(liar)
	evil.note.Store(new("a note"))
	stranger := &gossip.Gossip{Device: evil, Endpoint: wire.NewEndpoint(fx.Key("stranger"), nil)}
	if got := fx.Must(stranger.Ask(ctx, l.Addr().String(), "a note")); got.Unacquainted == nil {
		t.Error("a stranger was taken for a colleague")
	}
	if reads := cluster.Stats(0).Frontend.Reads - before; reads > 0 {
		t.Errorf("a stranger caused %d reads", reads)
	}
}
