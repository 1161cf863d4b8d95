package order

import (
	"context"
	"errors"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"forkguard.dev/forkguard/internal/codec"
	"forkguard.dev/forkguard/internal/wire"
)

// A feed is a connection on which the leader streams committed entries. It
// costs one write for each entry, where Raft would exchange four messages, and
// the learner need not sync. The learner opens it by sending the position of its
// last committed entry, and from then on receives portions.
type portion struct {
	term    uint64
	entries []*pb.Entry
	// fence is the index of an entry that this leader made after the feed was
	// opened and has committed, or 0 until there is one.
	fence uint64
	// base is set, and ends the feed, if the entries needed are gone.
	base *base
}

func (p *portion) Code(c *codec.Coder) {
	codec.Uint(c, &p.term)
	codeEntries(c, &p.entries)
	codec.Uint(c, &p.fence)
	codec.Option(c, &p.base)
}

var errNotLeading = errors.New("not the leader")

func (l *Log) wakeFeeds() {
	for wake := range l.feeds {
		wake.raise()
	}
}

func (l *Log) serveFeed(learner *peer, conn *wire.Conn) error {
	watchdog := time.AfterFunc(stallTimeout, func() { conn.Close() })
	defer watchdog.Stop()
	var from position
	if _, err := receive(conn, &from); err != nil {
		return err
	}
	wake := newSignal()
	term, fence, err := l.openFeed(from, wake)
	if err != nil {
		return err
	}
	defer func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		delete(l.feeds, wake)
	}()
	for sent := from.index; ; {
		p, err := l.nextPortion(learner, term, sent, fence, wake)
		if err != nil {
			return err
		}
		watchdog.Reset(stallTimeout)
		if err := conn.Send(kindData, &p); err != nil || p.base != nil {
			return err
		}
		sent += uint64(len(p.entries))
		if !l.await(wake) {
			return nil
		}
	}
}

func (l *Log) openFeed(from position, wake signal) (term, fence uint64, err error) {
	l.mu.Lock()
	defer l.unlock()
	last := l.entries.last().index
	switch {
	case !l.leading():
		return 0, 0, errNotLeading
	case from.index < l.entries.base.index:
	case from.index > last || l.entries.at(from.index) != from:
		l.cfg.Logger.Warn("a node has committed an entry that this leader lacks", "index", from.index)
		return 0, 0, errors.New("the logs differ")
	default:
		l.batch.fence = true
	}
	l.feeds[wake] = true
	return l.leader.term, last + 1, nil
}

func (l *Log) nextPortion(learner *peer, term, sent, fence uint64, wake signal) (portion, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	p := portion{term: term}
	switch {
	case !l.leading() || l.leader.term != term:
		return p, errNotLeading
	case !l.isPeer(*learner.node.Load()):
		return p, errors.New("the node was removed")
	case sent < l.entries.base.index:
		p.base = new(l.entries.base)
	case sent < l.hard.commit:
		p.entries = l.entries.after(sent, l.hard.commit, maxAppend)
		if sent+uint64(len(p.entries)) < l.hard.commit {
			wake.raise()
		}
	}
	if l.hard.commit >= fence {
		p.fence = fence
	}
	return p, nil
}

// A source is the feed that this node follows.
type source struct {
	leader *peer
	term   uint64
	fence  uint64
	moved  int // the tick of its last portion, or of its opening
	cancel context.CancelFunc
}

// follow opens a feed from leader, unless one as good is open.
func (l *Log) follow(leader *peer, term uint64) {
	if l.source != nil && l.source.term >= term || l.awaitingSnapshot() || l.full() || l.ctx.Err() != nil {
		return
	}
	l.unfollow()
	ctx, cancel := context.WithCancel(l.ctx)
	s := &source{leader: leader, term: term, moved: l.ticks, cancel: cancel}
	l.source = s
	from := l.entries.at(l.hard.commit)
	l.running.Go(func() {
		err := l.readFeed(ctx, s, from)
		l.cfg.Logger.Debug("the feed ended", "leader", leader.id, "why", err)
		l.mu.Lock()
		defer l.unlock()
		if l.source == s {
			l.forgetLeader()
		}
	})
}

func (l *Log) unfollow() {
	if l.source != nil {
		l.source.cancel()
		l.source = nil
	}
}

// watchFeed is called at every tick while a feed is followed.
func (l *Log) watchFeed() {
	quiet := l.ticks - l.source.moved
	switch {
	case quiet > int(transferTime(MaxItem)/tickInterval):
		l.forgetLeader()
	case quiet > 2*heartbeatTicks && quiet%heartbeatTicks == 0:
		l.send(l.leader.id, message{question: l.question()})
	case l.ticks%reportTicks == 0:
		l.send(l.leader.id, message{report: l.report()})
	}
}

func (l *Log) readFeed(ctx context.Context, s *source, from position) error {
	conn, err := l.dial(s.leader, serviceFeed)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	for err = conn.Send(kindData, &from); err == nil; {
		var p portion
		if _, err = receive(conn, &p); err == nil {
			err = l.takePortion(s, p)
		}
	}
	return err
}

func (l *Log) takePortion(s *source, p portion) error {
	l.mu.Lock()
	defer l.unlock()
	if l.source != s || l.full() {
		return errors.New("no longer wanted")
	}
	if p.base != nil {
		if m := l.fed(pb.MsgSnap, p.term); l.offerBase(*p.base, s.leader.id, m) {
			l.step(m)
		}
		return errors.New("the entries are compacted")
	}
	if err := l.takeCommitted(p.term, p.entries); err != nil {
		return err
	}
	s.term, s.fence, s.moved = p.term, p.fence, l.ticks
	l.leader = leadership{known: true, id: s.leader.id, term: p.term, heard: l.ticks}
	return nil
}

// fed returns a message as a leader of the current term would send it. For what
// is committed that is right in any term.
func (l *Log) fed(kind pb.MessageType, term uint64) *pb.Message {
	return &pb.Message{Type: kind.Enum(), From: new(uint64(feedID)), Term: new(max(term, l.hard.term))}
}

func (l *Log) takeCommitted(term uint64, entries []*pb.Entry) error {
	have := l.entries.at(l.hard.commit)
	for len(entries) > 0 && entries[0].GetIndex() <= have.index {
		entries = entries[1:]
	}
	if len(entries) > 0 && entries[0].GetIndex() != have.index+1 {
		return errors.New("entries are missing")
	}
	m := l.fed(pb.MsgApp, term)
	m.Entries, m.LogTerm, m.Index, m.Commit = entries, &have.term, &have.index, new(have.index+uint64(len(entries)))
	l.step(m)
	return nil
}
