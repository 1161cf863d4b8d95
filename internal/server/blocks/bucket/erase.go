package bucket

import (
	"context"

	"github.com/minio/minio-go/v7"

	"forkguard.dev/forkguard/internal/core/format"
)

// Erase deletes a block and its copies in the trash, whoever has used it.
func (b *Bucket) Erase(ctx context.Context, h format.Hash) error {
	// The trash goes first, or a sweep could restore the block from there.
	err := b.list(ctx, b.key("trash", h.String()), func(o minio.ObjectInfo) error { return unlessGone(b.remove(ctx, o.Key)) })
	if err != nil {
		return err
	}
	return unlessGone(b.remove(ctx, b.key("blocks", h.String())))
}
