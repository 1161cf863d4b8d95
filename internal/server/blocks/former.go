package blocks

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
	"forkguard.dev/forkguard/internal/server/blocks/bucket"
	"forkguard.dev/forkguard/internal/server/blocks/pack"
)

// The first node to get S3 has no other to compare its settings with, and may confirm saves into the wrong place.
// So a node remembers each place that it has used, and looks there for a block that is nowhere else. A count then puts it back.
// It also leaves a new stamp there after each start, by which it knows a store that has only moved.

type place struct {
	Bucket, Prefix string
	Endpoint       string        // if empty, the present one
	Node           format.NodeID // since an endpoint may mean another store on another machine
	Start          uint64        `json:",omitempty"` // how many earlier starts of the node have used the place
	Region         string        `json:",omitempty"` // if empty, the store is asked
}

// identity leaves out what may differ between two starts at one place.
func (p place) identity() place {
	p.Start, p.Region = 0, ""
	return p
}

// record returns the place as it is kept on disk. Its hash names the stamp.
func (p place) record() pack.Block {
	data, _ := json.Marshal(p)
	return pack.Block{Hash: format.BlockHash(data), Data: data}
}

type formerPlace struct {
	place
	store *bucket.Bucket
}

// places are those that a node has used.
type places struct {
	former     []formerPlace
	recording  sync.Mutex
	hasPresent atomic.Bool // since this start or an earlier one
	present    place       // as this start records it
	replaced   *place      // the record of the last start there, if any
	isStamped  atomic.Bool // since this start
}

const placesFolder = "places"

func (s *Store) placesDir() string { return s.fs.PathJoin(s.Dir, placesFolder) }

// checkNoPlaceWasUsed is for a node without S3, which would take the blocks there for lost.
func checkNoPlaceWasUsed(fs vfs.FS, dir string) error {
	folder := fs.PathJoin(dir, placesFolder)
	if _, err := fs.Stat(folder); errors.Is(err, os.ErrNotExist) {
		return nil
	}
	records, err := pack.Open(fs, folder)
	if err != nil {
		return err
	}
	defer records.Close()
	for range records.All() {
		return fmt.Errorf("this node has kept blocks in S3, but now has no [s3]: put those settings back; if the store is lost for good, delete %s", folder)
	}
	return nil
}

func (s *Store) loadPlaces() (_ *places, err error) {
	records, err := pack.Open(s.fs, s.placesDir())
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, records.Close()) }()
	used := &places{present: place{Bucket: s.S3.Bucket, Prefix: s.S3.Prefix, Endpoint: s.S3.Endpoint, Node: s.Self, Region: s.S3.Region}}
	starts := lastStarts(records)
	if last, wasUsed := starts[used.present.identity()]; wasUsed {
		used.hasPresent.Store(true)
		used.present.Start = last.Start + 1
		used.replaced = &last
	}
	for _, p := range starts {
		p.Endpoint = cmp.Or(p.Endpoint, s.S3.Endpoint)
		config := s.S3.Config
		config.Endpoint, config.Bucket, config.Prefix = p.Endpoint, p.Bucket, p.Prefix
		if config == s.S3.Config {
			continue
		}
		config.Region = p.Region
		b, err := bucket.New(config)
		if err != nil {
			return nil, err
		}
		s.Logger.Warn("this node has used another endpoint, bucket or prefix, and may still read from there; once 'cluster lost' finds no block short of copies and none lost, stop the node and delete the folder",
			"endpoint", p.Endpoint, "bucket", p.Bucket, "prefix", p.Prefix, "folder", s.placesDir())
		used.former = append(used.former, formerPlace{p, b})
	}
	return used, nil
}

// lastStarts returns the record with the highest Start for the identity of each place.
func lastStarts(records *pack.Store) map[place]place {
	starts := map[place]place{}
	for info := range records.All() {
		var p place
		if data, _ := records.Get(info.Hash); json.Unmarshal(data, &p) != nil {
			continue
		}
		if p.Start >= starts[p.identity()].Start {
			starts[p.identity()] = p
		}
	}
	return starts
}

// savePresent replaces the record of the start before.
func (used *places) savePresent(ctx context.Context, records *pack.Store) error {
	if err := records.Put([]pack.Block{used.present.record()}); err != nil || used.replaced == nil {
		return err
	}
	return removeForGood(ctx, records, used.replaced.record().Hash)
}

// recordPlace stamps the store first, so that the node remembers none that it has never reached.
func (s *Store) recordPlace(ctx context.Context) error {
	used := s.remote.places
	if used.isStamped.Load() {
		return nil
	}
	if err := s.remote.AddStamp(ctx, used.present.record().Hash); err != nil {
		return err
	}
	used.recording.Lock()
	defer used.recording.Unlock()
	if used.isStamped.Load() {
		return nil
	}
	records, err := pack.Open(s.fs, s.placesDir())
	if err == nil {
		err = errors.Join(used.savePresent(ctx, records), records.Close())
	}
	if err != nil { // uploads must go on, as they are what empties a full disk
		s.Logger.Warn("cannot record this node's endpoint, bucket and prefix", "error", err)
	}
	used.hasPresent.CompareAndSwap(false, err == nil)
	used.isStamped.Store(used.hasPresent.Load())
	return nil
}

// fromFormerPlace fails with ErrNotFound only if no such place can have the block.
func (s *Store) fromFormerPlace(ctx context.Context, h format.Hash) ([]byte, error) {
	if s.remote == nil {
		return nil, ErrNotFound
	}
	failure := ErrNotFound
	for _, p := range s.remote.places.former {
		hasMoved, err := s.remote.HasStamp(ctx, p.record().Hash)
		if err != nil {
			return nil, err
		}
		if hasMoved && p.Endpoint != s.S3.Endpoint {
			continue
		}
		block, err := p.store.Get(ctx, h)
		if err == nil {
			return block, nil
		}
		isAbsent := errors.Is(err, ErrNotFound) || errors.Is(err, blockrpc.ErrCorrupt) || errors.Is(err, bucket.ErrNoBucket)
		if !isAbsent && !hasMoved {
			failure = fmt.Errorf("looking in the former bucket %s at %s: %w", p.Bucket, p.Endpoint, err)
		}
	}
	return nil, failure
}
