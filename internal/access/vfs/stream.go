//go:build linux

package vfs

import (
	"context"
	"errors"
	"io"
	"sync/atomic"
	"time"

	"forkguard.dev/forkguard/client"
)

const (
	// streamAbove is the size at which a file starts to be sent while it is written.
	streamAbove = 8 << 20
	maxStreams  = 4
	// A stream gives up on a writer that pauses, to free its place, and long
	// before the servers would drop its blocks as unused.
	streamPause = 5 * time.Second
	streamLife  = 10 * time.Minute
)

// A stream uploads a draft while it grows, so that close has little left to do.
// Nothing shows in the tree until then. If it fails or is stopped, the draft is
// saved like any other, and the blocks that got through are not sent again.
type stream struct {
	file *spillFile
	read int64
	size atomic.Int64  // how much of file is written
	grew chan struct{} // closed when it will grow no more
	stop context.CancelFunc

	done    chan struct{}
	content *client.Content // nil if it failed
}

// follow starts or feeds the stream of a draft that has just been written to.
// The caller holds n's lock and mu.
func (ed *editor) follow(n *node) {
	switch d := n.draft; {
	case n.gone:
		d.stopStream()
	case d.stream != nil:
		d.stream.size.Store(d.size)
		select {
		case d.stream.grew <- struct{}{}:
		default:
		}
	case !d.patched && d.size >= streamAbove && d.isAllSpilled() && ed.streams.TryAcquire(1):
		ctx, stop := context.WithTimeout(ed.life, streamLife)
		s := &stream{file: d.spill, grew: make(chan struct{}, 1), stop: stop, done: make(chan struct{})}
		s.size.Store(d.size)
		d.stream = s
		go func(path string) {
			defer ed.streams.Release(1)
			defer close(s.done)
			s.content, _ = ed.client.Upload(ctx, path, streamReader{ctx, s})
		}(n.path())
	}
}

// isAllSpilled reports whether the spill file holds every byte of the draft, since a stream reads nothing else.
func (d *draft) isAllSpilled() bool {
	return d.spill != nil && len(d.written) == 1 && d.written[0] == client.Extent{Start: 0, End: d.size}
}

type streamReader struct {
	ctx context.Context
	*stream
}

func (r streamReader) Read(p []byte) (int, error) {
	for more := true; r.read == r.size.Load(); {
		if !more {
			return 0, io.EOF
		}
		select {
		case _, more = <-r.grew:
		case <-r.ctx.Done():
			return 0, r.ctx.Err()
		case <-time.After(streamPause):
			return 0, errors.New("the writer has paused")
		}
	}
	n, err := r.file.ReadAt(p[:min(int64(len(p)), r.size.Load()-r.read)], r.read)
	r.read += int64(n)
	return n, err
}

// finishStream returns the whole draft's content if its stream got that far, or nil.
func (d *draft) finishStream(ctx context.Context) *client.Content {
	s := d.stream
	if s == nil {
		return nil
	}
	defer d.stopStream()
	close(s.grew)
	select {
	case <-s.done:
		return s.content
	case <-ctx.Done():
		return nil
	}
}

// stopStream ends the draft's stream, and keeps another from starting.
func (d *draft) stopStream() {
	if d.stream != nil {
		d.stream.stop()
	}
	d.stream, d.patched = nil, true
}
