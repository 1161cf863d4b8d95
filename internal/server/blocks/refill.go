package blocks

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
)

// A node that starts cannot know that its disk is the one it left, and one that
// skips part of the log has missed blocks. Only the other nodes know what it lacks.
// So it counts as refilling until each has gone over its own blocks and sent it its share.
type refilling struct {
	mu       sync.Mutex
	request  blockrpc.Refill
	asking   map[format.NodeID]bool
	answered map[format.NodeID]bool // have fulfilled the request
	over     bool
	emptied  bool // the node has lost a disk or has drained, and no refill has been over since

	blank       atomic.Bool // it is emptied, or new and has had no refill
	startedOld  atomic.Bool // see NoteWentBack
	allWentBack bool        // so did all the nodes that had answered at some time
}

// NoteWentBack says that this node has started on an old disk. It then excuses no silent node, unless all
// that answer have gone back too: the history has then gone with them, and the rest are kept stopped.
func (s *Store) NoteWentBack() { s.refilling.startedOld.Store(true) }

// isOlderThanPeers is called with the mutex of s.refilling held.
func (s *Store) isOlderThanPeers() bool {
	r := &s.refilling
	if !r.startedOld.Load() || r.allWentBack {
		return false
	}
	s.watcher.mu.Lock()
	defer s.watcher.mu.Unlock()
	for id := range r.answered {
		if h := s.watcher.peers[id]; h == nil || !h.startedOld {
			return true
		}
	}
	r.allWentBack = true
	return false
}

// isFilledOnlyByBlankNodes reports whether the silent nodes may be all that a new node's cluster had before. The mutex of s.refilling is held.
func (s *Store) isFilledOnlyByBlankNodes() bool {
	s.watcher.mu.Lock()
	defer s.watcher.mu.Unlock()
	for id := range s.refilling.answered {
		if h := s.watcher.peers[id]; h != nil && h.filled {
			return false
		}
	}
	return s.refilling.blank.Load()
}

// emptiedPath names a file that exists for as long as refilling.emptied holds.
func (c Config) emptiedPath() string { return c.Dir + ".emptied" }

// newPath names a file that exists until the first refill of a node that was added is over.
func (c Config) newPath() string { return c.Dir + ".new" }

// noteIfBlank makes a note, if that is due and dir does not exist, and reports whether there is one. Making dir then makes it durable.
func noteIfBlank(fs vfs.FS, dir, note string, isDue bool) (noted bool, err error) {
	_, err = fs.Stat(dir)
	if !isDue || !errors.Is(err, os.ErrNotExist) {
		_, err = fs.Stat(note)
		return !errors.Is(err, os.ErrNotExist), nil
	}
	if err := fs.MkdirAll(fs.PathDir(dir), 0o700); err != nil {
		return false, err
	}
	return true, makeNote(fs, note)
}

func makeNote(fs vfs.FS, path string) error {
	note, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return note.Close()
}

// restart makes a new request, for which no earlier answer counts. The mutex is held.
func (r *refilling) restart(self format.NodeID, members format.Hash) {
	r.request = blockrpc.Refill{Node: self, Token: rand.Uint64(), Members: members}
	r.asking = map[format.NodeID]bool{}
	r.answered = map[format.NodeID]bool{}
	r.over = false
}

// Refill starts a round of repair on every node, and this one counts as refilling
// until they have ended. Call it after skipping part of the Raft log, and so some calls to Keep.
func (s *Store) Refill() {
	s.refilling.mu.Lock()
	s.refilling.restart(s.Self, s.members.Load().digest)
	s.refilling.mu.Unlock()
	s.repairEverywhere()
}

// refillAsEmptied is for a node that has lost one of its disks, or owns blocks again after it has given its own away.
func (s *Store) refillAsEmptied() {
	r := &s.refilling
	r.mu.Lock()
	defer r.mu.Unlock()
	r.restart(s.Self, s.members.Load().digest)
	r.emptied = true
	r.blank.Store(true)
	if err := cmp.Or(makeNote(s.fs, s.emptiedPath()), syncDir(s.fs, s.fs.PathDir(s.Dir))); err != nil {
		s.Logger.Warn("cannot record that this node lacks its blocks", "error", err)
	}
}

func syncDir(fs vfs.FS, path string) error {
	dir, err := fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// askForRefill repeats the request to the nodes that have yet to fulfil it.
func (s *Store) askForRefill() {
	r := &s.refilling
	r.mu.Lock()
	defer r.mu.Unlock()
	v := s.members.Load()
	if r.over || len(v.nodes) == 0 {
		return
	}
	if r.request.Members != v.digest {
		r.restart(s.Self, v.digest)
	}
	for _, n := range v.others {
		if !r.answered[n.ID] && !r.asking[n.ID] {
			r.asking[n.ID] = true
			request := r.request
			s.running.Go(func() { s.askOneForRefill(&n, request) })
		}
	}
}

// endRefill stops the asking once all have answered, so that a node which is added later is not waited for.
func (s *Store) endRefill() {
	r := &s.refilling
	r.mu.Lock()
	request := r.request
	due := !r.over && r.answered != nil && len(r.answered) == len(s.members.Load().others)
	r.mu.Unlock()
	// Until the node has caught up, its list of nodes may be any old one.
	if !due || s.History != nil && s.History.CatchUp() != nil {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.over = r.request == request && request.Members == s.members.Load().digest
	if r.over {
		r.startedOld.Store(false)
	}
	if r.over && r.blank.Swap(false) {
		r.emptied = false
		s.fs.Remove(s.emptiedPath()) // if it stays, the next start is only more careful
		s.fs.Remove(s.newPath())
	}
}

func (s *Store) askOneForRefill(n *format.Node, request blockrpc.Refill) {
	ctx, cancel := context.WithTimeout(s.ctx, 4*s.timing.ping)
	defer cancel()
	var done blockrpc.Refilled
	err := s.pool.Call(ctx, n, blockrpc.KindRefill, 0, &request, &done)

	r := &s.refilling
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.request != request {
		return
	}
	r.asking[n.ID] = false
	if err == nil && done {
		r.answered[n.ID] = true
	}
}

// isRefilling reports whether other nodes may hold blocks that this one owns and lacks.
// It does without one silent node, or those of one failure zone, unless its own disk was emptied: a block that had only
// the two copies of a new one may then be left on the silent node alone.
func (s *Store) isRefilling() bool {
	r := &s.refilling
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.over {
		return false
	}
	v := s.members.Load()
	if r.request.Members != v.digest || len(r.answered) == 0 {
		return true
	}
	var awaited spread
	for _, n := range v.others {
		if r.answered[n.ID] {
			continue
		}
		if r.emptied || !s.silent(&n) {
			return true
		}
		awaited = awaited.with(&n)
	}
	if awaited.nodes > 0 && (s.isOlderThanPeers() || s.isFilledOnlyByBlankNodes()) {
		return true
	}
	return awaited.nodes > 1 && !v.isInOneZone(awaited)
}

// Refilled reports whether every other node has sent this one its share, with no silent one excused.
func (s *Store) Refilled() bool {
	s.refilling.mu.Lock()
	defer s.refilling.mu.Unlock()
	return s.refilling.over
}

// refills are the other nodes' requests. The latest of each node counts.
type refills struct {
	count atomic.Uint64 // of all that have been made

	mu        sync.Mutex
	requested refillRequests
	fulfilled refillRequests
}

// answerRefill notes a request, and says whether it has been fulfilled.
func (s *Store) answerRefill(request blockrpc.Refill) blockrpc.Refilled {
	r := &s.refills
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.requested[request.Node] != request {
		r.requested[request.Node] = request
		r.count.Add(1)
		s.wantRepair()
		s.endRest()
	}
	fulfilled := r.fulfilled[request.Node] == request
	if !fulfilled && s.remote != nil {
		s.wantRepair() // the last pass may have belonged to a round that began before the request
	}
	return blockrpc.Refilled(fulfilled)
}

// refillRequests are kept by the node that made each.
type refillRequests map[format.NodeID]blockrpc.Refill

// open returns the requests that a round can fulfil if it begins now, and goes by v.
func (r *refills) open(v *membership) refillRequests {
	r.mu.Lock()
	defer r.mu.Unlock()
	open := maps.Clone(r.requested)
	maps.DeleteFunc(open, func(_ format.NodeID, request blockrpc.Refill) bool { return request.Members != v.digest })
	return open
}

func (r *refills) fulfil(d refillRequests) {
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.Copy(r.fulfilled, d)
}
