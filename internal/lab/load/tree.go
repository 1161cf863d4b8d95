package load

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"iter"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"forkguard.dev/forkguard/internal/lab/load/check"
	"forkguard.dev/forkguard/internal/lab/load/target"
	"forkguard.dev/forkguard/internal/lab/load/team"
)

// The tree is loaded, and in the end inspected, by clients that are not the
// trace's users, so that nothing of it is in their caches.
const (
	loaders         = 8
	batchesAtOnce   = 4 * loaders
	batchSeeds      = 512
	batchBytes      = 900 << 10
	questionsAtOnce = 64 * loaders
)

func (n *run) plantOrResume(ctx context.Context) error {
	all, err := team.Exchange(ctx, n.team, n.origin.Root+fmt.Sprint(n.resumed))
	switch {
	case err != nil:
		return err
	case len(slices.Compact(all)) > 1:
		return errors.New("the shares have not all kept the same tree")
	case n.resumed:
		n.Root = n.origin.Root
		return os.Remove(n.keep) // it is about to be untrue
	}
	return n.plant(ctx)
}

// plant loads the starting tree: share 0 the directories, then all the files.
func (n *run) plant(ctx context.Context) error {
	return n.withClients(ctx, make([]target.Place, loaders), func(clients []target.Client) error {
		var done atomic.Int64
		defer n.Progress("loading the tree", n.history.Files/n.team.Size, &done)()
		if n.team.Share == 0 {
			for batch := range n.batches(true) {
				if err := n.plantBatch(ctx, clients[0], batch); err != nil {
					return err
				}
			}
		}
		if err := n.team.Wait(ctx); err != nil {
			return err
		}
		g, ctx := errgroup.WithContext(ctx)
		g.SetLimit(batchesAtOnce)
		i := 0
		for batch := range n.batches(false) {
			if i++; n.team.Owns(i) && ctx.Err() == nil {
				c := clients[i/n.team.Size%loaders]
				g.Go(func() error {
					defer done.Add(int64(len(batch)))
					return n.plantBatch(ctx, c, batch)
				})
			}
		}
		return g.Wait()
	})
}

type seed struct {
	path    check.PathID
	content check.Content
}

func (n *run) plantBatch(ctx context.Context, c target.Client, batch []seed) error {
	ctx, cancel := context.WithTimeout(ctx, n.patience())
	defer cancel()
	seeds := make([]target.Seed, len(batch))
	for i, s := range batch {
		seeds[i] = target.Seed{Path: n.path(s.path), Content: s.content}
	}
	return c.Plant(ctx, seeds)
}

// batches yields the directories of the starting tree, or its files.
func (n *run) batches(dirs bool) iter.Seq[[]seed] {
	return func(yield func([]seed) bool) {
		var batch []seed
		var bytes int64
		if dirs && n.Root != "" {
			batch = append(batch, seed{0, check.Content{Size: check.SizeOfDir}})
		}
		for path, content := range n.history.Tree() {
			if dirs != (content.Size == check.SizeOfDir) {
				continue
			}
			// A large file is sent by itself, so it takes little room in a batch.
			size := min(content.Size, 64<<10)
			if len(batch) == batchSeeds || bytes+size > batchBytes {
				if !yield(batch) {
					return
				}
				batch, bytes = nil, 0
			}
			batch, bytes = append(batch, seed{path, content}), bytes+size
		}
		if len(batch) > 0 {
			yield(batch)
		}
	}
}

// inspect has new clients ask this share's part of the questions about the
// final tree, and returns how many they asked. What cannot be read is
// lost, and the first question to time out ends the inspection.
func (n *run) inspect(ctx context.Context, judge *check.Judge, questions []check.Question) (asked int, err error) {
	// The shares number the paths differently, so they deal them out by name.
	questions = slices.DeleteFunc(questions, func(q check.Question) bool {
		return !n.team.Owns(int(crc32.ChecksumIEEE([]byte(n.path(q.Path))) >> 1))
	})
	var next, done atomic.Int64
	var timedOut atomic.Bool
	ask := func(c target.Client) {
		var w worker
		for !timedOut.Load() {
			i := int(next.Add(1) - 1)
			if i >= len(questions) {
				return
			}
			r := check.Record{Op: questions[i].Op, Path: questions[i].Path}
			limited, cancel := context.WithTimeout(ctx, n.patience())
			if n.insist(limited, &w, c, &r); limited.Err() != nil && !r.Outcome.Answered() {
				timedOut.Store(true)
			}
			cancel()
			judge.Final(&r)
			done.Add(1)
		}
	}
	err = n.withClients(ctx, make([]target.Place, loaders), func(clients []target.Client) error {
		defer n.Progress("checking the tree", len(questions), &done)()
		var askers sync.WaitGroup
		for i := range questionsAtOnce {
			askers.Go(func() { ask(clients[i%loaders]) })
		}
		askers.Wait()
		return ctx.Err()
	})
	return int(done.Load()), err
}
