//go:build linux

package mount

import (
	"context"
	"io"

	"forkguard.dev/forkguard/client"
)

// A descriptor that is opened to read beside an overtaken rewrite bypasses the pages, and gets the
// other machine's appends behind the draft. Neither the draft nor the kernel's size changes.

// noteTail records the appends that will follow n's rewrite. The caller holds n's lock.
func (f *fileSystem) noteTail(ctx context.Context, n *node, newer *client.Info) error {
	file := f.client.OpenInfo(*newer)
	appended, err := f.wasOnlyAppendedTo(ctx, &n.draft.cut.of, file)
	f.mu.Lock()
	defer f.mu.Unlock()
	n.passedEnd.tail = nil
	if appended {
		n.passedEnd.tail = file
		n.passedEnd.growth = newer.Size - n.draft.cut.of.Size
	}
	return err
}

// readTail goes on with a read that has reached the end of n's draft. The caller holds n's lock.
func (f *fileSystem) readTail(ctx context.Context, n *node, buf []byte, offset int64) (int, error) {
	f.mu.Lock()
	tail := n.passedEnd.tail
	f.mu.Unlock()
	if tail == nil {
		return 0, io.EOF
	}
	return tail.ReadAt(ctx, buf, n.draft.cut.of.Size+offset-n.draft.size)
}
