package content

import (
	"context"
	"errors"
	"io"
	"sync"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/secret"
)

// MinReused is the size of the smallest file for which a writer looks for leaves
// that are stored already. Looking costs round trips, which less is not worth.
const MinReused = 256 << 10

// These bound what an old version can cost, whatever shape its writer gave it.
// They allow for about 250 GB.
const (
	maxKnownLeaves = 1 << 18
	maxOldIndexes  = 512
)

// A Base is what a large file is written with.
type Base struct {
	Keys *secret.KeySet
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
	Ref
}

func newLeafEncrypter(ctx context.Context, base BaseFunc) (*leafEncrypter, error) {
	b, err := base(ctx)
	if err != nil {
		return nil, err
	}
	s := &leafEncrypter{Base: b, known: map[secret.Digest]*knownLeaf{}}
	if b.Old != nil && b.Old.root.check() == nil {
		s.addOldLeaves(ctx, b.Old)
	}
	return s, nil
}

var errTooManyIndexes = errors.New("the file has too many indexes")

// addOldLeaves notes the leaves of the old version, as far as its indexes can be read.
// A damaged file must not keep anyone from replacing it.
func (s *leafEncrypter) addOldLeaves(ctx context.Context, old *Reader) {
	fetched := 0
	bounded := NewReader(old.root, func(ctx context.Context, h format.Hash, size int) ([]byte, error) {
		if fetched == maxOldIndexes {
			return nil, errTooManyIndexes
		}
		fetched++
		return old.get(ctx, h, size)
	})
	var off uint64
	for n := 0; n < maxKnownLeaves && off < old.root.Size; n++ {
		leaf, err := bounded.locate(ctx, off)
		if err != nil {
			return
		}
		s.known[leaf.Digest] = &knownLeaf{Ref: leaf.Ref}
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
	Ref
	block []byte
	isNew bool // so its key is, and no server can have it
}

// store sends a leaf, unless the servers have it.
func (s *leafEncrypter) store(ctx context.Context, put Putter, leaf sealedLeaf) error {
	if !leaf.isNew && len(leaf.block) >= MinReused && s.IsStored != nil {
		if stored, err := s.IsStored(ctx, leaf.Root); err != nil || stored {
			return err
		}
	}
	return put(ctx, leaf.Root, leaf.block)
}

// encrypt encrypts plain in place.
func (s *leafEncrypter) encrypt(plain []byte) sealedLeaf {
	digest := s.Keys.Digest(plain)
	known := s.lookUp(digest)
	known.Lock()
	defer known.Unlock()
	candidates := []Ref{known.Ref}
	if s.Old != nil {
		candidates = append(candidates, s.Old.root) // a file of one leaf has no index to hold a digest
	}
	if s.Uploads != nil {
		candidates = append(candidates, s.Uploads.Find(digest))
	}
	for _, leaf := range candidates {
		if s.IsPurged != nil && s.IsPurged(leaf.Root) {
			continue
		}
		if block, same := leaf.reproduce(plain); same {
			leaf.Digest = digest
			return sealedLeaf{Ref: leaf, block: block}
		}
	}
	leaf, block := encryptInPlace(plain)
	leaf.Digest = digest
	known.Ref = leaf
	if s.Uploads != nil {
		s.Uploads.Add(leaf)
	}
	return sealedLeaf{Ref: leaf, block: block, isNew: true}
}

// reproduce encrypts plain in place and returns the block, if r is a leaf that
// holds just those bytes. Otherwise plain is left as it was.
//
// A digest is only its writer's word, so this is what decides. Encrypting other
// bytes under r's key repeats its nonce, but nothing of that is kept or sent.
func (r *Ref) reproduce(plain []byte) (block []byte, same bool) {
	if r.Levels != 1 || r.Size != uint64(len(plain)) {
		return nil, false
	}
	block = r.Key.Encrypt(plain)
	if format.BlockHash(block) == r.Root {
		return block, true
	}
	r.Key.DecryptInto(plain, block) // it cannot fail: Seal has just made it
	return nil, false
}

// Matches reports whether r holds the same bytes as the file at root. It fetches
// indexes but no leaves, and says no if the file is damaged.
func Matches(ctx context.Context, r io.Reader, root Ref, get Getter) (bool, error) {
	if root.check() != nil {
		return false, nil
	}
	file := NewReader(root, get)
	buffer := make([]byte, min(root.Size, maxLeaf)+secret.BlockOverhead)
	for off := uint64(0); off < root.Size; {
		leaf, err := file.locate(ctx, off)
		if err != nil {
			return false, ctx.Err()
		}
		plain := buffer[:leaf.Size]
		if _, err := io.ReadFull(strictReader{r}, plain); err == io.EOF || err == io.ErrUnexpectedEOF {
			return false, nil
		} else if err != nil {
			return false, err
		}
		if _, same := leaf.reproduce(plain); !same {
			return false, nil
		}
		off = leaf.end()
	}
	more, err := io.Copy(io.Discard, io.LimitReader(r, 1))
	return more == 0 && err == nil, err
}

// A strictReader disguises its source's own io.ErrUnexpectedEOF, which would pass off a truncated stream as a short one.
type strictReader struct{ io.Reader }

func (s strictReader) Read(p []byte) (int, error) {
	n, err := s.Reader.Read(p)
	if err == io.ErrUnexpectedEOF {
		err = errors.Join(err)
	}
	return n, err
}
