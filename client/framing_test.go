package client_test

import (
	"errors"
	"path/filepath"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/verify"
	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/device/home"
	"forkguard.dev/forkguard/internal/device/keyfile"
	"forkguard.dev/forkguard/internal/device/secret"
	"forkguard.dev/forkguard/internal/lab/faketime"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/inproc"
)

// madeUpHead returns one of the same size as another, signed with a key that passes for a node's.
func madeUpHead(fs format.Hash, id format.NodeID, key format.PrivateKey, like format.Checkpoint, salt byte) format.Checkpoint {
	like.Header.Tickets = format.Hash{salt}
	like.Node = id
	like.Signature = key.Sign(like.Head().Claim(fs, like.Generation))
	return like
}

// Mallory invites Bob with the true id, policy and nodes, and adds one node of her own.
// Her note, which that one signed, must stop him neither before his first work nor after it.
func TestAnInvitationsExtraNodeLetsNoColleagueStopADevice(t *testing.T) {
	faketime.Test(t, testAnInvitationsExtraNodeLetsNoColleagueStopADevice)
}

func testAnInvitationsExtraNodeLetsNoColleagueStopADevice(t *testing.T) {
	ctx := t.Context()
	cluster := inproc.Start(t, 1, "alice", "mallory")
	mallory, fake := cluster.Client("mallory"), fx.Key("no node at all")
	fx.Must(mallory.Stat(ctx, "/"))
	invitation := mallory.InvitationWith(format.Node{ID: 1, Key: fake.Public(), Addr: "127.0.0.1:1"})
	request := fx.Must(client.NewDevice(cluster.Home("bob"), "bob", "test", nil))
	fx.Must(0, errors.Join(client.Accept(cluster.Home("bob"), invitation), cluster.Client("alice").Enrol(ctx, request)))
	bob := cluster.Client("bob")
	for _, like := range []*client.Client{mallory, bob} {
		real := fx.Must(device.ParseNote(fx.Must(like.Note(ctx))))
		forger := verify.Client{Key: fx.Must(home.Dir(cluster.Home("mallory")).Key(nil))}
		forger.Head = madeUpHead(real.FS, 1, fake, real.Head, 1)
		verdict, _ := bob.Compare(ctx, device.FormatNote(forger.Note(real.FS)))
		if _, err := bob.WriteFile(ctx, "/bob", []byte("bob")); err != nil || verdict == client.Forked {
			t.Fatalf("the verdict is %v, and Bob's next save gives %v", verdict, err)
		}
	}
}

// A listing fails if it would hide a protected directory, so no user may bring that about.
func TestADirectoryWithAFalseNameCannotBeProtected(t *testing.T) {
	faketime.Test(t, testADirectoryWithAFalseNameCannotBeProtected)
}

func testADirectoryWithAFalseNameCannotBeProtected(t *testing.T) {
	ctx := t.Context()
	cluster := inproc.Start(t, 1, "alice", "mallory")
	alice, mallory := cluster.Client("alice"), cluster.Client("mallory")
	fx.Must(0, mallory.Forge(ctx, client.Mkdir("/proj", client.Attr{}), func(_ *secret.Zone, c *format.Change) { c.Name = []byte("junk") }))
	fx.Must(alice.Apply(ctx, client.Mkdir("/proj/keys", client.Attr{})))
	if err := alice.SetRule(ctx, client.Rule{Path: "/proj/keys", Writers: []string{"alice"}, Protected: true}); err == nil {
		t.Error("it was protected")
	}
	if _, _, err := alice.ReadDir(ctx, "/"); err != nil {
		t.Error(err)
	}
}

// The servers are honest, and take no part. Alice's key was revoked, and her root key replaced. With those two she amends the policy
// as it was before that, adds a node with a true node's address, and has it sign two histories.
func TestARevokedAdministratorCannotFrameTheServersWithEvidence(t *testing.T) {
	faketime.Test(t, testARevokedAdministratorCannotFrameTheServersWithEvidence)
}

func testARevokedAdministratorCannotFrameTheServersWithEvidence(t *testing.T) {
	ctx := t.Context()
	cluster := inproc.Start(t, 1, "alice", "bob")
	alice, bob := cluster.Client("alice"), cluster.Client("bob")
	if err := alice.SetAdmin(ctx, "bob", true); err != nil {
		t.Fatal(err)
	}
	note := fx.Must(device.ParseNote(fx.Must(alice.Note(ctx))))
	genesis := alice.KeptAmendments()[0]
	if err := bob.Revoke(ctx, "alice"); err != nil {
		t.Fatal(err)
	}
	replacement := filepath.Join(t.TempDir(), "key")
	recovery := client.RootKeys{Files: []string{cluster.RecoveryKey(), replacement}}
	if err := bob.WithRoot(recovery).ReplaceKey(ctx, "root", fx.Must(client.NewRootKey("", replacement, nil))); err != nil {
		t.Fatal(err)
	}

	fake := fx.Key("no node at all")
	a := format.Amendment{Number: 1, Prev: note.FS}
	a.Nodes = []format.Node{{ID: 1, Key: fake.Public(), Addr: genesis.Nodes[0].Addr}}
	a.Charter = genesis.Charter.Next()
	a.Charter.Nodes = append(a.Charter.Nodes, fake.Public())
	a.Charter.Sign(note.FS, fx.Must(keyfile.Root.Read(cluster.RootKey(), nil)))
	a.Signature = fx.Must(home.Dir(cluster.Home("alice")).Key(nil)).Sign(a.Claim(note.FS))
	clash := verify.HeadConflict{{Checkpoint: madeUpHead(note.FS, 1, fake, note.Head, 1)}, {Checkpoint: madeUpHead(note.FS, 1, fake, note.Head, 2)}}
	file := codec.Encode(&verify.Alarm{Evidence: verify.Evidence{HeadConflict: &clash}, Amendments: []format.Amendment{genesis, a}})

	for _, dir := range []string{"", cluster.Home("bob")} {
		if finding, err := client.CheckEvidenceWith(dir, file); err == nil {
			t.Errorf("with the home %q it is proved that %s", dir, finding.What)
		}
	}

	// The same counts against a node that an administrator in office has added.
	fx.Must(bob.WithRoot(recovery).AddNode(ctx, client.NodeInfo{Key: fake.Public(), Addr: "127.0.0.1:1"}))
	if _, err := client.CheckEvidenceWith(cluster.Home("bob"), file); err != nil {
		t.Error(err)
	}
}
