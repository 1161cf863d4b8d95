package buildcache_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/buildcache"
	"forkguard.dev/forkguard/internal/lab/bench"
	"forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/skip"
)

const indexedEntries = 1000

// readAllFromAfar fills the cache with empty entries, and has Carol read each once.
func (c cache) readAllFromAfar(stale time.Duration) *buildcache.Store {
	store, _ := c.readAllAsCarol(stale)
	return store
}

func (c cache) readAllAsCarol(stale time.Duration) (*buildcache.Store, *client.Client) {
	ctx := c.Context()
	var entries []client.Change
	for i := range indexedEntries {
		entries = append(entries, client.Write(fmt.Sprint("/cache/cache-entries/", i), nil, client.Attr{}))
	}
	fixture.Must(c.Client("bob").Apply(ctx, entries...))
	options := client.Options{Home: c.Home("carol"), NoLeases: stale > 0, Dial: bench.Delayed(10 * time.Millisecond)}
	carol := fixture.Must(client.Open(ctx, options))
	store := buildcache.Open(ctx, carol, "/cache", buildcache.Options{Patience: time.Minute, Warn: func(error) {}, Stale: stale})
	c.Cleanup(func() { c.ok(errors.Join(store.Close(), carol.Close(context.Background()))) })
	for i := range indexedEntries - 1 {
		c.ok(store.Get(ctx, fmt.Sprint(i), discard))
	}
	return store, carol
}

func TestAnOldListingShowsItsOwnDevicesRemovals(t *testing.T) {
	c := newCache(t, 1, 1<<30)
	c.ok(c.Client("alice").SetRule(t.Context(), client.Rule{Path: "/cache", Readers: []string{client.Everyone}, Writers: []string{"bob", "carol"}, Scratch: true}))
	store, carol := c.readAllAsCarol(buildcache.MaxStale)
	for _, removal := range []struct{ path, key string }{{"/cache/cache-entries/1", "1"}, {"/cache/cache-entries", "2"}} {
		c.ok(carol.ApplyInParts(t.Context(), client.RemoveAll(removal.path)))
		if err := store.Get(t.Context(), removal.key, discard); !errors.Is(err, client.ErrNotExist) {
			t.Errorf("after the removal of %s, an entry gave %v", removal.path, err)
		}
	}
}

func TestAnOldListingGivesNothingToAFormerReader(t *testing.T) {
	c := newCache(t, 1, 1<<30)
	store := c.readAllFromAfar(buildcache.MaxStale)
	c.ok(c.Client("alice").SetRule(t.Context(), client.Rule{Path: "/cache", Readers: []string{"bob"}, Writers: []string{"bob"}, Scratch: true}))
	if err := store.Get(t.Context(), "1", discard); !errors.Is(err, client.ErrPermission) {
		t.Errorf("an entry gave %v", err)
	}
}

func TestAListingGivesHitsButNoMisses(t *testing.T) {
	c := newCache(t, 1, 1<<30)
	c.ok(c.Client("alice").SetRule(t.Context(), client.Rule{Path: "/cache", Readers: []string{client.Everyone}, Writers: []string{"bob", "carol"}, Scratch: true}))
	store := c.readAllFromAfar(buildcache.MaxStale)
	fixture.Must(c.Client("bob").WriteFile(t.Context(), "/cache/cache-entries/later", nil))
	c.ok(store.Get(t.Context(), "later", discard))
	bob := c.serve("bob", time.Minute).URL
	c.expect(200, "DELETE", bob+"/998", "", nil)
	c.ok(store.Get(t.Context(), "998", discard))

	// Its own changes show at once.
	c.ok(store.Delete(t.Context(), "997"))
	if err := store.Get(t.Context(), "997", discard); !errors.Is(err, client.ErrNotExist) {
		t.Errorf("an entry that it deleted gave %v", err)
	}

	// One that it has never asked for is a hit too, with no lookup.
	c.expect(200, "DELETE", fmt.Sprint(bob, "/", indexedEntries-1), "", nil)
	c.ok(store.Get(t.Context(), fmt.Sprint(indexedEntries-1), discard))
}

func TestHitsOverHTTPStayFreshOnceListed(t *testing.T) {
	skip.Slow(t)
	c := newCache(t, 1, 1<<30)
	store := c.readAllFromAfar(0)
	bob := c.serve("bob", time.Minute).URL
	c.expect(200, "PUT", bob+"/0", "", []byte("new"))
	c.expect(200, "DELETE", bob+"/1", "", nil)

	var got strings.Builder
	c.ok(store.Get(t.Context(), "0", func(buildcache.Entry) io.Writer { return &got }))
	if got.String() != "new" {
		t.Errorf("a replaced entry gave %q", &got)
	}
	if err := store.Get(t.Context(), "1", discard); !errors.Is(err, client.ErrNotExist) {
		t.Errorf("a deleted entry gave %v", err)
	}
}

func TestHitsNeedNoLookupWhileOthersAddEntries(t *testing.T) {
	skip.Slow(t)
	c := newCache(t, 1, 1<<30)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	carol := fixture.Must(client.Open(ctx, client.Options{Home: c.Home("carol"), Dial: bench.Delayed(10 * time.Millisecond)}))
	reader := buildcache.Open(ctx, carol, "/cache", buildcache.Options{Patience: time.Minute, Warn: func(error) {}})
	writer := c.open("bob", time.Minute)
	defer func() { c.ok(errors.Join(reader.Close(), writer.Close(), carol.Close(context.Background()))) }()
	added := 0
	add := func() (key string) {
		added++
		c.ok(writer.Put(ctx, fmt.Sprint(added), strings.NewReader("")))
		return fmt.Sprint(added)
	}
	// awaitLeased reads an entry after each new one, until the servers have had no part in ten hits in a row.
	awaitLeased := func(key string) {
		for inARow := 0; inARow < 10; inARow++ {
			add()
			before := carol.Status().LeasedReads
			c.ok(reader.Get(ctx, key, discard))
			if carol.Status().LeasedReads == before {
				inARow = -1
			}
		}
	}

	awaitLeased(add())
	newer := add()
	awaitLeased(newer) // by the next lease

	c.ok(writer.Delete(ctx, newer))
	if err := reader.Get(ctx, newer, discard); !errors.Is(err, client.ErrNotExist) {
		t.Errorf("a deleted entry gave %v", err)
	}
}
