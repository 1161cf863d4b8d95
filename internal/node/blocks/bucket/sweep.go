package bucket

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"path"
	"strconv"
	"time"

	"github.com/minio/minio-go/v7"

	"forkguard.dev/forkguard/internal/bulk"
	"forkguard.dev/forkguard/internal/format"
)

// A Sweep deletes the blocks that are neither live nor marked as used lately.
//
// S3 cannot delete on a condition, so a block goes to the trash first, and
// comes back if a mark has appeared by then. A sweep that dies halfway leaves
// the block in the trash, where Get finds it and the next sweep restores it.
type Sweep struct {
	*Bucket
	Node        format.NodeID
	Live        func(format.Hash) bool
	UnusedSince time.Time
	Freed       func(format.Hash)
}

// Run sweeps the blocks whose names start with a byte.
func (s Sweep) Run(ctx context.Context, first byte) error {
	part := fmt.Sprintf("%02x", first)
	err := s.list(ctx, s.key("trash", part), func(o minio.ObjectInfo) error {
		err := s.copy(ctx, o.Key, s.key("blocks", path.Base(path.Dir(o.Key))))
		if err == nil && o.LastModified.Before(s.UnusedSince) { // or its node may still need it
			err = s.remove(ctx, o.Key)
		}
		return unlessGone(err)
	})
	if err != nil {
		return err
	}
	used := map[string]bool{}
	err = s.list(ctx, s.key("used", part), func(o minio.ObjectInfo) error {
		if !s.recent(o.Key) {
			return s.remove(ctx, o.Key)
		}
		used[path.Base(path.Dir(o.Key))] = true
		return nil
	})
	if err != nil {
		return err
	}
	return s.list(ctx, s.key("blocks", part), func(o minio.ObjectInfo) error {
		name := path.Base(o.Key)
		h, err := hex.DecodeString(name)
		if err != nil || len(h) != len(format.Hash{}) || used[name] || s.Live(format.Hash(h)) {
			return nil
		}
		return unlessGone(s.free(ctx, format.Hash(h)))
	})
}

// unlessGone forgives the error of finding no object, as when another sweep was faster.
func unlessGone(err error) error {
	if errors.Is(err, bulk.ErrMissing) {
		return nil
	}
	return err
}

func (s Sweep) recent(mark string) bool {
	nanos, err := strconv.ParseInt(path.Base(mark), 10, 64)
	return err != nil || !time.Unix(0, nanos).Before(s.UnusedSince)
}

func (s Sweep) free(ctx context.Context, h format.Hash) error {
	home, trash := s.key("blocks", h.String()), s.key("trash", fmt.Sprintf("%s/%d", h, s.Node))
	if err := s.copy(ctx, home, trash); err != nil {
		return err
	}
	if err := s.remove(ctx, home); err != nil {
		return err
	}
	wanted := false
	err := s.list(ctx, s.key("used", h.String()), func(o minio.ObjectInfo) error {
		wanted = wanted || s.recent(o.Key)
		return nil
	})
	if err == nil && wanted {
		err = s.copy(ctx, trash, home)
	}
	if err != nil {
		return err
	}
	if !wanted {
		s.Freed(h)
	}
	return s.remove(ctx, trash)
}

func (b *Bucket) copy(ctx context.Context, from, to string) error {
	return b.do(ctx, func(ctx context.Context) error {
		_, err := b.client.CopyObject(ctx,
			minio.CopyDestOptions{Bucket: b.name, Object: to}, minio.CopySrcOptions{Bucket: b.name, Object: from})
		return err
	})
}

func (b *Bucket) remove(ctx context.Context, key string) error {
	return b.do(ctx, func(ctx context.Context) error {
		return b.client.RemoveObject(ctx, b.name, key, minio.RemoveObjectOptions{})
	})
}
