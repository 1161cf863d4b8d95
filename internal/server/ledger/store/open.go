package store

import (
	"cmp"
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/sys/heap"
)

// Options say where a ledger is kept.
type Options struct {
	Dir    string
	FS     vfs.FS // nil means the real disk
	Logger *slog.Logger
	// A write that finds the disk full waits for room until Closing is closed.
	// Then, or at once if Closing is nil, it ends the process with a message.
	Closing <-chan struct{}
	// OnDiskFull, if set, is called each time that a write waits for room.
	OnDiskFull func()
	// MayWaitToOpen, if set, is asked each time that a write finds no room while Pebble opens, as that writes the tail of its log into tables.
	MayWaitToOpen func() bool
	// KnownDamaged stops compactions and the statistics for them, which would run into the damage again and again.
	KnownDamaged bool
	// Upgrade marks a ledger of an earlier version at once, so that such programs keep away from the log beside it.
	Upgrade bool
	// Blocks reads cold history. Without it, whatever needs that fails.
	Blocks BlockFunc
	// HasRoomForSpares, unless nil, has Prune keep spares of some of those while it reports true.
	HasRoomForSpares func() bool
	// TreeMemory is about how many bytes of the tree stay in memory. The default is that of heap.NodeBudget.
	TreeMemory int
	// DropPages has Close delete the tree's pages, for a ledger that no node will start from.
	DropPages bool

	readOnly bool

	// These bound the memory for one directory. Zero means the default; tests lower them.
	HugeDirBytes, LeavesPerPass, RangeBytes int
}

// A BlockFunc returns a block of cold history, which it has checked against its name. Its error wraps
// cold.ErrLost only if no node has that block. It is called concurrently.
type BlockFunc func(format.Hash) ([]byte, error)

// OpenReadOnly opens a database that may be damaged. Damage that Pebble finds fails only the read that meets it.
func OpenReadOnly(o Options) (_ *DB, err error) {
	o.KnownDamaged = true
	o.readOnly = true
	o.FS = withoutOptionsFiles{o.Disk()}
	db := newDB(o)
	if db.Pebble, err = openDB(o, func(err error) error { return err }); err != nil {
		return nil, err
	}
	return db, nil
}

// withoutOptionsFiles hides Pebble's record of its options. That holds no data, yet Pebble opens nothing if it is damaged.
type withoutOptionsFiles struct{ vfs.FS }

func (d withoutOptionsFiles) List(dir string) ([]string, error) {
	names, err := d.FS.List(dir)
	return slices.DeleteFunc(names, func(name string) bool { return strings.HasPrefix(name, "OPTIONS-") }), err
}

// Disk returns the file system that Dir is in.
func (o Options) Disk() vfs.FS { return cmp.Or(o.FS, vfs.Default) }

type pebbleLogger struct{ *slog.Logger }

func (pebbleLogger) Infof(string, ...any) {}

func (p pebbleLogger) Errorf(f string, a ...any) { p.Warn(fmt.Sprintf(f, a...)) }

func (pebbleLogger) Fatalf(f string, a ...any) { abort(fmt.Sprintf(f, a...)) }

// pebbleFormat is fixed, since Pebble upgrades a folder to the format that it is asked for, and earlier programs could not open that.
const pebbleFormat = pebble.FormatValueSeparation

// checkPebbleFormat refuses a folder that a later program has upgraded. Pebble's own error would pass for damage.
func checkPebbleFormat(o Options) error {
	marker, _ := atomicfs.ReadMarker(o.Disk(), o.Dir, "format-version") // Pebble reports whatever else is wrong
	if version, err := strconv.ParseUint(marker, 10, 64); err == nil && version > uint64(pebbleFormat) {
		return fmt.Errorf("%s has version %d of Pebble's format, and this program reads up to version %d: run the program that wrote it", o.Dir, version, pebbleFormat)
	}
	return nil
}

func openDB(o Options, damaged func(error) error) (Database, error) {
	if err := checkPebbleFormat(o); err != nil {
		return nil, err
	}
	disk := &retryingFS{FS: o.Disk(), logger: cmp.Or(o.Logger, slog.Default()), closing: o.Closing, onFull: o.OnDiskFull, mayWaitToOpen: o.MayWaitToOpen}
	options := &pebble.Options{
		FS:                    disk,
		Logger:                pebbleLogger{disk.logger},
		FormatMajorVersion:    pebbleFormat,
		CacheSize:             int64(heap.Buffer(32<<20, 8<<20)),
		MemTableSize:          uint64(heap.Buffer(32<<20, 8<<20)),
		L0CompactionThreshold: 16,
		L0StopWritesThreshold: 100,
		LBaseMaxBytes:         256 << 20,
		EventListener:         &pebble.EventListener{DataCorruption: func(i pebble.DataCorruptionInfo) { damaged(i.Details) }},
	}
	if o.KnownDamaged {
		bad := &badBlockFS{FS: disk}
		options.FS = bad
		options.AddEventListener(pebble.EventListener{DataCorruption: bad.note})
	}
	options.ReadOnly = o.readOnly
	options.Experimental.DisableIngestAsFlushable = func() bool { return true } // so that its log names no table, which may rot
	options.DisableConsistencyCheck = o.readOnly                                // a table that is short or absent then fails only its own reads
	options.DisableAutomaticCompactions = o.KnownDamaged
	options.DisableTableStats = o.KnownDamaged
	// Hashes and ciphertext do not compress, but epochs repeat many: paths, and views. So each kind of key asks for
	// itself, below. Pebble would ignore that if it were given its own profile for no compression, and not a copy.
	uncompressed := *block.NoCompression
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.UniformDBCompressionSettings(&uncompressed) })
	options.Levels[0].BlockSize = 16 << 10
	options.TargetFileSizes[0] = 16 << 20
	// Little is read and much is written, which wants more levels and smaller steps.
	options.Experimental.LevelMultiplier = 5
	options.CompactionConcurrencyRange = func() (lower, upper int) { return 1, 3 } // more than one only while they are behind
	options.Experimental.MultiLevelCompactionHeuristic = pebble.NoMultiLevel{}
	options.Experimental.ReadSamplingMultiplier = -1 // or scanning a range has it compacted
	// No table holds two kinds of key. Those of epochs then overlap nothing, and
	// need not be rewritten along with the layers.
	options.Experimental.SpanPolicyFunc = func(first []byte) (pebble.SpanPolicy, []byte, error) {
		if len(first) == 0 || first[0] == 0xff {
			return pebble.SpanPolicy{}, nil, nil
		}
		// Layers would shrink by a fifteenth, and are rewritten often. The undo log is compressed already.
		isCompressed := first[0] != KeyLayer && first[0] != KeyUndo
		return pebble.SpanPolicy{PreferFastCompression: isCompressed}, Key(first[0] + 1), nil
	}
	db, err := pebble.Open(o.Dir, options)
	disk.mayWait.Store(o.Closing != nil)
	if err != nil && !IsSystemError(err) {
		return nil, damaged(err)
	}
	return database{db}, err
}

// Open opens or creates the database in a folder, and reads none of its records.
func Open(o Options) (_ *DB, err error) {
	db := newDB(o)
	if db.Pebble, err = openDB(o, db.Fail); err != nil {
		return nil, err
	}
	return db, nil
}

// ScratchFolder is where a ledger keeps files that no later start needs.
const ScratchFolder = "scratch"

// RemoveLeftovers deletes the files that a crash may have left in the folder.
func (db *DB) RemoveLeftovers() {
	disk, dir := db.Options.Disk(), db.Options.Dir
	disk.RemoveAll(disk.PathJoin(dir, "clones")) // of version 4
	disk.RemoveAll(disk.PathJoin(dir, detachedTable))
	disk.RemoveAll(disk.PathJoin(dir, ScratchFolder))
}

// Create writes the first checkpoint of a new ledger.
func (db *DB) Create(genesis *format.Genesis, header format.Header, m *Meta) error {
	b, leaf := db.NewBatch(), header.Leaf()
	b.Put(Key(KeyAmendment, 0), &genesis.Amendment)
	b.PutEpoch(&epoch.Epoch{Header: header, Grants: genesis.Grants})
	b.Put(Key(KeySubtree, 0, 0), &leaf)
	b.Set(Key(KeyCheckpoint, 1), nil, nil)
	b.moveBookmark(0, 1)
	return b.CommitMeta(m)
}
