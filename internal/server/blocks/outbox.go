package blocks

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/server/blocks/pack"
	"forkguard.dev/forkguard/internal/sys/durable"
)

const (
	// An outbox remembers between outboxBlocks and twice as many.
	outboxBlocks = 1 << 16
	// A receipt is a block's name, and the entry after which it was uploaded.
	receiptSize = len(format.Hash{}) + 8
)

// An outbox follows blocks from the log to the object store. The best owner
// that has a block uploads it, and the others keep their copies until they hear
// of that. Only an upload that began after the block's entry was committed will
// do: the same bytes may have been uploaded long ago, and be swept just now.
//
// What all have forgotten is looked for in the store, or else uploaded again.
type outbox struct {
	mu                sync.Mutex
	current, previous map[format.Hash]uploadState
	latest            uint64 // entry of the log
	unsaved           []byte // receipts

	oldest   atomic.Pointer[time.Time] // arrival of what still waits, or nil
	round    time.Time                 // the last arrival that it must see off, if one is under way
	requests refillRequests            // were made before that round began
	view     *membership               // when the round began
}

// uploadState holds two entries of the log, or 0 for what is not known.
type uploadState struct {
	kept     uint64 // the last that brought the block
	uploaded uint64 // was committed before an upload began
}

func (o *outbox) find(h format.Hash) uploadState {
	if p, ok := o.current[h]; ok {
		return p
	}
	return o.previous[h]
}

// raise merges news of a block with what is known, and returns the result.
func (o *outbox) raise(h format.Hash, to uploadState) uploadState {
	p := o.find(h)
	p = uploadState{max(p.kept, to.kept), max(p.uploaded, to.uploaded)}
	if o.current == nil || len(o.current) >= outboxBlocks {
		o.current, o.previous = map[format.Hash]uploadState{}, o.current
	}
	o.current[h] = p
	return p
}

// expect is called before the blocks are written.
func (o *outbox) expect(entry uint64, blocks []pack.Block) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.latest = max(o.latest, entry)
	for _, b := range blocks {
		o.raise(b.Hash, uploadState{kept: entry})
	}
}

// look returns what is known of a block, and the latest entry that is known to be committed.
func (o *outbox) look(h format.Hash) (uploadState, uint64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.find(h), o.latest
}

// save writes the new receipts as one block, which so checks itself. They only
// spare work, so they are not synced, and failure does not matter.
func (o *outbox) save(to *pack.Store) {
	o.mu.Lock()
	receipts := o.unsaved
	o.unsaved = nil
	o.mu.Unlock()
	if len(receipts) > 0 {
		to.Write([]pack.Block{{Hash: format.BlockHash(receipts), Data: receipts}})
		to.Trim(int64(2 * outboxBlocks * receiptSize))
	}
}

func (o *outbox) load(from *pack.Store) {
	for info := range from.All() {
		receipts, _ := from.Get(info.Hash)
		for r := range slices.Chunk(receipts, receiptSize) {
			o.raise(format.Hash(r), uploadState{uploaded: binary.BigEndian.Uint64(r[len(format.Hash{}):])})
		}
	}
}

const receiptsFolder = "uploaded"

// ForgetUploads is for a store that is closed, and whose log will be numbered anew. Its receipts would seem later than any entry.
func ForgetUploads(dir string) error {
	if err := os.RemoveAll(filepath.Join(dir, receiptsFolder)); err != nil {
		return err
	}
	if err := durable.SyncDir(dir); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}
