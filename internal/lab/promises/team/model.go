//go:build linux

package main

import (
	"cmp"
	"fmt"
	"hash/fnv"
	"maps"
	"os"
	"slices"
	"sort"
	"strings"
)

// The judge replays all saves on a model, in the order of their places. Every other answer must fit one of the
// model's states, at a moment between its start and its end, and no earlier than that of any call that ended before it began.

type ent struct {
	kind    byte
	id, ver uint64
	size    int64
	mode    uint32
	ctime   int64
	val     string
}
type tree map[string]ent

func parentOf(p string) string { return p[:strings.LastIndex(p, "/")] }
func within(p, top string) bool {
	return strings.HasPrefix(p, top) && (len(p) == len(top) || p[len(top)] == '/')
}

func (t tree) way(p string) string {
	for i := 1; i < len(p); i++ {
		if p[i] == '/' {
			if e, ok := t[p[:i]]; !ok {
				return "notexist"
			} else if e.kind != 'd' {
				return "notdir"
			}
		}
	}
	return ""
}
func (t tree) kids(p string) (names []string) {
	for q := range t {
		if q != "" && parentOf(q) == p {
			names = append(names, q)
		}
	}
	sort.Strings(names)
	return names
}
func (t tree) links(p string) int {
	e, n := t[p], 0
	for q, o := range t {
		if e.kind == 'd' && q != "" && o.kind == 'd' && parentOf(q) == p || e.kind != 'd' && q != "" && o.id == e.id {
			n++
		}
	}
	if e.kind == 'd' {
		n += 2
	}
	return n
}
func (t tree) each(id uint64, f func(*ent)) {
	for q, o := range t {
		if q != "" && o.id == id {
			f(&o)
			t[q] = o
		}
	}
}
func (t tree) touch(p string, at int64) { e := t[parentOf(p)]; e.ctime = at; t[parentOf(p)] = e }
func (t tree) drop(p string, at int64) {
	var ids []uint64
	for q, o := range t {
		if within(q, p) {
			ids = append(ids, o.id)
			delete(t, q)
		}
	}
	for _, id := range ids {
		t.each(id, func(e *ent) { e.ctime = at })
	}
}
func (t tree) usage() (files, size int64) {
	seen := map[uint64]bool{}
	for q, e := range t {
		if q != "" {
			if files++; !seen[e.id] {
				seen[e.id], size = true, size+e.size
			}
		}
	}
	return
}

// sum stands for all below a directory.
func (t tree) sum(p string) (sum uint64) {
	for q, e := range t {
		if q != p && within(q, p) {
			h := fnv.New64a()
			fmt.Fprint(h, q[len(p):], e)
			sum += h.Sum64()
		}
	}
	return sum
}

// change returns a refusal, or "". treeHolds says how a condition on a tree counts.
func (t tree) change(h *Ch, stamp uint64, treeHolds func(*Ch, tree) bool) string {
	if s := t.way(h.P); s != "" {
		return s
	}
	e, has := t[h.P]
	creates := h.Op == "write" || h.Op == "symlink" || h.Op == "mkdir" || h.Op == "ensure"
	switch {
	case h.Op == "ensure" && has && e.kind == 'd' && h.If == "", !has && h.Op == "check" && h.If == "absent":
		return ""
	case !has && (!creates || h.If != "" && h.If != "absent"):
		return "notexist"
	case has && (h.If == "absent" || h.Op == "mkdir" || h.Op == "ensure"):
		return "exist"
	case h.If == "id" && e.id != h.Stamp, h.If == "version" && e.ver != h.Stamp, h.If == "tree" && (e.kind != 'd' || !treeHolds(h, t)):
		return "conflict"
	}
	switch h.Op {
	case "check":
	case "write", "symlink", "mkdir", "ensure", "chmod":
		kind := map[string]byte{"write": 'f', "symlink": 'l', "mkdir": 'd', "ensure": 'd', "chmod": e.kind}[h.Op]
		if has && e.kind != kind && e.kind == 'd' {
			return "isdir"
		}
		if !has || e.kind != kind {
			if t.drop(h.P, h.At); !has {
				t.touch(h.P, h.At)
			}
			e = ent{kind: kind, id: stamp}
			t[h.P] = e
		}
		t.each(e.id, func(e *ent) {
			if e.ver, e.mode, e.ctime = stamp, h.Mode, h.At; h.Op == "write" || h.Op == "symlink" {
				e.val, e.size = h.Val, h.Size
			}
		})
	case "link", "rename", "renamefresh":
		if s := t.way(h.To); s != "" {
			return s
		}
		to, taken := t[h.To]
		switch {
		case taken && h.Op != "rename":
			return "exist"
		case h.Op == "link" && e.kind == 'd':
			return "isdir"
		case h.Op == "link":
		case h.P == h.To:
			return ""
		case within(h.To, h.P):
			return "invalid"
		case !taken:
		case e.kind == 'd' && to.kind != 'd':
			return "notdir"
		case e.kind != 'd' && to.kind == 'd':
			return "isdir"
		case len(t.kids(h.To)) > 0:
			return "notempty"
		case to.id == e.id:
			return ""
		}
		if h.Op != "link" {
			t.drop(h.To, h.At)
			moved := tree{}
			for q, o := range t {
				if within(q, h.P) {
					moved[h.To+q[len(h.P):]] = o
					delete(t, q)
				}
			}
			maps.Copy(t, moved)
			t.touch(h.P, h.At)
		}
		e.ver = stamp
		t[h.To] = e
		t.touch(h.To, h.At)
		t.each(e.id, func(e *ent) { e.ctime = h.At })
	default:
		switch {
		case h.Op == "unlink" && e.kind == 'd':
			return "isdir"
		case h.Op == "rmdir" && e.kind != 'd':
			return "notdir"
		case h.Op != "removeall" && len(t.kids(h.P)) > 0:
			return "notempty"
		}
		t.drop(h.P, h.At)
		t.touch(h.P, h.At)
	}
	return ""
}

func (t tree) update(r *Rec, treeHolds func(*Ch, tree) bool, each func(int, tree)) (next tree, refusal string, at int) {
	next = maps.Clone(t)
	first := cmp.Or(r.First, 1<<63)
	for i := range r.Chs {
		if s := next.change(&r.Chs[i], first+uint64(i), treeHolds); s != "" {
			return nil, s, i
		}
		if each != nil {
			each(i, next)
		}
	}
	if kindOf(r.A) == "quota" {
		f0, b0 := t.usage()
		if f, b := next.usage(); f > f0 && f > qFiles || b > b0 && b > qBytes {
			return nil, "quota", r.At
		}
	}
	return next, "", 0
}

func (t tree) shows(p string, got *E, dirTimes, dirLinks bool) bool {
	e, ok := t[p]
	if p == "" {
		return got.Kind == 'd' && (!dirLinks || got.Links == t.links(p)) && (!dirTimes || got.Ctime == e.ctime)
	}
	isDir := e.kind == 'd'
	return ok && e.kind == got.Kind && e.id == got.ID && e.ver == got.Ver && e.mode == got.Mode && e.size == got.Size &&
		(got.Val == "" || got.Val == e.val) && (isDir && !dirTimes || e.ctime == got.Ctime) && (isDir && !dirLinks || t.links(p) == got.Links)
}

func (t tree) fits(r *Rec, treeHolds func(*Ch, tree) bool) bool {
	if r.Chs != nil {
		for _, holds := range []func(*Ch, tree) bool{treeHolds, func(h *Ch, _ tree) bool { return h != &r.Chs[min(r.At, len(r.Chs)-1)] }} {
			if _, s, at := t.update(r, holds, nil); s == r.Err && at == r.At {
				return true
			}
		}
		return false
	}
	if r.K == "find" && r.Err != "" {
		return !slices.ContainsFunc(slices.Collect(maps.Values(t)), func(e ent) bool { return e.id == r.N[0] })
	}
	if r.K == "find" && r.Self.ID != r.N[0] {
		return false
	}
	if r.K == "usage" {
		f, b := t.usage()
		return r.N[0] == uint64(f) && r.N[1] == uint64(b)
	}
	kind := r.K[strings.Index(r.K, "-")+1:]
	e, has := t[r.P]
	want := t.way(r.P)
	switch {
	case want != "":
	case !has:
		want = "notexist"
	case (kind == "list" || kind == "listwithdir") && e.kind != 'd':
		want = "notdir"
	case kind == "read" && e.kind == 'd':
		want = "isdir"
	case kind == "read" && e.kind == 'l':
		want = "invalid"
	}
	if r.K == "probein" {
		if d, ok := t[parentOf(r.P)]; r.Dir != nil && !t.shows(parentOf(r.P), r.Dir, false, os.Getenv("DIRLINKS") != "") || r.Dir == nil && ok && d.kind == 'd' {
			return false
		}
	}
	if want != "" || r.Err != "" {
		return want == r.Err
	}
	exact := kind != "ancestor"
	if !t.shows(r.P, r.Self, exact, exact) {
		return false
	}
	if kind != "list" && kind != "listwithdir" {
		return true
	}
	for i := range r.Kids {
		if !t.shows(r.P+"/"+r.Kids[i].Name, &r.Kids[i], kind == "list", kind == "list") {
			return false
		}
	}
	return len(t.kids(r.P)) == len(r.Kids)
}
