package client

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/device/content"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
	"forkguard.dev/forkguard/internal/sys/bufpool"
)

// A caching says what a blockSource does with the cache.
type caching uint8

const (
	keepBlocks  caching = iota // it looks there, and keeps what it has fetched
	keepNothing                // it only looks there
	keepMemos                  // it keeps what it has fetched, which is small, as listings are kept
	bypassCache                // it takes everything from the servers
)

// A blockSource is the content.Source of one version of a file.
type blockSource struct {
	file    *File
	caching caching
}

func (f *File) source(c caching) blockSource { return blockSource{f, c} }

func (s blockSource) Block(ctx context.Context, h format.Hash, size int, loan *bufpool.Buffers) ([]byte, error) {
	f, cache := s.file, s.file.client.cache
	if block := f.info.unsent.get(h); block != nil {
		return block, nil
	}
	if s.caching == bypassCache {
		return f.fetch(ctx, h, size, loan)
	}
	if f.block != nil && h == f.info.ref.Root {
		return f.block, nil
	}
	if s.caching != keepNothing && f.info.Size <= maxCachedStream {
		loan = nil
	}
	return s.memo("index", h, func() ([]byte, error) {
		if block := cache.GetSized(h, size); block != nil {
			return block, nil
		}
		block, err := f.fetch(ctx, h, size, loan)
		f.client.traffic.CountBlock(block)
		switch {
		case err != nil || s.caching != keepBlocks:
		case loan == nil:
			cache.Put(h, block)
		default:
			cache.PutCopyOnDisk(h, block)
		}
		return block, err
	})
}

func (s blockSource) memo(kind string, h format.Hash, get func() ([]byte, error)) ([]byte, error) {
	if s.caching != keepMemos {
		return get()
	}
	cache := s.file.client.cache
	key := sha256.Sum256(fmt.Appendf(nil, "%s %x", kind, h[:]))
	if data := cache.Memo(key); data != nil {
		return data, nil
	}
	data, err := get()
	if err == nil {
		cache.PutMemo(key, data)
	}
	return data, err
}

func (s blockSource) Table(ctx context.Context, h format.Hash) (format.SegmentTable, error) {
	data, err := s.memo("table", h, func() ([]byte, error) {
		excerpt, err := s.excerpt(ctx, h, format.SegmentRun{})
		return excerpt.Table, err
	})
	if table := format.TableOf(data); table != nil || err != nil {
		return table, err
	}
	return nil, content.ErrNoSuchRun
}

// segmentKey is what one segment is cached under. No block has that name.
func segmentKey(h format.Hash, number int) format.Hash {
	return format.Sum(format.DomainSegmentTable, binary.BigEndian.AppendUint16(h[:], uint16(number)))
}

func (s blockSource) Segments(ctx context.Context, h format.Hash, run format.SegmentRun) ([]byte, error) {
	if data := s.cachedSegments(h, run); data != nil {
		return data, nil
	}
	excerpt, err := s.excerpt(ctx, h, run)
	if cache := s.file.client.cache; err == nil && s.caching == keepBlocks && cache.Peek(h) == nil {
		number := int(run.First)
		for segment := range slices.Chunk(excerpt.Data, format.SegmentSize) {
			cache.Remember(segmentKey(h, number), bytes.Clone(segment))
			number++
		}
	}
	return excerpt.Data, err
}

// cachedSegments returns nil unless all of a run is in memory.
func (s blockSource) cachedSegments(h format.Hash, run format.SegmentRun) []byte {
	var segments [][]byte
	for number := int(run.First); number < run.End(); number++ {
		segment := s.file.client.cache.Peek(segmentKey(h, number))
		if segment == nil || s.caching == bypassCache {
			return nil
		}
		segments = append(segments, segment)
	}
	return slices.Concat(segments...)
}

func (s blockSource) excerpt(ctx context.Context, h format.Hash, run format.SegmentRun) (format.Excerpt, error) {
	block := s.file.info.unsent.get(h)
	if block == nil && s.caching != bypassCache {
		block = s.file.client.cache.Get(h)
	}
	if block == nil {
		excerpt, err := s.file.fetchExcerpt(ctx, h, run)
		if s.caching != bypassCache {
			s.file.client.traffic.CountBlock(excerpt.Data)
		}
		if err != nil || len(excerpt.Table) > 0 {
			return excerpt, err
		}
		block = excerpt.Data
	}
	if excerpt, ok := format.ExcerptOf(block, h, run); ok {
		return excerpt, nil
	}
	return format.Excerpt{}, content.ErrNoSuchRun
}

// fetchExcerpt gets a run from the servers, or else all of its block, with no table.
func (f *File) fetchExcerpt(ctx context.Context, h format.Hash, run format.SegmentRun) (excerpt format.Excerpt, err error) {
	c, size := f.client, int(run.Count)*format.SegmentSize
	if !c.isPurged(h) {
		c.down.Wait(ctx, size)
		if excerpt, err = c.getExcerpt(ctx, h, run); !errors.Is(err, blockrpc.ErrMissing) {
			return excerpt, err
		}
	}
	block, err := f.fetch(ctx, h, size, nil)
	return format.Excerpt{Data: block}, err
}

// fetch gets a block from the servers. If they all deny having it, that is
// tampering unless they can prove that this version may have expired.
func (f *File) fetch(ctx context.Context, h format.Hash, size int, loan *bufpool.Buffers) ([]byte, error) {
	for c := f.client; ; {
		if c.isPurged(h) { // asking would wait for every node
			return nil, ErrPurged
		}
		asked := c.nodes()
		c.down.Wait(ctx, size)
		block, denial := c.getBlock(ctx, h, size, loan)
		if !errors.Is(denial, blockrpc.ErrMissing) {
			return block, denial
		}
		// This brings any amendment by which the nodes have denied it, even one that is not yet confirmed.
		_, err := c.device.Read(ctx, device.ReadRequest{Queries: []format.Query{{Kind: format.Stat}}, Late: true})
		switch {
		case err != nil:
			return nil, err
		case c.isPurged(h), c.isPurged(f.info.ref.Root):
			return nil, ErrPurged
		case !slices.Equal(asked, c.nodes()): // it may have moved to a new node
		default:
			return f.afterDenial(ctx, h, denial)
		}
	}
}
