package catchup

import (
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"sync"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/server/ledger/apply"
	"forkguard.dev/forkguard/internal/server/ledger/archive"
	"forkguard.dev/forkguard/internal/server/ledger/checkpoint"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/server/ledger/store"
	"forkguard.dev/forkguard/internal/server/ledger/tip"
)

// A Request asks a ledger for a piece of a history. The answer is records, as a store.RecordWriter writes them,
// with as much of that piece as the ledger can read.
type Request struct {
	Piece Piece
	head  format.Head // of the history in question
	Span  epoch.Span
	after []byte // the last grant that has come
	dirs  []dirRef
	// withCold asks for a run's epochs even if the ledger must fetch them from the block store.
	withCold bool
}

// A Piece is what a Request asks for.
type Piece uint8

const (
	PiecePrefix     Piece = iota // proof of what the head's history was at size span.From
	PieceLeaves                  // the hashes of some first epochs of the span, and proof that they lead to the head
	PieceAmendments              // those with the span's numbers
	PieceGrants                  // those that were made in the span
	PieceRun                     // the records of some first epochs of the span
	PieceCheckpoint              // the size of the first checkpoint in the span
	PieceVector                  // that of the state at the head
	PieceDirs                    // some directories of that state
	PieceLack                    // the ledger's Lack
	PieceTally                   // that of the state at the head
)

// Besides the keys of a ledger, an answer has these.
const (
	answerValue    = '=' // -> what was asked for
	answerProof    = '?' // -> hashes that lead to the head
	answerUnproven = '~' // -> leaves for which the ledger cannot read the proof
	answerListing  = 'D' // place in the request, 1 for the last page and else 0 -> items
	answerChanges  = 'C' // the same for a layer that goes over the directory as it was at span.From
	answerCut      = '>' // the first epoch for which there was no room
	answerWhole    = '!' // nothing is left out that was asked for and should be there
	answerAlive    = '.' // the ledger is still at work
)

const maxDirsAsked = 1024

// A dirRef names a directory of some state.
type dirRef struct {
	id   format.Stamp
	hash format.Hash // of its children
	// The tags in path lead to it from root.
	root format.Stamp
	path []format.Tag
	// isHeld says that the taker has an earlier version, and would like only the changes.
	isHeld bool
}

func (d *dirRef) Code(c *codec.Coder) {
	codec.Uint(c, &d.id)
	d.hash.Code(c)
	codec.Uint(c, &d.root)
	codec.Each(c, &d.path, 1<<20, func(c *codec.Coder, tag *format.Tag) { c.Fixed(tag[:]) })
	c.Bool(&d.isHeld)
}

func (r *Request) Code(c *codec.Coder) {
	const maxKey = 64
	codec.Uint(c, &r.Piece)
	r.head.Code(c)
	r.Span.Code(c)
	c.Bytes(&r.after, maxKey)
	codec.List(c, &r.dirs, maxDirsAsked)
	c.Bool(&r.withCold)
}

// AsksForLack reports whether the request is that of Source.Lack.
func (r *Request) AsksForLack() bool { return r.Piece == PieceLack }

// A Source is a node, or a shelf of ledgers. It has read take the answer of each of its ledgers in turn,
// until read says that it has enough. read may narrow the request in between.
type Source func(r *Request, read func(io.Reader) (enough bool)) error

// A GiveFunc answers a request, as Giver.Give does.
type GiveFunc func(io.Writer, *Request) error

// GiveNothing answers for a ledger that cannot be read at all.
func GiveNothing(w io.Writer) error { return store.NewRecordWriter(w).End() }

// Local returns a source for a ledger in this process.
func Local(give GiveFunc) Source {
	return func(r *Request, read func(io.Reader) bool) error {
		asked := *r
		in, out := io.Pipe()
		var giving sync.WaitGroup
		defer giving.Wait()
		defer in.Close()
		giving.Go(func() { out.CloseWithError(give(out, &asked)) })
		read(in)
		return nil
	}
}

// Lack returns what the source's first ledger lacks.
func (s Source) Lack() (lack store.Lack, err error) {
	failure := errors.New("it has no ledger in use")
	err = s(&Request{Piece: PieceLack}, func(in io.Reader) bool {
		store.ReadRecords(in, func(k, value []byte) error {
			if k[0] == answerValue {
				failure = codec.Decode(value, &lack)
			}
			return nil
		})
		return true
	})
	if err != nil {
		return lack, err
	}
	return lack, failure
}

// A Fetch says where a ledger gets what it lacks.
type Fetch struct {
	Sources []Source
	// SpareAmendments, unless nil, yields a device's copies, in case no source can give one.
	SpareAmendments iter.Seq[format.Amendment]
	// Pace is called before each step, and before each write. Its error ends the work.
	Pace archive.Pace
	// Freshen, unless nil, returns once the ledger has applied all that any source had when it was called.
	Freshen func() error
}

// A Taker brings a ledger what it lacks.
type Taker struct {
	db      *store.DB
	history *tip.History
	past    *archive.Past
	writer  *apply.Writer
	saver   *checkpoint.Saver
}

// NewTaker returns that of a ledger.
func NewTaker(db *store.DB, history *tip.History, past *archive.Past, writer *apply.Writer, saver *checkpoint.Saver) *Taker {
	return &Taker{db, history, past, writer, saver}
}

// A fetcher fills a ledger from sources, for one call of a Taker.
type fetcher struct {
	db      *store.DB
	history *tip.History
	past    *archive.Past
	writer  *apply.Writer
	saver   *checkpoint.Saver
	Fetch
	unanswered bool                    // some source has failed, and might have had more
	detached   map[format.Stamp]uint64 // at which checkpoint the present replay has detached each directory
}

func (tk *Taker) newFetcher(f Fetch) *fetcher {
	f.Sources = slices.Clone(f.Sources)
	return &fetcher{db: tk.db, history: tk.history, past: tk.past, writer: tk.writer, saver: tk.saver, Fetch: f}
}

// ErrNotGiven means that the sources together have not given all of a piece.
var ErrNotGiven = errors.New("no node has given it")

// errForeign ends an answer that does not match the history's hashes.
var errForeign = errors.New("its answer is from another history")

// ask has visit take the records from one ledger after another, until enough is true after an answer.
// The source that completed the piece is asked first for the next.
func (f *fetcher) ask(r *Request, visit store.RecordFunc, enough func() bool) error {
	var failure error
	note := func(err error) {
		if err != nil {
			failure = err
			f.unanswered = f.unanswered || !errors.Is(err, errForeign)
		}
	}
	for i, source := range f.Sources {
		if err := f.Pace.Wait(); err != nil {
			return err
		}
		done := false
		note(source(r, func(in io.Reader) bool {
			note(store.ReadRecords(in, visit))
			done = enough()
			return done
		}))
		if done {
			copy(f.Sources[1:], f.Sources[:i])
			f.Sources[0] = source
			return nil
		}
	}
	if failure != nil {
		return fmt.Errorf("%w; one has failed: %v", ErrNotGiven, failure)
	}
	return ErrNotGiven
}

// askValue has take check the one value that answers a request.
func (f *fetcher) askValue(r *Request, take func(value []byte) (valid bool)) error {
	taken := false
	return f.ask(r, func(k, value []byte) error {
		if k[0] != answerValue {
			return nil
		}
		if taken = take(slices.Clone(value)); !taken {
			return errForeign
		}
		return nil
	}, func() bool { return taken })
}
