package abuse_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/abuse"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/inproc"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// A seed is a frame for one of abuse.Services.
type seed struct {
	service wire.Service
	kind    wire.Kind
	body    codec.Value
}

func seeds() []seed {
	path := fx.Path("a/b")
	update := fx.Update(fx.NewTeam(0).Policy, fx.Do(format.EnsureDir, "a"), fx.Write("a/b", 1), fx.Move("a/b", "a/c"))
	queries := []format.Query{
		{Kind: format.DryRun, Update: update.Update}, {Path: path}, {Kind: format.List, Limit: 9}, {Kind: format.ChainLinks, Limit: 9},
	}
	read := format.Structure{Queries: queries}
	all := []seed{
		{wire.Session, wire.KindHello, &wire.Hello{}},
		{wire.Session, wire.KindRequest, &wire.Request{Structure: update, Blocks: [][]byte{{1}}}},
		{wire.Session, wire.KindRequest, &wire.Request{Structure: format.Structure{Op: format.OpSeal, Counter: 1}}},
		{wire.Session, wire.KindRequest, &wire.Request{Structure: format.Structure{Op: format.OpAmend, Counter: 1, Amendment: new(format.Amendment)}}},
		{wire.Session, wire.KindRequest, &wire.Request{Structure: read, ReadOptions: wire.ReadOptions{Fetch: true}}},
		{wire.Session, wire.KindReads, &wire.Reads{Structure: read, Options: []wire.ReadOptions{{Late: true, Part: format.QueryRange{SkipFirst: 1, SkipLast: 1}}, {ID: 1}}}},
		{wire.Session, wire.KindVouch, &format.Vouch{Base: 1, Size: 2}},
		{wire.Archive, wire.CallOldState, &wire.OldQuery{At: 2, Head: 3, Queries: queries}},
		{wire.Archive, wire.CallProbe, &format.Head{Size: 1 << 30}},
		{wire.Archive, wire.CallShowCharter, &format.Charter{Roots: make([]format.RootSet, 1)}},
		{wire.Archive, wire.CallTrace, &wire.Trace{At: 2, Head: 3, Path: path}},
		{wire.Archive, wire.CallCompare, &wire.Compare{At: [2]uint64{1, 9}, Head: 9}},
		{wire.Archive, wire.CallRecords, &wire.Records{Range: wire.Range{From: 1, To: 3}, Head: 3}},
		{blockrpc.Service, blockrpc.KindPut, &blockrpc.Blocks{{Data: []byte{1}}}},
		{blockrpc.Service, blockrpc.KindMissing, &blockrpc.Names{{}}},
		{blockrpc.Service, blockrpc.KindFetchCaughtUp, new(format.Hash)},
		{blockrpc.Service, blockrpc.KindFetchExcerpt, new(blockrpc.ExcerptRequest)},
		{blockrpc.Service, blockrpc.KindFetchSmall, new(blockrpc.Names)},
	}
	for _, kind := range []wire.Kind{wire.CallStatus, wire.CallGrants, wire.CallPolicy, wire.CallConsistency, wire.CallEpochs, wire.CallHorizon, wire.CallReplayStart} {
		all = append(all, seed{wire.Archive, kind, &wire.Range{From: 1, To: 3}})
	}
	for _, service := range abuse.Services {
		all = append(all, seed{service, 0, wire.Nothing})
	}
	return all
}

// Whatever a user or a stranger sends to a real node, others go on working and blame
// nobody. In the end the user can be revoked, and the node starts again.
func FuzzFramesAtANode(f *testing.F) {
	for _, s := range seeds() {
		for _, enrolled := range []bool{true, false} {
			f.Add(enrolled, uint8(slices.Index(abuse.Services, s.service)), uint8(s.kind), codec.Encode(s.body))
		}
	}
	c := inproc.Start(f, 1, "alice", "bob", "carol", "mallory")
	mallory, err := abuse.NewUser(within(f, time.Minute), c.Home("mallory"))
	must(f, "mallory prepares", err)
	defer mallory.Close()
	bob, carol, before := c.Client("bob"), c.Client("carol"), liveMB()
	f.Fuzz(func(t *testing.T, enrolled bool, service, kind uint8, body []byte) {
		ctx, hangUp := context.WithTimeout(t.Context(), patience)
		defer hangUp()
		frame := abuse.Frame{Service: abuse.Services[int(service)%len(abuse.Services)], Kind: wire.Kind(kind), Body: body}
		if enrolled {
			mallory.Send(ctx, mallory.Nodes[0], frame)
		} else {
			frame.Send(ctx, mallory.Nodes[0], abuse.NewKey())
		}
		_, err := bob.WriteFile(ctx, "/plan", []byte{kind})
		must(t, "bob saves", err)
		_, _, err = carol.ReadFile(ctx, "/plan")
		must(t, "carol reads", err)
		if bob.Status().BadAnswers+carol.Status().BadAnswers > 0 {
			t.Fatal("an honest node is blamed")
		}
	})
	if grown := liveMB() - before; grown > mostMB {
		f.Errorf("the node holds %d MB more", grown)
	}
	must(f, "alice revokes", c.Client("alice").Revoke(within(f, patience), "mallory"))
	c.Restart(0)
	work(f, c)
}
