//go:build linux

package mount

import (
	"syscall"
	"testing"

	"forkguard.dev/forkguard/internal/lab/openbug"
)

func TestAnOrphanThatIsOlderThanTheLockIsFencedWhereLinuxTellsOfNoForks(t *testing.T) {
	openbug.Expect(t)
	if !newLockBench(t).fencesWorker(startOrphan + `; echo; read -r _; echo $worker`) {
		openbug.Shown(t, "no lock fences the holder's worker")
	}
}

// The bench's requests come from no thread, so this one is, byte for byte, that for an append.
func TestAWriteWithNoAppendAtAFormerEndGoesThereWhereItsCallCannotBeSeen(t *testing.T) {
	openbug.Expect(t)
	b := newLockBench(t)
	in := b.openToWrite(b.file)
	in.Flags = syscall.O_APPEND
	_, err := b.cluster.Client("bob").WriteFile(t.Context(), "/lock", []byte("theirs;"))
	b.check(err)
	b.write(in, "second;")
	b.check(b.fs.flush(t.Context(), b.file))
	got, _, err := b.cluster.Client("bob").ReadFile(t.Context(), "/lock")
	b.check(err)
	if string(got) != "second;" {
		openbug.Shown(t, "the file holds %q", got)
	}
}
