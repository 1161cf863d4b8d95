package client_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/secret"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/inproc"
	"forkguard.dev/forkguard/internal/lab/seeded"
)

// A keyModel knows the rules, and gives each user and token every key that it has ever been sent.
type keyModel struct {
	*inproc.Cluster
	t       *testing.T
	rng     *rand.Rand
	alice   user
	rootKey string
	readers map[string][]string // of the zones but the root
	holders []*keyHolder
	saves   []keyedSave
}

// A keyHolder is a user with one device, or a job.
type keyHolder struct {
	user
	name    string
	maker   *keyHolder // of a job's token
	hasLeft bool
	keys    map[format.KeyID]bool
	tags    []*secret.Zone
}

// A keyedSave is a file whose name and contents are under a key.
type keyedSave struct {
	dir string
	key format.KeyID
	// hiddenIn has the directories that became private after it was saved in them, under the keys of one above.
	hiddenIn []string
}

var modelDirs = []string{"/a", "/a/b", "/a/b/c", "/d"}

func (m *keyModel) reads(h *keyHolder, dir string) bool {
	for ; dir != "/"; dir = path.Dir(dir) {
		if readers, isZone := m.readers[dir]; isZone && !slices.Contains(readers, h.name) && readers[0] != client.Everyone {
			return false
		}
	}
	return !h.hasLeft
}

func (m *keyModel) zoneOf(dir string) string {
	for dir != "/" && m.readers[dir] == nil {
		dir = path.Dir(dir)
	}
	return dir
}

func (m *keyModel) add(u user, name string, maker *keyHolder) {
	m.holders = append(m.holders, &keyHolder{user: u, name: name, maker: maker, keys: map[format.KeyID]bool{}})
}

func (m *keyModel) present() (users []*keyHolder) {
	for _, h := range m.holders {
		if !h.hasLeft && h.maker == nil {
			users = append(users, h)
		}
	}
	return users
}

// collect has each holder take what it can get now.
func (m *keyModel) collect() {
	for _, h := range m.holders {
		if h.hasLeft {
			continue
		}
		keys, err := h.Decryptable(h.ctx)
		if h.hasLeft = h.maker != nil && err != nil; h.maker == nil {
			h.ok(err)
		}
		for _, key := range keys {
			h.keys[key] = true
		}
		for _, dir := range modelDirs {
			if h.maker == nil && m.reads(h, dir) {
				h.tags = append(h.tags, must(h.Zone(h.ctx, dir+"/x")))
			}
		}
	}
}

// interrupted makes a change, which is often cut short and made again.
func (m *keyModel) interrupted(change func(context.Context) error) {
	m.t.Helper()
	if m.rng.IntN(2) == 0 {
		ctx, stop := context.WithTimeout(m.alice.ctx, time.Duration(m.rng.IntN(5000))*time.Millisecond)
		defer stop()
		if err := change(ctx); err == nil {
			return
		} else if ctx.Err() == nil {
			m.alice.ok(err)
		}
	}
	m.alice.ok(change(m.alice.ctx))
}

func (m *keyModel) setReaders() {
	dir, readers := modelDirs[m.rng.IntN(len(modelDirs))], []string{"alice"}
	for _, h := range m.present() {
		if m.rng.IntN(2) == 0 {
			readers = append(readers, h.name)
		}
	}
	m.t.Log("rule set", dir, readers)
	wasOpen, hadKeys := m.readers[dir] == nil || m.readers[dir][0] == client.Everyone, m.readers[dir] != nil
	var hidden *client.HiddenPast
	calls := 0
	m.interrupted(func(ctx context.Context) (err error) {
		calls++
		hidden, err = m.alice.tryPrivate(ctx, dir, readers...)
		return err
	})
	m.alice.ok(m.alice.ChangeRule(m.alice.ctx, dir, func(r *client.Rule, _ bool) error { r.Writers = who("alice"); return nil }))
	for i, s := range m.saves {
		if strings.HasPrefix(s.dir+"/", dir+"/") && !hadKeys && len(m.zoneOf(s.dir)) < len(dir) {
			m.saves[i].hiddenIn = append(s.hiddenIn, dir)
		}
	}
	m.readers[dir] = readers
	for _, h := range m.holders {
		hasSome := slices.ContainsFunc(m.saves, func(s keyedSave) bool { return strings.HasPrefix(s.dir+"/", dir+"/") && h.keys[s.key] })
		isNamed := hidden != nil && slices.Contains(hidden.Readers, h.name)
		if wasOpen && calls == 1 && h.maker == nil && hasSome && !m.reads(h, dir) && !isNamed {
			m.t.Fatalf("%s can read the past of %s, and it says %+v", h.name, dir, hidden)
		}
	}
}

func (m *keyModel) step(number int) {
	alice, users := m.alice, m.present()
	switch n := m.rng.IntN(10); {
	case n < 4:
		m.setReaders()
	case n < 5 && len(users) > 1:
		h := users[m.rng.IntN(len(users))]
		m.t.Log("revoke", h.name)
		m.interrupted(func(ctx context.Context) error { return alice.Revoke(ctx, h.name) })
		h.hasLeft = true
		for dir, readers := range m.readers {
			m.readers[dir] = slices.DeleteFunc(readers, func(name string) bool { return name == h.name })
		}
	case n < 6:
		name := fmt.Sprint("new", number)
		m.t.Log("enrol", name)
		m.add(enrolDevice(m.Cluster, alice, name, name), name, nil)
	case n < 7:
		maker, dir := users[m.rng.IntN(len(users))], modelDirs[m.rng.IntN(len(modelDirs))]
		if m.readers[dir] != nil && m.reads(maker, dir) {
			m.t.Log("token of", maker.name, "for", dir)
			m.add(maker.job(maker.token(client.TokenSpec{Dirs: who(dir), ReadOnly: true})), "a job", maker)
		}
	case n < 8:
		m.t.Log("rekey")
		m.interrupted(alice.ReplaceKeys)
	case n < 9:
		m.t.Log("replace the root key")
		file := filepath.Join(m.t.TempDir(), "key")
		key := must(client.NewRootKey("", file, nil))
		m.interrupted(func(ctx context.Context) error { return alice.withKeys(m.rootKey, file).ReplaceKey(ctx, "root", key) })
		m.rootKey = file
	default:
		m.t.Log("resume")
		root := alice.withKeys(m.rootKey)
		head := must(root.Survey(alice.ctx, quiet)).Head
		must(root.Resume(alice.ctx, client.Resumption{Head: head}, quiet))
		m.interrupted(alice.ReplaceKeys)
	}
}

// saveAndCheck saves a file of a new name in each directory, and tries everybody's keys on all files.
func (m *keyModel) saveAndCheck(number int) {
	m.t.Helper()
	name, first := fmt.Sprint("f", number), len(m.saves)
	for _, dir := range modelDirs {
		m.alice.apply(m.alice.file(dir+"/"+name, dir))
		m.saves = append(m.saves, keyedSave{dir: dir, key: must(m.alice.Zone(m.alice.ctx, dir+"/"+name)).Newest().ID()})
	}
	had := map[*keyHolder]map[int]bool{}
	for _, h := range m.holders {
		had[h] = map[int]bool{}
		for i, s := range m.saves {
			had[h][i] = h.keys[s.key]
		}
	}
	m.collect()
	if m.alice.HasUnfinishedKeyChange() {
		m.t.Fatal("a change of keys counts as unfinished")
	}
	for _, h := range m.holders {
		for i, s := range m.saves {
			switch isNew := i >= first; {
			case h.maker != nil:
				if h.keys[s.key] && !had[h][i] && isNew && !m.reads(h.maker, s.dir) {
					m.t.Fatalf("a job of %s has been sent the key of %s", h.maker.name, s.dir)
				}
			case isNew && h.keys[s.key] != m.reads(h, s.dir):
				m.t.Fatalf("%s has the key of %s: %v", h.name, s.dir, h.keys[s.key])
			case isNew && !m.reads(h, s.dir) && m.zoneOf(s.dir) != "/":
				if slices.ContainsFunc(h.tags, func(kept *secret.Zone) bool { return m.alice.canGuess(kept, s.dir, name) }) {
					m.t.Fatalf("%s can test guesses of the new names in %s", h.name, s.dir)
				}
			case h.keys[s.key] && !had[h][i] && len(s.hiddenIn) > 0:
				m.t.Fatalf("%s has been sent a key of what %s held before %v became private", h.name, s.dir, s.hiddenIn)
			}
		}
	}
}

// Rules, people, tokens and keys change at random, and many of the calls are interrupted.
// In the end Alice's laptop is stolen, and the newest root key must be enough to shut it out and to read everything.
func TestKeysReachOnlyWhomTheRulesAllow(t *testing.T) {
	t.Parallel()
	for seed := range seeded.Seeds(t, 3) {
		faketime.Run(t, fmt.Sprint(seed), func(t *testing.T) {
			cluster, alice, bob := start(t, 1)
			m := &keyModel{Cluster: cluster, t: t, rng: rand.New(rand.NewPCG(seed, 0)), alice: alice, rootKey: cluster.RootKey(), readers: map[string][]string{}}
			m.add(bob, "bob", nil)
			m.add(as(t, cluster, "carol"), "carol", nil)
			for _, dir := range modelDirs {
				if m.rng.IntN(3) > 0 {
					alice.apply(client.Mkdir(dir, none))
					continue
				}
				alice.mkzone(dir, everybody...)
				m.readers[dir] = who(client.Everyone)
			}
			m.saveAndCheck(0)
			alice.keepSnapshot("first")
			for number := 1; number <= 8; number++ {
				m.step(number)
				m.saveAndCheck(number)
			}
			join(cluster, alice, "heir", "heir")
			heir := as(t, cluster, "heir")
			heir.ok(heir.withKeys(m.rootKey).Claim(heir.ctx, client.Alone))
			heir.ok(heir.Revoke(client.KeepAppointees(heir.ctx), "alice"))
			for _, dir := range modelDirs {
				heir.reads(dir+"/f8", dir)
				text, _, err := must(heir.ViewSnapshot(heir.ctx, "first")).ReadFile(heir.ctx, dir+"/f0")
				if string(text) != dir {
					t.Error(errors.Join(fmt.Errorf("the snapshot has %q in %s", text, dir), err))
				}
			}
		})
	}
}
