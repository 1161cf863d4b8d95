package buildcache

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"forkguard.dev/forkguard/client"
)

const updateTakes = 5 * time.Millisecond

var refused = client.Remove("/refused")

// slowGroups counts its updates, and the changes that they save.
func slowGroups(updates, saved *atomic.Int32) *groups {
	return &groups{apply: func(ctx context.Context, changes ...client.Change) (client.Saved, error) {
		updates.Add(1)
		select {
		case <-time.After(updateTakes):
		case <-ctx.Done():
			return client.Saved{}, client.ErrMayApply
		}
		if slices.ContainsFunc(changes, func(c client.Change) bool { return reflect.DeepEqual(c, refused) }) {
			return client.Saved{}, client.ErrOverQuota
		}
		saved.Add(int32(len(changes)))
		return client.Saved{}, nil
	}}
}

func TestEntriesThatComeAtOnceShareUpdatesAndALoneOneDoesNotWait(t *testing.T) {
	for callers, mostUpdates := range map[int]int32{1: 20, 16: 100} {
		synctest.Test(t, func(t *testing.T) {
			var updates, saved atomic.Int32
			gs, began := slowGroups(&updates, &saved), time.Now()
			var all sync.WaitGroup
			for range callers {
				all.Go(func() {
					for i := range int32(20) {
						if err := gs.save(t.Context(), client.Remove(fmt.Sprint("/", i))); err != nil || saved.Load() <= i {
							t.Errorf("it has returned before it is saved: %v", err)
						}
					}
				})
			}
			all.Wait()
			limit := 20 * (updateTakes + time.Duration(min(callers-1, 1))*groupWait)
			if updates.Load() > mostUpdates || int(saved.Load()) != 20*callers || time.Since(began) > limit {
				t.Errorf("%d callers saved %d entries in %d updates and %v", callers, saved.Load(), updates.Load(), time.Since(began))
			}
		})
	}
}

func TestAnEntrysRefusalOrImpatienceHarmsNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var updates, saved atomic.Int32
		gs := slowGroups(&updates, &saved)
		gs.onTheWay = maxGroup // so that all of these gather
		brief, cancel := context.WithTimeout(t.Context(), 2*groupWait)
		defer cancel()
		var all sync.WaitGroup
		expect := func(ctx context.Context, change client.Change, want error) {
			all.Go(func() {
				if err := gs.save(ctx, change); !errors.Is(err, want) {
					t.Errorf("got %v, want %v", err, want)
				}
			})
			synctest.Wait()
		}
		expect(brief, client.Remove("/impatient"), client.ErrMayApply)
		expect(t.Context(), refused, client.ErrOverQuota)
		expect(t.Context(), client.Remove("/other"), nil)
		if all.Wait(); saved.Load() != 1 {
			t.Errorf("%d were saved", saved.Load())
		}
	})
}
