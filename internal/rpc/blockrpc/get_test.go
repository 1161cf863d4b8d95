package blockrpc

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

func segmentedBlock(text string) ([]byte, format.Hash) {
	const dataSize = 3 * format.SegmentSize
	block := bytes.Repeat([]byte(text), dataSize)[:format.TableSize(dataSize)+dataSize]
	return block, format.FillTable(block, dataSize)
}

func TestAWrongSegmentIsNeverReturned(t *testing.T) {
	run := format.SegmentRun{First: 1, Count: 1}
	block, name := segmentedBlock("a block")
	other, otherName := segmentedBlock("a black")
	right, _ := format.ExcerptOf(block, name, run)
	misplaced, _ := format.ExcerptOf(block, name, format.SegmentRun{Count: 1})
	foreign, _ := format.ExcerptOf(other, otherName, run)
	for title, test := range map[string]struct {
		answer format.Excerpt
		want   error
	}{
		"the run":                 {right, nil},
		"the whole block":         {format.Excerpt{Data: block}, nil},
		"nothing":                 {format.Excerpt{}, ErrMissing},
		"another run":             {misplaced, ErrCorrupt},
		"another block's run":     {foreign, ErrCorrupt},
		"another block's segment": {format.Excerpt{Table: right.Table, Data: foreign.Data}, ErrCorrupt},
		"another block":           {format.Excerpt{Data: other}, ErrCorrupt},
		"no table":                {format.Excerpt{Data: right.Data}, ErrCorrupt},
		"no data":                 {format.Excerpt{Table: right.Table}, ErrCorrupt},
	} {
		t.Run(title, func(t *testing.T) {
			faketime.Test(t, func(t *testing.T) {
				c, _ := clientOf(t, func(kind wire.Kind, _ []byte) (codec.Value, error) {
					if kind != KindFetchExcerpt {
						return new(Block), nil
					}
					return &test.answer, nil
				})
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				checked, err := c.GetExcerpt(ctx, name, run)
				got, _ := checked.Excerpt(name, run)
				if !errors.Is(err, test.want) || bytes.Equal(got.Data, test.answer.Data) != (err == nil) && len(got.Data) > 0 {
					t.Errorf("%d bytes, %v", len(got.Data), err)
				}
			})
		})
	}
}

// The nodes are fast, and their answers queue for one link.
func TestASlowLinkCarriesEachBlockAboutOnce(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		const blocks, each = 24, time.Second
		link := make(chan struct{}, 1)
		var carried atomic.Int32
		send := func(wire.Kind, []byte) (codec.Value, error) {
			link <- struct{}{}
			defer func() { <-link }()
			time.Sleep(each)
			carried.Add(1)
			return &Block{Data: block}, nil
		}
		c, _ := clientOf(t, send, send, send)
		var calls sync.WaitGroup
		for range blocks {
			calls.Go(func() {
				if _, err := c.GetSized(t.Context(), name, 1<<20, nil); err != nil {
					t.Error(err)
				}
			})
		}
		calls.Wait()
		if time.Sleep(3 * blocks * each); carried.Load() > blocks*5/4 {
			t.Errorf("%d answers for %d blocks", carried.Load(), blocks)
		}
	})
}

func TestLargeBlocksAreSoonFetchedPastDeadNodes(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		c, _ := clientOf(t, after(10*time.Second, sends(nil)), after(10*time.Second, sends(nil)), sends(block))
		defer time.Sleep(30 * time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		var calls sync.WaitGroup
		for range 24 {
			calls.Go(func() {
				if _, err := c.GetSized(ctx, name, 1<<20, nil); err != nil {
					t.Error(err)
				}
			})
		}
		calls.Wait()
	})
}
