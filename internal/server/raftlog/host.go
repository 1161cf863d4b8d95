package raftlog

import (
	"context"
	"io"
	"math/rand/v2"
	"sync"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/server/raftlog/wal"
	"forkguard.dev/forkguard/internal/sys/punctual"
)

// A host gives a Log its goroutines, clock, random numbers, network and disk.
// The simulation (sim_test.go) has a host of its own, by which one seed decides
// all that happens. So the rest of this package must not start a goroutine, wait,
// read the clock or draw a number in any other way.
type host interface {
	spawn(group *sync.WaitGroup, do func())
	// await waits until s is raised or ctx ends, and reports whether it was s.
	await(ctx context.Context, s signal) bool
	// sleep waits until d has passed or ctx ends.
	sleep(ctx context.Context, d time.Duration)
	afterDone(ctx context.Context, do func()) (stop func() bool)

	now() time.Time
	afterFunc(d time.Duration, do func()) timer
	newPacer(do func()) pacer
	withTimeout(ctx context.Context, d time.Duration) (context.Context, context.CancelFunc)

	random() uint64

	dial(ctx context.Context, n *format.Node, s wire.Service) (connection, error)
	newStream(conn connection, patience time.Duration) byteStream
	openWAL(dir string, replay func(body []byte) (mark uint64, err error)) (writeAheadLog, error)
	skipDamage(dir string, suffice func(bodies [][]byte) bool) error
}

// A timer is a *time.Timer.
type timer interface {
	Reset(d time.Duration) bool
	Stop() bool
}

// A pacer is a *punctual.Timer.
type pacer interface {
	Set(due time.Time)
	Close()
}

// A connection is a *wire.Conn.
type connection interface {
	Send(kind wire.Kind, v codec.Value) error
	TrySend(kind wire.Kind, v codec.Value) bool
	Recv() (wire.Kind, []byte, error)
	Close() error
}

// A byteStream is a *wire.Stream.
type byteStream interface {
	io.ReadWriter
	End() error
	Close()
}

// A writeAheadLog is a *wal.Log.
type writeAheadLog interface {
	Append(body []byte, mark uint64, sync bool) error
	KeepCopy(bool)
	Dirty() bool
	EndSegment() error
	CanDrop(mark uint64) bool
	Drop(mark uint64) func() error
	Damaged() bool
	SetDamaged(damaged bool) error
	Close() error
}

// realHost is the machine that the process runs on.
type realHost struct{ endpoint *wire.Endpoint }

func (realHost) spawn(group *sync.WaitGroup, do func()) { group.Go(do) }

func (realHost) await(ctx context.Context, s signal) bool {
	select {
	case <-s:
		return true
	case <-ctx.Done():
		return false
	}
}

func (realHost) sleep(ctx context.Context, d time.Duration) {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
}

func (realHost) afterDone(ctx context.Context, do func()) func() bool {
	return context.AfterFunc(ctx, do)
}

func (realHost) now() time.Time                             { return time.Now() }
func (realHost) afterFunc(d time.Duration, do func()) timer { return time.AfterFunc(d, do) }
func (realHost) newPacer(do func()) pacer                   { return punctual.New(do) }
func (realHost) random() uint64                             { return rand.Uint64() }

func (realHost) withTimeout(ctx context.Context, d time.Duration) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, d)
}

func (h realHost) dial(ctx context.Context, n *format.Node, s wire.Service) (connection, error) {
	conn, err := h.endpoint.Dial(ctx, n.Addr, n.Key, s)
	if err != nil {
		return nil, err
	}
	return conn, nil
}

func (realHost) newStream(conn connection, patience time.Duration) byteStream {
	return wire.NewStream(conn.(*wire.Conn), patience)
}

func (realHost) openWAL(dir string, replay func([]byte) (uint64, error)) (writeAheadLog, error) {
	return wal.Open(dir, replay)
}

func (realHost) skipDamage(dir string, suffice func([][]byte) bool) error {
	return wal.SkipDamage(dir, suffice)
}

// pick returns a random number below n.
func (l *Log) pick(n int) int { return int(l.host.random() % uint64(n)) }
