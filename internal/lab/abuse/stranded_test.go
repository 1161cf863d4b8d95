package abuse_test

import (
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/abuse"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/inproc"
	"forkguard.dev/forkguard/internal/lab/skip"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// Mallory sends made-up structures for the counters that she has used, and goes on from those.
// The next can never apply. Each attempt would be another epoch, which no ration counts.
// The node would end her session after its next reply, so she first clogs that with large ones.
func TestASaveThatCanNeverApplyIsNotProposedWithoutEnd(t *testing.T) {
	skip.Slow(t)
	c := inproc.Start(t, 1, "alice", "bob", "mallory")
	largeWitness(t, c.Client("mallory"))
	head := c.Client("mallory").Status().Head
	c.CloseClient("mallory")
	mallory := abuse.User{Device: 2, Head: head}
	must(t, "mallory reads her key", mallory.ReadHome(c.Home("mallory")))
	conn := fx.Must(mallory.Session(within(t, time.Minute), mallory.Nodes[0]))

	for i := range 30 { // one at a time, or they would share a witness
		read := format.Structure{Device: 2, Nonce: [16]byte{byte(i)}, View: head, Queries: []format.Query{{Kind: format.List, Limit: 300}}}
		mallory.Sign(&read) // or the node would end the session, if it took this for a release
		must(t, "mallory asks", conn.Send(wire.KindRequest, &wire.Request{Structure: read, ReadOptions: wire.ReadOptions{ID: uint64(i)}}))
		<-time.After(20 * time.Millisecond)
	}

	const structures, mostEpochs = 20, 20
	before := c.Stats(0).Frontend
	var prev format.Hash
	for counter := range uint32(structures) {
		r := &wire.Request{Structure: format.Structure{Op: format.OpUpdate, Counter: counter + 1, Prev: prev}}
		mallory.Sign(&r.Structure)
		must(t, "mallory sends", conn.Send(wire.KindRequest, r))
		prev = r.Structure.Hash()
	}
	admitting := within(t, time.Minute)
	for pace := time.Tick(10 * time.Millisecond); c.Stats(0).Frontend.Saves < before.Saves+structures; <-pace {
		must(t, "the node admits them", admitting.Err())
	}
	<-time.After(time.Second) // a slow machine can only hide the bug
	if added := c.Stats(0).Frontend.Size - before.Size; added > mostEpochs {
		t.Errorf("the history has grown by %d epochs", added)
	}
}
