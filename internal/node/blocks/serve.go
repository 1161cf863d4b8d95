package blocks

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"forkguard.dev/forkguard/internal/bulk"
	"forkguard.dev/forkguard/internal/codec"
	"forkguard.dev/forkguard/internal/format"
	"forkguard.dev/forkguard/internal/node/blocks/pack"
	"forkguard.dev/forkguard/internal/spare"
	"forkguard.dev/forkguard/internal/wire"
)

// Services are those that Serve answers.
var Services = []wire.Service{bulk.Service}

const (
	// How many calls are served at once on one connection. More wait in the socket.
	clientCalls, nodeCalls = 16, 256
	// intakeBytes bounds the uploads that a node is passing on.
	intakeBytes = 64 << 20
	// arrivalBytes bounds all clients' requests in memory, those uploads among them.
	arrivalBytes = 4 * intakeBytes
	// Of all that, one user has these. A call counts until its answer has been sent.
	userArrivalBytes, userCalls = arrivalBytes / 4, 32
	// workLimit is how long a node works on one call before it lets the caller try another.
	workLimit = 10 * time.Second
)

var (
	errLeaving   = errors.New("this node is being drained")
	errNodesOnly = errors.New("only nodes may make that call")
)

// nodesOnly are the calls about one node's disk. They take the caller's word for
// when a block was used.
var nodesOnly = []wire.Kind{bulk.KindHold, bulk.KindHave, bulk.KindUploads, bulk.KindFreed, bulk.KindRefill, bulk.KindStore}

func (s *Store) fromNode(conn *wire.Conn) bool {
	nodes := s.view.Load().nodes
	return len(nodes) == 0 || slices.ContainsFunc(nodes, func(n format.Node) bool { return n.Key == conn.Peer })
}

// Serve answers a node or an enrolled client until the connection ends.
func (s *Store) Serve(conn *wire.Conn) { s.serve(conn, s.arrivals, s.answer) }

// ServeUser is Serve for one of a user's devices, which share the user's limits.
func (s *Store) ServeUser(conn *wire.Conn, user format.UserID) {
	found, _ := s.quotas.LoadOrStore(user, &quota{wire.NewBudget(userArrivalBytes), semaphore.NewWeighted(userCalls)})
	q := found.(*quota)
	s.serve(conn, q.arrivals.Within(s.arrivals), func(kind wire.Kind, request []byte, loan *spare.Loan) (codec.Value, error) {
		if err := q.calls.Acquire(conn.Context(), 1); err != nil {
			return nil, err
		}
		result, err := s.answer(kind, request, loan)
		return &wire.Held{Value: result, Release: func() { q.calls.Release(1) }}, err
	})
}

// A quota is what one user's calls may take of the store.
type quota struct {
	arrivals *wire.Budget
	calls    *semaphore.Weighted
}

func (s *Store) serve(conn *wire.Conn, budget *wire.Budget, answer wire.BulkHandler) {
	defer context.AfterFunc(s.ctx, func() { conn.Close() })()
	limit := clientCalls
	if s.fromNode(conn) {
		limit, budget = nodeCalls, nil // or two nodes' uploads could wait for each other
	}
	wire.ServeBulk(budget, conn, limit, s.newLoan, func(kind wire.Kind, request []byte, loan *spare.Loan) (codec.Value, error) {
		if slices.Contains(nodesOnly, kind) && !s.fromNode(conn) {
			return nil, errNodesOnly
		}
		result, err := answer(kind, request, loan)
		for _, known := range bulk.Refusals {
			if errors.Is(err, known) {
				return result, known
			}
		}
		return result, err
	})
}

func (s *Store) newLoan() *spare.Loan {
	if s.remote != nil {
		return nil // net/http may read an upload even after it has returned
	}
	return new(spare.Loan)
}

func (s *Store) answer(kind wire.Kind, request []byte, loan *spare.Loan) (codec.Value, error) {
	switch kind {
	case bulk.KindPing:
		mine := s.space()
		return &bulk.Pong{Generation: s.generation.Load(), Full: mine.full, Free: mine.free}, nil
	case bulk.KindRefill:
		var refill bulk.Refill
		if err := codec.Decode(request, &refill); err != nil {
			return nil, err
		}
		return new(s.answerRefill(refill)), nil
	case bulk.KindStore:
		return new(s.storeName()), nil
	case bulk.KindIdle:
		return new(bulk.Idle(s.Idle != nil && s.Idle())), nil
	case bulk.KindFetch, bulk.KindSeek:
		var h format.Hash
		if err := codec.Decode(request, &h); err != nil {
			return nil, err
		}
		if kind == bulk.KindSeek && s.CatchUp != nil {
			if err := s.CatchUp(); err != nil {
				return nil, err
			}
		}
		block, err := s.fetch(s.ctx, h, loan)
		if errors.Is(err, ErrNotFound) {
			err = nil
		}
		return &bulk.Block{Data: block}, err
	case bulk.KindPut, bulk.KindHold:
		blocks, err := decodeBlocks(request)
		if err != nil {
			return nil, err
		}
		if kind == bulk.KindHold {
			return nil, s.hold(blocks)
		}
		return nil, s.upload(blocks, int64(len(request)), loan)
	case bulk.KindMissing, bulk.KindCheck, bulk.KindHave, bulk.KindUploads, bulk.KindFreed:
		var names bulk.Names
		if err := codec.Decode(request, &names); err != nil {
			return nil, err
		}
		return s.answerAbout(kind, names)
	}
	return nil, fmt.Errorf("unknown call %d", kind)
}

func (s *Store) answerAbout(kind wire.Kind, names bulk.Names) (codec.Value, error) {
	switch kind {
	case bulk.KindHave:
		return s.have(names), nil
	case bulk.KindUploads:
		return s.uploads(names), nil
	case bulk.KindFreed:
		return s.freed.among(names), nil
	}
	ctx, cancel := context.WithTimeout(s.ctx, workLimit)
	defer cancel()
	if kind == bulk.KindCheck {
		sound, err := s.sound(ctx, names)
		return &bulk.Holdings{Held: sound}, err
	}
	held, err := s.held(ctx, names)
	if slices.Contains(held, false) && s.CutOff != nil && s.CutOff() {
		return nil, bulk.ErrBusy // the majority may have them
	}
	return &bulk.Holdings{Held: held}, err
}

func decodeBlocks(request []byte) ([]pack.Block, error) {
	var batch bulk.Blocks
	if err := codec.Decode(request, &batch); err != nil {
		return nil, err
	}
	blocks := make([]pack.Block, len(batch))
	for i, b := range batch {
		if err := bulk.CheckSize(b.Data); err != nil {
			return nil, err
		}
		blocks[i] = pack.Block{Hash: format.BlockHash(b.Data), Data: b.Data, Used: b.Age.Time()}
	}
	return blocks, nil
}

// upload stores a client's blocks. It waits its turn for a short while only, so
// that under overload the excess is refused and not kept in memory.
func (s *Store) upload(blocks []pack.Block, size int64, loan *spare.Loan) error {
	turn, cancel := context.WithTimeout(s.ctx, time.Second)
	defer cancel()
	if s.CutOff != nil && s.CutOff() || s.intake.Acquire(turn, size) != nil {
		return bulk.ErrBusy
	}
	defer s.intake.Release(size)
	ctx, cancel := context.WithTimeout(s.ctx, workLimit)
	defer cancel()
	err := s.put(ctx, blocks, loan)
	if s.remote != nil && errors.Is(err, context.DeadlineExceeded) {
		return bulk.ErrBackend // it answers some requests, but not these
	}
	return err
}

// hold puts blocks on this node's disk.
func (s *Store) hold(blocks []pack.Block) error {
	v := s.view.Load()
	if v.leaving {
		return errLeaving
	}
	full := !s.fits(sizeOf(blocks)) || s.indexFull()
	if full && !s.hasGoodCopies(blocks) {
		return bulk.ErrFull
	}
	for i, b := range blocks {
		// Readers ask the best owner, so the others' memory is better spent on blocks of their own.
		blocks[i].Cold = len(b.Data) > pack.Small && slices.IndexFunc(v.homes(b.Hash), s.isSelf) != 0
	}
	err := s.disk.Put(blocks)
	stray := func(b pack.Block) bool { return !slices.ContainsFunc(top(v.homes(b.Hash)), s.isSelf) }
	if s.remote != nil || s.view.Load() != v || slices.ContainsFunc(blocks, stray) {
		s.wantRepair()
	}
	return diskError(err)
}

// hasGoodCopies reports whether all the blocks can be read from the disk, so that holding them takes no room.
func (s *Store) hasGoodCopies(blocks []pack.Block) bool {
	for _, b := range blocks {
		if _, err := s.read(b.Hash, nil); err != nil {
			return false
		}
	}
	return true
}

// have says which blocks are durably on this node's disk.
func (s *Store) have(names bulk.Names) *bulk.Holdings {
	h := &bulk.Holdings{Members: s.view.Load().digest, Held: make([]bool, len(names))}
	for i, n := range names {
		h.Held[i] = s.disk.Claim(n.Hash, n.Age.Time())
	}
	return h
}

func sizeOf(blocks []pack.Block) (n int) {
	for i := range blocks {
		n += len(blocks[i].Data)
	}
	return n
}
