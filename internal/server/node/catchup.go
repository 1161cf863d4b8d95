package node

import (
	"crypto/rand"
	"errors"
	"sync"
	"time"
)

// A node must catch up with the log before it calls a key unknown, and anyone can
// make it do that. So it does not use a ticket, which would add an epoch to the
// history. It puts a marker in the log, which makes no epoch, and waits to apply
// that. All who ask within markerEvery share one marker.
const (
	markerEvery   = 100 * time.Millisecond
	markerTimeout = 2 * time.Second
	// A slow log gets more time, up to this.
	maxMarkerTimeout = 30 * time.Second
)

// A marker is shorter than any item for the ledger, which starts with a hash.
type marker [16]byte

var errBehind = errors.New("the node is catching up, or cut off from the others")

// markers are a replica's that are due or on their way.
type markers struct {
	propose func([]byte) error

	mu       sync.Mutex
	next     *markerRound // not yet proposed
	proposed map[marker]*markerRound
	last     time.Time // when one was proposed

	took     time.Duration // by the last that was applied
	late     marker        // one that was given up, and may yet show how long the log takes
	lateSent time.Time     // of that one, or zero
}

type markerRound struct {
	done chan struct{}
	err  error
	sent time.Time
}

// catchUp returns once the node has applied all that was committed before the call.
func (m *markers) catchUp() error {
	m.mu.Lock()
	if m.next == nil {
		m.next = &markerRound{done: make(chan struct{})}
		time.AfterFunc(time.Until(m.last.Add(markerEvery)), m.send)
	}
	round := m.next
	m.mu.Unlock()
	<-round.done
	return round.err
}

func (m *markers) send() {
	var id marker
	rand.Read(id[:])
	m.mu.Lock()
	m.last = time.Now()
	m.next.sent = m.last
	m.proposed[id] = m.next
	m.next = nil
	patience := min(markerTimeout+2*m.took, maxMarkerTimeout)
	m.mu.Unlock()
	if m.propose(id[:]) != nil {
		m.end(id, errBehind)
		return
	}
	time.AfterFunc(patience, func() { m.end(id, errBehind) })
}

// end wakes those who wait for a marker, if it is this node's and they still do.
func (m *markers) end(id marker, err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if id == m.late && err == nil {
		m.took = time.Since(m.lateSent)
		m.lateSent = time.Time{}
	}
	round := m.proposed[id]
	if round == nil {
		return
	}
	delete(m.proposed, id)
	round.err = err
	close(round.done)
	if err == nil {
		m.took = time.Since(round.sent)
	} else if time.Since(m.lateSent) > maxMarkerTimeout {
		m.late = id
		m.lateSent = round.sent
	}
}
