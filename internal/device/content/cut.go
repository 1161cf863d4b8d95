package content

import (
	"context"
	"io"
	"sync"

	"github.com/restic/chunker"

	"forkguard.dev/forkguard/internal/device/secret"
)

const (
	// readStep is how much a cutter reads at a time. What it has read beyond a cut, it must copy.
	readStep = 128 << 10
	// maxCut leaves room in a block for the table and the tags of its segments.
	maxCut = maxLeaf - segmentSize
	// leavesLent is how many of one file's leaves can be encrypted at once.
	leavesLent = 6
)

type leafBuffer [maxLeaf + readStep]byte

var leafBuffers = sync.Pool{New: func() any { return new(leafBuffer) }}

// A cutter divides a stream into leaves. That is the one step of a save that cannot run in
// parallel, so it reads straight into each leaf's buffer, and leaves all copying to others.
type cutter struct {
	stream    *stream
	endAtHole bool
	chunker   *chunker.BaseChunker
	rest      []byte // read, but beyond the last cut
	ended     bool
	lent      chan struct{} // has a token for each buffer that is in use
}

// A cutLeaf is in a borrowed buffer until it is released.
type cutLeaf struct {
	buffer *leafBuffer
	size   int
	lent   <-chan struct{}
}

func newCutter(keys *secret.KeySet, s *stream, endAtHole bool) *cutter {
	return &cutter{
		stream:    s,
		endAtHole: endAtHole,
		chunker:   chunker.NewBase(keys.Polynomial(), chunker.WithBaseBoundaries(minLeaf, maxCut), chunker.WithBaseAverageBits(averageBits)),
		lent:      make(chan struct{}, leavesLent),
	}
}

// next returns the next leaf. After the last, its size is 0.
func (c *cutter) next(ctx context.Context) (cutLeaf, error) {
	select {
	case c.lent <- struct{}{}:
	case <-ctx.Done():
	}
	if err := ctx.Err(); err != nil {
		return cutLeaf{}, err
	}
	leaf := cutLeaf{buffer: leafBuffers.Get().(*leafBuffer), lent: c.lent}
	filled := copy(leaf.buffer[:], c.rest)
	c.rest = c.rest[:0]
	for {
		if split := c.chunker.NextSplitPoint(leaf.buffer[leaf.size:filled]); split >= 0 {
			leaf.size += split
			c.rest = append(c.rest, leaf.buffer[leaf.size:filled]...)
			return leaf, nil
		}
		leaf.size = filled
		if c.ended = c.ended || c.endAtHole && c.stream.holeAhead() >= minHole; c.ended {
			return leaf, nil
		}
		n, err := c.stream.Read(leaf.buffer[filled : filled+readStep])
		if err != nil && err != io.EOF {
			return cutLeaf{}, err
		}
		filled += n
		c.ended = err == io.EOF
	}
}

func (l cutLeaf) bytes() []byte { return l.buffer[:l.size] }

func (l cutLeaf) release() {
	leafBuffers.Put(l.buffer)
	<-l.lent
}
