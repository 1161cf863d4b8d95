package device

import (
	"slices"
	"testing"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// nextRequest returns the next frame with a structure that a node gets.
func nextRequest(conn *wire.Conn) (s format.Structure, reads []wire.ReadOptions) {
	for s.View == (format.Head{}) {
		fx.Must(0, conn.Borrow(func(kind wire.Kind, body []byte) (keep bool, err error) {
			switch kind {
			case wire.KindRequest:
				var r wire.Request
				err = codec.Decode(body, &r)
				s = r.Structure
			case wire.KindReads:
				var r wire.Reads
				err = codec.Decode(body, &r)
				s, reads = r.Structure, r.Options
			}
			return true, err
		}))
	}
	return s, reads
}

func TestWhatABusyNodeDeclinesIsSentAgainOnTheSameSession(t *testing.T) {
	s := newStage(t)
	go s.bob.Read(s.ctx, leasedStat("f"))
	conn := s.acceptSession()
	read, options := nextRequest(conn)
	conn.Send(wire.KindBusy, &wire.Declined{Reads: []uint64{options[0].ID, 99}})
	if again, _ := nextRequest(conn); again.Hash() != read.Hash() {
		t.Fatal("another structure came in place of the read")
	}

	s.locked(func(d *Device) {
		for range 3 {
			fx.Must(d.pipeline.signCounted(seal, &Draft{}))
		}
	})
	var counters []uint32
	for i := range 5 {
		if i == 3 {
			conn.Send(wire.KindBusy, &wire.Declined{Counter: 2})
		}
		structure, _ := nextRequest(conn)
		counters = append(counters, structure.Counter)
	}
	if !slices.Equal(counters, []uint32{1, 2, 3, 2, 3}) {
		t.Errorf("the node got counters %v", counters)
	}
}
