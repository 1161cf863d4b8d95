package frontend_test

import (
	"sync"
	"testing"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/faketime"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/inproc"
	"forkguard.dev/forkguard/internal/lab/openbug"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// See journal/bugs/dead-devices-pins-pile-up.md.
func TestARevokedDeviceLeavesAtMostOnePin(t *testing.T) {
	openbug.Expect(t)
	cluster := inproc.Start(t, 1)
	bob := dialRaw(t, cluster, "bob")
	pins := func() int { return len(cluster.Frontend(0).Ledger.Writer.PinsOf(bobsDevice)) }
	for pins() < 20 {
		fx.Must(0, bob.read(format.Query{}))
		_, _, err := bob.Recv()
		fx.Must(0, err)
	}
	bob.Close()
	fx.Must(0, cluster.Client("alice").Revoke(t.Context(), "bob"))
	fx.Must(cluster.Client("carol").Stat(t.Context(), "/"))
	if left := pins(); left > 1 {
		openbug.Shown(t, "%d pins stay that nobody can ever release", left)
	}
}

// The cap is checked when a request arrives, so many that are in flight at once must not add up to much more.
func TestADeviceThatFloodsItsSessionsGetsFewPins(t *testing.T) {
	faketime.Test(t, testADeviceThatFloodsItsSessionsGetsFewPins)
}

func testADeviceThatFloodsItsSessionsGetsFewPins(t *testing.T) {
	const sessions, inFlight, declines = 4, 8, 500
	cluster := inproc.Start(t, 1)
	var floods sync.WaitGroup
	for range sessions {
		bob := dialRaw(t, cluster, "bob")
		floods.Go(func() {
			for free, declined := inFlight, 0; declined < declines; {
				for ; free > 0; free-- {
					bob.read(format.Query{})
				}
				var reply wire.Reply
				switch kind, body, err := bob.Recv(); {
				case err != nil:
					t.Error(err)
					return
				case kind == wire.KindBusy:
					declined++
					free++
				case kind == wire.KindReply && codec.Decode(body, &reply) == nil:
					free += len(reply.Reads)
				}
			}
		})
	}
	floods.Wait()
	fx.Must(cluster.Client("carol").Stat(t.Context(), "/"))
	if pins := len(cluster.Frontend(0).Ledger.Writer.PinsOf(bobsDevice)); pins < format.MaxDevicePins || pins > format.MaxDevicePins+sessions*inFlight {
		t.Errorf("the device has %d pins", pins)
	}
}
