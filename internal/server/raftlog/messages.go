package raftlog

import (
	"math"

	pb "go.etcd.io/raft/v3/raftpb"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

const (
	kindData  wire.Kind = iota
	kindProbe           // data on a link, which the receiver confirms with kindDone
	kindDone
)

// maxList bounds every list that peers send one another.
const maxList = 1 << 16

// A message travels on a link. One of its fields is set.
type message struct {
	raft            *raftMessage
	item            []byte
	recoveryRequest *recoveryRequest
	report          *peerReport
	roster          *Roster
	shutdownNotice  *position
	syncedIndex     *position // a term, and the last index that the sender has acknowledged in it
	delay           *delayReport
}

// A delayReport is what its sender would add to each entry as the leader: see delay.go.
type delayReport struct {
	micros    uint64
	transfers uint8 // if not 0, the sender is handing over for that reason, and this is the count of its transferBackoff
}

func (r *delayReport) Code(c *codec.Coder) {
	codec.Uint(c, &r.micros)
	codec.Uint(c, &r.transfers)
}

func (m *message) Code(c *codec.Coder) {
	codec.Option(c, &m.raft)
	c.Bytes(&m.item, MaxItem)
	codec.Option(c, &m.recoveryRequest)
	codec.Option(c, &m.report)
	codec.Option(c, &m.roster)
	codec.Option(c, &m.shutdownNotice)
	codec.Option(c, &m.syncedIndex)
	codec.Option(c, &m.delay)
}

func (m *message) bulky() bool {
	if m.raft != nil {
		return (*pb.Message)(m.raft).GetType() == pb.MsgApp
	}
	return m.recoveryRequest == nil && m.report == nil && m.roster == nil && m.syncedIndex == nil && m.delay == nil
}

func (m *message) size() int {
	if m.raft != nil {
		return 200 + sizeOf(m.raft.Entries...)
	}
	if m.report != nil {
		return 100 + sizeOf(m.report.entries...)
	}
	if m.roster != nil {
		return 100 * len(m.roster.Nodes)
	}
	return 100 + len(m.item)
}

type messages []message

func (ms *messages) Code(c *codec.Coder) { codec.List(c, (*[]message)(ms), maxList) }

// A raftMessage is coded by hand, so that entries are neither copied nor
// reflected upon. Sender and receiver are known from the connection.
type raftMessage pb.Message

func (r *raftMessage) Code(c *codec.Coder) {
	m := (*pb.Message)(r)
	kind, reject, snapshot := uint8(m.GetType()), m.GetReject(), m.GetSnapshot().GetData()
	n := [...]uint64{m.GetTerm(), m.GetLogTerm(), m.GetIndex(), m.GetCommit(), m.GetRejectHint()}
	codec.Uint(c, &kind)
	for i := range n {
		codec.Uint(c, &n[i])
	}
	c.Bool(&reject)
	c.Bytes(&m.Context, 64)
	c.Bytes(&snapshot, 1<<10)
	codeEntries(c, &m.Entries)
	if !c.Reading() {
		return
	}
	m.Type, m.Reject = pb.MessageType(kind).Enum(), &reject
	m.Term, m.LogTerm, m.Index, m.Commit, m.RejectHint = &n[0], &n[1], &n[2], &n[3], &n[4]
	if snapshot != nil {
		m.Snapshot = &pb.Snapshot{Data: snapshot}
	}
	if len(m.Entries) > 0 && m.Entries[0].GetIndex() != m.GetIndex()+1 {
		c.Fail("entries out of place")
	}
}

// codeEntries codes a run of consecutive entries.
func codeEntries(c *codec.Coder, list *[]*pb.Entry) {
	var index uint64
	if len(*list) > 0 {
		index = (*list)[0].GetIndex()
	}
	codec.Uint(c, &index)
	codec.Each(c, list, math.MaxInt32, func(c *codec.Coder, e **pb.Entry) {
		term, isChange, data := (*e).GetTerm(), (*e).GetType() == pb.EntryConfChange, (*e).GetData()
		codec.Uint(c, &term)
		c.Bool(&isChange)
		c.Bytes(&data, wire.MaxFrame)
		if !c.Reading() {
			return
		}
		if term == 0 || index == 0 {
			c.Fail("an entry without a position")
		}
		*e = &pb.Entry{Term: new(term), Index: new(index), Data: data}
		if index++; isChange {
			(*e).Type = pb.EntryConfChange.Enum()
		}
	})
}

// items is the content of an ordinary entry.
type items [][]byte

func (it *items) Code(c *codec.Coder) {
	codec.Each(c, (*[][]byte)(it), maxList, func(c *codec.Coder, item *[]byte) { c.Bytes(item, MaxItem) })
}

// receive decodes the next frame on conn into v.
func receive(conn connection, v codec.Value) (wire.Kind, error) {
	kind, body, err := conn.Recv()
	if err != nil {
		return 0, err
	}
	return kind, codec.Decode(body, v)
}
