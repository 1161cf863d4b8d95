package device

import (
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/delivery"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/core/verify"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// A read that is released skips Device.finish, and so all that it waits for.
func TestAReadIsReleasedOnlyIfItCouldFinish(t *testing.T) {
	for name, spoil := range map[string]func(*Device){
		"nothing":              func(*Device) {},
		"a seal is overdue":    func(d *Device) { d.makeSealOverdue() },
		"a note is being made": func(d *Device) { d.sealer.noting++ },
		"a pick is overdue":    func(d *Device) { d.spots.picks = picks{new(pick)} },
		"a note waits":         func(d *Device) { d.verifier.PendingNotes = make([]verify.Note, 1) },
		"the journal fails":    func(d *Device) { d.journal.dir = "/dev/null/home" },
	} {
		s := newStage(t)
		calls := make(chan *readCall, 1)
		go func() {
			call, _ := s.bob.reader.sendAndAwaitRead(s.ctx, ReadRequest{Queries: leasedStat("").Queries})
			calls <- call
		}()
		_, op := s.awaitRead()
		s.OrderOps(op)
		s.locked(spoil)
		s.answer()
		if call := <-calls; call.released != (name == "nothing") {
			t.Errorf("with %q, released is %v", name, call.released)
		}
	}
}

func TestLaterOperationsDoNotPutOffASeal(t *testing.T) {
	s := newStage(t)
	fx.Must(s.read(s.ctx, leasedStat("")))
	s.locked(func(d *Device) {
		d.makeSealOverdue()
		d.verifier.FinishedSize--
		d.gate.markFinished()
		if !d.gate.standing().IsHeldUp() {
			t.Error("the seal is no longer overdue")
		}
	})
}

// No pin stands for what a version from before pins has given out.
func TestAnUpgradedHomeFinishesNothingUntilItsOldResultsAreSealed(t *testing.T) {
	s := newStage(t)
	s.Order(nil)
	s.answer()
	s.locked(func(d *Device) {
		d.verifier.FinishedSize = s.Size()
		d.verifier.LastSignedAt = time.Now().UnixNano()
	})
	s.restart()
	if err := s.bob.gate.finish(s.ended(), delivery.Answer); !errors.Is(err, ErrNoAnswer) {
		t.Errorf("with no seal: %v", err)
	}
	s.serve(func() { fx.Must(0, s.bob.gate.finish(s.ctx, delivery.Answer)) })
}

func TestAnUnsealedReadsHeadIsWrittenDown(t *testing.T) {
	for _, atOnce := range []bool{true, false} {
		s := newStage(t)
		s.bob.config.SyncLater = !atOnce
		s.bob.sealer.sealAfter = time.Hour // a seal would force the journal too
		fx.Must(s.read(s.ctx, leasedStat("")))
		s.Order(nil)
		r := fx.Must(s.read(s.ctx, ReadRequest{Queries: leasedStat("").Queries}))
		synced := func(d *Device) bool {
			d.journal.mu.Lock()
			defer d.journal.mu.Unlock()
			return d.journal.synced == d.journal.written
		}
		if atOnce && !synced(s.bob) {
			t.Error("the read returned before the journal was synced")
		}
		s.until("the journal was synced", synced)
		if _, onDisk, _, err := openJournal(s.bob.config.Dir); err != nil || onDisk.FinishedSize < r.Size {
			t.Errorf("a read at size %d left %d on disk: %v", r.Size, onDisk.FinishedSize, err)
		}
	}
}

func TestAReadThatIsTooLargeIsRefusedAndAccusesNobody(t *testing.T) {
	s := newStage(t)
	for _, count := range []int{0, format.MaxQueries} {
		if _, err := s.bob.Read(s.ctx, ReadRequest{Queries: make([]format.Query, count)}); err == nil {
			t.Errorf("a read of %d queries was made", count)
		}
	}
	_, err := s.read(s.ctx, ReadRequest{Queries: []format.Query{{Kind: format.Stat}, {Kind: format.DryRun}}})
	if !errors.Is(err, state.ErrTooLarge) {
		t.Error(err)
	}
}

func TestReadsThatHaveGatheredAreSplitAmongStructures(t *testing.T) {
	s := newStage(t)
	const reads = 5
	large := ReadRequest{Queries: make([]format.Query, format.MaxQueries/3)}
	var running sync.WaitGroup
	s.locked(func(d *Device) { // so that none can be signed before all have gathered
		for range reads {
			running.Go(func() { d.reader.sendAndAwaitRead(s.ctx, large) })
		}
		for d.reader.readSlots.Open() < reads {
			time.Sleep(time.Millisecond)
		}
	})
	s.until("all were signed", func(d *Device) bool { return len(d.reader.reads) == reads })
	_, ops := s.view()
	for _, op := range ops {
		if len(op.Queries) > format.MaxQueries {
			t.Errorf("one structure has %d queries", len(op.Queries))
		}
	}
	s.serve(running.Wait)
}

func TestOnlyTheBlockOfTheFileIsGivenWithARead(t *testing.T) {
	block := []byte("the bytes")
	for name, c := range map[string]struct {
		sent, want []byte
	}{
		"true":  {block, block},
		"false": {[]byte("some others"), nil},
	} {
		s := newStage(t)
		write := fx.Write("f", 1)
		write.Content.Levels = 1
		write.Content.Root = format.BlockHash(block)
		s.save(write)
		readings := make(chan *ReadResult, 1)
		go func() {
			readings <- fx.Must(s.bob.Read(s.ctx, ReadRequest{Queries: leasedStat("f").Queries, Fetch: true}))
		}()
		id, op := s.awaitRead()
		s.OrderOps(op)
		client, reads := s.view()
		blocks := []wire.Block{{ID: id + 1, Data: []byte("another read's")}, {ID: id, Data: c.sent}}
		fx.Must(s.bob.session.accept(&wire.Reply{Reply: *s.Answer(client, nil, s.Size(), reads), Blocks: blocks}, 0))
		var got []byte
		s.serve(func() { got = (<-readings).Block }) // its seal
		if !slices.Equal(got, c.want) {
			t.Errorf("with a %s block, the read has %q", name, got)
		}
	}
}

func TestAReadWaitsOnlyForWhatAnEarlierRunLeft(t *testing.T) {
	s := newStage(t)
	s.submit(fx.Write("f", 1))
	s.restart()
	inherited := s.pending()[0]
	s.submit(fx.Write("g", 1))
	if err := s.bob.reader.settleInherited(s.ended()); !errors.Is(err, ErrNoAnswer) {
		t.Errorf("with the earlier run's update unsettled: %v", err)
	}
	s.OrderOps(inherited)
	s.answer()
	if err := s.bob.reader.settleInherited(s.ended()); err != nil {
		t.Errorf("with only this run's: %v", err)
	}
}

// A read from the cache brings no reply, but the note must still say that it is unsealed.
func TestFinishingAtAHeadThatIsWrittenDownAlreadyIsWrittenDown(t *testing.T) {
	s := newStage(t)
	s.bob.sealer.noting++ // so that the read itself does not finish
	go s.bob.reader.sendAndAwaitRead(s.ctx, lateStat())
	s.answerFirstRequest(false)
	s.locked(func(d *Device) {
		fx.Must(0, errors.Join(d.journalProgress(), d.gate.markFinished()))
		if _, onDisk, _, err := openJournal(d.config.Dir); err != nil || onDisk.FinishedSize != s.Size() {
			t.Errorf("the journal has size %d as finished: %v", onDisk.FinishedSize, err)
		}
	})
}

// Reads gather without the device's mutex. A caller that was woken first could add
// its next read in time to be given the same error, with no node asked.
func TestAFailureWakesNoCallerWhileItCanStillReachNewReads(t *testing.T) {
	s := newStage(t)
	failed := make(chan struct{})
	go func() {
		defer close(failed)
		s.bob.reader.sendAndAwaitRead(s.ctx, leasedStat(""))
	}()
	id, _ := s.awaitRead()
	var call *readCall
	s.locked(func(d *Device) { call = d.reader.reads[id] })
	batcher, isBusy, free := &s.bob.reader.batcher, make(chan struct{}), make(chan struct{})
	batcher.HoldFor(time.Hour)
	batcher.Add(&readCall{done: make(chan struct{})}, 2)
	go batcher.Each(func(*readCall) { // which holds the batcher's lock
		close(isBusy)
		<-free
	})
	<-isBusy
	go s.locked(func(d *Device) { d.failAll(ErrTampering) })
	select {
	case <-call.done:
		t.Error("the caller was woken before the gathered reads were failed")
	case <-time.After(100 * time.Millisecond):
	}
	close(free)
	<-failed
}

// Each read used to go with its whole batch, so a busy node that ended a session got many times the load back.
func TestANewSessionIsSentEachStructureOnce(t *testing.T) {
	s := newStage(t)
	const reads = 200
	s.locked(func(d *Device) { // so that they share structures
		for range reads {
			go d.reader.sendAndAwaitRead(s.ctx, leasedStat("a/b/c"))
		}
		for d.reader.readSlots.Open() < reads {
			time.Sleep(time.Millisecond)
		}
	})
	s.until("all were signed", func(d *Device) bool { return len(d.reader.reads) == reads })
	queries := 0
	for conn, asked := s.acceptSession(), 0; asked < reads; {
		fx.Must(0, conn.Borrow(func(kind wire.Kind, body []byte) (keep bool, err error) {
			var one wire.Request
			var several wire.Reads
			switch kind {
			case wire.KindRequest:
				err = codec.Decode(body, &one)
				asked++
			case wire.KindReads:
				err = codec.Decode(body, &several)
				asked += len(several.Options)
			}
			queries += len(one.Structure.Queries) + len(several.Structure.Queries)
			return false, err
		}))
	}
	if queries != reads {
		t.Errorf("%d reads were sent again with %d queries", reads, queries)
	}
}
