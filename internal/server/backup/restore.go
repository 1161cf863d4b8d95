package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
	"forkguard.dev/forkguard/internal/server/blocks/disks"
	"forkguard.dev/forkguard/internal/server/blocks/pack"
	"forkguard.dev/forkguard/internal/server/ledger"
	"forkguard.dev/forkguard/internal/server/ledger/store"
	"forkguard.dev/forkguard/internal/server/raftlog"
	"forkguard.dev/forkguard/internal/server/reach"
	"forkguard.dev/forkguard/internal/sys/durable"
)

// Contents describe the history in a backup.
type Contents struct {
	Head       format.Head
	Policy     *state.Policy
	Amendments []format.Amendment // all that led to it
}

// A Seeding says what cluster a restore makes.
type Seeding struct {
	Voters []format.NodeID
	// Origin is that of the new cluster.
	Origin disks.Origin
	// Known are the nodes as the restored one last knew them. It takes a share of the blocks of those that are not active.
	Known []format.Node
	// Finish, unless nil, is called last. Until it has succeeded, the restore counts as interrupted.
	Finish func() error
}

// Restore fills the empty data folder of the node with the job's key: with the
// ledger, the blocks, and a log that starts there.
func (j *Job) Restore(ctx context.Context, data string) (s Summary, err error) {
	if entries, _ := os.ReadDir(data); slices.ContainsFunc(entries, func(e os.DirEntry) bool { return e.Name() != "lost+found" }) {
		return s, fmt.Errorf("%s is not empty: stop every node, and move each one's data aside first", data)
	}
	room, err := j.roomOnDisks()
	if err != nil {
		return s, err
	}
	source, err := pack.OpenAsItIs(readOnly{vfs.Default}, filepath.Join(j.Dir, "blocks"))
	if err != nil {
		return s, err
	}
	defer source.Close()
	scratch := options(data, scratchLedger)
	scratch.Blocks = coldBlocksIn(source)
	if err := durable.MkdirAll(data, 0o700); err != nil {
		return s, err
	}
	defer func() { err = cmp.Or(err, os.RemoveAll(scratch.Dir), durable.SyncDir(data)) }() // or a loss of power could bring it back
	l, err := j.openCopy(ctx, scratch)
	if err != nil {
		return s, err
	}
	defer l.Close()
	nodes := l.History.Tip().State.Policy.Nodes
	self := slices.IndexFunc(nodes, func(n format.Node) bool { return n.Key == j.Key.Public() && n.State != format.NodeRemoved })
	if self < 0 {
		return s, errors.New("this node was not in the cluster at the time of the backup")
	}
	s.Size = l.History.Tip().Size()
	s.Lacks = l.History.Lack().String()
	seeding := Seeding{Voters: raftlog.FirstVoters(nodes)}
	if j.Restoring != nil {
		seeding, err = j.Restoring(Contents{l.History.Head(s.Size), l.History.Tip().State.Policy, l.History.Amendments(0, math.MaxUint64)})
		if err != nil {
			return s, err
		}
	}
	// Nodes that were retired since the backup may be gone, with their keys. The others take their blocks too.
	then := blockrpc.NewPlacement(nodes)
	remaining := blockrpc.NewPlacement(withRetirements(nodes, seeding.Known))
	// A node cannot be sure that it knows of them, since its list may be an old copy.
	takesAll := !j.OwnShare && len(then.Rank(format.Hash{})) > blockrpc.Replicas
	owns := func(h format.Hash) bool { return takesAll || isOwner(h, then, self) || isOwner(h, remaining, self) }
	if !hasRoom(data, room, source, owns, takesAll) {
		return s, errNoRoom(data, takesAll)
	}
	marker := filepath.Join(data, unfinishedFile)
	if err := durable.WriteFile(marker, nil); err != nil {
		return s, err
	}
	if err := j.restoreBlocks(ctx, source, filepath.Join(data, "blocks"), seeding.Origin, owns, &s); err != nil {
		return s, err
	}
	if s.Missing, err = countMissing(ctx, l, source); err != nil {
		return s, err
	}
	if err := raftlog.Seed(filepath.Join(data, "log"), seeding.Voters, nil); err != nil {
		return s, err
	}
	if err := restoreLedger(l, data); err != nil {
		return s, err
	}
	if seeding.Finish != nil {
		if err := seeding.Finish(); err != nil {
			return s, err
		}
	}
	return s, os.Remove(marker)
}

// roomOnDisks fails unless the further disks are ready and empty. The restored node would free the blocks of a later history as garbage.
func (j *Job) roomOnDisks() (room uint64, err error) {
	for _, folder := range j.Disks {
		free, err := disks.RoomIfEmpty(vfs.Default, folder, j.Key.Public())
		if err != nil {
			return 0, fmt.Errorf("the disk %s: %w", folder, err)
		}
		room += uint64(free)
	}
	return room, nil
}

// hasRoom reports whether the blocks fit. A node that could do with fewer leaves a quarter of the free space to the ledger and the log.
func hasRoom(data string, onDisks uint64, source *pack.Store, owns func(format.Hash) bool, takesAll bool) bool {
	var size uint64
	for info := range source.All() {
		if owns(info.Hash) {
			size += uint64(info.Size)
		}
	}
	usage, err := vfs.Default.GetDiskUsage(data)
	if takesAll {
		usage.AvailBytes -= usage.AvailBytes / 4
	}
	return err != nil || size <= usage.AvailBytes+onDisks
}

func errNoRoom(data string, takesAll bool) error {
	if !takesAll {
		return fmt.Errorf("%s has no room for this node's share of the blocks", data)
	}
	return fmt.Errorf("%s has no room for all blocks, and this node cannot tell which nodes are left to take the others; "+
		"add --own-share if at most two of the backup's nodes will not be restored, or if another takes all blocks", data)
}

func isOwner(h format.Hash, placement *blockrpc.Placement, self int) bool {
	ranked := placement.Rank(h)
	return slices.ContainsFunc(ranked[:min(len(ranked), blockrpc.Replicas)], func(n *format.Node) bool { return int(n.ID) == self })
}

// withRetirements returns nodes, with those marked as draining that a later list has as draining or removed.
func withRetirements(nodes, later []format.Node) []format.Node {
	nodes = slices.Clone(nodes)
	for i, n := range later[:min(len(later), len(nodes))] {
		if n.Key == nodes[i].Key && n.State != format.NodeActive && nodes[i].State == format.NodeActive {
			nodes[i].State = format.NodeDraining
		}
	}
	return nodes
}

// One of these is in a data folder for as long as a restore writes to it.
const (
	scratchLedger  = "ledger.copy" // which goes even if the restore fails
	unfinishedFile = "restoring"
)

// CheckRestored returns an error if a restore into a data folder was interrupted. The
// folder may have a log and no ledger, from which a node would serve an empty history.
func CheckRestored(data string) error {
	for _, name := range []string{scratchLedger, unfinishedFile} {
		if _, err := os.Stat(filepath.Join(data, name)); err == nil {
			return fmt.Errorf("a restore into %s was interrupted: empty that folder, and restore again", data)
		}
	}
	return nil
}

// openCopy copies the backup's ledger and opens the copy, since opening a ledger writes to it.
func (j *Job) openCopy(ctx context.Context, to store.Options) (*ledger.Ledger, error) {
	finished, err := j.finishedLedger()
	if err != nil {
		return nil, fmt.Errorf("%s holds no finished backup: %w", j.Dir, err)
	}
	if err := os.MkdirAll(to.Dir, 0o700); err != nil {
		return nil, err
	}
	if err := os.CopyFS(to.Dir, os.DirFS(finished.Dir)); err != nil {
		return nil, fmt.Errorf("copying %s: %w", finished.Dir, err)
	}
	l, err := j.openOrSalvage(ctx, to)
	if err != nil {
		return nil, fmt.Errorf("opening a copy of %s: %w", finished.Dir, err)
	}
	// Each backup adds an epoch to the genesis, so this ledger has only just been founded.
	if l.History.Tip().Size() == 1 {
		return nil, errors.Join(fmt.Errorf("%s holds no history: files are missing there", finished.Dir), l.Close())
	}
	return l, nil
}

func (j *Job) restoreBlocks(ctx context.Context, source *pack.Store, dir string, origin disks.Origin, owns func(format.Hash) bool, s *Summary) (err error) {
	store, err := disks.Open(disks.Config{FS: vfs.Default, Home: dir, Folders: j.Disks, Owner: j.Key.Public(), Origin: origin, Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		return err
	}
	defer func() { err = cmp.Or(err, store.Close()) }()
	for info := range source.All() {
		if !owns(info.Hash) {
			continue
		}
		block, err := source.Get(info.Hash)
		if err != nil { // countMissing will find it, and the rest is still worth having
			continue
		}
		if err := cmp.Or(store.Write([]pack.Block{{Hash: info.Hash, Data: block}}), ctx.Err()); err != nil {
			return err
		}
		s.Blocks, s.Bytes = s.Blocks+1, s.Bytes+int64(len(block))
		j.Progress(int64(len(block)))
	}
	if err := store.Sync(); err != nil {
		return err
	}
	if store.Setbacks() != (disks.Setbacks{}) {
		return errors.New("one of the node's disks has failed; empty its data and its disks, and try again")
	}
	if source.Skipped() > 0 { // countMissing would take its blocks for restored
		return fmt.Errorf("a pack in %s could no longer be read; empty the node's data and try again", j.Dir)
	}
	return nil
}

// countMissing goes by the ledger, since packs that are gone or cut short do not say what they held.
func countMissing(ctx context.Context, l *ledger.Ledger, source *pack.Store) (int64, error) {
	missing := map[format.Hash]bool{}
	look := func(hs []format.Hash) error {
		for _, h := range hs {
			if !source.Claim(h, time.Time{}) && !l.History.Tip().State.Policy.IsPurged(h) {
				missing[h] = true
			}
		}
		return nil
	}
	walker := &reach.Walker{Visit: look, IsPurged: l.History.Tip().State.Policy.IsPurged, Get: func(_ context.Context, h format.Hash) ([]byte, error) {
		block, err := source.Get(h)
		if err != nil {
			missing[h] = true
		}
		return block, nil
	}}
	err := l.Lister.ServedContents(ctx.Err, func(root format.Hash, levels uint8) error {
		return cmp.Or(look([]format.Hash{root}), walker.Below(ctx, root, levels))
	})
	return int64(len(missing)), unlessWanted(err)
}

func restoreLedger(l *ledger.Ledger, data string) error {
	fresh := options(data, "ledger.new")
	r, w := io.Pipe()
	written := make(chan struct{})
	go func() {
		defer close(written)
		w.CloseWithError(l.Store.Snapshot(w))
	}()
	err := store.Receive(fresh, r)
	r.Close()
	if <-written; err != nil {
		return err
	}
	if err := store.Renumber(fresh, raftlog.SeedIndex); err != nil {
		return err
	}
	return durable.Rename(fresh.Dir, filepath.Join(data, "ledger"))
}
