package state_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/core/state"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/seeded"
	"forkguard.dev/forkguard/internal/lab/skip"
)

// An amount is a usage or a limit.
type amount struct{ Bytes, Files uint64 }

func (a amount) usage() format.Usage {
	return format.Usage{Bytes: format.AmountOf(a.Bytes), Files: format.AmountOf(a.Files)}
}

func dirQuota(dir string, limit amount) format.Quota {
	return format.Quota{Since: 1, Path: fx.Path(dir), MaxBytes: limit.Bytes, MaxFiles: limit.Files}
}

func userQuota(user format.UserID, limit amount) format.Quota {
	return format.Quota{Since: 1, OfUser: true, User: user, MaxBytes: limit.Bytes, MaxFiles: limit.Files}
}

var quotaTeam = fx.NewPresentTeam(0, 1, 2)

func newQuotaWorld(t failer) *world {
	return &world{&state.State{Policy: quotaTeam.Policy}, t, state.Genesis(quotaTeam.Policy)}
}

func (w *world) amendSpace(by format.DeviceID, e format.Edits) order {
	return order{Structure: format.Structure{Device: by, Op: format.OpAmend, Amendment: quotaTeam.Amendment(w.Policy, by, e)}}
}

func (w *world) addQuotas(quotas ...format.Quota) {
	w.t.Helper()
	for i := range quotas {
		quotas[i].ID = format.QuotaID(len(w.Policy.Quotas) + i)
		quotas[i].Base = new(w.recount(&quotas[i]).usage())
	}
	w.expect(format.OK, w.amendSpace(0, format.Edits{Quotas: quotas}))
}

// recount adds up what a quota counts, from the tree alone.
func (w *world) recount(q *format.Quota) (sum amount) {
	sizes := map[format.Stamp]uint64{}
	var walk merkle.Walk
	var visit func(dir *merkle.Node, path format.Path)
	visit = func(dir *merkle.Node, path format.Path) {
		walk.Range(dir, nil, func(leaf *merkle.Node, value []byte) bool {
			var e format.Entry
			codec.Decode(value, &e)
			if path.Within(q.Path) && (!q.OfUser || w.Policy.Devices[e.Creator()].User == q.User) {
				sum.Files++
				sizes[e.ID] = e.Content.Size
			}
			visit(leaf.Children(), append(path[:len(path):len(path)], leaf.Tag()))
			return true
		})
	}
	visit(w.Files, nil)
	for _, size := range sizes {
		sum.Bytes += size
	}
	return sum
}

func (w *world) used(id format.QuotaID) format.Usage {
	return w.Policy.Quotas[id].Base.Plus(w.look(format.Query{Kind: format.Usages, Quotas: []format.QuotaID{id}}).Usages[0])
}

func (w *world) checkCounters() {
	w.t.Helper()
	for _, q := range w.Policy.Quotas {
		if got, want := w.used(q.ID), w.recount(&q); got != want.usage() {
			w.t.Fatalf("quota %d has counted %+v, and the tree holds %+v", q.ID, got, want)
		}
	}
}

func randomQuotaChange(r *rand.Rand) format.Change {
	actions := []format.Action{
		format.WriteFile, format.WriteFile, format.WriteSymlink, format.MakeDir, format.MakeDir, format.SetAttr,
		format.Remove, format.RemoveTree, format.HardLink, format.HardLink, format.Rename, format.Rename, format.Rename,
	}
	place := func() format.Path {
		return fx.Path([]string{"", "q/", "q/inner/"}[r.IntN(3)] + fx.Paths[r.IntN(1+r.IntN(len(fx.Paths)))])
	}
	c := format.Change{Action: actions[r.IntN(len(actions))], Path: place()}
	if c.Action.HasTo() {
		c.To = place()
	}
	if c.Action == format.WriteFile {
		c.Content.Size = r.Uint64N(1000)
	}
	return c
}

func TestCountersAgreeWithTheTreeAndStayWithinTheirLimits(t *testing.T) {
	skip.Slow(t)
	outcomes := map[format.Status]int{}
	for seed := range seeded.Seeds(t, 12) {
		r := rand.New(rand.NewPCG(seed, 0))
		w := newQuotaWorld(t)
		w.expect(format.OK, w.update(1, mkdir("q"), mkdir("q/inner"), fx.Write("q/a", 10)))
		limit := amount{Bytes: 1200, Files: 6}
		w.addQuotas(userQuota(1, limit), userQuota(2, amount{}), dirQuota("q", amount{Files: 7}), dirQuota("q/inner", amount{}), dirQuota("/", amount{}))
		for range 600 {
			changes := []format.Change{randomQuotaChange(r)}
			if r.IntN(4) == 0 {
				changes = append(changes, randomQuotaChange(r))
			}
			outcomes[w.epoch(w.update(format.DeviceID(r.IntN(3)), changes...))[0].Status]++
			w.checkCounters()
			user := w.recount(&w.Policy.Quotas[0])
			if user.Files > limit.Files || user.Bytes > limit.Bytes || w.recount(&w.Policy.Quotas[2]).Files > 7 {
				t.Fatalf("seed %d: a limit was passed", seed)
			}
		}
	}
	if outcomes[format.OK] < 800 || outcomes[format.OverQuota] < 40 {
		t.Fatalf("too few updates were applied or refused: %v", outcomes)
	}
}

func TestARefusalNamesAChangeThatAddedToTheQuota(t *testing.T) {
	w := newQuotaWorld(t)
	w.expect(format.OK, w.update(1, mkdir("q")))
	w.addQuotas(dirQuota("q", amount{Bytes: 100}))
	got := w.epoch(w.update(1, fx.Write("a", 500), fx.Write("q/big", 101), mkdir("q/empty"), fx.Write("b", 500)))[0]
	if want := (format.Result{Status: format.OverQuota, Change: 1}); got != want {
		t.Fatalf("got %+v, want %+v", got, want)
	}
	w.expect(format.OK, w.update(1, fx.Write("q/big", 100)))
	w.expect(format.OK, w.update(1, fx.Write("q/new", 100), fx.Move("q/new", "q/big")))
	w.expect(format.OverQuota, w.update(1, fx.Write("q/huge", math.MaxUint64)))
}

func TestWhoeverIsOverALimitCanStillMakeRoom(t *testing.T) {
	w := newQuotaWorld(t)
	w.expect(format.OK, w.update(1, mkdir("q"), fx.Write("q/a", 900), fx.Write("q/b", 900), fx.HardLink("q/b", "link")))
	w.addQuotas(dirQuota("q", amount{Bytes: 100, Files: 1}), userQuota(1, amount{Bytes: 100, Files: 1}))
	w.expect(format.OverQuota, w.update(1, fx.Write("q/a", 901)))
	w.expect(format.OK, w.update(1, fx.Write("q/a", 800)))
	w.expect(format.OK, w.update(1, fx.Move("q/a", "q/c")))
	w.expect(format.OK, w.update(1, fx.Do(format.Remove, "link")))
	w.expect(format.OK, w.update(1, fx.Move("q/c", "out")))
	w.expect(format.OverQuota, w.update(1, fx.Move("out", "q/c")))
	w.checkCounters()
}

func TestADirectoryWithAQuotaStaysInPlace(t *testing.T) {
	w := newQuotaWorld(t)
	w.expect(format.NotFound, w.amendSpace(0, format.Edits{Quotas: []format.Quota{dirQuota("a/q", amount{})}}))
	w.expect(format.OK, w.update(1, mkdir("a"), mkdir("a/q")))
	w.addQuotas(dirQuota("a/q", amount{}))
	w.expect(format.Pinned, w.update(1, fx.Move("a", "b")))
	w.expect(format.Pinned, w.update(1, fx.Do(format.RemoveTree, "a")))
	w.expect(format.Invalid, w.amendSpace(0, format.Edits{Quotas: []format.Quota{{ID: 1, Since: 1, Path: fx.Path("a/q")}}}))
	w.expect(format.OK, w.amendSpace(0, format.Edits{Quotas: []format.Quota{{ID: 0}}}))
	w.expect(format.OK, w.update(1, fx.Move("a", "b")))
}

func TestCountingATreeIsMetered(t *testing.T) {
	w := newQuotaWorld(t)
	w.expect(format.OK, w.update(1, mkdir("q"), mkdir("q/tree"), mkdir("q/beside")))
	for batch := range 3 {
		var changes []format.Change
		for i := range 800 {
			c := fx.Write(fmt.Sprintf("q/tree/%d-%d", batch, i), 1)
			c.Attr.Xattrs = make([]byte, 8000)
			changes = append(changes, c)
		}
		w.expect(format.OK, w.update(1, changes...))
	}
	w.addQuotas(dirQuota("q", amount{}))
	w.expect(format.CrossZone, w.update(1, fx.Move("q/tree", "tree")))
	w.expect(format.OK, w.update(1, fx.Move("q/tree", "q/beside/tree")))
	w.expect(format.TooLarge, w.update(1, fx.Do(format.RemoveTree, "q/beside")))
	w.checkCounters()
}

func TestNoSizesMakeACountWrapAround(t *testing.T) {
	w := newQuotaWorld(t)
	w.addQuotas(userQuota(1, amount{Files: 100}))
	w.expect(format.OK, w.update(1, fx.Write("a", 1<<63), fx.Write("b", 1<<63), fx.Write("c", 7)))
	limited := w.Policy.Quotas[0]
	limited.MaxBytes = 1000
	w.expect(format.OK, w.amendSpace(0, format.Edits{Quotas: []format.Quota{limited}}))
	w.expect(format.OverQuota, w.update(1, fx.Write("d", 1)))
	if got := w.used(0).Bytes.Clamped(); got != math.MaxInt64 {
		t.Fatalf("%d bytes are shown", got)
	}
	w.expect(format.OK, w.update(1, fx.Do(format.Remove, "a"), fx.Do(format.Remove, "b")))
	w.expect(format.OverQuota, w.update(1, fx.Write("a", math.MaxUint64), fx.Write("b", 2)))
	w.checkCounters()
}

func TestAFileThatLosesANameOutOfReachOfItsOthersCountsWhereThoseAre(t *testing.T) {
	skip.Slow(t)
	w, deep := buriedWorld(t)
	w.expect(format.OK, w.update(1, fx.Move("p/own", "own")))
	deep = strings.TrimPrefix(deep, "p/")
	w.Policy = quotaTeam.Policy
	w.addQuotas(userQuota(2, amount{}), dirQuota("/", amount{}), dirQuota("p", amount{}))
	for _, c := range []format.Change{fx.Do(format.Remove, "p/f"), fx.Move(deep, "links"), fx.Write("links/1", 3), fx.Do(format.RemoveTree, "links")} {
		w.expect(format.OK, w.update(2, c))
		w.checkCounters()
	}
}

func TestASaveThatNoQuotaCountsCostsNoMore(t *testing.T) {
	measure := func(quotas ...format.Quota) (cost, witness int) {
		w := newQuotaWorld(t)
		w.expect(format.OK, w.update(1, mkdir("d"), mkdir("d/q"), mkdir("d/tree"), fx.Write("d/tree/f", 1)))
		w.addQuotas(quotas...)
		var walk merkle.Walk
		walk.Record()
		e := w.Begin(&walk, &w.header, noHistory)
		o := w.update(1, fx.Write("d/f", 100), fx.Move("d/tree", "tree"))
		o.Counter = 2
		o.Prev = e.Device(&walk, 1).Last
		if result := fx.Must(e.Apply(&o.Structure, o.Hash(), false)); result.Status != format.OK {
			t.Fatal(result)
		}
		return walk.Cost(), len(walk.Witness(w.Files)) + len(walk.Witness(w.Registry))
	}
	cost, witness := measure()
	if c, size := measure(dirQuota("d/q", amount{Bytes: 1})); c != cost || size != witness {
		t.Errorf("beside a quota: cost %d and witness %d, against %d and %d", c, size, cost, witness)
	}
	if _, size := measure(userQuota(2, amount{Bytes: 1})); size != witness {
		t.Errorf("beside a colleague's quota: witness %d, against %d", size, witness)
	}
}

func BenchmarkASaveUnderQuotas(b *testing.B) {
	both := []format.Quota{dirQuota("q", amount{Bytes: 1 << 30}), userQuota(1, amount{Bytes: 1 << 30})}
	for count := range len(both) + 1 {
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			w := newQuotaWorld(b)
			w.expect(format.OK, w.update(1, mkdir("q"), mkdir("q/d")))
			w.addQuotas(both[:count]...)
			w.expect(format.OK, w.update(1, fx.Write("q/d/f", 1)))
			o := w.update(1, fx.Write("q/d/f", 100))
			o.Counter = 3
			o.Prev = w.Device(new(merkle.Walk), 1).Last
			var walk merkle.Walk
			for b.Loop() {
				walk = merkle.Walk{}
				walk.Record()
				e := w.Begin(&walk, &w.header, noHistory)
				fx.Must(e.Apply(&o.Structure, format.Hash{}, false))
				e.End(state.Ending{})
			}
			b.ReportMetric(float64(len(walk.Witness(w.Files))+len(walk.Witness(w.Registry))), "witness-bytes")
		})
	}
}
