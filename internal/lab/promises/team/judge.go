//go:build linux

package main

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"strings"
	"sync"
)

var verdicts struct {
	sync.Mutex
	judged, broken map[string]int
}

func rule(name string, holds bool, r *Rec, text string, args ...any) {
	verdicts.Lock()
	defer verdicts.Unlock()
	if verdicts.judged[name]++; !holds {
		if verdicts.broken[name]++; verdicts.broken[name] <= 4 {
			b, _ := json.Marshal(r)
			fmt.Printf("BROKEN %s: %s\n   %.1500s\n", name, fmt.Sprintf(text, args...), b)
		}
	}
}

type look struct {
	*Rec
	lo, hi uint64      // it comes after the save at lo, and before that at hi
	fit    [][2]uint64 // the stretches of places in which the model agrees
	pos    uint64
}

func judge() {
	verdicts.judged, verdicts.broken = map[string]int{}, map[string]int{}
	var all, saves []*Rec
	var mu sync.Mutex
	var wg sync.WaitGroup
	for _, name := range must(filepath.Glob(filepath.Join(*dir, "record/*.json"))) {
		wg.Go(func() {
			var recs []*Rec
			s := bufio.NewScanner(must(os.Open(name)))
			for s.Buffer(nil, 64<<20); s.Scan(); {
				r := new(Rec)
				check(json.Unmarshal(s.Bytes(), r))
				recs = append(recs, r)
			}
			mu.Lock()
			all = append(all, recs...)
			mu.Unlock()
		})
	}
	wg.Wait()
	counts, doubt, perEpoch := map[string]int{}, map[int]int64{}, map[uint64]int{}
	var looks []*look
	holds := map[string][]*Rec{}
	leased, slowest := 0, int64(0)
	for _, r := range all {
		counts[r.K+" "+r.Err]++
		if r.Leased {
			leased++
		}
		if r.T1 > 0 {
			slowest = max(slowest, r.T1-r.T0)
		}
		failed := r.Err != "" && r.Err == strings.ToUpper(r.Err)
		rule("no-false-alarm", r.Err != "TAMPERING" && !strings.HasPrefix(r.Text, "ALARM") && r.K != "compare-forked", r, "")
		rule("no-failed-call", !failed && r.Err != "expired", r, "%s", r.Text)
		if r.Err == "overloaded" {
			rule("not-shed", r.K != "patient" && r.K != "submit" && !r.Under, r, "")
		}
		switch {
		case r.K == "bad":
			rule("at-once", false, r, "%s", r.Text)
		case r.Err == "MAYAPPLY":
			doubt[r.A] = min(cmp.Or(doubt[r.A], math.MaxInt64), r.T0)
		case failed, r.Err == "overloaded", r.Err == "locklost", r.Err == "expired":
		case r.K == "shared" || r.K == "exclusive":
			holds[r.P] = append(holds[r.P], r)
		case r.Chs != nil && r.Err == "":
			saves = append(saves, r)
			perEpoch[r.Place>>24]++
		case r.T1 > 0 && !strings.HasPrefix(r.K, "admin"):
			looks = append(looks, &look{Rec: r})
		}
	}
	// One order.
	byEnd := slices.SortedFunc(slices.Values(saves), func(a, b *Rec) int { return cmp.Compare(a.T1, b.T1) })
	byStart := slices.SortedFunc(slices.Values(saves), func(a, b *Rec) int { return cmp.Compare(a.T0, b.T0) })
	most, least := make([]uint64, len(saves)+1), make([]uint64, len(saves)+1)
	least[len(saves)] = math.MaxUint64
	for i := range saves {
		j := len(saves) - 1 - i
		most[i+1], least[j] = max(most[i], byEnd[i].Place), min(least[j+1], byStart[j].Place)
	}
	before := func(t int64) uint64 {
		return most[sort.Search(len(saves), func(i int) bool { return byEnd[i].T1 >= t })]
	}
	stamps, submits := map[uint64]bool{}, map[string][]*Rec{}
	for _, r := range saves {
		rule("one-order", r.Place > before(r.T0), r, "an earlier save has place %d", before(r.T0))
		rule("saved-epoch", r.Epoch > r.Place>>24, r, "")
		if r.First != 0 {
			rule("new-versions", !stamps[r.First], r, "")
			stamps[r.First] = true
		}
		submits[r.Dev] = append(submits[r.Dev], r)
	}
	for _, rs := range submits {
		subs := slices.DeleteFunc(slices.Clone(rs), func(r *Rec) bool { return r.Sub == 0 })
		slices.SortFunc(subs, func(a, b *Rec) int { return cmp.Compare(a.Sub, b.Sub) })
		slices.SortFunc(rs, func(a, b *Rec) int { return cmp.Compare(a.T0, b.T0) })
		var last *Rec
		for _, r := range rs {
			for ; len(subs) > 0 && subs[0].Sub < r.T0; subs = subs[1:] {
				if last == nil || subs[0].Place > last.Place {
					last = subs[0]
				}
			}
			if last != nil {
				rule("pipeline", r.Place >= last.Place, r, "it overtook %+v", *last)
			}
		}
	}
	for _, l := range looks {
		l.lo, l.hi = before(l.T0), least[sort.Search(len(saves), func(i int) bool { return byStart[i].T0 > l.T1 })]
	}
	slices.SortFunc(saves, func(a, b *Rec) int { return cmp.Compare(a.Place, b.Place) })
	turns := make(chan bool, 4)
	for a := range arenas {
		wg.Go(func() {
			turns <- true
			judgeArena(a, saves, looks, cmp.Or(doubt[a], math.MaxInt64))
			<-turns
		})
	}
	wg.Wait()
	looks = slices.DeleteFunc(looks, func(l *look) bool { return l.fit == nil })
	ended := slices.SortedFunc(slices.Values(looks), func(a, b *look) int { return cmp.Compare(a.T1, b.T1) })
	slices.SortFunc(looks, func(a, b *look) int { return cmp.Compare(a.T0, b.T0) })
	floor := &look{Rec: new(Rec)}
	for _, l := range looks {
		for ; len(ended) > 0 && ended[0].T1 < l.T0; ended = ended[1:] {
			if ended[0].pos > floor.pos {
				floor = ended[0]
			}
		}
		from := max(l.lo, floor.pos)
		i := slices.IndexFunc(l.fit, func(f [2]uint64) bool { return f[1] > from })
		if rule("linearizable", i >= 0, l.Rec, "it fits only %v, but an earlier read needs %d: %+v", l.fit, floor.pos, *floor.Rec); i >= 0 {
			l.pos = max(from, l.fit[i][0])
		}
	}
	for _, hs := range holds {
		slices.SortFunc(hs, func(a, b *Rec) int { return cmp.Compare(a.T0, b.T0) })
		var anyEnd, exclusiveEnd int64
		for _, h := range hs {
			rule("locks", h.T0 > exclusiveEnd && (h.K == "shared" || h.T0 > anyEnd), h, "it overlaps another")
			if anyEnd = max(anyEnd, h.T1); h.K == "exclusive" {
				exclusiveEnd = max(exclusiveEnd, h.T1)
			}
		}
	}
	sizes := slices.Sorted(maps.Values(perEpoch))
	inLarge := 0
	for _, n := range sizes {
		if n >= 12 {
			inLarge += n
		}
	}
	var line []string
	for _, k := range slices.Sorted(maps.Keys(counts)) {
		line = append(line, fmt.Sprintf("%s=%d", strings.TrimSpace(k), counts[k]))
	}
	fmt.Println(strings.Join(line, ", "))
	fmt.Printf("calls %d, saves %d (%d%% in epochs of 12 or more, at most %d), looks %d, leased %d, slowest %.1fs, arenas in doubt %d\n",
		len(all), len(saves), inLarge*100/len(saves), sizes[len(sizes)-1], len(looks), leased, float64(slowest)/1e9, len(doubt))
	verdicts.judged["(lanes)"], verdicts.judged["(leases)"] = inLarge, leased
	os.Exit(conclude())
}

// least is how much a run must judge under each rule. The names in brackets count answers that took those paths.
var least = map[string]int{
	"apply": 1000, "one-order": 1000, "pipeline": 500, "fresh": 2000, "linearizable": 2000, "at-its-epoch": 1000, "fresh-view": 10,
	"tree": 100, "locks": 10, "fencing": 10, "log": 1, "diff": 1, "find": 1, "watch": 1, "changes": 1, "(lanes)": 12, "(leases)": 10,
}

// conclude prints the verdicts. It returns 1 if a rule was broken, and 3 if one has judged too little.
func conclude() (code int) {
	for _, k := range slices.Sorted(maps.Keys(least)) {
		if verdicts.judged[k] < least[k] {
			fmt.Printf("SHORT %s: %d of %d\n", k, verdicts.judged[k], least[k])
			code = 3
		}
	}
	for _, k := range slices.Sorted(maps.Keys(verdicts.judged)) {
		fmt.Printf("%-16s judged %8d broken %d\n", k, verdicts.judged[k], verdicts.broken[k])
		if verdicts.broken[k] > 0 {
			code = 1
		}
	}
	return code
}
