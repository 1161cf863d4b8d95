package bucket

import (
	"context"
	"errors"
	"fmt"

	"github.com/minio/minio-go/v7"

	"forkguard.dev/forkguard/internal/core/format"
)

// Erase deletes a block and its copies in the trash, with all their versions, whoever has used it.
// It needs no versioning: nobody stores a purged block again, so a late delete does no harm.
func (b *Bucket) Erase(ctx context.Context, h format.Hash) error {
	trash, home := b.key("trash", h.String()), b.key("blocks", h.String())
	// The trash goes first, or a sweep could restore the block from there.
	if err := b.list(ctx, trash, func(o minio.ObjectInfo) error { return b.remove(ctx, o.Key) }); err != nil {
		return err
	}
	if err := b.remove(ctx, home); err != nil {
		return err
	}
	// Keys that may not read the setting may still list versions.
	setting, err := b.versioning(ctx)
	if err == nil && setting.Status == "" || err != nil && !errors.Is(err, ErrDenied) {
		return err
	}
	for _, prefix := range []string{trash, home} {
		if err := b.listVersions(ctx, prefix, func(o object) error { return b.removeVersions(ctx, o...) }); err != nil {
			return fmt.Errorf("old versions may be left: %w", err)
		}
	}
	return nil
}
