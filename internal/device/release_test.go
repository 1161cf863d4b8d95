package device

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// nextRelease returns the next one that a node gets.
func nextRelease(conn *wire.Conn) (s format.Structure) {
	for {
		kind, body, err := conn.Recv()
		if fx.Must(kind, err) == wire.KindRelease {
			fx.Must(0, codec.Decode(body, &s))
			return s
		}
	}
}

// pinnedStage is one on which Bob has a session, and has given out one result.
func pinnedStage(t *testing.T) (*stage, *wire.Conn) {
	t.Parallel()
	s := newStage(t)
	s.bob.verifier.LastSignedAt = time.Now().UnixNano() // so that no seal is due
	s.bob.releaser.smallTeam = 0
	read := make(chan *ReadResult)
	go func() { read <- fx.Must(s.bob.Read(s.ctx, leasedStat(""))) }()
	conn := s.acceptSession()
	nextRequest(conn)
	s.answerFirstRequest(false)
	<-read
	return s, conn
}

func (s *stage) wantRelease(conn *wire.Conn) {
	s.t.Helper()
	release := nextRelease(conn)
	if release.View != s.History.Head(s.Size()) || len(release.Queries) > 0 {
		s.t.Errorf("at size %d, the release has a view of %d, and %d queries", s.Size(), release.View.Size, len(release.Queries))
	}
	if !team.Keys[bob].Public().Signed(format.StructureClaim(team.Policy.FS, release.Hash()), release.Signature) {
		s.t.Error("the release is not signed")
	}
	if left := s.afterPowerCut(); left.Newest().Size() < release.View.Size {
		s.t.Error("its view is not on disk")
	}
}

func TestADeviceEndsItsPins(t *testing.T) {
	t.Run("when it is idle", func(t *testing.T) {
		s, conn := pinnedStage(t)
		s.wantRelease(conn)
	})
	t.Run("when it exits", func(t *testing.T) {
		s, conn := pinnedStage(t)
		fx.Must(0, s.bob.Close(s.ctx))
		s.wantRelease(conn)
	})
	t.Run("when its node asks", func(t *testing.T) {
		s, conn := pinnedStage(t)
		s.wantRelease(conn)
		s.Order(nil)
		c, _ := s.view()
		fx.Must(s.bob.session.accept(&wire.Reply{Reply: *s.Answer(c, nil, s.Size(), nil), Release: true}, 0))
		s.wantRelease(conn)
	})
	t.Run("on a new session, if it has none", func(t *testing.T) {
		s := newStage(t)
		s.bob.verifier.LastSignedAt = time.Now().UnixNano()
		s.bob.releaser.smallTeam = 0
		fx.Must(s.read(s.ctx, leasedStat("")))
		s.until("he had given up", func(d *Device) bool { return d.releaser.dueAt.IsZero() && !d.session.connecting })
		conns := s.listenForSessions()
		s.locked(func(d *Device) {
			d.releaser.dueAt = time.Now()
			d.armTimer(d.releaser.dueAt)
		})
		s.wantRelease(<-conns)
	})
}

// Servers could otherwise keep the read, fork the device below its view after a power cut, and order it as a release.
func TestAReadsViewIsOnDisk(t *testing.T) {
	s := newStage(t)
	fx.Must(s.read(s.ctx, leasedStat("")))
	synced := s.History.Head(s.Size())
	wantView := func(when string) {
		go s.bob.Read(SealFirst(s.ctx, false), leasedStat(""))
		if _, op := s.awaitRead(); op.View != synced {
			t.Errorf("%s, the view has size %d, and the disk %d", when, op.View.Size, synced.Size)
		}
	}
	fx.Must(s.read(SealFirst(s.ctx, false), leasedStat("")))
	wantView("with a later head written")

	killed := fx.Must(os.ReadFile(filepath.Join(s.bob.config.Dir, journalFile)))
	s.bob.Close(s.ended())
	fx.Must(0, os.WriteFile(filepath.Join(s.bob.config.Dir, journalFile), killed, 0o600))
	s.bob = fx.Must(Open(s.bob.config))
	wantView("after that run was killed")
}

func TestNoReleaseWhileAnAnswerIsAwaited(t *testing.T) {
	s, conn := pinnedStage(t)
	go s.bob.Read(s.ctx, leasedStat(""))
	s.awaitRead()
	s.locked(func(d *Device) {
		now := time.Now()
		d.releaser.dueAt = now
		if d.releaser.releaseIfDue(now); !d.releaser.dueAt.After(now) {
			t.Error("the release was not put off")
		}
	})
	s.answerFirstRequest(false)
	for nextRelease(conn).View != s.History.Head(s.Size()) { // one may have gone before the read
	}
}

func TestADeviceThatPausesBrieflyWaitsLongerToRelease(t *testing.T) {
	const shortPause = time.Second
	var r releaser
	now := time.Now()
	for i, step := range []struct{ pause, want time.Duration }{
		{0, releaseAfter},
		{releaseAfter / 2, releaseAfter},
		{2 * releaseAfter, shortPause},
		{releaseAfter / 2, shortPause},
		{2 * shortPause, releaseAfter},
	} {
		now = now.Add(step.pause)
		if got := r.waitAfterReceipt(now, shortPause); got != step.want {
			t.Errorf("after receipt %d it waits %v, not %v", i, got, step.want)
		}
	}
}

func TestOnlyReadsThatEndPinsAreSigned(t *testing.T) {
	s, _ := pinnedStage(t)
	s.locked(func(d *Device) {
		r, now := &d.releaser, time.Now()
		signedOf := func(reads int) (signed int) {
			for range reads {
				if r.wantsSignedRead(now) {
					signed++
				}
			}
			return signed
		}
		want := func(when string, reads, signed int) {
			if got := signedOf(reads); got != signed {
				t.Errorf("%s, %d of %d reads are signed, want %d", when, got, reads, signed)
			}
		}
		const signOneIn = format.MaxDevicePins / 4
		r.noteSession()
		want("on a new session", 2, 1)
		want("in a burst", 3*signOneIn, 3)
		now = now.Add(format.ReleaseEvery(1))
		want("once a release is due", 2, 1)
		usual := d.verifier.Window.Tally.Pins
		const piled = 200_000
		pile := &format.TallyDelta{Listed: bytes.Repeat([]byte{0xff}, piled/8), Roots: slices.Repeat([]format.Hash{{1}}, piled)}
		d.verifier.Window.Tally.Pins = fx.Must(format.Tally{}.Plus(pile)).Pins
		want("once dead devices' pins have piled up", 5, 5)
		d.verifier.Window.Tally.Pins = usual
		r.passed, now = d.verifier.Receipt.Size(), now.Add(time.Hour)
		want("with no pin left", 2*signOneIn, 0)
		r.smallTeam = format.SmallTeam
		want("in a small team", 5, 5)
	})
}

func TestAReadThatIsDueIsAGoodRelease(t *testing.T) {
	s, _ := pinnedStage(t)
	s.locked(func(d *Device) {
		d.releaser.noteSession()
		queries := [][]format.Query{{{}}, {{}}}
		for i, isDue := range []bool{true, false} {
			for _, op := range d.reader.makeReads(queries) {
				release := op.Release()
				isGood := team.Keys[bob].Public().Signed(format.StructureClaim(team.Policy.FS, release.Hash()), release.Signature)
				if isGood != isDue || release.IsSigned() != isDue || op.Hash != release.Hash() {
					t.Errorf("read %d has a signature: %v, a good one: %v", i, release.IsSigned(), isGood)
				}
			}
		}
	})
}
