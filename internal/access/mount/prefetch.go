//go:build linux

package mount

import (
	"context"
	"io"
	"math"
	"time"

	"golang.org/x/sync/errgroup"

	"forkguard.dev/forkguard/client"
)

// With Stale or under a lease, lookups ask no server, so a small file's bytes cannot
// come with one. Instead, whoever has had to fetch a few files of a directory is
// likely to want the others, and they are fetched in the background.
const (
	prefetchAfter = 3
	prefetchFile  = 64 << 10 // the largest that is fetched
	prefetchBytes = 4 << 20  // for one directory
	prefetchWidth = 8
	maxPrefetches = 4
)

// missed notes that a small file is not in the cache. The caller holds mu.
func (f *fileSystem) missed(n *node) {
	if f.snapshot == nil && n.info.Lease == nil {
		return
	}
	dir := n.parent
	dir.misses++
	if dir.misses < prefetchAfter || !f.prefetches.TryAcquire(1) {
		return
	}
	dir.misses = math.MinInt // Once is enough.
	go func() {
		defer f.prefetches.Release(1)
		f.prefetch(dir)
	}()
}

// prefetch fills the client's cache. Whoever reads a file will hear of any error.
func (f *fileSystem) prefetch(dir *node) {
	ctx, cancel := context.WithTimeout(f.life, 10*time.Second)
	defer cancel()
	var files []*client.File
	_ = f.enter(ctx, 1, func() error {
		room := int64(prefetchBytes)
		_, err := f.source().list(ctx, f.pathOf(dir), func(info client.Info) bool {
			if info.Mode.IsRegular() && info.Size <= prefetchFile {
				files = append(files, f.client.OpenInfo(info))
				room -= max(info.Size, 1<<10)
			}
			return room > 0
		})
		return err
	})
	var group errgroup.Group
	group.SetLimit(prefetchWidth)
	for _, file := range files {
		group.Go(func() error {
			_, err := file.WriteTo(ctx, io.Discard)
			return err
		})
	}
	_ = group.Wait()
}
