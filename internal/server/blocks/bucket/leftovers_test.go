package bucket_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/memorys3"
	"forkguard.dev/forkguard/internal/server/blocks/bucket"
)

func passAll(http.ResponseWriter, *http.Request) bool { return false }

// Earlier releases named no version in a delete, so in a bucket with versioning they only hid things.
func TestWhatPlainDeletesHaveHiddenIsFreed(t *testing.T) {
	t.Parallel()
	onEachStore(t, func(t *testing.T, s *site) {
		h, block := someBlock(10)
		s.write("deleted/"+h.String(), nil)
		s.setVersioning(memorys3.Enabled)
		for _, key := range []string{"blocks/" + h.String(), "trash/" + h.String() + "/0-A", fmt.Sprint("used/", h, "/", time.Now().UnixNano()), "history/x", "probe/x", "clock/0/now"} {
			for range 2 {
				s.write(key, block)
				s.deletePlainly(key)
			}
		}
		must(t, sweepAll(s.Bucket, nil).Run(t.Context(), h[0]))
		must(t, s.Tidy(t.Context()))
		s.wantVersions("", 0)
	})
}

func TestALiveBlockThatAPlainDeleteHasHiddenComesBack(t *testing.T) {
	t.Parallel()
	onEachStore(t, func(t *testing.T, s *site) {
		h, block := someBlock(10)
		s.write("blocks/"+h.String(), block)
		s.setVersioning(memorys3.Enabled)
		s.write("blocks/"+h.String(), block)
		s.write("blocks/"+h.String(), nil)
		s.deletePlainly("blocks/" + h.String())
		must(t, keepAll(s.Bucket).Run(t.Context(), h[0]))
		s.wantBlock(h)
		s.wantVersions("", 1)
	})
}

func TestPlainDeletesUnderSuspendedVersioningHideNoBlockAndKeepNoGarbage(t *testing.T) {
	t.Parallel()
	onEachStore(t, func(t *testing.T, s *site) {
		savedAgain, block := someBlock(10)
		garbage := savedAgain
		garbage[1]++
		for _, h := range []format.Hash{savedAgain, garbage} {
			s.setVersioning(memorys3.Enabled)
			s.write("blocks/"+h.String(), block)
			s.setVersioning(memorys3.Suspended)
			s.deletePlainly("blocks/" + h.String())
		}
		s.setVersioning(memorys3.Enabled)
		s.write("blocks/"+savedAgain.String(), block)
		sweep := sweepAll(s.Bucket, nil)
		sweep.Live = func(h format.Hash) bool { return h == savedAgain }
		must(t, sweep.Run(t.Context(), garbage[0]))
		s.replayDeletes()
		s.wantBlock(savedAgain)
		s.wantVersions("", 1)
	})
}

func TestAnEarlierReleasesTrashStaysWhileItsDeleteMayBeUnderWay(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"7-A", "spare-A"} {
		for age, want := range map[time.Duration]int{23 * time.Hour: 1, 25 * time.Hour: 0} {
			store, b := behind(t, passAll)
			h, block := someBlock(10)
			store.Write(fmt.Sprint("trash/", h, "/", name), block, age)
			must(t, keepAll(b).Run(t.Context(), h[0]))
			if len(store.Versions("blocks/")) != 1 || len(store.Versions("trash/")) != want {
				t.Errorf("after %v the bucket has %q", age, store.Versions(""))
			}
		}
	}
}

// A node records its head every ten seconds, whether or not anything ever sweeps.
func TestRecordsAndProbesLeaveNoVersions(t *testing.T) {
	t.Parallel()
	onEachStore(t, func(t *testing.T, s *site) {
		s.setVersioning(memorys3.Enabled)
		ctx, record := t.Context(), bucket.Record{Cluster: 1}
		must(t, s.AddRecord(ctx, record))
		must(t, s.AddRecord(ctx, record))
		must(t, s.WithProbe(ctx, func(format.Hash) {}))
		s.wantVersions("", 1)
		s.write(s.RecordKey(record), nil) // by a node that had looked at the same moment
		must(t, s.RemoveRecord(ctx, record))
		s.wantVersions("", 0)
	})
}

func TestRemovingDuplicatesLeavesOneVersion(t *testing.T) {
	t.Parallel()
	onEachStore(t, func(t *testing.T, s *site) {
		h, block := someBlock(10)
		for _, setting := range []memorys3.Versioning{memorys3.Never, memorys3.Enabled} {
			if setting != memorys3.Never {
				s.setVersioning(setting)
			}
			for range 3 {
				must(t, s.Put(t.Context(), h, block, 0))
				must(t, s.RemoveDuplicates(t.Context(), h))
				s.replayDeletes()
				s.wantBlock(h)
				s.wantVersions("blocks/", 1)
			}
		}
	})
}

func TestASweepReadsEveryPageOfVersions(t *testing.T) {
	t.Parallel()
	onEachStore(t, func(t *testing.T, s *site) {
		s.setVersioning(memorys3.Enabled)
		const blocks, versions = 160, 7
		var writing errgroup.Group
		writing.SetLimit(4)
		for i := range blocks {
			writing.Go(func() error {
				for range versions {
					s.write("blocks/"+format.Hash{1: byte(i)}.String(), []byte("x"))
				}
				return nil
			})
		}
		writing.Wait()
		sweep, seen := keepAll(s.Bucket), 0
		sweep.Live = func(format.Hash) bool { seen++; return true }
		must(t, sweep.Run(t.Context(), 0))
		if s.wantVersions("", blocks); seen != blocks {
			t.Errorf("%d blocks were seen", seen)
		}
	})
}
