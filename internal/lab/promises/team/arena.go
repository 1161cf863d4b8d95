//go:build linux

package main

import (
	"fmt"
	"math"
	"slices"
	"sort"
	"strings"
)

func judgeArena(a int, all []*Rec, looks []*look, doubt int64) {
	states, places, saves := []tree{{"": {kind: 'd'}}}, []uint64{0}, []*Rec{nil}
	type treeAt struct {
		h   *Ch
		sum uint64
		r   *Rec
	}
	var conditions []treeAt
	for _, r := range all {
		if r.A != a {
			continue
		}
		last := states[len(states)-1]
		next, s, at := last.update(r, func(h *Ch, t tree) bool { conditions = append(conditions, treeAt{h, t.sum(h.P), r}); return true }, nil)
		if r.T1 < doubt {
			rule("apply", s == "", r, "the model refuses change %d: %s in %v", at, s, last)
		}
		if s != "" {
			next = last
		}
		if a == 31 && r.Under {
			var old, is int
			fmt.Sscan(last[r.Chs[0].P].val, &old)
			fmt.Sscan(r.Chs[0].Val, &is)
			rule("fencing", is == old+1, r, "it follows %d", old)
		}
		states, places, saves = append(states, next), append(places, r.Place), append(saves, r)
	}
	places = append(places, math.MaxUint64)
	at := func(place uint64) int {
		return sort.Search(len(states), func(i int) bool { return places[i] > place }) - 1
	}
	sums := map[string]uint64{}
	for _, l := range looks {
		if l.A != a || l.T1 >= doubt || l.Epoch == 0 || l.Self == nil || l.Self.Kind != 'd' || l.K != "stat" && l.K != "list" && l.K != "lookup" {
			continue
		}
		sum := states[at(l.Epoch<<24-1)].sum(l.P)
		old, known := sums[l.Self.Tree]
		rule("tree", !known || old == sum, l.Rec, "one Tree stands for two contents")
		sums[l.Self.Tree] = sum
	}
	for _, c := range conditions {
		if sum, known := sums[c.h.Tree]; known {
			rule("if-tree", sum == c.sum, c.r, "")
		}
	}
	treeHolds := func(h *Ch, t tree) bool { sum, known := sums[h.Tree]; return !known || sum == t.sum(h.P) }
	for _, l := range looks {
		if l.A != a || l.T1 >= doubt {
			continue
		}
		switch {
		case l.Err == "untraced":
			isThere := true
			for i := at(l.lo); i < len(states) && places[i] < l.hi; i++ {
				isThere = isThere && !states[i].fits(l.Rec, nil)
			}
			var story []string
			for i, last := at(l.N[1]<<24-1)+1, ""; isThere && i < len(states) && places[i] < l.hi; i++ {
				if names := states[i].namesOf(l.N[0]); names != last {
					story, last = append(story, fmt.Sprint(places[i]>>24+1, saves[i].brief(), " => ", names)), names
				}
			}
			rule("find", !isThere, l.Rec, "the entry was there all the time: %q", story)
			continue
		case l.K == "diff":
			if l.Err == "" {
				want := differences(states[at(l.N[0]<<24-1)], states[at(l.N[1]<<24-1)], l.P)
				rule("diff", slices.Equal(slices.Sorted(slices.Values(l.Events)), slices.Sorted(slices.Values(want))), l.Rec, "the model has %v", want)
			}
			continue
		case l.K == "watch" || l.K == "changes":
			judgeWatch(l, states, saves)
			continue
		case l.K == "log":
			judgeLog(l, states, saves)
			continue
		case l.Epoch > 0:
			t := states[at(l.Epoch<<24-1)]
			rule("at-its-epoch", t.fits(l.Rec, nil), l.Rec, "the model then: %v", t)
			if strings.HasPrefix(l.K, "view-") {
				rule("fresh-view", l.Epoch<<24 > l.lo, l.Rec, "a save at %d had finished", l.lo>>24)
			}
		}
		if strings.HasPrefix(l.K, "past-") {
			continue
		}
		for i := at(l.lo); i < len(states) && places[i] < l.hi; i++ {
			if states[i].fits(l.Rec, treeHolds) {
				if n := len(l.fit); n > 0 && l.fit[n-1][1] == places[i] {
					l.fit[n-1][1] = places[i+1]
				} else {
					l.fit = append(l.fit, [2]uint64{places[i], places[i+1]})
				}
			}
		}
		if l.fit == nil {
			stale := at(l.lo)
			for stale >= 0 && !states[stale].fits(l.Rec, treeHolds) {
				stale--
			}
			why := "no earlier state fits"
			if stale >= 0 {
				why = fmt.Sprintf("it misses %+v", *saves[stale+1])
			}
			rule("fresh", false, l.Rec, "%s; the model: %v", why, states[at(l.lo)])
		} else {
			rule("fresh", true, nil, "")
		}
	}
}

func (t tree) namesOf(id uint64) string {
	var names []string
	for p, e := range t {
		if e.id == id {
			names = append(names, p)
		}
	}
	return strings.Join(slices.Sorted(slices.Values(names)), ",")
}

func (r *Rec) brief() (text string) {
	for _, h := range r.Chs {
		text += fmt.Sprint(" ", h.Op, " ", h.P, " ", h.To, ";")
	}
	return text
}

func differences(a, b tree, p string) (paths []string) {
	x, y := a[p], b[p]
	if x.kind != y.kind || x.mode != y.mode || x.val != y.val {
		paths = []string{p}
	}
	if x.kind == 'd' && y.kind == 'd' {
		for _, kid := range slices.Compact(slices.Sorted(slices.Values(append(a.kids(p), b.kids(p)...)))) {
			paths = append(paths, differences(a, b, kid)...)
		}
	}
	return paths
}
