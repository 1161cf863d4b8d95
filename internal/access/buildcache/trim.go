package buildcache

import (
	"context"
	"errors"
	"path"
	"slices"
	"time"

	"forkguard.dev/forkguard/client"
)

const (
	// entryOverhead is added to each entry's size, so that empty ones are bounded too.
	entryOverhead = 1 << 10
	// A trim leaves this fraction of the cache free.
	freeFraction = 10
	batchSize    = 256
)

// Usage says how full a cache is.
type Usage struct {
	Entries, Evicted int
	Size, MaxSize    int64
	// KeepsHistory means that some entries are not scratch, so evicting them frees no disk for long.
	KeepsHistory bool
}

type listedEntry struct {
	name    string
	size    int64
	used    time.Time
	version uint64
}

// Measure lists the cache in dir, and calls progress on the way.
func Measure(ctx context.Context, c *client.Client, dir string, progress func()) (Usage, error) {
	usage, _, err := list(ctx, c, path.Join(dir, entriesDir), progress)
	return usage, err
}

func list(ctx context.Context, c *client.Client, entries string, progress func()) (Usage, []listedEntry, error) {
	current, err := readSettings(ctx, c, entries)
	if err != nil {
		return Usage{}, nil, err
	}
	usage := Usage{MaxSize: current.maxSize}
	var all []listedEntry
	for info, err := range c.List(ctx, entries) {
		if err != nil {
			return usage, nil, err
		}
		progress()
		if info.IsDir() {
			continue
		}
		entry := listedEntry{info.Name, min(info.Size, current.maxSize) + entryOverhead, info.AccessTime, info.Version}
		all = append(all, entry)
		usage.Entries++
		usage.Size += entry.size
		usage.KeepsHistory = usage.KeepsHistory || info.Size > 0 && !info.Scratch
	}
	return usage, all, nil
}

// Trim evicts the least recently used entries of the cache in dir, until a tenth
// of it is free, and of the room that quotas leave it. Jobs that trim at once pick the same entries.
func Trim(ctx context.Context, c *client.Client, dir string, progress func()) (Usage, error) {
	entries := path.Join(dir, entriesDir)
	usage, all, err := list(ctx, c, entries, progress)
	if err != nil {
		return usage, err
	}
	slices.SortFunc(all, func(a, b listedEntry) int { return a.used.Compare(b.used) })
	excess, err := excessOverQuotas(ctx, c, entries, all)
	if err != nil {
		return usage, err
	}
	var changes []client.Change
	for len(all) > 0 && (usage.Size > usage.MaxSize-usage.MaxSize/freeFraction || max(excess.Bytes, excess.Files) > 0) {
		excess.Bytes -= all[0].size - entryOverhead
		excess.Files--
		changes = append(changes, client.Unlink(entries+"/"+all[0].name).IfVersion(all[0].version))
		usage.Size -= all[0].size
		usage.Entries--
		usage.Evicted++
		all = all[1:]
	}
	if len(all) > 0 {
		changes = append(changes, client.SetAttr(entries, client.Attr{AccessTime: &all[0].used}))
	}
	return usage, applyToPresent(ctx, c, changes, progress)
}

// applyToPresent makes changes in batches, and leaves out those whose entries another job has evicted, used or stored again.
func applyToPresent(ctx context.Context, c *client.Client, changes []client.Change, progress func()) error {
	size := batchSize
	for len(changes) > 0 {
		batch := changes[:min(size, len(changes))]
		_, err := c.Apply(ctx, batch...)
		refusal, _ := errors.AsType[*client.Error](err)
		switch {
		case err == nil:
			changes = changes[len(batch):]
			size = min(2*size, batchSize)
		case (errors.Is(err, client.ErrNotExist) || errors.Is(err, client.ErrConflict)) && refusal != nil:
			// The next ones are likely to be gone too, and refused updates stay in the history.
			changes[refusal.Change] = changes[0]
			changes = changes[1:]
			size = 1
		default:
			return err
		}
		progress()
	}
	return nil
}
