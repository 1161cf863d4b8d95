package node

import (
	"context"
	"path/filepath"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device/home"
	"forkguard.dev/forkguard/internal/lab/faketime"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/loopback"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

func TestAStrangerCannotIntroduceItselfAsANode(t *testing.T) {
	faketime.Test(t, testAStrangerCannotIntroduceItselfAsANode)
}

func testAStrangerCannotIntroduceItselfAsANode(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	dir := t.TempDir()
	alices := filepath.Join(t.TempDir(), "alice")
	listener := fx.Must(loopback.Listen())
	self := client.NodeInfo{Key: fx.Must(Init(dir)), Addr: listener.Addr().String()}
	fx.Must(client.NewDevice(alices, "alice", "test", nil))
	genesis := fx.Must(client.Found(ctx, client.Options{Home: alices}, []client.NodeInfo{self}))
	n := fx.Must(Start(Config{KeyFile: filepath.Join(dir, "key"), DataDir: filepath.Join(dir, "data"), Genesis: genesis, Listener: listener}))
	defer n.Close()

	key := format.NewPrivateKey([32]byte{1})
	stranger := wire.NewEndpoint(key, nil)
	stranger.Realm = n.endpoint.Realm
	conn := fx.Must(stranger.Dial(ctx, self.Addr, self.Key, introductionService))
	defer conn.Close()
	if _, _, err := conn.Recv(); err != nil {
		t.Fatal(err)
	}
	forged := format.Amendment{Number: 1, Prev: n.genesis.Amendment.Hash()}
	forged.Nodes = []format.Node{{ID: 1, Key: key.Public(), Addr: "127.0.0.1:1"}}
	fx.Must(0, conn.Send(0, &forged))
	conn.Recv() // until the node hangs up

	alice := fx.Must(client.Open(ctx, client.Options{Home: alices}))
	defer alice.Close(ctx)
	fx.Must(alice.WriteFile(ctx, "/file", nil))
	if n.isMember(key.Public()) {
		t.Error("the stranger has become a member")
	}
}

// A thief has an administrator's key, and makes nodes of his own with it.
type thief struct {
	admin, node format.PrivateKey
}

// foundWithAStolenKey returns the configuration of a sole founder, and its administrator's home.
func foundWithAStolenKey(ctx context.Context, t *testing.T) (Config, string, thief) {
	dir := t.TempDir()
	alices := filepath.Join(t.TempDir(), "alice")
	listener := fx.Must(loopback.Listen())
	self := client.NodeInfo{Key: fx.Must(Init(dir)), Addr: listener.Addr().String()}
	fx.Must(client.NewDevice(alices, "alice", "test", nil))
	genesis := fx.Must(client.Found(ctx, client.Options{Home: alices}, []client.NodeInfo{self}))
	config := Config{KeyFile: filepath.Join(dir, "key"), DataDir: filepath.Join(dir, "data"), Genesis: genesis, Listener: listener}
	return config, alices, thief{admin: fx.Must(home.Dir(alices).Key(nil)), node: fx.Key("thief")}
}

// call reports whether n is willing to hear an introduction.
func (th thief) call(ctx context.Context, t *testing.T, n *Node) (*wire.Conn, bool) {
	endpoint := wire.NewEndpoint(th.node, nil)
	endpoint.Realm = n.endpoint.Realm
	conn := fx.Must(endpoint.Dial(ctx, n.config.Listener.Addr().String(), n.key.Public(), introductionService))
	t.Cleanup(func() { conn.Close() })
	_, _, err := conn.Recv()
	return conn, err == nil
}

// introduce amends p with two nodes, of which the second is the caller.
func (th thief) introduce(conn *wire.Conn, p *state.Policy) {
	a := format.Amendment{Number: p.Number + 1, Prev: p.Hash, Position: format.Position{Epoch: p.LastAmendedIn() + 1}}
	a.Nodes = []format.Node{
		{ID: 1, Key: fx.Key("decoy").Public(), Addr: "127.0.0.1:1"},
		{ID: 2, Key: th.node.Public(), Addr: "127.0.0.1:2"},
	}
	a.Signature = th.admin.Sign(a.Claim(p.FS))
	conn.Send(0, &a)
	conn.Recv() // until the node hangs up
}

// A node with an empty ledger has only the first policy, in which no key has been revoked yet.
func TestANodeThatKnowsItIsBehindHearsNoIntroduction(t *testing.T) {
	for id, name := range []string{"the founder", "a later node"} {
		faketime.Run(t, name, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			config, _, th := foundWithAStolenKey(ctx, t)
			later := t.TempDir()
			config.Join = []format.Node{
				{ID: 0, Key: fx.Must(ReadKey(config.KeyFile)).Public(), Addr: "127.0.0.1:3"},
				{ID: 1, Key: fx.Must(Init(later)), Addr: "127.0.0.1:4"},
			}
			if id == 1 {
				config.KeyFile = filepath.Join(later, "key")
			}
			n := fx.Must(Start(config))
			defer n.Close()
			conn, heard := th.call(ctx, t, n)
			if !heard {
				return
			}
			th.introduce(conn, n.replica.Load().current.Load().ledger.History.Tip().State.Policy)
			for !n.isMember(th.node.Public()) && ctx.Err() == nil {
				time.Sleep(10 * time.Millisecond)
			}
			t.Errorf("the node listened to the thief; he is a member: %v", n.isMember(th.node.Public()))
		})
	}
}

// The amendment in between could be the revocation of the stolen key.
func TestAnIntroductionIsVoidOnceThePolicyHasChanged(t *testing.T) {
	faketime.Test(t, testAnIntroductionIsVoidOnceThePolicyHasChanged)
}

func testAnIntroductionIsVoidOnceThePolicyHasChanged(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	config, alices, th := foundWithAStolenKey(ctx, t)
	n := fx.Must(Start(config))
	defer n.Close()
	alice := fx.Must(client.Open(ctx, client.Options{Home: alices}))
	defer alice.Close(ctx)
	fx.Must(alice.Stat(ctx, "/"))

	r := n.replica.Load()
	before := r.current.Load().ledger.History.Tip().State.Policy
	conn, _ := th.call(ctx, t, n)
	fx.Must(0, alice.SetRetention(ctx, time.Hour))
	th.introduce(conn, before)
	n.introduced <- introduction{}
	n.introduced <- introduction{} // there is room for this only once the thief's has been dealt with
	if n.replica.Load() != r {
		t.Error("the node has stopped serving")
	}
}
