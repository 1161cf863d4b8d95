package device

import (
	"errors"
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

// BenchmarkJournal writes and syncs what one read leaves. Give it a TMPDIR on the disk in question.
func BenchmarkJournal(b *testing.B) {
	c := team.Client(bob)
	c.Receipt = &format.Receipt{Checkpoint: *aheadWith(nil)}
	open := func(dir string) *journal {
		j, _, _, err := openJournal(dir)
		return fx.Must(j, err)
	}
	record := func(j *journal) { fx.Must(0, errors.Join(j.write(journalEntry{}, &c.DurableState, nil), j.sync())) }
	b.Run("a read", func(b *testing.B) {
		j := open(b.TempDir())
		defer j.close()
		for b.Loop() {
			record(j)
		}
	})
	b.Run("a command", func(b *testing.B) {
		dir := b.TempDir()
		for b.Loop() {
			j := open(dir)
			record(j)
			fx.Must(0, j.close())
		}
	})
}
