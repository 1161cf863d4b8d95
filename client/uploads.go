package client

import (
	"context"
	"crypto/cipher"
	"crypto/sha256"
	"errors"
	"path"
	"path/filepath"
	"sync"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/device/content"
	"forkguard.dev/forkguard/internal/device/ring"
	"forkguard.dev/forkguard/internal/device/secret"
)

// baseFor finds what a large file at a path is written with. The read for the
// version that it replaces also confirms the keys that decide where it is cut.
func (c *Client) baseFor(ctx context.Context, name string) (content.Base, error) {
	a, err := c.fresh().query(ctx, name, format.Query{Kind: format.Stat}, device.ReadRequest{Leased: true})
	if err != nil {
		return content.Base{}, err
	}
	var old Info
	if a.refusal() == nil {
		old = a.entry()
	}
	return c.OpenInfo(old).base(name, a.zone), nil
}

// base is for a new version of f that is to be written at name, in zone.
func (f *File) base(name string, zone *secret.Zone) content.Base {
	base := content.Base{Keys: zone.Newest(), Uploads: uploadsTo{f.client.uploads, path.Dir(name)}, IsPurged: f.client.isForbidden, IsStored: f.client.isStored}
	base.Segments = f.client.device.KnownPolicy().Settings.Apply >= format.ApplySegments
	base.IsRekeyed = f.info.generation != nil && f.info.generation != base.Keys
	// Whoever knew an older key must not learn that the new version is the same.
	// In a larger file the digests see to that.
	if f.info.ref.Levels > 1 || f.info.generation == base.Keys {
		base.Old = content.NewReader(f.info.ref, f.source(keepBlocks))
	}
	return base
}

// An uploadLog remembers the keys of the large blocks that this device made
// last. Keys are random, so without it an interrupted upload would have to start
// again. It is encrypted with the device's key, and losing it only costs time.
type uploadLog struct {
	box  cipher.AEAD
	ring ring.Ring

	mu     sync.Mutex
	leaves map[uploadID]content.Ref // nil until it is first needed
}

// uploadLogBytes is enough for some 14 GB of uploads. A ring holds up to twice that.
const uploadLogBytes = 2 << 20

// maxUploadsInMemory is more than a ring can hold.
const maxUploadsInMemory = 1 << 16

// An uploadID names some bytes in one directory. Equal blocks in different
// directories get different keys, so the servers cannot tell that they are equal.
type uploadID [sha256.Size]byte

type upload struct {
	id   uploadID
	leaf content.Ref
}

func (u *upload) Code(c *codec.Coder) {
	c.Fixed(u.id[:])
	codec.Uint(c, &u.leaf.Size)
	codec.Uint(c, &u.leaf.Levels)
	u.leaf.Root.Code(c)
	c.Fixed(u.leaf.Key[:])
}

func newUploadLog(dir string, key format.PrivateKey) *uploadLog {
	return &uploadLog{box: secret.DeviceAEAD(key), ring: ring.Ring{Path: filepath.Join(dir, "uploads"), FileBytes: uploadLogBytes}}
}

// load is called with l.mu held.
func (l *uploadLog) load() {
	if l.leaves != nil && len(l.leaves) < maxUploadsInMemory {
		return
	}
	l.leaves = map[uploadID]content.Ref{}
	records, _, _ := l.ring.All()
	for _, record := range records {
		var u upload
		plain, err := l.box.Open(nil, nil, record, []byte("upload"))
		if errors.Join(err, codec.Decode(plain, &u)) == nil {
			l.leaves[u.id] = u.leaf
		}
	}
}

// uploadsTo is the part of the log that is about one directory.
type uploadsTo struct {
	*uploadLog
	dir string
}

func (t uploadsTo) id(digest secret.Digest) uploadID {
	return sha256.Sum256(append(digest[:], t.dir...))
}

func (t uploadsTo) Find(digest secret.Digest) content.Ref {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.load()
	return t.leaves[t.id(digest)]
}

func (t uploadsTo) Add(leaf content.Ref) {
	u := upload{t.id(leaf.Digest), leaf}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.load()
	t.leaves[u.id] = leaf
	t.ring.Add(t.box.Seal(nil, nil, codec.Encode(&u), []byte("upload")))
}
