package bucket_test

import (
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/memorys3"
	"forkguard.dev/forkguard/internal/lab/seeded"
	"forkguard.dev/forkguard/internal/lab/skip"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
	"forkguard.dev/forkguard/internal/server/blocks/bucket"
)

// keepAll is a sweep for which every block is live.
func keepAll(b *bucket.Bucket) bucket.Sweep {
	sweep := sweepAll(b, localTrash{})
	sweep.Live = func(format.Hash) bool { return true }
	return sweep
}

func (s *site) wantBlock(h format.Hash) {
	s.t.Helper()
	if _, err := s.Get(s.t.Context(), h); err != nil {
		s.t.Fatal("a live block is lost:", err)
	}
}

func TestADeleteThatAGatewayRepeatsRemovesNoLiveBlock(t *testing.T) {
	t.Parallel()
	for _, isOlderThanVersioning := range []bool{false, true} {
		onEachStore(t, func(t *testing.T, s *site) {
			ctx := t.Context()
			h, block := someBlock(10)
			if isOlderThanVersioning {
				must(t, s.Put(ctx, h, block, 0))
			}
			s.setVersioning(memorys3.Enabled)
			if !isOlderThanVersioning {
				must(t, s.Put(ctx, h, block, 0))
			}
			must(t, sweepAll(s.Bucket, nil).Run(ctx, h[0]))
			s.wantVersions("", 1) // the notice of cleared marks

			must(t, s.Put(ctx, h, block, 0))
			s.replayDeletes()
			s.wantBlock(h)
			must(t, keepAll(s.Bucket).Run(ctx, h[0]))
			s.replayDeletes()
			s.wantBlock(h)
			s.wantVersions("", 2)
		})
	}
}

func TestARepeatedDeleteRemovesNoBlockThatWasClaimedDuringTheSweep(t *testing.T) {
	t.Parallel()
	onEachStore(t, func(t *testing.T, s *site) {
		s.setVersioning(memorys3.Enabled)
		ctx := t.Context()
		h, block := someBlock(10)
		must(t, s.Put(ctx, h, block, 0))
		sweep := sweepAll(s.Bucket, nil)
		sweep.Live = func(format.Hash) bool {
			if held, err := s.Claim(ctx, h); !held {
				t.Fatal("the block is gone too early:", err)
			}
			return false
		}
		must(t, sweep.Run(ctx, h[0]))
		s.replayDeletes()
		s.wantBlock(h)
		s.wantVersions("trash/", 0)
	})
}

// A gateway gives up on a delete, which the store carries out after another sweep has emptied the trash.
func TestALateDeleteRemovesNoLiveBlock(t *testing.T) {
	skip.Slow(t)
	t.Parallel()
	for _, status := range []int{http.StatusGatewayTimeout, http.StatusServiceUnavailable, -1} {
		t.Run(fmt.Sprint(status), func(t *testing.T) {
			t.Parallel()
			onEachStore(t, func(t *testing.T, s *site) {
				ctx := t.Context()
				h, block := someBlock(10)
				must(t, s.Put(ctx, h, block, 0))
				s.setVersioning(memorys3.Enabled)
				var isDown atomic.Bool
				s.setWithhold(func(r *http.Request) int {
					if isDown.CompareAndSwap(false, deletesBlock(r)); isDown.Load() {
						return status
					}
					return 0
				})
				if sweepAll(s.Bucket, nil).Run(ctx, h[0]) == nil {
					t.Fatal("the sweep has succeeded")
				}
				s.setWithhold(nil)
				if held, err := s.Claim(ctx, h); !held {
					t.Fatal("the block is gone too early:", err)
				}
				must(t, keepAll(s.Bucket).Run(ctx, h[0]))
				s.wantVersions("trash/", 0)
				s.replayDeletes()
				s.wantBlock(h)
				s.wantVersions("blocks/", 1)
			})
		})
	}
}

// A full bucket has no room for a copy in the trash, or for any other record of a delete.
func TestADeleteFromAFullBucketRemovesNoLiveBlock(t *testing.T) {
	t.Parallel()
	for _, status := range []int{0, http.StatusGatewayTimeout, -1} {
		onEachStore(t, func(t *testing.T, s *site) {
			s.setVersioning(memorys3.Enabled)
			ctx, trash := t.Context(), localTrash{}
			h, block := someBlock(10)
			must(t, s.Put(ctx, h, block, 0))
			s.setWithhold(func(r *http.Request) int {
				switch {
				case r.Method == http.MethodPut:
					return http.StatusInsufficientStorage
				case deletesBlock(r):
					return status
				}
				return 0
			})
			if err := sweepAll(s.Bucket, trash).Run(ctx, h[0]); (err == nil) != (status == 0) || trash.Has(h) == (err == nil) {
				t.Fatalf("with status %d the sweep gives %v, and leaves %d blocks in the node's trash", status, err, len(trash))
			}
			s.setWithhold(nil)
			must(t, s.Put(ctx, h, block, 0))
			s.replayDeletes()
			s.wantBlock(h)
		})
	}
}

// Three nodes sweep one part at once, while a block is saved again. Any delete may be held back, and all are repeated at random.
func TestSweepsAndLateDeletesSpareABlockInUse(t *testing.T) {
	t.Parallel()
	choices := seeded.Rand(t)
	onEachStore(t, func(t *testing.T, s *site) {
		s.setVersioning(memorys3.Enabled)
		ctx := t.Context()
		s.setWithhold(func(r *http.Request) int {
			time.Sleep(time.Duration(choices.Int64N(int64(time.Millisecond))))
			if r.Method == http.MethodDelete && choices.IntN(5) == 0 {
				return http.StatusConflict // which no client repeats
			}
			return 0
		})
		for range 30 {
			h, block := someBlock(10)
			must(t, s.Put(ctx, h, block, 0))
			sweep := sweepAll(s.Bucket, nil)
			sweep.Live = func(other format.Hash) bool { return other != h }
			var sweeping sync.WaitGroup
			for range 3 {
				sweeping.Go(func() {
					sweep.Run(ctx, h[0])
					sweep.Run(ctx, h[0])
				})
			}
			time.Sleep(time.Duration(choices.Int64N(int64(30 * time.Millisecond))))
			held, err := s.Claim(ctx, h)
			if err == nil && !held {
				err = s.Put(ctx, h, block, 0)
			}
			sweeping.Wait()
			must(t, err)
			s.replayDeletes()
			s.wantBlock(h)
			s.mu.Lock()
			s.deletes = nil
			s.mu.Unlock()
		}
	})
}

func TestOnlyABucketWithVersioningMayBeSwept(t *testing.T) {
	t.Parallel()
	onEachStore(t, func(t *testing.T, s *site) {
		for _, setting := range []memorys3.Versioning{memorys3.Never, memorys3.Enabled, memorys3.Suspended, memorys3.Enabled} {
			if setting != memorys3.Never {
				s.setVersioning(setting)
			}
			var want error
			if setting != memorys3.Enabled {
				want = bucket.ErrUnversioned
			}
			for _, status := range []int{0, http.StatusInsufficientStorage} {
				s.setWithhold(func(r *http.Request) int {
					if r.Method == http.MethodPut {
						return status
					}
					return 0
				})
				if skew, err := s.Examine(t.Context(), 0); !errors.Is(err, want) || skew.Abs() > time.Minute {
					t.Errorf("with versioning %q, and status %d for a write: %v, %v", setting, status, skew, err)
				}
			}
		}
		must(t, s.Tidy(t.Context()))
		s.wantVersions("", 0)
	})
}

// What is put back then has the null version, as had what was deleted.
func TestASweepKeepsItsTrashIfVersioningIsSuspendedMeanwhile(t *testing.T) {
	t.Parallel()
	onEachStore(t, func(t *testing.T, s *site) {
		ctx := t.Context()
		h, block := someBlock(10)
		must(t, s.Put(ctx, h, block, 0))
		s.setVersioning(memorys3.Enabled)
		sweep := sweepAll(s.Bucket, nil)
		sweep.Live = func(format.Hash) bool {
			s.setVersioning(memorys3.Suspended)
			must(t, s.Put(ctx, h, block, 0))
			return false
		}
		if err := sweep.Run(ctx, h[0]); !errors.Is(err, bucket.ErrUnversioned) {
			t.Error("the sweep gives", err)
		}
		s.replayDeletes()
		s.wantBlock(h)
	})
}

func TestAPurgeErasesEveryVersion(t *testing.T) {
	t.Parallel()
	for _, settings := range [][]memorys3.Versioning{{}, {memorys3.Enabled}, {memorys3.Enabled, memorys3.Suspended}} {
		onEachStore(t, func(t *testing.T, s *site) {
			h, block := someBlock(10)
			home, trash := "blocks/"+h.String(), "trash/"+h.String()+"/0-A"
			s.write(home, block)
			s.write(trash, block)
			for _, setting := range settings {
				s.setVersioning(setting)
				s.write(home, block)
				s.deletePlainly(home)
				s.write(home, block)
				s.deletePlainly(trash)
			}
			must(t, s.Erase(t.Context(), h))
			s.wantVersions("", 0)
			if _, err := s.Get(t.Context(), h); !errors.Is(err, blockrpc.ErrMissing) {
				t.Error(err)
			}
		})
	}
}
