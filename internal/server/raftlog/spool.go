package raftlog

import (
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"forkguard.dev/forkguard/internal/core/codec"
)

// A spool keeps, in a temporary file, the entries that are committed while a snapshot
// is being restored. The leader can hold only so many in memory. Without a spool,
// a long snapshot would be out of date on arrival, and so would each one after it.
type spool struct {
	file   scratchFile
	cancel context.CancelFunc

	// Under Log.mu:
	last position // of the entries that were written
	size int64
}

const spoolRetry = 500 * time.Millisecond

// startSpool follows the leader's feed from a position until the spool is closed.
func (l *Log) startSpool(from position) (*spool, error) {
	file, err := l.host.scratchFile(l.cfg.Dir)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(l.ctx)
	s := &spool{file: file, cancel: cancel, last: from}
	l.host.spawn(&l.running, func() {
		for ctx.Err() == nil {
			l.mu.Lock()
			leader := l.likelyLeader()
			from := s.last
			l.mu.Unlock()
			if leader != nil {
				l.readFeed(ctx, leader, serviceFeed, from, func(p feedChunk) error { return l.spoolPortion(s, p) })
			}
			l.host.sleep(ctx, spoolRetry)
		}
	})
	return s, nil
}

// likelyLeader also serves a node that follows no leader, as it waits for a snapshot.
func (l *Log) likelyLeader() *peer {
	leader := l.peers[l.machine.snapshotSource]
	var term uint64
	for _, n := range l.members {
		p := l.peers[n.ID]
		if p != nil && p.report != nil && p.report.leading && p.report.term > term {
			leader = p
			term = p.report.term
		}
	}
	return leader
}

func (l *Log) spoolPortion(s *spool, p feedChunk) error {
	if p.base != nil {
		return errors.New("the entries are compacted")
	}
	if len(p.entries) == 0 {
		return nil
	}
	body := codec.Encode(&logChange{entries: p.entries})
	frame := binary.BigEndian.AppendUint32(nil, uint32(len(body)))
	frame = binary.BigEndian.AppendUint32(frame, crc32.ChecksumIEEE(body))
	frame = append(frame, body...)
	// Only this goroutine changes size.
	if _, err := s.file.WriteAt(frame, s.size); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	last := p.entries[len(p.entries)-1]
	s.last = position{last.GetTerm(), last.GetIndex()}
	s.size += int64(len(frame))
	return nil
}

// applySpool brings the restored Machine up to the end of the spool, which grows meanwhile.
func (l *Log) applySpool(s *spool) error {
	for offset := int64(0); l.ctx.Err() == nil; {
		l.mu.Lock()
		size := s.size
		applied := l.machine.applied
		l.mu.Unlock()
		if offset == size {
			return nil
		}
		list, length, err := s.read(offset)
		if err != nil {
			return err
		}
		offset += length
		list = slices.DeleteFunc(list, func(e *pb.Entry) bool { return e.GetIndex() <= applied })
		if len(list) > 0 && list[0].GetIndex() != applied+1 {
			return errors.New("entries are missing")
		}
		l.apply(list)
	}
	return nil
}

// read returns the entries of the frame at offset, and its length.
func (s *spool) read(offset int64) ([]*pb.Entry, int64, error) {
	var prefix [8]byte // the length of the body, and its checksum
	if _, err := s.file.ReadAt(prefix[:], offset); err != nil {
		return nil, 0, err
	}
	body := make([]byte, binary.BigEndian.Uint32(prefix[:]))
	if _, err := s.file.ReadAt(body, offset+int64(len(prefix))); err != nil {
		return nil, 0, err
	}
	if crc32.ChecksumIEEE(body) != binary.BigEndian.Uint32(prefix[4:]) {
		return nil, 0, errors.New("the spool is damaged")
	}
	var frame logChange
	err := codec.Decode(body, &frame)
	return frame.entries, int64(len(prefix) + len(body)), err
}

func (s *spool) close() {
	s.cancel()
	s.file.Close()
}

// A scratchFile is an *os.File without a name.
type scratchFile interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
}
