//go:build linux

package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"time"

	"forkguard.dev/forkguard/client"
)

// lock increments a counter under a lock, or holds it shared.
func (d *dev) lock(ctx context.Context, g *rand.Rand, kept bool) {
	n := g.IntN(lockN)
	p := fmt.Sprint("/n", n)
	info, err := d.c.Stat(ctx, root(31)+p)
	if err != nil {
		d.count("misc", err)
		return
	}
	for range 1 + g.IntN(12) {
		newLock := d.c.NewLock
		if kept {
			newLock = d.c.NewKeptLock
		}
		l := newLock(root(31)+p, info.ID, client.RangeLock)
		want := client.Range{Start: 0, End: 10, Exclusive: g.IntN(4) > 0}
		if err := l.TryLock(ctx, want); err != nil {
			d.count("trylock", err)
			l.Unlock(ctx, want)
			return
		}
		t0 := now()
		heldAtFirst := l.Held()
		r := &Rec{Dev: d.name, K: "read", A: 31, P: p, T0: now()}
		d.readBy(ctx, d.c, r)
		if want.Exclusive && r.Self != nil {
			v, _ := strconv.Atoi(r.Self.Val)
			d.apply(ctx, 31, []Ch{{Op: "write", P: p, Val: fmt.Sprint(v + 1), Size: 8, Mode: 0o644}}, l, one(g, []string{"apply", "patient"}))
		}
		if t1 := now(); heldAtFirst && l.Held() {
			k := "shared"
			if want.Exclusive {
				k = "exclusive"
			}
			d.out.add(&Rec{Dev: d.name, K: k, A: 31, P: p, T0: t0, T1: t1})
		}
		d.count("unlock", l.Unlock(ctx, want))
	}
}

// own saves under an exclusive lease, and reads there meanwhile.
func (d *dev) own(ctx context.Context, g *rand.Rand) {
	a := 29 + g.IntN(2)
	lease, err := d.c.Own(ctx, root(a)+one(g, []string{"", "/x", "/y"}))
	d.count("own", err)
	if err != nil {
		return
	}
	defer lease.Release()
	for i := 0; i < 30 && lease.Remaining() > 0; i++ {
		if g.IntN(3) == 0 {
			d.apply(ctx, a, d.update(g, a), lease, "apply")
		} else {
			d.read(ctx, g, a, false, "")
		}
	}
}

// keeps asks a lease on files whether what was read is still fresh.
func (d *dev) keeps(ctx context.Context, g *rand.Rand, a int) {
	at := one(g, []string{"/x", "/x/d", ""})
	lease, err := d.c.LeaseFiles(ctx, root(a)+at)
	d.count("leasefiles", err)
	if err != nil {
		return
	}
	defer lease.Release()
	var infos []client.Info
	for _, name := range []string{"/f", "/g"} {
		if info, err := d.c.Stat(ctx, root(a)+at+name); err == nil {
			infos = append(infos, info)
		}
	}
	for i := 0; i < 100 && len(infos) > 0 && lease.Remaining() > 0; i++ {
		info, t0 := one(g, infos), now()
		if lease.Keeps(&info) {
			d.out.add(&Rec{Dev: d.name, K: "keeps", A: a, P: at + "/" + info.Name, T0: t0, T1: now(), Self: entry(info), Leased: true})
		}
		if g.IntN(60) == 0 {
			d.apply(ctx, a, d.update(g, a), nil, "apply")
		}
		time.Sleep(10 * time.Millisecond)
	}
}
