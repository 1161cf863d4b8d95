package buildcache

import (
	"bytes"
	"cmp"
	"context"
	"path"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"forkguard.dev/forkguard/client"
)

// Bazel takes a hit on an action as a promise of the action's outputs. It may fetch them much later,
// and fails if they are gone. So an action is a hit only if all its outputs are there, and the store
// remembers which versions they were. Servers keep an evicted file's contents for a while, so those
// can still be read. That needs no lock and no write, so it holds for readers too.

const (
	// promiseLasts is the least time for which servers keep what is removed from a scratch directory.
	promiseLasts = 90 * time.Minute
	// maxPromises are kept at the least. Twice as many take about 250 MB.
	maxPromises = 200_000
	// maxMessage is the size up to which a result or a tree is looked into.
	maxMessage = 64 << 20
	// maxLookups is how many outputs of one action are looked up at once.
	maxLookups = 64
)

// promiseOutputs fails with [client.ErrNotExist] if key is an action's, and any of its outputs is gone.
func (s *Store) promiseOutputs(ctx context.Context, key string, entry *client.File, p *progress) error {
	prefix, _, isResult := cutKind(key, resultKind)
	if !isResult {
		return nil
	}
	result, err := readMessage(ctx, entry)
	if err != nil {
		return err
	}
	files, trees := blobsOfResult(result)
	for _, hash := range trees {
		blob, err := s.promise(ctx, prefix, hash)
		if err != nil {
			return err
		}
		tree, err := readMessage(ctx, blob)
		if err != nil {
			return err
		}
		p.report()
		files = append(files, blobsOfTree(tree)...)
	}
	var lookups errgroup.Group
	lookups.SetLimit(maxLookups)
	for _, hash := range files {
		if hash == emptyHash {
			continue
		}
		lookups.Go(func() error {
			_, err := s.promise(ctx, prefix, hash)
			if err == nil {
				p.report()
			}
			return err
		})
	}
	return lookups.Wait()
}

func (s *Store) promise(ctx context.Context, prefix, hash string) (*client.File, error) {
	name, err := s.pathOf(path.Join(prefix, blobKind) + "/" + hash)
	if err != nil {
		return nil, client.ErrNotExist
	}
	seen := time.Now().Add(-s.index.stale)
	blob, err := s.index.open(ctx, name)
	if err != nil {
		return nil, err
	}
	s.promised.add(name, promise{blob.Info(), seen})
	s.noteUse(name, blob.Info().AccessTime)
	return blob, nil
}

func readMessage(ctx context.Context, file *client.File) ([]byte, error) {
	if file.Info().Size > maxMessage {
		return nil, nil
	}
	var message bytes.Buffer
	_, err := file.WriteTo(ctx, &message)
	return message.Bytes(), err
}

type promise struct {
	info client.Info
	made time.Time
}

// promises are kept in two generations, by the blob's path. The older is dropped whole.
type promises struct {
	mu           sync.Mutex
	newer, older map[string]*promise
	newerSince   time.Time
}

func (ps *promises) add(name string, p promise) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if len(ps.newer) >= maxPromises || time.Since(ps.newerSince) > promiseLasts {
		ps.older = ps.newer
		ps.newer = map[string]*promise{}
		ps.newerSince = time.Now()
	}
	ps.newer[name] = &p
}

func (ps *promises) get(name string) (info client.Info, found bool) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	p := cmp.Or(ps.newer[name], ps.older[name])
	if p == nil || time.Since(p.made) > promiseLasts {
		return info, false
	}
	return p.info, true
}

func (ps *promises) forget(name string) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	delete(ps.newer, name)
	delete(ps.older, name)
}
