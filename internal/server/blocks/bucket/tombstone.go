package bucket

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"github.com/minio/minio-go/v7"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
)

// A block that is used within DeleteLife of a delete also has a copy in the trash, under a name that no delete has had.
// A sweep writes a tombstone and then looks for marks. A user writes a mark and then looks for a tombstone.
// So one of them sees the other, and keeps or makes that copy.

// spareOwner stands for the node in the name of a user's copy, which any node's sweep may remove.
const spareOwner = "spare"

// addTombstone does without one if the bucket is still full, or else that could never be emptied.
func (b *Bucket) addTombstone(ctx context.Context, h format.Hash) error {
	err := b.write(ctx, b.key("deleted", h.String()), nil, nil)
	if errors.Is(err, blockrpc.ErrFull) {
		return nil
	}
	return err
}

// addSpare has store make a copy under the key that it is given, if h has a tombstone.
func (b *Bucket) addSpare(ctx context.Context, h format.Hash, store func(key string) error) error {
	if _, err := b.stat(ctx, b.key("deleted", h.String())); err != nil {
		return unlessGone(err)
	}
	return store(b.key("trash", fmt.Sprintf("%s/%s-%s", h, spareOwner, rand.Text())))
}

// clearTombstones comes last in a sweep, so that it spares those which that sweep has renewed.
func (s Sweep) clearTombstones(ctx context.Context, part string) error {
	return s.list(ctx, s.key("deleted", part), func(o minio.ObjectInfo) error {
		if time.Since(o.LastModified.Add(-s.Skew)) <= s.DeleteLife {
			return nil
		}
		return unlessGone(s.remove(ctx, o.Key))
	})
}
