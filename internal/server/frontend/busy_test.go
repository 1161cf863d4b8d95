package frontend_test

import (
	"slices"
	"testing"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/inproc"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// await decodes the next frame of a kind. It passes over heartbeats, and replies that answer nothing.
func (s *rawSession) await(t *testing.T, want wire.Kind, v codec.Value) {
	t.Helper()
	for {
		kind, body, err := s.Recv()
		var reply wire.Reply
		switch {
		case err != nil:
			t.Fatal("the session has ended:", err)
		case kind == wire.KindHeartbeat:
		case kind == wire.KindReply && codec.Decode(body, &reply) == nil && len(reply.Reads)+len(reply.Saves) == 0:
		case kind != want || codec.Decode(body, v) != nil:
			t.Fatalf("a frame of kind %d, want %d: %.80q", kind, want, body)
		default:
			return
		}
	}
}

func TestABusyNodeDeclinesRequestsAndKeepsTheSession(t *testing.T) {
	faketime.Test(t, testABusyNodeDeclinesRequestsAndKeepsTheSession)
}

func testABusyNodeDeclinesRequestsAndKeepsTheSession(t *testing.T) {
	cluster := inproc.Start(t, 1)
	bob := dialRaw(t, cluster, "bob")
	var updates [2]wire.Request
	var prev format.Hash
	for i := range updates {
		s := &updates[i].Structure
		*s = format.Structure{Device: bobsDevice, View: bob.view, Op: format.OpUpdate, Counter: uint32(i + 1), Prev: prev}
		prev = s.Hash()
		s.Signature = bob.key.Sign(format.StructureClaim(bob.fs, prev))
	}

	free := cluster.Frontend(0).FillUp(bobsUser)
	bob.Send(wire.KindRequest, &updates[0])
	bob.Send(wire.KindRequest, &updates[1])
	bob.read(format.Query{})
	var save, read wire.Declined
	bob.await(t, wire.KindBusy, &save)
	bob.await(t, wire.KindBusy, &read)
	if save.Counter != 1 || !slices.Equal(read.Reads, []uint64{bob.lastID}) || read.Detail == "" || read.Milliseconds == 0 {
		t.Fatalf("it declined %+v, and then %+v", save, read)
	}

	free()
	bob.Send(wire.KindRequest, &updates[1]) // it was on its way, and does not follow the device's last
	bob.Send(wire.KindRequest, &updates[0])
	bob.Send(wire.KindRequest, &updates[1])
	bob.read(format.Query{})
	for answers := 0; answers < 3; {
		var reply wire.Reply
		bob.await(t, wire.KindReply, &reply)
		answers += len(reply.Reads) + len(reply.Saves)
	}
}
