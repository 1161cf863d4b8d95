//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"forkguard.dev/forkguard/client"
)

// administer changes the policy in ways that must change no file.
func administer() {
	g, end := rand.New(rand.NewPCG(*seed, 99999)), time.Now().Add(*length)
	d := &dev{name: "alice", c: admin(), out: newOut("admin")}
	private := []int{7, 19, 6, 18}
	for n := 0; *amend && time.Until(end) > 5*time.Second; n++ {
		if time.Sleep(time.Duration(g.IntN(500)) * time.Millisecond); !*people {
			time.Sleep(time.Duration(1000+g.IntN(2500)) * time.Millisecond)
		}
		ctx, cancel := context.WithTimeout(context.Background(), 150*time.Second)
		var err error
		r := &Rec{Dev: d.name, T0: now()}
		k := g.IntN(7)
		if n%3 == 0 {
			k = 4
		}
		switch {
		case *people:
			r.K, err = d.changePeople(ctx, g, n)
		case k == 0:
			r.K, err = "admin-rekey", d.c.ReplaceKeys(ctx)
		case k <= 2:
			r.K, err = "admin-readers", d.c.ChangeRule(ctx, root(25+g.IntN(2)), func(rule *client.Rule, _ bool) error {
				if rule.Readers = rule.Readers[:0:0]; n%2 == 0 {
					rule.Readers = []string{"spare0"}
				}
				rule.Readers = append(rule.Readers, "@team")
				return nil
			})
		case k == 3:
			r.K, err = "admin-quota", d.c.SetQuotas(ctx, client.Usage{Files: 1<<30 + int64(n)}, one(g, []string{root(g.IntN(20)), user(g.IntN(20))}))
		case k == 4:
			var v *client.View
			if v, err = d.c.View(ctx); err == nil {
				err = d.c.AddSnapshot(ctx, fmt.Sprint("s", n), v)
			}
			r.K = "admin-snapshot"
		case len(private) > 0:
			r.K, r.A, private = "admin-private", private[0], private[1:]
			_, err = d.c.MakePrivate(ctx, root(r.A), func(rule *client.Rule, _ bool) error {
				rule.Readers, rule.Writers = []string{"@team"}, []string{"@team"}
				return nil
			})
		default:
			r.K, err = "admin-group", d.c.AddToGroup(ctx, fmt.Sprint("g", n), "spare1")
		}
		r.T1 = now()
		r.fail(err)
		d.out.add(r)
		cancel()
	}
	d.c.Close(context.Background())
	d.out.close()
}

func (d *dev) changePeople(ctx context.Context, g *rand.Rand, n int) (string, error) {
	unless := func(err, excuse error) error {
		if errors.Is(err, excuse) {
			return nil
		}
		return err
	}
	all := []string{client.Everyone}
	switch a := g.IntN(20); g.IntN(8) {
	case 0:
		return "admin-vouchers", d.c.SetVouchers(ctx, 1+g.IntN(4))
	case 1, 2:
		return "admin-vouching", d.c.SetVouching(ctx, user(g.IntN(30)), g.IntN(3) > 0)
	case 3:
		name, at := fmt.Sprint("guest", n), home(10000+n)
		must(client.NewDevice(at, name, "pc", nil))
		check(client.Accept(at, d.c.Invitation()))
		if err := d.c.Enrol(ctx, must(client.ReadRequest(at))); err != nil {
			return "admin-enrol", err
		}
		guest := &dev{name: name, out: d.out}
		check(guest.open(at, client.Options{}))
		defer guest.c.Close(ctx)
		for range 10 {
			guest.apply(ctx, a%8, guest.update(g, a%8), nil, "apply")
			guest.read(ctx, g, 8+a%12, true, "")
		}
		if err := d.c.Revoke(ctx, name); err != nil {
			return "admin-revoke", err
		}
		if _, err := guest.c.Visit(ctx, root(8+a%12)+"/x/f", false); !errors.Is(err, client.ErrNotEnrolled) {
			d.bad("a revoked device was answered: %v", err)
		}
		return "admin-revoke", nil
	case 4:
		if g.IntN(2) == 0 {
			return "admin-unquota", unless(d.c.RemoveQuotas(ctx, root(a%4)), client.ErrNotExist)
		}
		return "admin-quota", d.c.SetQuotas(ctx, client.Usage{Files: 1 << 30}, root(a%4))
	case 5:
		if g.IntN(2) == 0 {
			return "admin-unrule", unless(d.c.RemoveRule(ctx, root(a)), client.ErrNotExist)
		}
		return "admin-rule", d.c.SetRule(ctx, client.Rule{Path: root(a), Writers: all})
	case 6:
		at := fmt.Sprint("/bulk/protected", n)
		if _, err := d.c.Apply(ctx, client.Mkdir(at, client.Attr{})); err != nil {
			return "admin-protect", err
		}
		return "admin-protect", errors.Join(d.c.SetRule(ctx, client.Rule{Path: at, Writers: all, Protected: true}), d.c.RemoveRule(ctx, at))
	}
	_, token, err := d.c.CreateToken(ctx, client.TokenSpec{Name: fmt.Sprint("x", n), Dirs: []string{root(27)}, TTL: time.Hour, Confirm: client.ConfirmBySeal})
	if err == nil {
		err = d.c.RevokeToken(ctx, "alice", token.ID)
	}
	return "admin-token", err
}
