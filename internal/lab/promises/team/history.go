//go:build linux

package main

import (
	"cmp"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
)

// judgeWatch demands each change that names a path at or below the watched one, in order, and none that nobody saved.
// Of the writes to a file there through names outside, it demands each.
func judgeWatch(l *look, states []tree, saves []*Rec) {
	events, made := l.Events, map[string]bool{}
	for i := 1; i < len(saves); i++ {
		r, epoch := saves[i], saves[i].Place>>24+1
		isDue := epoch <= l.N[1] || l.K == "changes" && r.Place <= l.lo
		if l.K == "watch" && epoch <= l.N[0] && r.T0 > l.T1 {
			rule(l.K, false, l.Rec, "it begins after a later save")
		}
		if epoch <= l.N[0] || !isDue && (l.K == "watch" || r.Place >= l.hi) {
			continue
		}
		last := states[i-1]
		last.update(r, func(*Ch, tree) bool { return true }, func(j int, next tree) {
			h := r.Chs[j]
			action := cmp.Or(map[string]string{"ensure": "mkdir", "chmod": "setattr", "renamefresh": "rename", "unlink": "remove", "rmdir": "remove", "removeall": "remove"}[h.Op], h.Op)
			text := fmt.Sprint(epoch, " ", action, " ", h.P, " ", h.To)
			isInside := within(h.P, l.P) || h.To != "" && within(h.To, l.P)
			if made[text] = true; isDue && isInside && !maps.Equal(last, next) {
				k := slices.IndexFunc(events, func(e string) bool { return isEvent(e, text) })
				rule(l.K, k >= 0, l.Rec, "it lacks %s", text)
				events = events[k+1:]
			}
			for p, e := range next {
				if isDue && !isInside && e.kind != 'd' && within(p, l.P) && last[p].id == e.id && last[p].ver != e.ver && h.To == "" {
					rule(l.K+"-links", slices.ContainsFunc(l.Events, func(e string) bool { return isEvent(e, text) }), l.Rec, "it lacks %s", text)
					break
				}
			}
			last = maps.Clone(next)
		})
	}
	for _, e := range l.Events {
		rule(l.K, made[e] || strings.Contains(e, "?"), l.Rec, "nobody saved %s", e)
	}
}

// isEvent lets "?" stand for a name that came and went in one epoch, as RecentChange allows. Other names have one letter too.
func isEvent(shown, saved string) bool {
	matches, _ := filepath.Match(shown, saved)
	return matches
}

// judgeLog demands that the versions shown are a run of the model's, and that none which was saved before the call is left out.
func judgeLog(l *look, states []tree, saves []*Rec) {
	if l.Text == "partial" || l.Err != "" {
		return
	}
	type version struct{ epoch, id, ver uint64 }
	var want, got []version
	finished := 0
	for i := 1; i < len(saves) && saves[i].Place < l.hi; i++ {
		last := states[i-1][l.P]
		states[i-1].update(saves[i], func(*Ch, tree) bool { return true }, func(_ int, next tree) {
			if e := next[l.P]; e.id != last.id || e.ver != last.ver {
				if want, last = append(want, version{saves[i].Place>>24 + 1, e.id, e.ver}), e; saves[i].Place <= l.lo && e.id != 0 {
					finished = len(want)
				}
			}
		})
	}
	for i, k := range slices.Backward(l.Kids) {
		got = append(got, version{l.N[i], k.ID, k.Ver})
	}
	got = slices.Compact(got)
	for end := finished; end <= len(want); end++ {
		if end >= len(got) && slices.Equal(want[end-len(got):end], got) && (len(l.Kids) == 12 || end == len(got)) {
			rule("log", true, nil, "")
			return
		}
	}
	rule("log", false, &Rec{A: l.A, P: l.P, Dev: l.Dev}, "it shows %v, and the model %v", got, want[max(finished-len(got)-3, 0):min(len(want), finished+6)])
}
