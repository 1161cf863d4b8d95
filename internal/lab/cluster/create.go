package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/home"
	"forkguard.dev/forkguard/internal/lab/loopback"
	"forkguard.dev/forkguard/internal/server/node"
)

func create(ctx context.Context, o Options) (*Cluster, error) {
	c, err := at(o.Dir)
	if err != nil {
		return nil, err
	}
	if len(o.Users) == 0 {
		o.Users = []string{"alice", "bob", "carol"}
	}
	c.spec = spec{Users: o.Users[:1:1], Zones: o.Zones, S3: o.S3}
	if o.UsersDir != "" {
		if c.spec.UsersDir, err = filepath.Abs(o.UsersDir); err != nil {
			return nil, err
		}
	}
	if c.spec.Addrs, err = freeAddrs(cmp.Or(o.Nodes, 3)); err != nil {
		return nil, err
	}
	if o.Hostile {
		if err := c.makeHideout(); err != nil {
			return nil, err
		}
	}
	if err := c.adopt(o); err != nil {
		return nil, err
	}
	if err := c.found(ctx); err != nil {
		return nil, err
	}
	if err := c.open(ctx, o); err != nil {
		return nil, errors.Join(err, c.Down())
	}
	return c, nil
}

// open starts a new cluster. All its nodes run until the users are enrolled.
func (c *Cluster) open(ctx context.Context, o Options) error {
	if err := each(c.withAdversary(c.all()), c.Start); err != nil {
		return err
	}
	if err := c.Wait(ctx); err != nil {
		return err
	}
	if err := c.enrol(ctx, o.Users); err != nil || len(o.Only) == 0 {
		return err
	}
	return each(slices.DeleteFunc(c.all(), func(n int) bool { return slices.Contains(o.Only, n) }), c.Stop)
}

// freeAddrs returns places for nodes to listen.
func freeAddrs(count int) (addrs []string, err error) {
	if count < 1 || count > format.MaxNodes {
		return nil, fmt.Errorf("a cluster has 1 to %d nodes, not %d", format.MaxNodes, count)
	}
	for range count {
		l, err := loopback.Listen()
		if err != nil {
			return nil, err
		}
		defer l.Close()
		addrs = append(addrs, l.Addr().String())
	}
	return addrs, nil
}

func checkUsers(users []string) error {
	seen := make(map[string]bool, len(users))
	for _, user := range users {
		if !filepath.IsLocal(user) || user == "." || strings.Contains(user, "/") || seen[user] {
			return fmt.Errorf("user %q: each user needs a name of its own that can name a folder", user)
		}
		seen[user] = true
	}
	return nil
}

// found makes the nodes' keys, the administrator and the genesis.
func (c *Cluster) found(ctx context.Context) error {
	nodes := make([]client.NodeInfo, c.Nodes())
	for n := range nodes {
		key, err := node.Init(c.NodePath(n, ""))
		if err != nil {
			return err
		}
		nodes[n] = client.NodeInfo{Key: key, Addr: c.Addr(n), FailureZone: zoneName(n, c.spec.Zones)}
	}
	admin := c.spec.Users[0]
	if _, err := client.NewDevice(c.Home(admin), admin, "dev", nil); err != nil {
		return err
	}
	first := client.FirstRootKeys{File: c.RootKey(), RecoveryFile: filepath.Join(c.dir, "recovery-key")}
	genesis, err := client.Found(ctx, client.Options{Home: c.Home(admin), RootKeys: client.RootKeys{First: first}}, nodes)
	if err != nil {
		return err
	}
	if err := c.setUpHome(admin); err != nil {
		return err
	}
	if err := os.WriteFile(filepath.Join(c.dir, "genesis"), genesis, 0o644); err != nil {
		return err
	}
	return c.store("cluster.json", c.spec)
}

// setUpHome tells a user's home where the root key is, in a way that holds if the cluster's folder is moved.
// The servers are the user's own, so unless they are hostile, his jobs need no countersignatures.
func (c *Cluster) setUpHome(user string) error {
	rootKey := filepath.Join("..", "..", rootKeyFile)
	if c.spec.UsersDir != "" {
		rootKey = c.RootKey()
	}
	return home.Dir(c.Home(user)).ChangeSettings(func(s *home.Settings) error {
		s.RootKeys = []string{rootKey}
		s.UnattendedTokens = c.spec.Hostile == nil
		return nil
	})
}

// enrol gives a home to those of the users who have none, with one amendment.
func (c *Cluster) enrol(ctx context.Context, users []string) error {
	users = slices.DeleteFunc(slices.Clone(users), func(u string) bool { return slices.Contains(c.spec.Users, u) })
	if len(users) == 0 {
		return nil
	}
	admin, err := client.Open(ctx, client.Options{Home: c.Home(c.spec.Users[0])})
	if err != nil {
		return err
	}
	requests, err := c.makeHomes(users, admin.Invitation())
	if err == nil {
		err = admin.Enrol(ctx, requests...)
	}
	if err == nil {
		c.spec.Users = append(c.spec.Users, users...)
		err = c.store("cluster.json", c.spec)
	}
	return errors.Join(err, admin.Close(ctx))
}

func (c *Cluster) makeHomes(users []string, invitation string) ([]client.Request, error) {
	requests := make([]client.Request, len(users))
	var g errgroup.Group
	g.SetLimit(64) // most of the time goes in waiting for the disk
	for i, user := range users {
		g.Go(func() (err error) {
			if requests[i], err = client.NewDevice(c.Home(user), user, "dev", nil); err != nil {
				return err
			}
			if err := c.setUpHome(user); err != nil {
				return err
			}
			return client.Accept(c.Home(user), invitation)
		})
	}
	return requests, g.Wait()
}
