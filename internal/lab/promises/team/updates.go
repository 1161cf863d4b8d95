//go:build linux

package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"

	"forkguard.dev/forkguard/client"
)

func (d *dev) build(ctx context.Context, a int, chs []Ch, under client.Fence) ([]client.Change, error) {
	var all []client.Change
	d.begun.Add(1)
	for i := range chs {
		h := &chs[i]
		h.At = time.Now().Add(d.skew).UnixNano()
		p, to, mode := root(a)+h.P, root(a)+h.To, fs.FileMode(h.Mode)
		attr := client.Attr{Mode: &mode}
		var c client.Change
		switch h.Op {
		case "write":
			var content *client.Content
			var err error
			if h.Size > 100000 {
				content, err = d.c.Upload(ctx, p, bytes.NewReader(bytesOf(h.Val, h.Size)))
			} else {
				content, err = d.c.Seal(ctx, p, bytesOf(h.Val, h.Size))
			}
			if err != nil {
				return nil, err
			}
			c = client.Write(p, content, attr)
		case "symlink":
			c = client.Symlink(p, h.Val, attr)
		case "mkdir":
			c = client.Mkdir(p, attr)
		case "ensure":
			c = client.EnsureDir(p, attr)
		case "chmod":
			c = client.SetAttr(p, attr)
		case "rename":
			c = client.Rename(p, to)
		case "renamefresh":
			c = client.RenameNoReplace(p, to)
		case "link":
			c = client.Link(p, to)
		case "remove":
			c = client.Remove(p)
		case "unlink":
			c = client.Unlink(p)
		case "rmdir":
			c = client.Rmdir(p)
		case "removeall":
			c = client.RemoveAll(p)
		case "check":
			c = client.Check(p)
		}
		switch h.If {
		case "absent":
			c = c.IfAbsent()
		case "id":
			c = c.IfID(h.Stamp)
		case "version":
			c = c.IfVersion(h.Stamp)
		case "tree":
			var tree [32]byte
			for j := range 8 {
				b, _ := strconv.ParseUint(h.Tree[2*j:2*j+2], 16, 8)
				tree[j] = byte(b)
			}
			c = c.IfTree(tree)
		}
		if under != nil && i == 0 {
			c = c.Under(under)
		}
		all = append(all, c.At(time.Unix(0, h.At)))
	}
	return all, nil
}

func (d *dev) ended(r *Rec, s client.Saved, err error) *Rec {
	r.T1 = now()
	d.done.Add(1)
	r.fail(err)
	if err == nil {
		r.Place, r.Epoch, r.First = s.Place, s.Epoch, s.Version(0)
	}
	d.out.add(r)
	return r
}

func (d *dev) apply(ctx context.Context, a int, chs []Ch, under client.Fence, how string) *Rec {
	changes, err := d.build(ctx, a, chs, under)
	r := &Rec{Dev: d.name, K: how, A: a, Chs: chs, T0: now(), Under: under != nil}
	if err != nil {
		r.K = "upload"
		return d.ended(r, client.Saved{}, err)
	}
	var s client.Saved
	if how == "patient" {
		s, err = d.c.ApplyPatiently(ctx, changes...)
	} else {
		s, err = d.c.Apply(ctx, changes...)
	}
	return d.ended(r, s, err)
}

// pipeline submits several updates, and then waits for each, sometimes giving up once.
func (d *dev) pipeline(ctx context.Context, g *rand.Rand, pick func() int, under client.Fence) {
	var recs []*Rec
	var pend []*client.Pending
	for range 2 + g.IntN(8) {
		a := pick()
		chs := d.update(g, a)
		changes, err := d.build(ctx, a, chs, under)
		r := &Rec{Dev: d.name, K: "submit", A: a, Chs: chs, T0: now(), Under: under != nil}
		var p *client.Pending
		if err == nil {
			p, err = d.c.Submit(ctx, changes...)
		}
		if err != nil {
			d.ended(r, client.Saved{}, err)
			break
		}
		r.Sub = now()
		recs, pend = append(recs, r), append(pend, p)
	}
	for i, p := range pend {
		if g.IntN(10) == 0 {
			short, cancel := context.WithTimeout(ctx, time.Millisecond)
			p.Wait(short)
			cancel()
		}
		s, err := p.Wait(ctx)
		d.ended(recs[i], s, err)
	}
}

var (
	dirPaths  = []string{"/x", "/y", "/x/d", "/x", "/y", "/x/d", "/y/d", "/z", "/x/d/e"}
	filePaths = []string{"/f", "/g", "/x/f", "/x/g", "/y/f", "/y/g", "/x/d/f", "/x/d/g", "/x/f", "/x/d/f", "/y/d/f", "/z/f", "/x/d/e/f"}
)

func one[T any](g *rand.Rand, of []T) T { return of[g.IntN(len(of))] }
func anyPath(g *rand.Rand) string {
	if g.IntN(4) == 0 {
		return one(g, dirPaths)
	}
	return one(g, filePaths)
}

func (d *dev) change(g *rand.Rand, a int) Ch {
	val := fmt.Sprintf("%s.%d", d.name, d.serial.Add(1))
	h := Ch{P: one(g, filePaths), Mode: 0o600 | uint32(g.IntN(64))}
	switch n := g.IntN(100); {
	case n < 38:
		h.Op, h.Val, h.Size = "write", val, int64(40+g.IntN(200))
		if m := g.IntN(400); m == 0 && kindOf(a) != "quota" {
			h.Size = int64(900000 + g.IntN(600000))
		} else if m < 30 {
			h.Size = int64(1000 + g.IntN(15000))
		}
	case n < 41:
		h.Op, h.Val, h.Size = "symlink", val, int64(len(val))
	case n < 46:
		h.Op, h.P = "mkdir", one(g, dirPaths)
	case n < 56:
		h.Op, h.P = "ensure", one(g, dirPaths)
	case n < 62:
		h.Op, h.P = "chmod", anyPath(g)
	case n < 71:
		h.Op, h.To = one(g, []string{"rename", "rename", "renamefresh"}), one(g, filePaths)
	case n < 74:
		h.Op, h.P, h.To = one(g, []string{"rename", "renamefresh"}), one(g, dirPaths), one(g, dirPaths)
	case n < 85:
		h.Op, h.To = "link", one(g, filePaths)
	case n < 94:
		h.Op = one(g, []string{"remove", "unlink"})
	case n < 96:
		h.Op, h.P = one(g, []string{"remove", "rmdir", "unlink"}), anyPath(g)
	case n < 97:
		h.Op, h.P = "removeall", anyPath(g)
	default:
		h.Op, h.P = "check", anyPath(g)
	}
	if n := g.IntN(100); n < 14 {
		v, _ := d.seen.Load(root(a) + h.P)
		info, ok := v.(client.Info)
		switch {
		case n < 3:
			h.If = "absent"
		case !ok:
		case info.IsDir() && n < 10:
			h.If, h.Tree = "tree", fmt.Sprintf("%x", info.Tree[:8])
		case n < 11:
			h.If, h.Stamp = "version", info.Version
		default:
			h.If, h.Stamp = "id", info.ID
		}
	}
	return h
}

func (d *dev) update(g *rand.Rand, a int) []Ch {
	h := d.change(g, a)
	var chs []Ch
	if g.IntN(4) == 0 { // make the way first
		parts := strings.Split(h.P, "/")
		for i := 2; i < len(parts); i++ {
			chs = append(chs, Ch{Op: "ensure", P: strings.Join(parts[:i], "/"), Mode: 0o755})
		}
	}
	chs = append(chs, h)
	for g.IntN(5) == 0 {
		chs = append(chs, d.change(g, a))
	}
	return chs
}

// big lists a directory of two pages, whose eight tokens are always renamed together.
func (d *dev) big(ctx context.Context, g *rand.Rand) {
	var kids []client.Info
	var err error
	for range 1 + g.IntN(4) {
		if kids = nil; g.IntN(2) == 0 {
			_, kids, err = d.c.ReadDir(ctx, "/big")
		} else {
			_, err = d.c.ListWithDir(ctx, "/big", func(i client.Info) bool { kids = append(kids, i); return true })
		}
		if d.count("big", err); err != nil {
			return
		}
	}
	names, gens := map[string]bool{}, map[string]int{}
	var gen string
	for _, k := range kids {
		if names[k.Name] = true; k.Name[0] == 't' {
			gen = k.Name[3:]
			gens[gen]++
		}
	}
	if len(names) != bigFiles+8 || len(kids) != len(names) || gens[gen] != 8 {
		d.bad("a listing of /big has %d entries, %d names and tokens %v", len(kids), len(names), gens)
		return
	}
	var changes []client.Change
	next := fmt.Sprint(d.name, d.serial.Add(1))
	for i := range 8 {
		changes = append(changes, client.Rename(fmt.Sprintf("/big/t%d-%s", i, gen), fmt.Sprintf("/big/t%d-%s", i, next)))
	}
	_, err = d.c.Apply(ctx, changes...)
	d.count("big", err)
}

// bulk makes and removes a tree in large updates, so that touch lists are cut short and epochs fill.
func (d *dev) bulk(ctx context.Context, g *rand.Rand) {
	top := fmt.Sprint("/bulk/", d.name, ".", d.serial.Add(1))
	changes := []client.Change{client.EnsureDir(top, client.Attr{})}
	n := 50 + g.IntN(900)
	for i := range n {
		if i%20 == 0 {
			changes = append(changes, client.EnsureDir(fmt.Sprint(top, "/", i/20), client.Attr{}))
		}
		changes = append(changes, client.Symlink(fmt.Sprint(top, "/", i/20, "/", i), fmt.Sprint(n), client.Attr{}))
	}
	_, err := d.c.Apply(ctx, changes...)
	if d.count("bulk", err); err == nil {
		if info, err := d.c.Stat(ctx, fmt.Sprint(top, "/", (n-1)/20, "/", n-1)); errors.Is(err, client.ErrNotExist) || err == nil && info.Target != fmt.Sprint(n) {
			d.bad("own large update is not seen: %v %v", info.Target, err)
		}
		_, err = d.c.Apply(ctx, client.RemoveAll(top))
		d.count("bulk", err)
	}
}

func (d *dev) quota(ctx context.Context, a int) {
	r := &Rec{Dev: d.name, K: "usage", A: a, T0: now()}
	quotas, err := d.c.QuotasAt(ctx, root(a))
	r.T1 = now()
	if r.fail(err); err == nil {
		if len(quotas) == 0 || quotas[0].Subject != root(a) || quotas[0].Used == nil {
			return
		}
		r.N = []uint64{uint64(quotas[0].Used.Files), uint64(quotas[0].Used.Bytes)}
	}
	d.out.add(r)
}
