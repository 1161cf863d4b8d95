package content

import (
	"context"
	"errors"
	"sync"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/secret"
	"forkguard.dev/forkguard/internal/sys/bufpool"
)

// MinReused is the size of the smallest file for which a writer looks for leaves
// that are stored already. Looking costs round trips, which less is not worth.
const MinReused = 256 << 10

// These bound what an old version can cost, whatever shape its writer gave it.
// They allow for about 250 GB.
const (
	maxKnownLeaves = 1 << 18
	maxOldIndexes  = maxKnownLeaves / fanout
)

// A Base is what a large file is written with.
type Base struct {
	Keys *secret.KeySet
	// Segments says that the servers know segmented leaves, and so that every reader knows all forms of parts.
	Segments bool
	// WholeLeaves has an edit slice no leaf, and store anew those that are sliced.
	WholeLeaves bool
	// IsCounted has an edit leave no more of its leaves unused than nodes allow while there is a quota.
	IsCounted bool
	// IsRekeyed says that the old version was saved under other keys. An edit of a short file then keeps
	// nothing of it, so that whoever knew those keys cannot tell what is unchanged.
	IsRekeyed bool
	// Old reads the version that is being replaced. It may be nil.
	Old *Reader
	// Uploads may be nil.
	Uploads Uploads
	// IsPurged, unless nil, reports the blocks that servers would not take again.
	IsPurged func(format.Hash) bool
	// IsStored, unless nil, asks whether the servers still have a large leaf that was made before.
	IsStored func(context.Context, format.Hash) (bool, error)
}

// A BaseFunc is called at most once, and not for a file below MinReused.
type BaseFunc func(context.Context) (Base, error)

// Uploads remembers the leaves that a device has made, so that an upload that was
// interrupted can go on. It is called from many goroutines.
type Uploads interface {
	// Find returns the zero Ref if it has none.
	Find(secret.Digest) Ref
	Add(leaf Ref)
}

// leafEncrypter encrypts the leaves of one file. It reuses a leaf of the old
// version, of an earlier upload or of this file if that holds the same bytes.
type leafEncrypter struct {
	Base

	mu    sync.Mutex
	known map[secret.Digest]*knownLeaf
}

// A knownLeaf is locked while it is being made, so that equal leaves share one key.
type knownLeaf struct {
	sync.Mutex
	part
}

func newLeafEncrypter(ctx context.Context, b Base) *leafEncrypter {
	s := &leafEncrypter{Base: b, known: map[secret.Digest]*knownLeaf{}}
	if b.Old != nil && b.Old.root.check() == nil {
		s.addOldLeaves(ctx, b.Old)
	}
	return s
}

var errTooManyIndexes = errors.New("the file has too many indexes")

// A boundedSource gives only so many blocks, to one caller.
type boundedSource struct {
	Source
	left int
}

func (b *boundedSource) Block(ctx context.Context, h format.Hash, size int, loan *bufpool.Buffers) ([]byte, error) {
	if b.left == 0 {
		return nil, errTooManyIndexes
	}
	b.left--
	return b.Source.Block(ctx, h, size, loan)
}

// addOldLeaves notes the leaves of the old version, as far as its indexes can be read.
// A damaged file must not keep anyone from replacing it.
func (s *leafEncrypter) addOldLeaves(ctx context.Context, old *Reader) {
	bounded := NewReader(old.root, &boundedSource{old.from, maxOldIndexes})
	var off uint64
	for n := 0; n < maxKnownLeaves && off < old.root.Size; n++ {
		leaf, err := bounded.locate(ctx, off)
		if err != nil {
			return
		}
		if leaf.form == plain || leaf.form == segmented {
			s.known[leaf.Digest] = &knownLeaf{part: leaf.part}
		}
		off = leaf.end()
	}
}

func (s *leafEncrypter) lookUp(digest secret.Digest) *knownLeaf {
	s.mu.Lock()
	defer s.mu.Unlock()
	known := s.known[digest]
	if known == nil {
		known = new(knownLeaf)
	}
	if len(s.known) < maxKnownLeaves {
		s.known[digest] = known
	}
	return known
}

// A sealedLeaf is one that is ready to be stored.
type sealedLeaf struct {
	part
	block []byte
	loan  *bufpool.Buffers
	isNew bool // so its key is, and no server can have it
}

// store sends a leaf, unless the servers have it.
func (s *leafEncrypter) store(ctx context.Context, put Putter, leaf sealedLeaf) error {
	defer leaf.loan.Release()
	if !leaf.isNew && len(leaf.block) >= MinReused && s.IsStored != nil {
		if stored, err := s.IsStored(ctx, leaf.Root); err != nil || stored {
			return err
		}
	}
	return put(ctx, leaf.Root, leaf.block, leaf.loan)
}

// formFor returns the form of a leaf that is to lie below an index.
func (s *leafEncrypter) formFor(size int) form {
	if s.Segments && size > segmentSize {
		return segmented
	}
	return plain
}

// encrypt leaves text as it is.
func (s *leafEncrypter) encrypt(text []byte, f form) sealedLeaf {
	digest := s.Keys.Digest(text)
	known := s.lookUp(digest)
	known.Lock()
	defer known.Unlock()
	loan := new(bufpool.Buffers)
	candidates := []part{known.part}
	if s.Old != nil {
		candidates = append(candidates, part{Ref: s.Old.root}) // a file of one leaf has no index to hold a digest
	}
	if s.Uploads != nil {
		candidates = append(candidates, part{Ref: s.Uploads.Find(digest), form: f})
	}
	for _, leaf := range candidates {
		if leaf.form != f || s.IsPurged != nil && s.IsPurged(leaf.Root) {
			continue
		}
		if block, same := leaf.reproduce(text, loan); same {
			leaf.Digest = digest
			return sealedLeaf{part: leaf, block: block, loan: loan}
		}
	}
	leaf, block := sealLeaf(text, f, secret.NewBlockKey(), loan)
	leaf.Digest = digest
	known.part = leaf
	if s.Uploads != nil {
		s.Uploads.Add(leaf.Ref)
	}
	return sealedLeaf{part: leaf, block: block, loan: loan, isNew: true}
}

// reproduce returns p's block, if p is a whole leaf that holds just those bytes.
//
// A digest is only its writer's word, so this is what decides. Encrypting other
// bytes under p's key repeats its nonce, but nothing of that is kept or sent.
func (p *part) reproduce(text []byte, loan *bufpool.Buffers) (block []byte, same bool) {
	if p.Levels != 1 || p.Size != uint64(len(text)) {
		return nil, false
	}
	leaf, block := sealLeaf(text, p.form, p.Key, loan)
	if leaf.Root != p.Root {
		return nil, false
	}
	return block, true
}
