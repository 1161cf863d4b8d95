//go:build linux

package writeback

import (
	"math"
	"math/rand/v2"
	"slices"

	"forkguard.dev/forkguard/client"
)

// After a power cut, the next process must know which of the log's changes have been sent. The device's journal has the tag of each
// update on disk before that leaves. So the tag names the changes, and the log needs no sync of its own. See journal/write-back-that-others-can-rely-on.md.

// A batchTag is a client.Tag that names a batch: the tickets of one run of a queue from one serial to another.
type batchTag struct {
	run         uint32 // is not 0
	first, last uint64
}

const (
	serialBits = 32
	spanBits   = 10 // for more than maxQueued
	runBits    = 64 - serialBits - spanBits
)

// newRun returns a number for a new queue, which a home's last tag does not have.
func newRun(last client.Tag) uint32 {
	for {
		if run := rand.Uint32N(1 << runBits); run != 0 && run != parseTag(last).run {
			return run
		}
	}
}

// encode returns 0 if b does not fit into a tag.
func (b batchTag) encode() client.Tag {
	span := b.last - b.first
	if b.run == 0 || b.last > math.MaxUint32 || span >= 1<<spanBits {
		return 0
	}
	return client.Tag(uint64(b.run)<<(serialBits+spanBits) | span<<serialBits | b.first)
}

func parseTag(tag client.Tag) batchTag {
	first, span := uint64(uint32(tag)), uint64(tag>>serialBits)%(1<<spanBits)
	return batchTag{run: uint32(tag >> (serialBits + spanBits)), first: first, last: first + span}
}

// catchUp makes up for the entry about the update with a home's last tag, if a power cut has taken that from the log.
func (b *backlog) catchUp(last client.Tag) {
	sent, logged := parseTag(last), parseTag(b.tag)
	isOlder := logged.run == b.run && sent.first < logged.first // The log has an entry about a later update.
	if b.run == 0 || sent.run != b.run || last == b.tag || isOlder {
		return
	}
	b.tickets = slices.DeleteFunc(b.tickets, func(t *Ticket) bool { return t.serial < sent.first })
	b.inDoubt = slices.DeleteFunc(slices.Clone(b.tickets), func(t *Ticket) bool { return t.serial > sent.last })
	b.tag = last
}
