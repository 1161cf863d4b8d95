package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/core/verify"
	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/device/fault"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// This file alone says why a file's block is absent. The invariant: servers are accused
// only if the version is known to be in a state whose contents they must keep.

// An origin is where an entry was read. Those of one listing share dir.
type origin struct {
	dir format.Path
	tag format.Tag // zero if it is not known
}

func originAt(path format.Path) origin {
	if len(path) == 0 {
		return origin{}
	}
	return origin{path[:len(path)-1], path[len(path)-1]}
}

// places returns the paths at which a version is known, or was meant, to have been.
func (i *Info) places() (paths []format.Path) {
	for _, o := range []origin{i.uploadedFor, i.origin} {
		if o.tag != (format.Tag{}) {
			paths = append(paths, append(slices.Clip(o.dir), o.tag))
		}
	}
	return paths
}

// mayBeScratch goes by the rules if no entry has told.
func (i *Info) mayBeScratch(p *state.Policy) bool {
	if i.Scratch || !i.isOwnWrite {
		return i.Scratch
	}
	places := i.places()
	return slices.ContainsFunc(p.Rules, func(r format.Rule) bool {
		isUnder := func(path format.Path) bool { return path.Within(r.Path) }
		return r.Scratch && (len(places) == 0 || slices.ContainsFunc(places, isUnder))
	})
}

// afterDenial follows every node's denial of a block that is not purged. It returns the block if that has come back.
func (f *File) afterDenial(ctx context.Context, h format.Hash, denial error) ([]byte, error) {
	policy := f.client.device.KnownPolicy()
	if f.info.mayBeScratch(policy) {
		return f.demandOr(ctx, h, errScratch, 0)
	}
	mayBeUnsaved := f.info.isOwnWrite && f.info.Version == 0
	// The horizon's proof needs old history, which may be lost too. So it is asked for only if it matters.
	if policy.IsSnapshot(f.info.Epoch) && !mayBeUnsaved {
		return nil, fmt.Errorf("%w: %w", ErrTampering, denial)
	}
	if isPresent, _ := f.isWhereSeen(ctx, 0); isPresent {
		if block, err := f.demandIfIn(ctx, h, 0); block != nil || err != nil {
			return block, err
		}
	}
	proved, err := f.client.device.Horizon(ctx)
	if err != nil {
		return nil, err
	}
	policy = f.client.device.KnownPolicy()
	switch horizon := proved.Size(); {
	case f.client.isPurged(h), f.client.isPurged(f.info.ref.Root):
		return nil, ErrPurged
	case verify.CheckExpired(f.info.Epoch, horizon, policy) == nil:
		excuse := fmt.Errorf("%w: this version was looked up before epoch %d, and now: %w", ErrExpired, horizon, denial)
		return f.demandOr(ctx, h, excuse, 0, firstKeptAfter(f.info.Epoch, horizon, policy))
	case mayBeUnsaved:
		return f.demandOr(ctx, h, fmt.Errorf("nothing shows that this version was ever saved, and now: %w", denial), 0)
	}
	return nil, fmt.Errorf("%w: %w", ErrTampering, denial)
}

// demandOr fails with an excuse, unless one of some states has the version. Size 0 is the present.
func (f *File) demandOr(ctx context.Context, h format.Hash, excuse error, states ...uint64) ([]byte, error) {
	for _, size := range states {
		if block, err := f.demandIfIn(ctx, h, size); block != nil || err != nil {
			return block, err
		}
	}
	return nil, excuse
}

// demandIfIn asks for a block again if a state has the version, since it may have been freed and written anew. Otherwise
// it returns nil. A denial is tampering only if the state has the version afterwards too: it may have been replaced or expired meanwhile.
func (f *File) demandIfIn(ctx context.Context, h format.Hash, size uint64) ([]byte, error) {
	if isKept, err := f.isIn(ctx, size); !isKept {
		return nil, err
	}
	block, denial := f.client.getBlock(ctx, h, 0, nil)
	if !errors.Is(denial, blockrpc.ErrMissing) {
		return block, denial
	}
	switch isKept, err := f.isIn(ctx, size); {
	case !isKept:
		return nil, err
	case f.client.isPurged(h), f.client.isPurged(f.info.ref.Root):
		return nil, ErrPurged
	}
	return nil, fmt.Errorf("%w: %w", ErrTampering, denial)
}

func firstKeptAfter(size, horizon uint64, p *state.Policy) uint64 {
	first := horizon
	for _, snapshot := range p.Snapshots {
		if snapshot.Size > size {
			first = min(first, snapshot.Size)
		}
	}
	return first
}

// isIn reports whether a state has the version where it was seen or, in the present, where a node says that its file has gone.
func (f *File) isIn(ctx context.Context, size uint64) (bool, error) {
	if isThere, err := f.isWhereSeen(ctx, size); isThere || err != nil {
		return isThere, err
	}
	paths := f.info.places()
	if size > 0 || len(paths) == 0 || f.info.ID == 0 {
		return false, nil
	}
	question := wire.Find{ID: format.Stamp(f.info.ID), Path: paths[0], At: f.info.Epoch, Linked: f.info.IsLinked()}
	claim, err := f.client.device.Find(ctx, question)
	if err != nil || len(claim.Path) == 0 || claim.RemovedBy != 0 {
		return false, unlessUnknowable(err)
	}
	return f.isAt(ctx, size, claim.Path)
}

func (f *File) isWhereSeen(ctx context.Context, size uint64) (bool, error) {
	for _, path := range f.info.places() {
		if isThere, err := f.isAt(ctx, size, path); isThere || err != nil {
			return isThere, err
		}
	}
	return false, nil
}

func (f *File) isAt(ctx context.Context, size uint64, path format.Path) (bool, error) {
	reading, err := f.client.device.Read(ctx, device.ReadRequest{At: size, Queries: []format.Query{{Kind: format.Stat, Path: path}}})
	if err != nil {
		return false, unlessUnknowable(err)
	}
	found := &reading.Found[0]
	isKept := size == 0 || !found.Entry.Content.Scratch
	return found.Status == format.OK && found.Entry.Content.Root == f.info.ref.Root && isKept, nil
}

func unlessUnknowable(err error) error {
	if fault.IsUnknowable(err) || errors.Is(err, device.ErrOutsideToken) {
		return nil
	}
	return err
}
