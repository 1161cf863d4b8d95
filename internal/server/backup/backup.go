// Package backup copies a whole running cluster into one folder, and makes the
// nodes' disks again from that. A backup holds only what servers hold, which is
// hashes, signatures and ciphertext.
//
//	ledger   the state and the warm history, as of one epoch
//	blocks   one copy of every block that those refer to, cold history included
//
// While that ledger lacks cold history, the last one that did not stays beside it: see wholeLedger.
//
// Invariants:
//   - A backup that succeeds has read or fetched every block that the cluster still keeps for its ledger.
//   - A restore needs nothing that a later backup could have left unfinished, and writes nothing in the backup.
package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/server/blocks/pack"
	"forkguard.dev/forkguard/internal/server/ledger"
	"forkguard.dev/forkguard/internal/server/ledger/store"
	"forkguard.dev/forkguard/internal/server/supply"
	"forkguard.dev/forkguard/internal/sys/durable"
)

// A Job is one backup or restore. Any node's key lets it into the cluster.
type Job struct {
	Dir     string // of the backup
	Key     format.PrivateKey
	Genesis *format.Genesis
	// Disks are the node's further ones, which a restore fills.
	Disks []string
	// Progress is told of the bytes copied, from many goroutines.
	Progress func(bytes int64)
	// Patience is how long a backup asks again while no node gives its ledger, as during an election.
	Patience time.Duration
	// Restoring, unless nil, is shown the backup before a restore writes anything, and says what cluster to make of it.
	Restoring func(Contents) (Seeding, error)
	// OwnShare has a node restore only its share of the blocks, and not all. Among forty nodes that is
	// a thirteenth. It is off because blocks are left out if three of the backup's nodes are not restored. Turn it on if
	// they all are, or if another takes all blocks. See journal/bugs/a-restore-without-membership-left-out-blocks.md.
	OwnShare bool
}

// A Summary says what a job did.
type Summary struct {
	Size          uint64 // of the history
	Blocks, Bytes int64  // copied
	// Missing counts, for a backup, the blocks of old versions that no node had. Those that expire
	// meanwhile are among them. For a restore it counts all that the backup lacks or has damaged.
	Missing int64
	// Damaged counts the blocks that a backup found damaged in its folder. It has fetched again those that it needs.
	Damaged int64
	// Lacks names the part of the retained history that the backup does not have, if any.
	Lacks string
}

func options(dir, name string) store.Options {
	return store.Options{Dir: filepath.Join(dir, name), Logger: slog.New(slog.DiscardHandler), DropPages: true}
}

// Make brings the backup up to date. It holds all that was saved before the
// call. Only new and damaged blocks are fetched, and if it fails the old backup stays good.
// It fails unless the cluster's history goes on from the old backup's. With ErrIncomplete it has finished.
func (j *Job) Make(ctx context.Context, nodes []format.Node) (s Summary, err error) {
	if err := durable.MkdirAll(j.Dir, 0o700); err != nil {
		return s, err
	}
	store, err := pack.Open(vfs.Default, filepath.Join(j.Dir, "blocks")) // its lock keeps other jobs out
	if err != nil {
		return s, err
	}
	defer func() { err = cmp.Or(err, store.Close()) }()
	c := &copier{job: j, store: store}
	if err := c.scrub(ctx); err != nil {
		return s, err
	}
	// A block that no node gives may have expired or been purged since the ledger was sent, so a later ledger decides.
	// Each attempt keeps its blocks, so the next is shorter, and less is freed during it.
	for range attempts {
		s, err = j.attempt(ctx, c, nodes)
		mayHaveExpired := err == nil && s.Missing > 0
		if !mayHaveExpired && !errors.Is(err, errNotGiven) && !errors.Is(err, errMayBeFreed) || ctx.Err() != nil {
			break
		}
	}
	return s, err
}

const attempts = 3

func (j *Job) attempt(ctx context.Context, c *copier, nodes []format.Node) (s Summary, err error) {
	store := c.store
	endpoint, fresh := wire.NewEndpoint(j.Key, nil), options(j.Dir, "ledger.new")
	previous, err := j.previous(store)
	if err != nil {
		return s, err
	}
	client := &supply.Client{Endpoint: endpoint}
	if err := j.awaitLedger(ctx, endpoint, wholeFirst(ctx, client, nodes), fresh); err != nil {
		return s, err
	}
	c.begin()
	c.absent.nextLedger()
	fresh.Blocks = func(h format.Hash) ([]byte, error) { return c.coldBlock(ctx, h) }
	l, err := ledger.Open(fresh, j.Genesis) // which checks the whole tree against its head
	if err != nil {
		return s, err
	}
	c.isPurged = l.History.Tip().State.Policy.IsPurged
	members := l.History.Tip().State.Policy.Nodes
	c.source = blockrpc.NewClient(endpoint, func() []format.Node { return members })
	defer c.source.Close()
	if previous != nil && !l.History.Contains(previous.Head) {
		err := fmt.Errorf("the cluster's history of %d epochs does not go on from the %d in %s, which is left as it was: "+
			"if the cluster has lost data, restore it from there; if it was taken back on purpose, back it up to a new folder",
			l.History.Tip().Size(), previous.Size, j.Dir)
		return s, errors.Join(err, l.Close(), os.RemoveAll(fresh.Dir))
	}
	if err := j.completeLedger(ctx, l, client, nodes); err != nil {
		return s, errors.Join(err, l.Close())
	}
	hasCold, err := c.copyCold(ctx, l) // first, since merges soon replace some of it
	if err == nil {
		err = c.copyAll(ctx, l)
	}
	s = Summary{Size: l.History.Tip().Size(), Blocks: c.blocks.Load(), Bytes: c.bytes.Load(), Missing: c.absent.count(), Damaged: c.damaged, Lacks: l.History.Lack().String()}
	if err = cmp.Or(err, l.Close(), store.Sync()); err != nil {
		return s, err
	}
	if !hasCold && previous != nil && previous.hasCold {
		if err := j.keepWhole(previous.dir); err != nil {
			return s, err
		}
	}
	if err := replace(filepath.Join(j.Dir, "ledger"), fresh.Dir); err != nil {
		return s, err
	}
	if s.Lacks != "" { // nothing says which blocks that part needs
		return s, fmt.Errorf("%w that no node gave: %s%s", ErrIncomplete, s.Lacks, j.wholeAdvice())
	}
	if !hasCold {
		s.Lacks = coldLack
		return s, fmt.Errorf("%w that no node gave: %w%s", ErrIncomplete, errMayBeFreed, j.wholeAdvice())
	}
	if err := os.RemoveAll(filepath.Join(j.Dir, wholeLedger)); err != nil {
		return s, err
	}
	for info := range store.All() {
		store.Drop(info.Hash, c.began)
	}
	if err := j.compact(ctx, store, c.isPurged); err != nil {
		return s, err
	}
	if lost := c.absent.lost(); lost > 0 {
		return s, fmt.Errorf("%w: no node has %d of the blocks of snapshots and old versions; keep your older backups, which may. "+
			"'forkguard check --at' names the files that lack them", ErrIncomplete, lost)
	}
	return s, nil
}

// compact leaves no file with the bytes of a block that the backup no longer needs. It fails if it
// drops a damaged block, since all that it reads are blocks that the backup needs.
func (j *Job) compact(ctx context.Context, store *pack.Store, isPurged func(format.Hash) bool) error {
	before := store.Damaged()
	pace := func(context.Context, int) error { return ctx.Err() }
	err := errors.Join(store.Compact(ctx, pace), store.Erase(ctx, isPurged, pace), store.Wipe(ctx, pace))
	if dropped := store.Damaged() - before; dropped > 0 {
		return errors.Join(err, fmt.Errorf("%d of the blocks in %s were damaged, so the backup lacks them: "+
			"check that disk, and run the backup again to fetch them", dropped, j.Dir))
	}
	return err
}

// finishedLedger returns where the ledger of the last finished backup is, or an error that is fs.ErrNotExist.
func (j *Job) finishedLedger() (o store.Options, err error) {
	for _, name := range []string{"ledger", "ledger.old", wholeLedger} { // a change of ledgers may have been cut short
		o = options(j.Dir, name)
		if _, err = os.Stat(o.Dir); !errors.Is(err, fs.ErrNotExist) {
			break
		}
	}
	return o, err
}

type finishedBackup struct {
	format.Head
	dir     string // of its ledger
	hasCold bool   // see hasColdIn
}

// previous returns the last finished backup, or nil if there is none.
func (j *Job) previous(store *pack.Store) (*finishedBackup, error) {
	o, err := j.finishedLedger()
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	var l *ledger.Ledger
	if err == nil {
		o.Blocks = coldBlocksIn(store)
		l, err = ledger.Open(o, j.Genesis)
	}
	if err != nil {
		return nil, fmt.Errorf("cannot tell what the backup in %s holds, so it is left as it was; use a new folder: %w", j.Dir, err)
	}
	found := &finishedBackup{l.History.Head(l.History.Tip().Size()), o.Dir, hasColdIn(store, l)}
	return found, errors.Join(l.Store.Err(), l.Close())
}

// replace leaves the old ledger as dir.old if it is cut short.
func replace(dir, with string) error {
	if _, err := os.Stat(dir); err == nil {
		if err := cmp.Or(os.RemoveAll(dir+".old"), os.Rename(dir, dir+".old")); err != nil {
			return err
		}
	}
	if err := durable.Rename(with, dir); err != nil {
		return err
	}
	return cmp.Or(os.RemoveAll(dir+".old"), durable.SyncDir(filepath.Dir(dir)))
}

const askAgainAfter = 500 * time.Millisecond

// awaitLedger fetches a ledger once some node is ready to send one.
func (j *Job) awaitLedger(ctx context.Context, e *wire.Endpoint, nodes []format.Node, to store.Options) error {
	var firstFailure time.Time
	for {
		err := j.fetchLedger(ctx, e, nodes, to)
		firstFailure = cmp.Or(firstFailure, time.Now()) // a large ledger may have been on its way for long
		if err == nil || time.Since(firstFailure) >= j.Patience {
			return err
		}
		select {
		case <-time.After(askAgainAfter):
		case <-ctx.Done():
			return errors.Join(ctx.Err(), err)
		}
	}
}

// fetchLedger asks each node once.
func (j *Job) fetchLedger(ctx context.Context, e *wire.Endpoint, nodes []format.Node, to store.Options) (err error) {
	for _, n := range nodes {
		if err := cmp.Or(ctx.Err(), os.RemoveAll(to.Dir)); err != nil {
			return err
		}
		failure := fetch(ctx, e, n, func(r io.Reader) error { return store.Receive(to, r) }, j.Progress)
		if failure == nil {
			return nil
		}
		err = errors.Join(err, fmt.Errorf("%s: %w", n.Addr, failure))
	}
	return fmt.Errorf("no node gave its ledger: %w", err)
}
