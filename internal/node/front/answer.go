package front

import (
	"time"

	"forkguard.dev/forkguard/internal/node/ledger"
	"forkguard.dev/forkguard/internal/proof"
	"forkguard.dev/forkguard/internal/wire"
)

// answer sends the session whatever it can be told, each time it is woken.
func (s *session) answer() {
	for {
		select {
		case <-s.ctx.Done():
			return
		case <-s.wake:
		}
		if err := s.respond(); err != nil {
			if _, polite := err.(*wire.Refuse); !polite {
				s.conn.Close()
			}
			return
		}
	}
}

func (s *session) respond() error {
	f := s.front
	f.mu.Lock()
	plan, due := s.plan()
	cursor, reads, refuse, beat := s.cursor, s.reads, s.refusal, s.beat
	s.beat = false
	f.mu.Unlock()
	switch {
	case refuse != nil:
		s.conn.Send(wire.KindRefuse, refuse)
		return refuse
	case !due && beat:
		return s.conn.Send(wire.KindBeat, wire.Nothing)
	case !due:
		return nil
	}
	proved, err := f.Ledger.Reply(&cursor, plan)
	if err == nil && len(proved.Steps)+len(proved.Epochs) > 0 {
		proved.Node, proved.Signature = f.Self, f.sign(cursor.Size)
		err = f.Ledger.Err()
	}
	if err != nil {
		f.Logger.Error("cannot build a reply", "device", s.device, "error", err)
		return err
	}
	reply := &wire.Reply{Reply: *proved, Full: len(proved.Saves) > 0 && f.Blocks.Full()}
	late := attach(reply, reads[:len(proved.Reads)])
	// Before the client can react to it.
	s.answered(cursor, proved)
	if err := s.conn.Send(wire.KindReply, reply); err != nil {
		return err
	}
	for _, r := range late {
		s.fetch(r.Found.Entry.Content.Root, func(data []byte) {
			if len(data) > wire.MaxFetched {
				data = nil
			}
			s.conn.Send(wire.KindBlock, &wire.Block{ID: r.ID, Data: data})
		})
	}
	return nil
}

// plan decides how far the next reply goes, and whether one is due.
func (s *session) plan() (plan ledger.Plan, due bool) {
	f, need, base := s.front, s.need(), s.cursor.Size
	if !s.ready() {
		return plan, false
	}
	replays := s.replays()
	if !s.noVouches && f.vouched.Size > base && (need > base || replays) {
		plan.Jump = f.vouched
	}
	if replays {
		plan.ReplayTo = f.tip.Size()
	}
	for _, r := range s.reads[:min(len(s.reads), proof.MaxAnswers/2)] {
		plan.Reads = append(plan.Reads, &r.Read)
	}
	for _, v := range s.saves {
		if v.at == 0 {
			break
		}
		plan.Saves = append(plan.Saves, ledger.Save{Counter: v.entry.Structure.Counter, Hash: v.hash})
	}
	return plan, true
}

// attach adds the blocks that are at hand, and returns the reads that lack theirs.
func attach(reply *wire.Reply, reads []*read) (late []*read) {
	size := 0
	for _, r := range reads {
		if !r.request.Wants(&r.Found.Entry) {
			continue
		}
		b := r.block.Load()
		if b == nil || b.hash != r.Found.Entry.Content.Root || b.data == nil || len(b.data) > wire.MaxFetched || size > wire.MaxCarried {
			late = append(late, r)
			continue
		}
		reply.Blocks, size = append(reply.Blocks, wire.Block{ID: r.ID, Data: b.data}), size+len(b.data)
	}
	return late
}

// answered takes what a reply settles off the session's hands.
func (s *session) answered(cursor ledger.Cursor, reply *proof.Reply) {
	f, now := s.front, time.Now()
	f.mu.Lock()
	defer f.mu.Unlock()
	if s.closed {
		return
	}
	s.cursor, s.heard = cursor, now
	s.reads, s.open = s.reads[len(reply.Reads):], s.open-len(reply.Reads)
	for _, v := range s.saves[:len(reply.Saves)] {
		f.heldBytes -= v.size
	}
	s.saves = s.saves[len(reply.Saves):]
	if reply.Latest != nil {
		s.refuse(wire.NotReady, "another copy of this device has moved on: start again")
	}
	if len(reply.Epochs) > 0 {
		s.unvouched++
		f.stats.Replayed += uint64(len(reply.Epochs))
	}
	if s.open+len(s.saves) == 0 {
		delete(f.busy, s)
	}
	if s.since = now; s.need() == 0 {
		delete(f.waiting, s)
	}
	if s.ready() {
		s.wakeUp()
	}
}

// ready reports whether a reply is due.
func (s *session) ready() bool {
	f, need, base := s.front, s.need(), s.cursor.Size
	if !s.noVouches {
		base = max(base, f.vouched.Size)
	}
	return need > 0 && need <= base || f.tip.Size() > base && s.replays()
}
