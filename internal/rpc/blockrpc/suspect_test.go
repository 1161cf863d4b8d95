package blockrpc

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

func TestAReaderWaitsForASilentZoneOnceAndReturnsToIt(t *testing.T) {
	faketime.Test(t, testAReaderWaitsForASilentZoneOnceAndReturnsToIt)
}

func testAReaderWaitsForASilentZoneOnceAndReturnsToIt(t *testing.T) {
	blocks := map[format.Hash][]byte{}
	for i := range 100 {
		data := fmt.Append(nil, i)
		blocks[format.BlockHash(data)] = data
	}
	serves := func(kind wire.Kind, request []byte) (codec.Value, error) {
		if kind == KindBackpressure {
			return new(Idle), nil
		}
		return &Block{Data: blocks[format.Hash(request)]}, nil
	}
	var fetches atomic.Int32
	mended := make(chan struct{})
	cutOff := func(kind wire.Kind, request []byte) (codec.Value, error) {
		if kind == KindFetch {
			fetches.Add(1)
		}
		<-mended
		return serves(kind, request)
	}
	nodes := inZones(6, 6, 6)
	var handlers []wire.Handler
	for _, n := range NewPlacement(nodes).Rank(name) {
		handlers = append(handlers, map[bool]wire.Handler{true: cutOff, false: serves}[n.FailureZone == "0"])
	}
	c, _ := clientOfNodes(t, nodes, handlers)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	readAll := func() {
		for h := range blocks {
			c.smallGets = stopwatch{mean: time.Second} // so that no node is overtaken only because the machine is busy
			if _, err := c.Get(ctx, h); err != nil {
				t.Fatal(err)
			}
		}
	}
	readAll()
	waits := fetches.Load()
	if waits != 1 {
		t.Errorf("%d reads have waited for the silent zone", waits)
	}
	close(mended)
	for fetches.Load() == waits {
		readAll()
	}
}

// takesPuts answers as a node that has the block, once put has returned.
func takesPuts(put, probed func()) wire.Handler {
	return func(kind wire.Kind, _ []byte) (codec.Value, error) {
		switch kind {
		case KindPut:
			put()
			return nil, nil
		case KindBackpressure:
			probed()
			return new(Idle), nil
		}
		return &Presence{Held: []bool{true}}, nil
	}
}

func TestAnUploadLeavesASilentNodeHoweverLongUploadsTake(t *testing.T) {
	c, _ := clientOf(t, after(time.Hour, nil), takesPuts(func() {}, func() {}))
	c.puts.observe(time.Hour)
	ctx, cancel := context.WithTimeout(t.Context(), callLimit/2)
	defer cancel()
	if err := c.PutOne(ctx, name, block, nil); err != nil {
		t.Error(err)
	}
}

func TestALongUploadIsNotSentTwiceWhileItsNodeAnswers(t *testing.T) {
	probes := make(chan struct{}, 100)
	slow := takesPuts(func() { <-probes; <-probes }, func() { probes <- struct{}{} })
	sentTwice := sync.OnceFunc(func() { t.Error("the block was sent to a second node") })
	c, _ := clientOf(t, slow, after(500*time.Millisecond, takesPuts(sentTwice, func() {})))
	c.puts.observe(time.Hour)
	if err := c.PutOne(t.Context(), name, block, nil); err != nil {
		t.Error(err)
	}
}
