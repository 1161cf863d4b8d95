package bucket

import (
	"context"
	"crypto/rand"

	"forkguard.dev/forkguard/internal/core/format"
)

// WithProbe calls use while the bucket has an object that no other has, not even a copy of it.
func (b *Bucket) WithProbe(ctx context.Context, use func(name format.Hash)) error {
	var name format.Hash
	rand.Read(name[:])
	key := b.key("probe", name.String())
	if err := b.write(ctx, key, nil, nil); err != nil {
		return err
	}
	use(name)
	return b.remove(ctx, key)
}

// HasProbe looks for another node's.
func (b *Bucket) HasProbe(ctx context.Context, name format.Hash) (bool, error) {
	_, err := b.stat(ctx, b.key("probe", name.String()))
	return err == nil, unlessGone(err)
}

// AddStamp leaves a lasting object, which a copy of the bucket has too.
func (b *Bucket) AddStamp(ctx context.Context, name format.Hash) error {
	return b.write(ctx, b.key("places", name.String()), nil, nil)
}

// HasStamp looks for one.
func (b *Bucket) HasStamp(ctx context.Context, name format.Hash) (bool, error) {
	_, err := b.stat(ctx, b.key("places", name.String()))
	return err == nil, unlessGone(err)
}
