package blocks

import (
	"context"
	"encoding/json"
	"errors"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/server/blocks/bucket"
	"forkguard.dev/forkguard/internal/server/blocks/pack"
)

// The first node to get S3 has no other to compare its settings with, and may confirm saves into the wrong place.
// So a node remembers each place that it has had, and looks there for a block that is nowhere else. A count then puts it back.

// A place has no endpoint, since a node contacts only the one that it is given.
type place struct{ Bucket, Prefix string }

// recordPlace notes the node's present place, and returns the former ones.
func (s *Store) recordPlace() (former []*bucket.Bucket, err error) {
	places, err := pack.Open(s.fs, s.fs.PathJoin(s.Dir, "places"))
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, places.Close()) }()
	present, _ := json.Marshal(place{s.S3.Bucket, s.S3.Prefix})
	name := format.BlockHash(present)
	for info := range places.All() {
		var p place
		if data, _ := places.Get(info.Hash); info.Hash == name || json.Unmarshal(data, &p) != nil {
			continue
		}
		config := s.S3.Config
		config.Bucket, config.Prefix = p.Bucket, p.Prefix
		b, err := bucket.New(config)
		if err != nil {
			return nil, err
		}
		s.Logger.Warn("this node has had another bucket or prefix; delete what is there once 'cluster lost' finds no block lost", "bucket", p.Bucket, "prefix", p.Prefix)
		former = append(former, b)
	}
	if places.Has(name) {
		return former, nil
	}
	if err := places.Put([]pack.Block{{Hash: name, Data: present}}); err != nil {
		s.Logger.Warn("cannot record this node's bucket and prefix", "error", err)
	}
	return former, nil
}

func (s *Store) fromFormerPlace(ctx context.Context, h format.Hash) (block []byte, found bool) {
	if s.remote == nil {
		return nil, false
	}
	for _, b := range s.remote.former {
		if block, err := b.Get(ctx, h); err == nil {
			return block, true
		}
	}
	return nil, false
}
