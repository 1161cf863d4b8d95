package ledger_test

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"forkguard.dev/forkguard/internal/core/format"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/server/ledger"
	"forkguard.dev/forkguard/internal/server/ledger/store"
)

// A rottenDisk spoils every read that covers one byte of one file, and counts those.
type rottenDisk struct {
	vfs.FS
	file   string
	offset int64
	reads  atomic.Int64
}

type rottenFile struct {
	vfs.File
	disk *rottenDisk
}

func (d *rottenDisk) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := d.FS.Open(name, options...)
	if err != nil || !strings.HasSuffix(name, d.file) {
		return f, err
	}
	return rottenFile{f, d}, nil
}

func (f rottenFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(p, offset)
	if offset <= f.disk.offset && f.disk.offset < offset+int64(n) {
		f.disk.reads.Add(1)
		p[0] ^= 1 // where Pebble's search finds it soonest
	}
	return n, err
}

// Each read of a rotten block can take Pebble a tenth of a second, and a block holds
// hundreds of directories, or of the history's hashes.
func TestALedgerStopsLoadingAtItsFirstRottenBlock(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // each of the loader's goroutines may meet the block once
	s, writer := team.Server(), team.Client(0)
	var changes []format.Change
	for i := range 1000 {
		changes = append(changes, fx.Do(format.MakeDir, fmt.Sprint(i)), fx.Write(fmt.Sprint(i, "/f"), 1))
	}
	for part := range slices.Chunk(changes, 200) {
		s.OrderOps(writer.SignCounted(fx.Update(team.Policy, part...)))
	}
	for i := range 100 {
		s.Order(nil, format.Hash{byte(i)})
	}
	fx.Must(0, errors.Join(s.Saver.Checkpoint(nothing), s.Close()))
	fx.Must(ledger.Open(s.Options, &team.Genesis)).Close() // moves the records into tables
	db := fx.Must(pebble.Open(s.Options.Dir, &pebble.Options{FS: s.Options.FS, ReadOnly: true}))
	tables := slices.Concat(fx.Must(db.SSTables())...)
	db.Close()

	for _, kind := range []byte("lt") {
		table := tables[slices.IndexFunc(tables, func(table pebble.SSTableInfo) bool { return table.Smallest.UserKey[0] == kind })]
		disk := &rottenDisk{FS: s.Options.FS, file: fmt.Sprint(table.FileNum, ".sst"), offset: int64(table.Size) * 5 / 6}
		_, err := ledger.Open(store.Options{Dir: s.Options.Dir, FS: disk}, &team.Genesis)
		if !errors.Is(err, store.ErrDamaged) {
			t.Fatalf("records %c: got %v", kind, err)
		}
		if reads := disk.reads.Load(); reads > 5 {
			t.Errorf("records %c: the rotten block was read %d times", kind, reads)
		}
	}
}

// Pebble's statistics would try a rotten table again and again, without a pause.
func TestALedgerThatIsKnownToBeDamagedGathersNoStatistics(t *testing.T) {
	s := team.Server()
	s.OrderOps(team.Client(0).SignCounted(fx.Update(team.Policy, fx.Write("f", 1))))
	fx.Must(0, errors.Join(s.Saver.Checkpoint(nothing), s.Close()))
	fx.Must(ledger.Open(s.Options, &team.Genesis)).Close() // moves the records into tables
	o := store.Options{Dir: s.Options.Dir, FS: vfs.NewMem(), KnownDamaged: true}
	fx.Must(vfs.Clone(s.Options.FS, o.FS, o.Dir, o.Dir))
	damaged := fx.Must(ledger.Open(o, &team.Genesis))
	defer damaged.Close()

	// The same ledger, opened later and not as damaged, shows how long gathering them takes.
	sound := fx.Must(ledger.Open(s.Options, &team.Genesis))
	defer sound.Close()
	for gathered := false; !gathered; {
		gathered = sound.Settle().Table.InitialStatsCollectionComplete
	}
	if damaged.Settle().Table.InitialStatsCollectionComplete {
		t.Error("the damaged ledger's tables were read for statistics")
	}
}
