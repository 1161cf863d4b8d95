package frontend_test

import (
	"encoding/binary"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/faketime"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/inproc"
	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/server/ledger"
)

const bobsUser, bobsDevice = 1, 1

func (s *rawSession) signedRead(view format.Head, queries ...format.Query) *format.Structure {
	s.lastID++
	read := &format.Structure{Device: bobsDevice, View: view, Queries: queries}
	binary.BigEndian.PutUint64(read.Nonce[:], s.lastID)
	read.Signature = s.key.Sign(format.StructureClaim(s.fs, read.Hash()))
	return read
}

// stat has a signed read answered.
func (s *rawSession) stat(t *testing.T, view format.Head) {
	t.Helper()
	s.Send(wire.KindRequest, &wire.Request{Structure: *s.signedRead(view, format.Query{})})
	s.await(t, wire.KindReply, new(wire.Reply))
}

func newestHead(l *ledger.Ledger) format.Head { return l.History.Head(l.History.Tip().Size()) }

func awaitPins(t *testing.T, l *ledger.Ledger, want int) {
	t.Helper()
	for began := time.Now(); len(l.Writer.PinsOf(bobsDevice)) != want; time.Sleep(time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatalf("the device has %d pins, want %d", len(l.Writer.PinsOf(bobsDevice)), want)
		}
	}
}

func TestADeviceThatReleasesNothingGetsNoMoreTickets(t *testing.T) {
	faketime.Test(t, testADeviceThatReleasesNothingGetsNoMoreTickets)
}

func testADeviceThatReleasesNothingGetsNoMoreTickets(t *testing.T) {
	cluster := inproc.Start(t, 1)
	bob, l := dialRaw(t, cluster, "bob"), cluster.Frontend(0).Ledger
	for range format.MaxDevicePins {
		bob.read(format.Query{}) // in the name of device 0
		bob.await(t, wire.KindReply, new(wire.Reply))
	}
	bob = dialRaw(t, cluster, "bob")
	bob.read(format.Query{})
	for declined, asked := false, false; !declined || !asked; {
		kind, body, err := bob.Recv()
		var reply wire.Reply
		if err != nil || kind == wire.KindReply && (codec.Decode(body, &reply) != nil || reply.Receipt != nil) {
			t.Fatalf("it got a receipt, or the session has ended: %v", err)
		}
		declined = declined || kind == wire.KindBusy
		asked = asked || reply.Release
	}
	awaitPins(t, l, format.MaxDevicePins)
	bob.Send(wire.KindRelease, bob.signedRead(newestHead(l)))
	bob.stat(t, bob.view)
	awaitPins(t, l, 1)
}

func TestASessionThatEndsReleasesWhatItsNewestReadCovers(t *testing.T) {
	faketime.Test(t, testASessionThatEndsReleasesWhatItsNewestReadCovers)
}

func testASessionThatEndsReleasesWhatItsNewestReadCovers(t *testing.T) {
	cluster := inproc.Start(t, 1)
	bob, l := dialRaw(t, cluster, "bob"), cluster.Frontend(0).Ledger
	for range format.MaxDevicePins + 10 {
		bob.stat(t, newestHead(l))
	}
	bob.Close()
	awaitPins(t, l, 1)
}

// Either would make an epoch false, and every voucher would raise an alarm against an honest node.
func TestAFalseReleaseIsNeverOrdered(t *testing.T) { faketime.Test(t, testAFalseReleaseIsNeverOrdered) }

func testAFalseReleaseIsNeverOrdered(t *testing.T) {
	cluster := inproc.Start(t, 1)
	l := cluster.Frontend(0).Ledger
	for name, falsify := range map[string]func(*rawSession, format.Head) *format.Structure{
		"signature": func(bob *rawSession, view format.Head) *format.Structure {
			read := bob.signedRead(view)
			read.Nonce[15]++
			return read
		},
		"view": func(bob *rawSession, view format.Head) *format.Structure {
			view.Root[0]++
			return bob.signedRead(view)
		},
	} {
		bob := dialRaw(t, cluster, "bob")
		bob.stat(t, format.Head{})
		bob.Send(wire.KindRelease, falsify(bob, newestHead(l)))
		bob.await(t, wire.KindRefuse, new(wire.SessionRefusal))
		bob.Close()
		fx.Must(cluster.Client("alice").WriteFile(t.Context(), "/"+name, nil))
		if l.History.Tip().State.Tally.Seen.At(bobsDevice) > 0 {
			t.Errorf("a release with a false %s was ordered", name)
		}
	}
}

func TestUnsignedReadsAreAnsweredAndNeverOrderedAsReleases(t *testing.T) {
	faketime.Test(t, testUnsignedReadsAreAnsweredAndNeverOrderedAsReleases)
}

func testUnsignedReadsAreAnsweredAndNeverOrderedAsReleases(t *testing.T) {
	cluster := inproc.Start(t, 1)
	bob, l := dialRaw(t, cluster, "bob"), cluster.Frontend(0).Ledger
	bob.stat(t, newestHead(l))
	signed := newestHead(l)
	bob.stat(t, signed)
	const unsigned = 3
	for range unsigned {
		time.Sleep(format.ReleaseEvery(1))
		read := bob.signedRead(newestHead(l), format.Query{})
		read.Signature = format.Signature{}
		bob.Send(wire.KindRequest, &wire.Request{Structure: *read})
		bob.await(t, wire.KindReply, new(wire.Reply))
	}
	awaitPins(t, l, 1+unsigned)
	if seen := l.History.Tip().State.Tally.Seen.At(bobsDevice); seen != signed.Size {
		t.Errorf("the history has a view of size %d, and the last signed one has %d", seen, signed.Size)
	}
}
