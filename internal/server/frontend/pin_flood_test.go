package frontend_test

import (
	"bytes"
	"fmt"
	"sync"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/faketime"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/inproc"
	"forkguard.dev/forkguard/internal/lab/openbug"
	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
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

// startWithPins starts a node that counts pins which would take an epoch each to make.
func startWithPins(t *testing.T, pins int) *inproc.Cluster {
	cluster := inproc.Start(t, 1)
	cluster.Restart(0) // so that no session is reading the count
	l := cluster.Frontend(0).Ledger
	l.Writer.BetweenEntries(func(epoch.PinTable) { l.History.Tip().PinCount += pins })
	return cluster
}

func TestOncePinsHavePiledUpADeadDeviceLeavesFew(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		cluster := startWithPins(t, 200_000)
		l, bob := cluster.Frontend(0).Ledger, dialRaw(t, cluster, "bob")
		for range 50 {
			bob.stat(t, newestHead(l))
		}
		if pins := len(l.Writer.PinsOf(bobsDevice)); pins > 3 {
			t.Errorf("a device that signs its reads has %d pins", pins)
		}
		for declined := false; !declined; {
			bob.read(format.Query{})
			kind, _, err := bob.Recv()
			fx.Must(0, err)
			declined = kind == wire.KindBusy
		}
		if pins := len(l.Writer.PinsOf(bobsDevice)); pins > 5 {
			t.Errorf("a device that releases nothing has %d pins", pins)
		}
	})
}

func TestDevicesGoOnAtTheLeastCapOfPins(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		cluster := startWithPins(t, 200_000)
		alice, bob := cluster.Client("alice"), cluster.Client("bob")
		var callers sync.WaitGroup
		for caller := range 8 {
			callers.Go(func() {
				path := fmt.Sprint("/", caller)
				for round := range byte(10) {
					time.Sleep(time.Duration(caller) * time.Millisecond)
					if _, err := alice.WriteFile(t.Context(), path, []byte{round}); err != nil {
						t.Error(err)
					}
					if data, _, err := bob.ReadFile(t.Context(), path); !bytes.Equal(data, []byte{round}) {
						t.Errorf("read %v in round %d: %v", data, round, err)
					}
				}
			})
		}
		callers.Wait()
	})
}
