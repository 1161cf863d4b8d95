//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"forkguard.dev/forkguard/client"
)

func epochOf(bookmark string) uint64 {
	text, _, _ := strings.Cut(bookmark, ".")
	return must(strconv.ParseUint(text, 10, 64))
}

func (d *dev) watch(ctx context.Context, g *rand.Rand, a int) {
	r := &Rec{Dev: d.name, K: "watch", A: a, P: one(g, []string{"", "/x", "/x/d"}), T0: now()}
	w, err := d.c.Watch(ctx, root(a)+r.P)
	if err != nil {
		d.count("misc", err)
		return
	}
	r.T1 = now()
	r.N = []uint64{epochOf(w.Bookmark()), 0}
	short, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	for {
		changes, err := w.Next(short)
		if err != nil {
			if short.Err() == nil {
				d.count("misc", err)
			}
			break
		}
		for _, h := range changes {
			r.Events = append(r.Events, fmt.Sprint(h.Epoch, " ", h.Action, " ", strings.TrimPrefix(h.Path, root(a)), " ", strings.TrimPrefix(h.To, root(a))))
		}
	}
	r.N[1] = epochOf(w.Bookmark())
	d.out.add(r)
}

func (d *dev) log(ctx context.Context, g *rand.Rand, a int) {
	r := &Rec{Dev: d.name, K: "log", A: a, P: one(g, filePaths), T0: now()}
	l := d.c.Log(root(a) + r.P)
	l.Exhaustive = true
	err := l.Each(ctx, func(v client.Version) bool {
		e := E{Kind: '-'}
		if v.Info != nil {
			e = *entry(*v.Info)
		}
		r.Kids, r.N = append(r.Kids, e), append(r.N, v.Epoch)
		return len(r.Kids) < 12
	})
	r.T1 = now()
	if r.fail(err); l.Horizon > 0 || l.Hidden > 0 || len(l.Unproven) > 0 {
		r.Text = "partial"
	}
	d.out.add(r)
}

// find looks for an entry that the device has seen, perhaps long ago.
func (d *dev) find(ctx context.Context, g *rand.Rand, a int) {
	p := root(a) + anyPath(g)
	v, _ := d.seen.Load(p)
	info, ok := v.(client.Info)
	if !ok || g.IntN(2) == 0 {
		var err error
		if info, err = d.c.Stat(ctx, p); err != nil {
			return
		}
		pause(g, 200*time.Millisecond)
	}
	r := &Rec{Dev: d.name, K: "find", A: a, T0: now(), N: []uint64{info.ID, info.Epoch}, Events: []string{p}}
	at, found, err := d.c.Find(ctx, info.SightingAt(p))
	r.T1 = now()
	if r.fail(err); err == nil {
		r.P, r.Self = strings.TrimPrefix(at, root(a)), entry(found)
	}
	d.out.add(r)
}

func (d *dev) diff(ctx context.Context, g *rand.Rand, a int) {
	r := &Rec{Dev: d.name, K: "diff", A: a, P: one(g, []string{"", "", "/x"}), T0: now()}
	from, err := d.c.ViewOf(ctx, root(a))
	pause(g, 500*time.Millisecond)
	to, errTo := d.c.ViewOf(ctx, root(a))
	if err = errors.Join(err, errTo); err == nil {
		r.N = []uint64{from.Epoch(), to.Epoch()}
		err = from.Diff(ctx, to, root(a)+r.P, func(x client.Difference) error {
			r.Events = append(r.Events, strings.TrimPrefix(x.Path, root(a)))
			return nil
		})
	}
	r.T1 = now()
	r.fail(err)
	d.out.add(r)
}

func (d *dev) changes(ctx context.Context, g *rand.Rand, a int) {
	r := &Rec{Dev: d.name, K: "changes", A: a, P: one(g, []string{"", "/x", "/x/d", "/x/f"})}
	v, err := d.c.ViewOf(ctx, root(a))
	if err != nil {
		return
	}
	pause(g, time.Second)
	r.T0, r.N = now(), []uint64{v.Epoch(), 0}
	l := d.c.Log(root(a) + r.P)
	err = l.EachChange(ctx, v.Epoch(), func(h client.RecentChange) bool {
		r.Events = append(r.Events, fmt.Sprint(h.Epoch, " ", h.Action, " ", strings.TrimPrefix(h.Path, root(a)), " ", strings.TrimPrefix(h.To, root(a))))
		return true
	})
	slices.Reverse(r.Events)
	r.T1 = now()
	if r.fail(err); l.Horizon == 0 && l.Hidden == 0 && len(l.Unproven) == 0 {
		d.out.add(r)
	}
}

var notes struct {
	sync.Mutex
	text, by string
}

func (d *dev) note(ctx context.Context) {
	text, err := d.c.Note(ctx)
	if err != nil {
		d.count("misc", err)
		return
	}
	notes.Lock()
	other, by := notes.text, notes.by
	notes.text, notes.by = text, d.name
	notes.Unlock()
	if other != "" && by != d.name {
		verdict, err := d.c.Compare(ctx, other)
		r := &Rec{Dev: d.name, K: "compare-" + fmt.Sprint(verdict), T0: now()}
		r.fail(err)
		d.out.add(r)
	}
}
