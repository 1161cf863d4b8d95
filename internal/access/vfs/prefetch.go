//go:build linux

package vfs

import (
	"context"
	"path"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"forkguard.dev/forkguard/client"
)

// With Stale or under a lease, lookups ask no server, so a small file's bytes cannot come with one. Instead,
// whoever has had to fetch a few files of a directory is likely to want the others, and they are fetched in the
// background. Under a lease so are those of the directories around it, as far as the files read so far have earned.
const (
	prefetchAfter = 3
	prefetchFile  = 256 << 10 // the largest that is fetched
	prefetchBytes = 4 << 20   // for one directory
	prefetchWidth = 96
	maxPrefetches = 4
	// A file counts for at least leastFile bytes, and reading it earns aheadPerByte times as many.
	leastFile    = 2 << 10
	aheadPerByte = 8
	// With eagerCredit, one miss in a directory is enough. maxCredit is what the client's cache surely keeps.
	eagerCredit = 512 << 10
	maxCredit   = 12 << 20
	// A directory is fetched ahead at most once in sweptFor.
	sweptFor = 30 * time.Second
)

// A prefetcher decides how much to fetch ahead. Its mutex comes after all others.
type prefetcher struct {
	mu     sync.Mutex
	credit int64
	swept  map[string]bool
	since  time.Time
}

func weight(info *client.Info) int64 { return max(info.Size, leastFile) }

func isWorthPrefetching(info *client.Info) bool {
	return info.Mode.IsRegular() && info.Size > 0 && info.Size <= prefetchFile
}

// add changes the credit, and returns it.
func (p *prefetcher) add(bytes int64) int64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.credit = min(max(p.credit+bytes, -prefetchBytes), maxCredit)
	return p.credit
}

// claim reports whether nobody has fetched a directory lately, and leaves it to the caller.
func (p *prefetcher) claim(dir string) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if time.Since(p.since) > sweptFor {
		p.swept = map[string]bool{}
		p.since = time.Now()
	}
	isFirst := !p.swept[dir]
	p.swept[dir] = true
	return isFirst
}

// noteRead is called when a program begins to read a file. The caller holds mu.
func (rd *reader) noteRead(n *node, cached bool) {
	if !isWorthPrefetching(&n.info) || rd.snapshot == nil && n.info.Lease == nil {
		return
	}
	credit := rd.prefetcher.add(aheadPerByte * weight(&n.info))
	if cached {
		return
	}
	dir := n.parent
	dir.misses++
	isDue := dir.misses >= prefetchAfter || credit >= eagerCredit
	if !isDue || !rd.prefetches.TryAcquire(1) {
		return
	}
	at := dir.path()
	go func() {
		defer rd.prefetches.Release(1)
		rd.prefetch(at)
	}()
}

// A sweep fills the client's cache. Whoever reads a file will hear of any error.
type sweep struct {
	*reader
	ctx     context.Context
	fetches errgroup.Group
}

// prefetch fetches a directory's files, then those below it, and then goes outwards.
func (rd *reader) prefetch(dir string) {
	if !rd.prefetcher.claim(dir) {
		return
	}
	ctx, cancel := context.WithTimeout(rd.life, 10*time.Second)
	defer cancel()
	s := &sweep{reader: rd, ctx: ctx}
	s.fetches.SetLimit(prefetchWidth)
	files, subdirs := s.entries(dir)
	s.fetch(files)
	for s.descend(subdirs) && s.mayEnter(path.Dir(dir)) {
		_, siblings := s.entries(path.Dir(dir))
		i, _ := slices.BinarySearch(siblings, dir)
		subdirs = deleteItem(slices.Concat(siblings[i:], siblings[:i]), dir)
		dir = path.Dir(dir)
	}
	_ = s.fetches.Wait()
}

func (s *sweep) mayEnter(dir string) bool {
	return dir != "/" && s.ctx.Err() == nil && s.prefetcher.add(0) > 0 && s.client.IsLeased(dir)
}

// descend fetches all below some directories, and reports whether it got to the end.
func (s *sweep) descend(dirs []string) bool {
	const entryWeight = 64 // for the work of listing it
	for _, dir := range dirs {
		if !s.mayEnter(dir) {
			return false
		}
		files, subdirs := s.entries(dir)
		s.prefetcher.add(-entryWeight * int64(1+len(files)+len(subdirs)))
		if s.prefetcher.claim(dir) {
			s.prefetcher.add(-s.fetch(files))
		}
		if !s.descend(subdirs) {
			return false
		}
	}
	return true
}

// entries returns as many of a directory's small files as are worth fetching, and subdirectories in order.
func (s *sweep) entries(dir string) (files []*client.Info, subdirs []string) {
	_ = s.enter(s.ctx, 1, func() error {
		room := int64(prefetchBytes)
		_, err := s.source().List(s.ctx, dir, func(info client.Info) bool {
			cost := int64(leastFile)
			if info.IsDir() {
				subdirs = append(subdirs, path.Join(dir, info.Name))
			} else if isWorthPrefetching(&info) {
				files = append(files, &info)
				cost = weight(&info)
			}
			room -= cost
			return room > 0
		})
		return err
	})
	slices.Sort(subdirs)
	return files, subdirs
}

// fetch starts to fetch those files that are saved and not cached, and returns their weight.
func (s *sweep) fetch(files []*client.Info) (bytes int64) {
	for _, info := range files {
		if info.Version == 0 || s.client.IsCached(info) {
			continue
		}
		bytes += weight(info)
		s.fetches.Go(func() error { return s.client.Prefetch(s.ctx, info) })
	}
	return bytes
}
