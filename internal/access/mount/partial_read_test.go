//go:build linux

package mount

import (
	"context"
	"syscall"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
)

func TestAReadWaitsForTheRestOfAnAppend(t *testing.T) {
	b := newLockBench(t)
	in := b.openToWrite(b.file)
	in.Flags = syscall.O_APPEND
	b.check(b.file.with(t.Context(), func() error {
		b.fs.noteProgress(b.file, in, progress{done: 4, length: 8})
		b.file.partial.giveUp = time.Now().Add(time.Hour)
		ctx := withAuthor(t.Context(), author{handle: in.Fh})
		return b.fs.write(ctx, b.file, in, []byte("half"), true, true)
	}))
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	if _, err := b.fs.beginSettledRead(ctx, b.file, read{Extent: client.Extent{End: 8}}); err != context.DeadlineExceeded {
		t.Fatalf("the read did not wait: %v", err)
	}
}
