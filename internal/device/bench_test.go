package device

import (
	"errors"
	"slices"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/rpc/wire"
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
	// A build machine's entry has a file or two in it. All its calls wait while the entry is written.
	b.Run("a busy device", func(b *testing.B) {
		j := open(b.TempDir())
		defer j.close()
		save := wire.Request{Structure: format.Structure{Op: format.OpUpdate}, Blocks: [][]byte{make([]byte, 10<<10)}}
		var waits []time.Duration
		for b.Loop() {
			began := time.Now()
			fx.Must(0, errors.Join(j.write(journalEntry{Signed: []wire.Request{save}}, &c.DurableState, nil), j.sync()))
			waits = append(waits, time.Since(began))
		}
		slices.Sort(waits)
		b.ReportMetric(float64(waits[len(waits)/2].Microseconds()), "median-µs")
		b.ReportMetric(float64(waits[len(waits)*99/100].Microseconds()), "p99-µs")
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
