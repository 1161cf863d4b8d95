//go:build linux

package main

import (
	"context"
	"math/rand/v2"
	"strings"
	"time"

	"forkguard.dev/forkguard/client"
)

type reader interface {
	Stat(context.Context, string) (client.Info, error)
	ReadFile(context.Context, string) ([]byte, client.Info, error)
	ReadDir(context.Context, string) (client.Info, []client.Info, error)
}

func (d *dev) readBy(ctx context.Context, by reader, r *Rec) {
	p := root(r.A) + r.P
	var info, parent client.Info
	var kids []client.Info
	var data []byte
	var err error
	done := d.done.Load()
	switch strings.TrimPrefix(strings.TrimPrefix(r.K, "view-"), "past-") {
	case "stat":
		info, err = by.Stat(ctx, p)
	case "read":
		data, info, err = by.ReadFile(ctx, p)
	case "list":
		info, kids, err = by.ReadDir(ctx, p)
	case "lookup":
		info, _, _, err = d.c.Lookup(ctx, p)
	case "visit":
		info, err = d.c.Visit(ctx, p, false)
	case "probein":
		parent, info, err = d.c.ProbeIn(ctx, p, true)
		if parent.IsDir() {
			r.Dir = entry(parent)
		}
	case "listwithdir":
		info, err = d.c.ListWithDir(ctx, p, func(i client.Info) bool { kids = append(kids, i); return true })
	case "ancestor":
		var ok bool
		if info, ok = d.c.Ancestor(p); !ok {
			return
		}
	}
	if r.T1 == 0 {
		r.T1 = now()
	}
	r.fail(err)
	r.Leased = info.Lease != nil
	if err == nil {
		r.Self = entry(info)
		if r.Epoch == 0 {
			r.Epoch = info.Epoch
		}
		if strings.HasSuffix(r.K, "read") {
			r.Self.Val = valueOf(data)
		}
		for _, k := range kids {
			r.Kids = append(r.Kids, *entry(k))
		}
		if r.K == "stat" || r.K == "list" || r.K == "read" {
			d.seen.Store(p, info)
		}
	}
	d.out.add(r)
	if info.Lease != nil && r.K != "ancestor" && rand.IntN(4) == 0 { // While its lease lasts, an answer stays true.
		time.AfterFunc(rand.N(1500*time.Millisecond), func() {
			again := *r
			again.K, again.Epoch, again.Dir, again.T0 = "still-"+strings.Replace(r.K, "probein", "visit", 1), 0, nil, now()
			if info.Lease.Remaining() > 0 && d.begun.Load() == done {
				again.T1 = now()
				d.out.add(&again)
			}
		})
	}
}

func (d *dev) read(ctx context.Context, g *rand.Rand, a int, walker bool, below string) {
	r := &Rec{Dev: d.name, A: a}
	kinds := []string{"stat", "stat", "stat", "read", "read", "read", "list", "list"}
	if walker {
		kinds = []string{"visit", "visit", "probein", "probein", "listwithdir", "listwithdir", "ancestor", "stat", "read"}
	}
	r.K = one(g, kinds)
	if g.IntN(40) == 0 {
		r.K = "lookup"
	}
	for range 20 {
		switch r.K {
		case "read":
			r.P = one(g, filePaths)
		case "list", "listwithdir", "ancestor":
			r.P = one(g, append(dirPaths, "", ""))
		default:
			r.P = anyPath(g)
		}
		if strings.HasPrefix(r.P, below) {
			break
		}
	}
	r.T0 = now()
	d.readBy(ctx, d.c, r)
}

func (d *dev) view(ctx context.Context, g *rand.Rand, pick func() int) {
	t0, a, b := now(), pick(), pick()
	v, err := d.c.ViewOf(ctx, root(a), root(b))
	t1 := now()
	if err != nil {
		r := &Rec{Dev: d.name, K: "view", T0: t0, T1: t1}
		r.fail(err)
		d.out.add(r)
		return
	}
	for _, a := range []int{a, b} {
		d.readBy(ctx, v, &Rec{Dev: d.name, K: "view-list", A: a, P: one(g, dirPaths), T0: t0, T1: t1, Epoch: v.Epoch()})
		d.readBy(ctx, v, &Rec{Dev: d.name, K: "view-read", A: a, P: one(g, filePaths), T0: t0, T1: t1, Epoch: v.Epoch()})
	}
	if *amend && (a == 6 || a == 7 || a == 18 || a == 19) {
		return
	}
	if epoch := v.Epoch() - uint64(g.IntN(300)); epoch > 150 && epoch <= v.Epoch() && g.IntN(3) == 0 {
		if old, err := d.c.ViewAt(ctx, epoch); err == nil {
			d.readBy(ctx, old, &Rec{Dev: d.name, K: "past-list", A: a, P: one(g, dirPaths), T0: now(), Epoch: epoch})
		}
	}
}
