package frontend

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/server/ledger/reply"
)

// A scene is a frontend whose log and clock the test drives. It has a session for each of six users.
type scene struct {
	*Frontend
	server   *fx.Server
	users    *fx.Team
	proposed []epoch.Item
}

func (c *scene) Status() LogStatus { return LogStatus{Ready: true} }

func (c *scene) Propose(encoded []byte) error {
	c.proposed = append(c.proposed, epoch.Item{})
	return codec.Decode(encoded, &c.proposed[len(c.proposed)-1])
}

// newBusyScene has the first three users as active vouchers, each a round trip away.
func newBusyScene(t *testing.T, roundTrip time.Duration) *scene {
	c := &scene{users: fx.NewTeam(0, 1, 2, 3, 4, 5)}
	c.server = c.users.Server()
	t.Cleanup(func() { c.server.Close() })
	c.Frontend = newStopped(Config{Ledger: c.server.Ledger, Log: c, Broadcast: func(PeerMsg) {}})
	c.isCurrent.Store(true)
	for device := range format.DeviceID(6) {
		s := c.sessionOf(format.UserID(device))
		s.device = device
		s.owed.cursor = reply.Cursor{Size: 1, NewestSize: 1}
		s.owed.roundTrip = roundTrip
		c.sessions[device] = []*session{s}
		if device < 3 {
			c.vouchers.appoint(s, time.Now())
		}
	}
	c.advance(time.Now())
	c.read(5)
	return c
}

// commit applies what has been proposed.
func (c *scene) commit() {
	c.propose(time.Now())
	items := c.proposed
	c.proposed = nil
	c.Applied(c.Ledger.Writer.Apply(c.tip.Size(), items))
}

func (c *scene) read(device format.DeviceID) *session { return c.readPath(device, "other") }

func (c *scene) readPath(device format.DeviceID, path string) *session {
	s, reads := c.sessions[device][0], make([]read, 1)
	reads[0].Queries = []format.Query{{Path: fx.Path(path)}}
	c.sequencer.tickets = append(c.sequencer.tickets, ticket{session: s, hash: randomHash(), reads: reads})
	c.commit()
	return s
}

func (c *scene) save(device format.DeviceID) *session {
	s, op := c.sessions[device][0], c.users.Client(device).SignCounted(fx.Update(c.users.Policy, fx.Write("f", 1)))
	s.saves = append(s.saves, &save{session: s, entry: epoch.Entry{Structure: op.Structure}, hash: op.Hash, stored: true, needsReceipt: true})
	s.release()
	c.commit()
	return s
}

func (s *session) neededSize() uint64 { least, _ := s.owed.neededSizes(); return least }
func (s *session) wantedSize() uint64 { _, most := s.owed.neededSizes(); return most }
func (s *session) reach() uint64      { return s.owed.reach(s.owed.outlook.Load()) }
func (s *session) replyDue() bool     { return s.owed.isDue(s.owed.outlook.Load()) }

func (s *session) canBeAnswered() bool { return s.neededSize() > 0 && s.neededSize() <= s.reach() }

func TestASaveTakesOneEpochAndHoldsUpOnlyTheReadsThatMeetIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newBusyScene(t, 0)
		saver := c.save(3)
		saved := c.tip.Size()
		elsewhere, there := c.read(4), c.readPath(2, "f")
		if !elsewhere.canBeAnswered() || saver.neededSize() != saved || there.neededSize() != saved {
			t.Fatalf("the save is in size %d, and the sizes needed are %d, %d and %d", saved, elsewhere.neededSize(), saver.neededSize(), there.neededSize())
		}
		c.ReceiveVouch(VouchMsg{Vouch: c.server.Vouch(0, saved)})
		if saver.canBeAnswered() || there.canBeAnswered() {
			t.Error("one vouch is enough")
		}
		c.ReceiveVouch(VouchMsg{Vouch: c.server.Vouch(1, saved)})
		if !saver.canBeAnswered() || !there.canBeAnswered() || len(c.proposed)+len(c.sequencer.tickets) > 0 {
			t.Error("they wait for more than vouches")
		}
	})
}

func TestAReadThatWaitsForVouchesHoldsUpNoOtherOfItsSession(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newBusyScene(t, 0)
		c.save(3)
		c.readPath(4, "f")
		if s := c.read(4); !s.canBeAnswered() || s.wantedSize() <= s.reach() {
			t.Errorf("it needs %d and %d, and reaches %d", s.neededSize(), s.wantedSize(), s.reach())
		}
	})
}

func TestASaveThatIsSentAgainGetsAnotherTicket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newBusyScene(t, 0)
		saver := c.save(3)
		saver.owed.receipts = nil // as in a new session
		c.advance(time.Now())
		if c.commit(); saver.neededSize() == 0 {
			t.Error("it has none")
		}
	})
}

// Its epoch may be used to look at it again, for a period of retention.
func TestNoReadIsAnsweredFromAStateThatWasLeftLongAgo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newBusyScene(t, 0)
		old := c.tip.Size()
		if c.read(3).neededSize() >= old {
			t.Fatal("a read waits for an empty epoch")
		}
		time.Sleep(epoch.ShownFor(c.tip.State.Policy.Retention()))
		if s := c.read(4); s.neededSize() < old {
			t.Errorf("a read may be answered from size %d, and %d is old", s.neededSize(), old)
		}
		c.isCurrent.Store(false)
		if s := c.read(2); s.neededSize() < c.tip.Size() {
			t.Error("a node that is catching up takes its last epochs for new")
		}
	})
}

func TestNearerSessionsTakeTheSeatsOfFarVouchers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newBusyScene(t, 30*time.Millisecond)
		far := []format.DeviceID{0, 1, 2, 5}
		near := []*session{c.sessions[3][0], c.sessions[4][0]}
		for _, s := range near {
			s.owed.roundTrip = time.Millisecond
		}
		for tick := range 3 * minActiveTime / tickEvery { // so their first terms end
			time.Sleep(tickEvery)
			c.vouchers.preferNearer(c.sessions, time.Now())
			c.read(far[int(tick)%len(far)])
			if tick > 1 && (!near[0].isActive() || !near[1].isActive() || lasting(c.vouchers.seats, 0) > 4) {
				t.Fatalf("at tick %d the seats are %v", tick, c.vouchers.seats)
			}
		}
	})
}

// Vouchers are not sent the empty epochs at the end of the history, so nothing may wait for them to be.
func TestNothingWaitsForVouchesThatAreNotDue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newBusyScene(t, 0)
		resender := c.save(3)
		c.ReceiveVouch(VouchMsg{Vouch: c.server.Vouch(0, c.tip.Size())})
		c.ReceiveVouch(VouchMsg{Vouch: c.server.Vouch(1, c.tip.Size())})
		c.commit()
		capped := c.read(4)

		resender.saves[0].appliedAt, resender.owed.saves = 0, nil // as in a new session
		resender.saves[0].needsReceipt = false
		resender.noteCounter(1, time.Now())
		capped.owed.reads = nil
		capped.demandRelease(slices.Repeat([]uint64{c.tip.Size()}, format.MaxDevicePins), time.Now())
		if !resender.replyDue() || !capped.replyDue() {
			t.Errorf("a seal that is sent again is answered: %v; a device at the cap: %v", resender.replyDue(), capped.replyDue())
		}
	})
}

// Each that is replaced still vouches for what it was sent, and so makes its successor look slow too.
func TestWhileAllAreSlowANewVoucherHasTimeToAnswer(t *testing.T) {
	f, appointed := bareFront(), time.Now()
	f.vouchers.past[0] = sizeSample{due: 30, vouched: 20}
	isLateAfter := func(d time.Duration) bool { return f.vouchers.isLate(vouchProgress{10, appointed}, appointed.Add(d)) }
	if !isLateAfter(lateAfter) {
		t.Error("one that is slower than the others stays")
	}
	f.vouchers.silence = time.Second
	if isLateAfter(f.vouchers.silence/2) || !isLateAfter(2*f.vouchers.silence) {
		t.Error("it is replaced before it could answer, or never")
	}
}

func TestEpochsAreFewerForACrowdAndWhileItIsBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newBusyScene(t, 0)
		paceWith := func(devices format.DeviceID) time.Duration {
			for range 3 * time.Second / tickEvery {
				time.Sleep(tickEvery)
				for d := range devices {
					c.vouchers.atWork.add([]format.DeviceID{d}, time.Now())
				}
				c.vouchers.sample(time.Now())
			}
			return c.Pace().Round(time.Millisecond)
		}
		c.vouchers.vouched = &reply.Vouched{Size: c.tip.Size()}
		crowd := paceWith(800)
		c.save(3) // for which nobody vouches
		if behind, few := paceWith(100), paceWith(3); crowd != 2*time.Millisecond || behind <= maxCrowdPace || few != 0 {
			t.Errorf("the pace is %v for a crowd, %v while that is behind, and %v once it has gone", crowd, behind, few)
		}
	})
}

func TestWhileVouchersAreSlowASeatIsHeldBeforeItsFirstVouch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		here, there := newBusyScene(t, 0), newBusyScene(t, 0)
		here.vouchers.silence, there.vouchers.silence = time.Second, time.Second
		here.vouchers.broadcast = func(m PeerMsg) { there.ReceiveVouch(*m.Vouch) }
		here.vouchers.appoint(here.sessions[3][0], time.Now())
		here.vouchers.appoint(here.sessions[4][0], time.Now())
		if seats := there.vouchers.activeVouchers(nil, time.Now()); !isActive(seats, 3) || there.vouchers.vouched.Size > 0 || len(there.Ledger.History.Vouches()) > 0 {
			t.Errorf("the seats are %v, or an announcement counts as a vouch", seats)
		}
	})
}
