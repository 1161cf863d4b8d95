//go:build linux

package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"sync"
	"time"

	"forkguard.dev/forkguard/client"
)

func pause(g *rand.Rand, mean time.Duration) {
	time.Sleep(min(time.Duration(g.ExpFloat64()*float64(mean)**pace), 20*time.Second))
}

// pickToWrite favours a few busy arenas.
func pickToWrite(g *rand.Rand) int {
	switch n := g.IntN(1000); {
	case n < 700:
		return int(8 * g.Float64() * g.Float64())
	case n < 715:
		return 8 + g.IntN(12)
	case n < 730:
		return 20 + g.IntN(2)
	case n < 997:
		return 22 + g.IntN(7)
	}
	return 29 + g.IntN(2)
}

func (d *dev) run(g *rand.Rand, i, thread int, until time.Time) {
	favourite, below := 8+(i/2)%12, []string{"", "/x", "/x/d", "/y"}[i/3%4]
	walker, mean := i%3 == 0, 400*time.Millisecond
	switch {
	case i < *devices/8:
		mean = 8 * time.Millisecond
	case i < *devices/2:
		mean = 80 * time.Millisecond
	case i%10 == 9:
		mean = 6 * time.Second
	}
	pick := func() int { return pickToWrite(g) }
	for time.Now().Before(until) {
		ctx, cancel := context.WithTimeout(context.Background(), 150*time.Second)
		switch n := g.IntN(1000); {
		case thread == 1 && i%2 == 0: // reads in one calm place, where leases come about
			for range 20 {
				d.read(ctx, g, favourite, walker, below)
				pause(g, 2*time.Millisecond)
			}
			if g.IntN(30) == 0 {
				d.apply(ctx, favourite, d.update(g, favourite), nil, "apply")
			}
		case n < 15:
			a, p := pick(), one(g, dirPaths)
			r := &Rec{Dev: d.name, K: "stat", A: a, P: p, T0: now()}
			if d.readBy(ctx, d.c, r); r.Self != nil && r.Self.Kind == 'd' {
				d.apply(ctx, a, []Ch{{Op: "check", P: p, If: "tree", Tree: r.Self.Tree}, d.change(g, a)}, nil, "apply")
			}
		case n < 400:
			a := pick()
			d.apply(ctx, a, d.update(g, a), nil, one(g, []string{"apply", "apply", "patient"}))
			if g.IntN(3) == 0 {
				d.read(ctx, g, a, walker, "")
			}
		case n < 500:
			d.pipeline(ctx, g, pick, nil)
		case n < 530:
			d.find(ctx, g, pick())
		case n < 535:
			d.diff(ctx, g, pick())
		case n < 540:
			d.changes(ctx, g, pick())
		case n < 920:
			a := pick()
			if n < 640 {
				a = g.IntN(31)
			}
			d.read(ctx, g, a, walker, "")
		case n < 935:
			d.view(ctx, g, pick)
		case n < 955:
			d.lock(ctx, g, i%2 == 0)
		case n < 962:
			d.own(ctx, g)
		case n < 970:
			d.keeps(ctx, g, one(g, []int{favourite, 7, 6}))
		case n < 972:
			d.big(ctx, g)
		case n < 975:
			d.bulk(ctx, g)
		case n < 985:
			d.quota(ctx, 22+g.IntN(3))
		case n < 988:
			d.watch(ctx, g, one(g, []int{pick(), g.IntN(31)}))
		case n < 992:
			d.log(ctx, g, one(g, []int{pick(), g.IntN(31)}))
		case n < 996:
			d.note(ctx)
		case *cuts && g.IntN(2) == 0:
			d.cutUntil.Store(now() + int64(500+g.IntN(4000))*1e6)
		}
		cancel()
		pause(g, mean)
	}
}

func work() {
	o, end := newOut(fmt.Sprint("worker", *index)), time.Now().Add(*length)
	var all sync.WaitGroup
	for i := *index; i < *devices; i += *procs {
		all.Go(func() {
			g := rand.New(rand.NewPCG(*seed, uint64(i)))
			d := &dev{name: fmt.Sprint("d", i), out: o}
			if i%7 == 3 {
				d.skew = time.Duration(g.IntN(20000)-10000) * time.Millisecond
			}
			time.Sleep(time.Duration(g.IntN(2000)) * time.Millisecond)
			for time.Now().Before(end) {
				options := client.Options{NoVouches: i == 21 || i == 82, NoLeases: i%17 == 16}
				if i%5 == 4 {
					options.LeaseBytes = 20000
				}
				check(d.open(home(i), options))
				until := time.Now().Add(time.Duration(5+g.IntN(80)) * time.Second)
				if until.After(end) {
					until = end
				}
				var threads sync.WaitGroup
				count := 1
				if i < *devices/8 {
					count = 5
				} else if i < *devices/2 {
					count = 2
				}
				for t := range count {
					g := rand.New(rand.NewPCG(g.Uint64(), uint64(t)))
					threads.Go(func() { d.run(g, i, t, until) })
				}
				threads.Wait()
				ctx, cancel := context.WithTimeout(context.Background(), 150*time.Second)
				d.count("close", d.c.Close(ctx))
				cancel()
			}
		})
	}
	for j := range 3 {
		all.Go(func() {
			g := rand.New(rand.NewPCG(*seed, uint64(1e6+*index*10+j)))
			for n := 0; time.Until(end) > 6*time.Second; n++ {
				d := &dev{name: fmt.Sprintf("job%d.%d.%d", *index, j, n), out: o}
				top := filepath.Join(*dir, "jobs", d.name)
				token := must(os.ReadFile(filepath.Join(*dir, fmt.Sprint("token", g.IntN(2)))))
				check(d.open(must(client.NewJob(top, string(token), "job")), client.Options{}))
				ctx, cancel := context.WithTimeout(context.Background(), 150*time.Second)
				pick := func() int { return 27 + g.IntN(2) }
				for k := g.IntN(60); k >= 0 && time.Until(end) > 4*time.Second; k-- {
					switch a, n := pick(), g.IntN(10); {
					case n < 4:
						d.apply(ctx, a, d.update(g, a), nil, "apply")
					case n < 5:
						d.pipeline(ctx, g, pick, nil)
					default:
						d.read(ctx, g, a, j == 0, "")
					}
				}
				if g.IntN(3) == 0 {
					d.note(ctx)
				}
				d.count("job", d.c.Close(ctx))
				cancel()
				os.RemoveAll(top)
				pause(g, 300*time.Millisecond)
			}
		})
	}
	all.Wait()
	o.close()
}

// final has a new device read everything, and holds each quota's counter against a count.
func final() {
	ctx, cancel := context.WithTimeout(context.Background(), 100*time.Second)
	defer cancel()
	alice := &dev{name: "alice", c: admin(), out: newOut("final")}
	check(alice.c.AddToGroup(ctx, "team", "spare1"))
	d := &dev{name: "newcomer", out: alice.out}
	check(d.open(home(*devices+1), client.Options{}))
	var walk func(a int, p string)
	walk = func(a int, p string) {
		r := &Rec{Dev: d.name, K: "list", A: a, P: p, T0: now()}
		d.readBy(ctx, d.c, r)
		for _, k := range r.Kids {
			if k.Kind == 'd' {
				walk(a, path.Join("/", p, k.Name))
			} else if k.Kind == 'f' {
				d.readBy(ctx, d.c, &Rec{Dev: d.name, K: "read", A: a, P: path.Join("/", p, k.Name), T0: now()})
			}
		}
	}
	for a := range arenas {
		walk(a, "")
	}
	var walkOld func(v *client.View, a int, p string)
	walkOld = func(v *client.View, a int, p string) {
		r := &Rec{Dev: alice.name, K: "past-list", A: a, P: p, T0: now(), Epoch: v.Epoch()}
		alice.readBy(ctx, v, r)
		for _, k := range r.Kids {
			if k.Kind == 'd' {
				walkOld(v, a, path.Join("/", p, k.Name))
			} else if k.Kind == 'f' {
				alice.readBy(ctx, v, &Rec{Dev: alice.name, K: "past-read", A: a, P: path.Join("/", p, k.Name), T0: now(), Epoch: v.Epoch()})
			}
		}
	}
	for _, s := range must(alice.c.Snapshots(ctx)) {
		for a := range arenas {
			walkOld(must(alice.c.ViewSnapshot(ctx, s.Name)), a, "")
		}
	}
	whole := must(alice.c.Usage(ctx, "/"))
	for _, q := range must(alice.c.Quotas(ctx)) {
		want := whole.ByUser[q.Subject]
		if !q.OfUser() {
			want = whole.ByDir[q.Subject[1:]]
		}
		if d.count("quota-count", nil); q.Used == nil || *q.Used != want {
			d.bad("the quota of %s counts %+v, but the tree has %+v", q.Subject, q.Used, want)
		}
	}
	d.c.Close(ctx)
	alice.c.Close(ctx)
	d.out.close()
}
