package buildcache

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"path"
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
	// promisePatience is how long a promised blob waits for silent servers. Bazel gives a request 60 s, and repeats it after a 503.
	promisePatience = 45 * time.Second
	// maxPromises are kept at the least. Twice as many take about 250 MB.
	maxPromises = 200_000
	// maxMessage is the size up to which a result or a tree is looked into.
	maxMessage = 64 << 20
	// maxLookups is how many outputs of one action are looked up at once.
	maxLookups = 64
)

// errPromiseDelayed is no miss, which would fail the build.
var errPromiseDelayed = errors.New("an earlier hit has promised this blob, so ask again")

// getPromised is Get for the version of a blob that was promised. It reports whether that has
// been freed before any byte was written, as it can be under a short retention. The promise is then forgotten.
func (s *Store) getPromised(ctx context.Context, name string, promised promise, found func(Entry) io.Writer) (isFreed bool, err error) {
	var body countingWriter
	err = s.breaker.insist(ctx, func(ctx context.Context, p *progress) error {
		if err := s.access.check(ctx); err != nil {
			return err
		}
		blob, err := s.openPromised(ctx, name, promised)
		if err == nil {
			err = s.deliver(ctx, name, blob, p, func(e Entry) io.Writer {
				if body.Writer = found(e); body.Writer == nil {
					return nil
				}
				return &body
			})
		}
		if errors.Is(err, client.ErrExpired) {
			s.promised.forget(name)
			isFreed = body.count == 0
		}
		return missIfExpired(err)
	})
	if errors.Is(err, client.ErrNoAnswer) {
		err = fmt.Errorf("%w: %w", err, errPromiseDelayed)
	}
	return isFreed, err
}

func (s *Store) openPromised(ctx context.Context, name string, promised promise) (*client.File, error) {
	if promised.info != nil {
		return s.client.OpenInfo(*promised.info), nil
	}
	if blob, err := s.index.open(ctx, name); !errors.Is(err, client.ErrNotExist) {
		return blob, err
	}
	then, err := s.client.ViewAt(ctx, promised.epoch)
	if err != nil {
		return nil, err
	}
	return then.OpenFile(ctx, name)
}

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
	return s.promisePresent(ctx, name)
}

// promisePresent promises the version that a blob's path has now.
func (s *Store) promisePresent(ctx context.Context, name string) (*client.File, error) {
	seen := time.Now().Add(-s.index.stale)
	blob, err := s.index.open(ctx, name)
	if err != nil {
		return nil, err
	}
	s.promised.add(name, promise{new(blob.Info()), blob.Info().Epoch, seen})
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
