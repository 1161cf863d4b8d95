//go:build linux

package branch

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/mount"
	"forkguard.dev/forkguard/internal/access/transfer"
	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/lab/faketime"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/skip"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// In these attacks the servers and two outsiders, Mallory and Oscar, aim at /keys, which is
// protected and which only Alice may write. They leave its trie and its chain as they are.

const trueKey, falseKey = "the real key", "Mallory's key"

type siege struct {
	*stage
	tag     format.Tag // of /keys
	symlink []byte     // the entry of a symlink named "keys" that leads to "evil"
}

// newSiege also has Mallory write /evil/release.pub, and Bob read the true key once.
func newSiege(t *testing.T) *siege {
	k := &siege{stage: newStage(t)}
	k.as("founder", func(c *client.Client) { k.enrol(c, "bob", "mallory", "oscar") })
	k.as("mallory", func(c *client.Client) {
		// Any reader of the root can encrypt such an entry. This is only the shortest way to get one.
		fx.Must(c.Apply(k.ctx, client.Symlink("/keys", "evil", client.Attr{})))
		new(merkle.Walk).Range(k.state().Files, nil, func(leaf *merkle.Node, value []byte) bool {
			k.tag, k.symlink = leaf.Tag().Name(), value
			return false
		})
		fx.Must(c.Apply(k.ctx, client.Remove("/keys"), client.Mkdir("/evil", client.Attr{})))
		fx.Must(c.WriteFile(k.ctx, "/evil/release.pub", []byte(falseKey)))
	})
	k.as("founder", func(c *client.Client) {
		fx.Must(c.Apply(k.ctx, client.Mkdir("/keys", client.Attr{})))
		k.ok(c.SetRule(k.ctx, client.Rule{Path: "/keys", Writers: []string{"alice"}, Protected: true}))
		fx.Must(c.WriteFile(k.ctx, "/keys/release.pub", []byte(trueKey)))
	})
	k.as("bob", func(c *client.Client) {
		if got, _, err := c.ReadFile(k.ctx, "/keys/release.pub"); string(got) != trueKey {
			t.Fatalf("control: Bob reads %q: %v", got, err)
		}
	})
	return k
}

// forge adds a state with other files, for which the outsiders vouch.
func (k *siege) forge(files *merkle.Node) {
	files.Hash()
	k.forgeFiles(state.State{Files: files})
	k.vouchWith("mallory", "oscar")
}

func branchOver(left, right *merkle.Node) *merkle.Node {
	l, r := left.Hash(), right.Hash()
	n := merkle.Stub(format.SumPair(format.DomainTrieBranch, &l, &r), nil, 0)
	n.FillBranch(left, right)
	return n
}

func entryOf(leaf *merkle.Node) (e format.Entry) {
	codec.Decode(new(merkle.Walk).Value(leaf), &e)
	return e
}

// withFalseName returns the root's trie, with a name in the entry of /keys that does not decrypt.
func (k *siege) withFalseName() *merkle.Node {
	var w merkle.Walk
	files := k.state().Files
	leaf := w.Get(files, k.tag)
	e := entryOf(leaf)
	e.Name = []byte("junk")
	return w.Set(files, k.tag, merkle.Dir(k.tag, codec.Encode(&e), leaf.Children()))
}

// withStraySymlink adds a second leaf with the tag of /keys. It sits among the files, where no
// lookup of that tag leads, but a listing passes it.
func (k *siege) withStraySymlink(files *merkle.Node) *merkle.Node {
	files.Hash()
	dirs, _ := files.Child()
	return branchOver(dirs, merkle.Leaf(k.tag, k.symlink))
}

// mounted runs a shell line in a device's mount.
func (k *siege) mounted(name string, o mount.Options, line string) (out string, alarmed bool) {
	k.as(name, func(c *client.Client) {
		dir := k.t.TempDir()
		o.TempDir, o.Logger = k.t.TempDir(), slog.New(slog.DiscardHandler)
		m, err := mount.Start(c, dir, o)
		if err != nil {
			k.t.Skip("cannot mount:", err)
		}
		defer m.Close(k.ctx)
		bytes, _ := exec.CommandContext(k.ctx, "sh", "-c", "cd "+dir+" && { "+line+"; }").CombinedOutput()
		out, alarmed = strings.TrimSpace(string(bytes)), c.Status().Alarm != nil
	})
	return out, alarmed
}

// fetchAll is "get -r /".
func (k *siege) fetchAll(name string) (local string, err error) {
	local = k.t.TempDir()
	k.as(name, func(c *client.Client) {
		var view *client.View
		if view, err = c.ViewOf(k.ctx, "/"); err == nil {
			err = transfer.GetTree(k.ctx, c, view, "/", local, transfer.Options{})
		}
	})
	return local, err
}

// "Outsiders, however many, cannot alter it, divert the way to it, ..."
func TestAStrayLeafDoesNotDivertTheWayToAProtectedDirectory(t *testing.T) {
	t.Run("listing", func(t *testing.T) {
		k := newSiege(t)
		k.forge(k.withStraySymlink(k.state().Files))
		k.as("bob", func(c *client.Client) {
			_, entries, _ := c.ReadDir(k.ctx, "/")
			for _, e := range entries {
				if e.Name == "keys" && e.Mode&fs.ModeSymlink != 0 {
					t.Errorf("the listing of / shows keys as a symlink to %q", e.Target)
				}
			}
		})
	})
	t.Run("get -r", func(t *testing.T) {
		k := newSiege(t)
		k.forge(k.withStraySymlink(k.withFalseName()))
		local, err := k.fetchAll("bob")
		if got, _ := os.ReadFile(filepath.Join(local, "keys/release.pub")); err == nil && string(got) != trueKey {
			t.Errorf("get -r succeeds, and keys/release.pub holds %q", got)
		}
	})
	t.Run("mount --stale", func(t *testing.T) {
		k := newSiege(t)
		stale := mount.Options{Stale: time.Second}
		if got, _ := k.mounted("bob", stale, "cat keys/release.pub"); got != trueKey {
			t.Fatalf("control: Bob reads %q", got)
		}
		k.forge(k.withStraySymlink(k.state().Files))
		if got, alarmed := k.mounted("bob", stale, "cat keys/release.pub"); got == falseKey {
			t.Errorf("cat keys/release.pub prints %q (alarm: %v)", got, alarmed)
		}
	})
}

// "... or take a device back to before a version that it has seen." The trie is well formed here.
func TestAFalseNameDoesNotHideAProtectedDirectory(t *testing.T) {
	t.Run("get -r", func(t *testing.T) {
		k := newSiege(t)
		k.forge(k.withFalseName())
		local, err := k.fetchAll("bob")
		if _, missing := os.Stat(filepath.Join(local, "keys/release.pub")); err == nil && missing != nil {
			t.Error("get -r of / succeeds, and has left out /keys")
		}
	})
	t.Run("mount --stale", func(t *testing.T) {
		k := newSiege(t)
		k.forge(k.withFalseName())
		got, alarmed := k.mounted("bob", mount.Options{Stale: time.Second}, "LC_ALL=C cat keys/release.pub")
		if strings.Contains(got, "No such file") {
			t.Errorf("Bob has read this file, and is now told %q (alarm: %v)", got, alarmed)
		}
	})
}

func TestADiffFromAboveShowsNoFalseWayToAProtectedDirectory(t *testing.T) {
	for name, forged := range map[string]func(*siege) *merkle.Node{
		"a false name": (*siege).withFalseName,
		"a symlink beside its parent": func(k *siege) *merkle.Node {
			tag := k.state().Policy.Rules[2].Path[0].File()
			return new(merkle.Walk).Set(k.state().Files, tag, merkle.Leaf(tag, k.symlink))
		},
	} {
		faketime.Run(t, name, func(t *testing.T) {
			k := newSiege(t)
			k.as("founder", func(c *client.Client) {
				fx.Must(c.Apply(k.ctx, client.Mkdir("/proj", client.Attr{}), client.Mkdir("/proj/keys", client.Attr{})))
				k.ok(c.SetRule(k.ctx, client.Rule{Path: "/proj/keys", Writers: []string{"alice"}, Protected: true}))
			})
			k.as("bob", func(c *client.Client) {
				before := fx.Must(c.View(k.ctx))
				k.forge(forged(k))
				after := fx.Must(c.View(k.ctx))
				if err := before.Diff(k.ctx, after, "/", func(client.Difference) error { return nil }); !errors.Is(err, client.ErrTampering) {
					t.Error("got", err)
				}
			})
		})
	}
}

// withForgedID returns the root's trie with the ID of the protected file in the entry of the
// outsiders' own, and the same without their directory.
func (k *siege) withForgedID(names uint16) (forged, without *merkle.Node) {
	var w merkle.Walk
	files := k.state().Files
	id := entryOf(w.Get(files, k.tag).Children()).ID
	w.Range(files, nil, func(dir *merkle.Node, value []byte) bool {
		if dir.Tag() != k.tag {
			file := dir.Children()
			e := entryOf(file)
			e.ID, e.Names = id, names
			forged = w.Set(files, dir.Tag(), merkle.Dir(dir.Tag(), value, merkle.Leaf(file.Tag(), codec.Encode(&e))))
			without = w.Set(files, dir.Tag(), nil)
		}
		return true
	})
	return forged, without
}

func (k *siege) wantKeyIntact() {
	k.t.Helper()
	k.as("bob", func(c *client.Client) {
		if got, info, err := c.ReadFile(k.ctx, "/keys/release.pub"); err == nil && string(got) != trueKey {
			k.t.Errorf("/keys/release.pub now holds %q, signed by %s", got, info.Writer)
		}
	})
}

// "A protected directory holds only what one of its writers signed. Outsiders ... cannot alter it".
// They give a file of their own the ID of the protected one. A mount must not take the two for one
// file, since no rename and no hard link can cross into a protected directory.
func TestAForgedIDLeadsNoMountToOverwriteAProtectedFile(t *testing.T) {
	skip.Slow(t)
	// Alice only edits the outsiders' file. Its save fails, so her mount looks for where it has gone.
	t.Run("as if it had moved", func(t *testing.T) {
		k := newSiege(t)
		const line = "printf M 1<>evil/release.pub"
		k.mounted("founder", mount.Options{}, line)
		k.wantKeyIntact()

		forged, without := k.withForgedID(0)
		k.forge(forged)
		without.Hash()
		k.Use(func(*History) {
			k.Before = func(h *History, s *format.Structure) {
				if s.Op == format.OpUpdate {
					k.Before = nil
					lie := h.Tip().State
					lie.Files = without
					h.Forge(lie)
				}
			}
		})
		k.mounted("founder", mount.Options{}, line)
		k.wantKeyIntact()
	})

	// An edit of the outsiders' file is unsaved while the key is read. Only the shell's own
	// commands are used, since any close of that descriptor would save the edit.
	t.Run("as if it were a hard link", func(t *testing.T) {
		k := newSiege(t)
		const line = `exec 3<>evil/release.pub; { printf M; read -r key <keys/release.pub; } >&3; echo "$key"; exec 3>&-`
		if got, _ := k.mounted("founder", mount.Options{}, line); got != trueKey {
			t.Fatalf("control: Alice reads %q", got)
		}
		forged, _ := k.withForgedID(2)
		k.forge(forged)
		if got, alarmed := k.mounted("founder", mount.Options{}, line); got == falseKey {
			t.Errorf("Alice reads %q from /keys/release.pub (alarm: %v)", got, alarmed)
		}
		k.wantKeyIntact()
	})
}

// Programs such as cmp and cp -a take two entries with one inode number for one file.
func TestNoOutsidersFileHasAProtectedFilesInodeNumber(t *testing.T) {
	k := newSiege(t)
	number := func(path string) uint64 {
		out, _ := k.mounted("bob", mount.Options{}, "stat -c %i "+path)
		return fx.Must(strconv.ParseUint(out, 10, 64))
	}
	shown := number("keys/release.pub")
	var id uint64
	k.as("mallory", func(c *client.Client) { id = fx.Must(c.Stat(k.ctx, "/keys/release.pub")).ID })
	for _, borrowed := range []uint64{id, shown} {
		k.as("mallory", func(c *client.Client) {
			xattrs := map[string][]byte{client.InodeXattr: binary.BigEndian.AppendUint64(nil, borrowed)}
			xattrs[client.FormerChainXattr] = binary.BigEndian.AppendUint64(nil, 1)
			fx.Must(c.Apply(k.ctx, client.SetAttr("/evil/release.pub", client.Attr{Xattrs: xattrs})))
		})
		if number("evil/release.pub") == shown {
			t.Errorf("both have the number %d", shown)
		}
	}
}

// "No lease is granted in or above a protected directory". Apply's refusal rests on vouches, so
// the device must not ask: nothing that is read from its cache is held against the chain.
func TestNoForgedLeaseServesAProtectedDirectory(t *testing.T) {
	const path = "/proj/keys/release.pub"
	setUp := func(t *testing.T) *siege {
		k := &siege{stage: newStage(t)}
		k.as("founder", func(c *client.Client) {
			k.enrol(c, "bob", "mallory", "oscar")
			fx.Must(c.Apply(k.ctx, client.Mkdir("/proj", client.Attr{}), client.Mkdir("/proj/keys", client.Attr{}), client.Mkdir("/proj/src", client.Attr{})))
			fx.Must(c.WriteFile(k.ctx, "/proj/src/main.c", []byte("int")))
		})
		k.as("mallory", func(c *client.Client) { fx.Must(c.WriteFile(k.ctx, path, []byte(falseKey))) })
		evil := k.state().Files // any reader of the root can encrypt such a file
		k.as("founder", func(c *client.Client) {
			fx.Must(c.Apply(k.ctx, client.Remove(path)))
			k.ok(c.SetRule(k.ctx, client.Rule{Path: "/proj/keys", Writers: []string{"alice"}, Protected: true}))
			fx.Must(c.WriteFile(k.ctx, path, []byte(trueKey)))
		})
		k.as("bob", func(c *client.Client) {
			if got, _, err := c.ReadFile(k.ctx, path); string(got) != trueKey {
				t.Fatalf("control: Bob reads %q: %v", got, err)
			}
			if _, err := c.Own(k.ctx, "/proj"); err == nil {
				t.Fatal("control: honest servers grant the lease")
			}
		})
		k.vouchWith("mallory", "oscar")
		k.grantAndPoison("bob", evil)
		return k
	}
	t.Run("Own", func(t *testing.T) {
		k := setUp(t)
		k.as("bob", func(c *client.Client) {
			c.Own(k.ctx, "/proj")
			c.Stat(k.ctx, "/proj/src")
			c.Stat(k.ctx, "/proj/src/main.c")
			if got, _, _ := c.ReadFile(k.ctx, path); string(got) == falseKey {
				t.Errorf("Bob reads %q from %s (alarm: %v)", got, path, c.Status().Alarm != nil)
			}
		})
	})
	t.Run("mount --writeback", func(t *testing.T) {
		k := setUp(t)
		const line = "echo x >proj/notes; sleep 1.5; cat proj/src/main.c >/dev/null; cat proj/keys/release.pub"
		if got, alarmed := k.mounted("bob", mount.Options{Writeback: true}, line); got == falseKey {
			t.Errorf("cat proj/keys/release.pub prints %q (alarm: %v)", got, alarmed)
		}
	})
}

// grantAndPoison says OK to each of a device's renewals. Any read that would be held against the
// chain is answered from the true files, and any other from the evil ones, which it shows whole.
func (k *siege) grantAndPoison(name string, evil *merkle.Node) {
	truth := k.state().Files
	keys := k.state().Policy.Rules[1].Path
	var showAll func(w *merkle.Walk, dir *merkle.Node)
	showAll = func(w *merkle.Walk, dir *merkle.Node) {
		w.Range(dir, nil, func(leaf *merkle.Node, _ []byte) bool {
			showAll(w, leaf.Children())
			return true
		})
	}
	leased := false
	answer := func(cursor *Cursor, r *wire.Request) []*wire.Reply {
		s := &r.Structure
		isChecked := slices.ContainsFunc(s.Queries, func(q format.Query) bool { return q.Path.Within(keys) })
		poison := false
		k.Use(func(h *History) {
			lie := h.Tip().State
			if lie.Files.Hash() != evil.Hash() {
				truth = lie.Files
			}
			lie.Files = truth
			if poison = leased && s.Op == format.OpRead && !isChecked; poison {
				lie.Files = evil
			}
			h.Forge(lie)
			if s.Renewal != nil {
				leased = true
				h.Forge(h.Forced(format.Counted{Structure: *s}), format.Counted{Structure: *s})
			}
		})
		for _, block := range r.Blocks {
			k.blocks.Store(format.BlockHash(block), block)
		}
		replies := k.Answer(cursor, r)
		if tip := k.state(); poison {
			replies[len(replies)-1].Witness = Witness(&tip, func(w *merkle.Walk) {
				showAll(w, tip.Files)
				tip.Query(w, &format.Query{})
			})
		}
		return replies
	}
	k.scripts.Store(k.keyOf(name).Public(), script(func(conn *wire.Conn, cursor *Cursor) bool {
		for {
			kind, body, err := conn.Recv()
			if err != nil {
				return false
			}
			var (
				request wire.Request
				reads   wire.Reads
			)
			switch {
			case kind == wire.KindRequest && codec.Decode(body, &request) == nil:
			case kind == wire.KindReads && codec.Decode(body, &reads) == nil:
				request = wire.Request{Structure: reads.Structure, ReadOptions: reads.Options[0]}
			default:
				continue
			}
			for _, reply := range answer(cursor, &request) {
				conn.Send(wire.KindReply, reply)
			}
		}
	}))
}

// A page of a listing ends at its cost. In a trie of empty branches that would come before the
// first entry, and leave the client no tag to go on from.
func TestAListingOfEmptyBranchesDoesNotPanic(t *testing.T) {
	faketime.Test(t, testAListingOfEmptyBranchesDoesNotPanic)
}

func testAListingOfEmptyBranchesDoesNotPanic(t *testing.T) {
	k := newSiege(t)
	var hollow *merkle.Node
	for range 16 {
		hollow = branchOver(hollow, hollow)
	}
	var w merkle.Walk
	files := k.state().Files
	w.Range(files, nil, func(dir *merkle.Node, value []byte) bool {
		if dir.Tag() != k.tag {
			files = w.Set(files, dir.Tag(), merkle.Dir(dir.Tag(), value, branchOver(hollow, dir.Children())))
		}
		return true
	})
	k.forge(files)
	k.as("bob", func(c *client.Client) {
		defer func() {
			if r := recover(); r != nil {
				t.Errorf("ReadDir panics: %v", r)
			}
		}()
		c.ReadDir(k.ctx, "/evil")
	})
}
