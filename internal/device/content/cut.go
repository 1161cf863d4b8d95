package content

import (
	"context"
	"io"
	"sync"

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
	gear      *secret.Gear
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
		gear:      keys.Gear(),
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
		if cut := findCut(c.gear, leaf.buffer[:filled], leaf.size); cut > 0 {
			leaf.size = cut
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

// gearWindow is how many bytes the rolling hash depends on: each step shifts it by one bit.
const gearWindow = 64

// findCut returns the length of the leaf that data begins with, or 0 if that goes on. Its first searched bytes have no cut.
func findCut(gear *secret.Gear, data []byte, searched int) int {
	from := max(searched, minLeaf-1)
	if len(data) <= from {
		return 0
	}
	var hash uint64
	for _, b := range data[from-gearWindow : from] {
		hash = hash<<1 + gear[b]
	}
	for i, b := range data[from:min(len(data), maxCut)] {
		if hash = hash<<1 + gear[b]; hash < 1<<(gearWindow-averageBits) {
			return from + i + 1
		}
	}
	if len(data) >= maxCut {
		return maxCut
	}
	return 0
}

func (l cutLeaf) bytes() []byte { return l.buffer[:l.size] }

func (l cutLeaf) release() {
	leafBuffers.Put(l.buffer)
	<-l.lent
}
