package node_test

import (
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/home"
	"forkguard.dev/forkguard/internal/lab/faketime"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/inproc"
	"forkguard.dev/forkguard/internal/server/ledger"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/server/ledger/store"
)

// -hour shows that a protected read does not grow with others' traffic: it received 6.4 KB after 1.4 million
// epochs, and 4.5 KB after 2,000 (before sealing first was the default). It is off because it took 12 minutes.
// Give it after a change to such reads. See journal/protected-directories.md.
var hour = flag.Bool("hour", false, "put a whole hour at the peak before the read: it takes minutes, and 10 GB of disk")

type traffic struct{ users, files, epochs, updates int }

// No writer is online, and the reader has been away for all of the traffic.
func TestAProtectedReadSkipsOtherTraffic(t *testing.T) {
	faketime.Test(t, testAProtectedReadSkipsOtherTraffic)
}

func testAProtectedReadSkipsOtherTraffic(t *testing.T) {
	size := traffic{users: 10, files: 1000, epochs: 2000, updates: 4000}
	if *hour {
		size = traffic{users: 4000, files: 200_000, epochs: 1_400_000, updates: 3000 * 3600}
	}
	c, ctx := inproc.Start(t, 1, "admin", "writer", "regular", "newcomer"), t.Context()
	var crowd []string
	for i := range size.users {
		crowd = append(crowd, fmt.Sprint("user", i))
	}
	c.Enrol(crowd...)
	admin, writer := c.Client("admin"), c.Client("writer")
	fx.Must(admin.Apply(ctx, client.Mkdir("/keys", client.Attr{})))
	fx.Must(0, admin.SetRule(ctx, client.Rule{Path: "/keys", Writers: []string{"writer"}, Protected: true}))
	fx.Must(writer.WriteFile(ctx, "/keys/release", []byte("old")))
	fx.Must(c.Client("regular").Stat(ctx, "/keys/release"))
	c.CloseClient("regular")
	fx.Must(writer.WriteFile(ctx, "/keys/release", []byte("new")))
	c.CloseClient("writer")
	c.CloseClient("admin")
	c.Stop(0)
	size.pass(c)
	c.Restart(0)
	fx.Must(c.Client(crowd[0]).Stat(ctx, "/")) // the node is ready

	for _, name := range []string{"regular", "newcomer"} {
		reader, start := c.Client(name), time.Now()
		got, _, err := reader.ReadFile(ctx, "/keys/release")
		took, status := time.Since(start), reader.Status()
		_, received, _ := reader.Traffic()
		t.Logf("%s, after %+v: %v, %d bytes, %d epochs replayed", name, size, took, received, status.Replayed)
		if string(got) != "new" || status.Head.Size < uint64(size.epochs) || status.Replayed > 20 {
			t.Errorf("got %q at epoch %d: %v", got, status.Head.Size, err)
		}
	}
}

// pass writes the traffic straight into the stopped node's ledger, which is many
// times faster than the pace of epochs allows. The updates are unsigned, and two
// users vouch for the result as they would have after replaying it.
func (size traffic) pass(c *inproc.Cluster) {
	var genesis format.Genesis
	fx.Must(0, codec.Decode(c.Genesis, &genesis))
	l := fx.Must(ledger.Open(store.Options{Dir: filepath.Join(c.NodeDir(0), "data", "ledger")}, &genesis))
	defer l.Close()
	policy, index := l.History.Tip().State.Policy, l.History.Durable()
	first := len(policy.Devices) - size.users
	checkpoint := func(vouches ...format.Vouch) {
		l.History.KeepVouches(vouches)
		fx.Must(0, l.Saver.Checkpoint(func() error { return nil }))
	}
	// The first user of the crowd signs for itself later.
	last, counters := make([]format.Hash, size.users), make([]uint32, size.users)
	for number, made := 1, 0; number <= size.epochs; number++ {
		item := epoch.Item{Tickets: format.BlockHash(binary.AppendVarint(nil, int64(number)))}
		for ; made < size.updates*number/size.epochs; made++ {
			user, file := 1+rand.N(size.users-1), rand.N(size.files)
			dir := fmt.Sprint(file / 300)
			write := fx.Write(fmt.Sprint(dir, "/", file), 0)
			write.Name = make([]byte, 48)
			s := fx.Update(policy, fx.Do(format.EnsureDir, dir), write)
			counters[user]++
			s.Device, s.Counter, s.Prev, s.Update.Time = format.DeviceID(first+user), counters[user], last[user], time.Now().UnixNano()
			last[user], item.Entries = s.Hash(), append(item.Entries, epoch.Entry{Structure: s})
		}
		if e := l.Writer.Apply(index, []epoch.Item{item})[0]; len(e.Counted) != len(item.Entries) || e.Counted[0].Result.Status != format.OK {
			panic("an update failed")
		}
		if number%5000 == 0 {
			checkpoint()
		}
	}
	var vouches []format.Vouch
	head := l.History.Head(l.History.Tip().Size())
	for _, d := range policy.Devices[first+1 : first+3] {
		v, key := format.Vouch{Device: d.ID, Base: 1, Size: head.Size}, fx.Must(home.Dir(c.Home(policy.Users[d.User].Name)).Key(nil))
		v.Signature = key.Sign(v.Claim(policy.Hash, head.Root))
		vouches = append(vouches, v)
	}
	checkpoint(vouches...)
}
