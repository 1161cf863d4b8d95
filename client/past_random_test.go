package client_test

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/inproc"
	"forkguard.dev/forkguard/internal/lab/seeded"
	"forkguard.dev/forkguard/internal/lab/skip"
)

var (
	pastSeeds = flag.Uint64("past.seeds", 6, "how many histories TestThePastUnderRandomRules tries")
)

type pastFile struct {
	id        uint64
	text      string // no two writes have the same
	isScratch bool
}

type pastTree map[string]pastFile

type pastSnapshot struct {
	view  *client.View
	tree  pastTree
	rules map[string]client.Rule
}

// A pastModel holds the promises about the past against the trees that the present has shown.
type pastModel struct {
	user
	*rand.Rand
	bob       user                // reads what has no readers of its own
	refused   map[string][]string // the texts of the refused writes to each name, since the last expiry
	cluster   *inproc.Cluster
	now       pastTree
	history   []pastTree // since the last expiry
	snapshots []pastSnapshot
	rules     map[string]client.Rule
	purged    map[string]bool // by text
}

var pastDirs = []string{"/a", "/b", "/c"}

func TestThePastUnderRandomRules(t *testing.T) {
	skip.Slow(t)
	t.Parallel()
	for seed := range seeded.Seeds(t, *pastSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			var cluster *inproc.Cluster
			if seed%2 == 0 {
				cluster = inproc.Start(t, 1)
			} else {
				cluster = inproc.StartCooling(t, 1, nil)
			}
			alice := as(t, cluster, "alice")
			m := &pastModel{user: alice, bob: as(t, cluster, "bob"), refused: map[string][]string{}, Rand: rand.New(rand.NewPCG(seed, 0)), cluster: cluster, rules: map[string]client.Rule{}, purged: map[string]bool{}}
			for _, dir := range pastDirs {
				m.apply(client.Mkdir(dir, none))
			}
			steps := []func(){m.write, m.write, m.write, m.write, m.move, m.move, m.move, m.changeRule, m.makePrivate, m.loseReader, m.changeQuota, m.snapshot, m.restore, m.purge}
			const length = 90
			expiry := m.IntN(length)
			for i := range length {
				if i == expiry {
					m.expire()
				}
				steps[m.IntN(len(steps))]()
				m.now = m.readTree()
				m.history = append(m.history, m.now)
			}
			m.checkSnapshots()
		})
	}
}

func (m *pastModel) dir() string  { return pastDirs[m.IntN(len(pastDirs))] }
func (m *pastModel) name() string { return fmt.Sprint(m.dir(), "/", m.IntN(3)) }

func (m *pastModel) allow(err error, refusals ...error) {
	m.t.Helper()
	if !slices.ContainsFunc(refusals, func(refusal error) bool { return errors.Is(err, refusal) }) {
		m.ok(err)
	}
}

func (m *pastModel) readTree() pastTree {
	tree := pastTree{}
	for _, dir := range pastDirs {
		for info, err := range m.List(m.ctx, dir) {
			m.ok(err)
			var text strings.Builder
			m.ok(m.OpenInfo(info).Verify(m.ctx, &text))
			tree[path.Join(dir, info.Name)] = pastFile{info.ID, text.String(), info.Scratch}
		}
	}
	return tree
}

func (m *pastModel) write() {
	name, text := m.name(), fmt.Sprint(m.Uint64(), strings.Repeat(".", m.IntN(40)))
	m.t.Log("write", name, text)
	err := m.try(m.file(name, text))
	if m.allow(err, client.ErrOverQuota); err != nil && !m.rules[path.Dir(name)].Protected { // there a dry run is refused, and leaves no record
		m.refused[name] = append(m.refused[name], text)
	}
}

func (m *pastModel) move() {
	from, to, how := m.name(), m.name(), m.IntN(3)
	m.t.Log([]string{"rename", "link", "remove"}[how], from, to)
	change := []client.Change{client.Rename(from, to), client.Link(from, to), client.Remove(from)}[how]
	m.allow(m.try(change), client.ErrNotExist, client.ErrExist, client.ErrCrossZone, client.ErrOverQuota)
}

func (m *pastModel) changeRule() {
	rule := client.Rule{Path: m.dir(), Writers: who("alice"), Protected: m.IntN(2) == 0, Scratch: m.IntN(3) == 0}
	if m.IntN(3) == 0 {
		rule.Readers = who("alice")
	}
	change := func() error { return m.SetRule(m.ctx, rule) }
	if m.rules[rule.Path].Writers != nil && m.IntN(2) == 0 {
		rule = client.Rule{Path: rule.Path}
		change = func() error { return m.RemoveRule(m.ctx, rule.Path) }
	}
	m.t.Logf("rule %+v", rule)
	err := change()
	if errors.Is(err, client.ErrNotEmpty) {
		for name := range m.now {
			if path.Dir(name) == rule.Path {
				m.apply(client.Remove(name))
			}
		}
		err = change()
	}
	m.ok(err)
	m.rules[rule.Path] = rule
	m.checkSnapshots()
}

// makePrivate then has a newcomer read all that is public, and try every snapshot.
func (m *pastModel) makePrivate() {
	dir := m.dir()
	rule := m.rules[dir]
	if rule.Readers != nil || m.IntN(2) == 0 {
		return
	}
	m.t.Log("make private", dir)
	_, err := m.tryPrivate(m.ctx, dir, "alice")
	isInside := func(name string) bool { return path.Dir(name) == dir }
	isLinkedOut := slices.ContainsFunc(slices.Collect(maps.Keys(m.now)), func(name string) bool {
		return !isInside(name) && m.now.anyName(m.now[name].id, isInside)
	})
	if isLinkedOut {
		m.is(err, client.ErrCrossZone)
		return
	}
	m.ok(err)
	m.rules[dir] = client.Rule{Path: dir, Readers: who("alice"), Writers: who("alice"), Protected: rule.Protected, Scratch: rule.Scratch}
	if after := m.readTree(); !maps.Equal(after, m.now) {
		m.t.Fatalf("the tree is %v, and was %v", after, m.now)
	}
	m.checkSnapshots()
	name := fmt.Sprint("late", m.Uint32())
	late := enrolDevice(m.cluster, m.user, name, name)
	defer m.cluster.CloseClient(name)
	for name, file := range m.now {
		if m.rules[path.Dir(name)].Readers == nil {
			late.reads(name, file.text)
		}
	}
	for _, s := range m.snapshots {
		hadFiles := s.rules[dir].Readers == nil && slices.ContainsFunc(slices.Collect(maps.Keys(s.tree)), isInside)
		if _, _, err := must(late.ViewAt(m.ctx, s.view.Epoch())).ReadDir(m.ctx, dir); hadFiles && !errors.Is(err, client.ErrUnprotected) {
			m.is(err, client.ErrPermission)
		}
	}
}

// loseReader gives other tags to the names that a private directory lacks at the moment.
func (m *pastModel) loseReader() {
	rule := m.rules[m.dir()]
	if rule.Readers == nil {
		return
	}
	m.t.Log("lose a reader", rule.Path)
	wider := rule
	wider.Readers = who("alice", "carol")
	m.ok(m.SetRule(m.ctx, wider))
	m.ok(m.SetRule(m.ctx, rule))
	if after := m.readTree(); !maps.Equal(after, m.now) {
		m.t.Fatalf("the tree is %v, and was %v", after, m.now)
	}
	m.checkSnapshots()
}

func (m *pastModel) changeQuota() {
	dir, limit := m.dir(), 30+m.Int64N(200)
	m.t.Log("quota", dir, limit)
	m.ok(m.SetQuotas(m.ctx, client.Usage{Bytes: limit}, dir))
}

func (m *pastModel) snapshot() {
	m.t.Log("snapshot", len(m.snapshots))
	m.snapshots = append(m.snapshots, pastSnapshot{m.keepSnapshot(fmt.Sprint("s", len(m.snapshots))), m.now, maps.Clone(m.rules)})
}

func (m *pastModel) expire() {
	m.t.Log("expire")
	m.expireHistory(m.cluster)
	m.history = []pastTree{m.now}
	clear(m.refused)
}

func (m *pastModel) checkSnapshots() {
	for i, s := range m.snapshots {
		for name := range s.tree {
			m.checkFile(i, s.view, name)
			if dir := path.Dir(name); s.rules[dir].Readers == nil && m.rules[dir].Readers != nil {
				m.checkFile(i, must(m.bob.ViewAt(m.ctx, s.view.Epoch())), name)
			}
		}
	}
}

func (m *pastModel) checkFile(snapshot int, view *client.View, name string) {
	s := m.snapshots[snapshot]
	file := s.tree[name]
	got, _, err := view.ReadFile(m.ctx, name)
	switch dir := path.Dir(name); {
	case m.rules[dir].Protected && !s.rules[dir].Protected:
		m.is(err, client.ErrUnprotected)
	case m.purged[file.text]:
		m.is(err, client.ErrPurged)
	case file.isScratch && errors.Is(err, client.ErrExpired):
	case err != nil || string(got) != file.text:
		m.t.Fatalf("%s in snapshot %d: got %q, %v; want %q", name, snapshot, got, err, file.text)
	}
}

func (m *pastModel) restore() {
	if len(m.snapshots) == 0 {
		return
	}
	i := m.IntN(len(m.snapshots))
	old := m.snapshots[i].tree
	err := m.snapshots[i].view.Restore(m.ctx, "/", nil)
	m.t.Log("restore", i, err)
	lacking, isAnyTaken := m.lackingNames(m.snapshots[i])
	if !isAnyTaken || !errors.Is(err, client.ErrExist) {
		m.allow(err, client.ErrOverQuota, client.ErrPermission, client.ErrPurged, client.ErrUnprotected)
	}
	isRefused := errors.Is(err, client.ErrOverQuota) || errors.Is(err, client.ErrPermission)
	after := m.readTree()
	for name, before := range m.now {
		_, isReplaceable := old[name]
		isKept := after[name].text == before.text
		isRestored := after[name].text == old[name].text
		switch {
		case before.isScratch && !isKept:
			m.t.Fatalf("the scratch file %s is gone", name)
		case !isKept && old[name].id != before.id && old.anyName(before.id, func(n string) bool { return lacking[n] }):
			m.t.Fatalf("%s is gone, and could not come back where it was", name)
		case !isKept && (!isRestored || isRefused && !isReplaceable && !old.isBack(before.id, after)):
			m.t.Fatalf("%s is gone, and was not replaced", name)
		case err == nil && !isReplaceable && !before.isScratch && isKept && !old.isBlocked(before.id, m.now):
			m.t.Fatalf("%s is still there", name)
		}
	}
	for name, file := range old {
		isLeftOut := isRefused || file.isScratch || m.now[name].isScratch || lacking[name]
		if !isLeftOut && after[name].text != file.text {
			m.t.Fatalf("%s is not restored", name)
		}
		for other := range old {
			isJudged := err == nil && !isLeftOut && path.Dir(other) == path.Dir(name) && !after[other].isScratch && !old[other].isScratch
			if isJudged && (old[other].id == file.id) != (after[other].id == after[name].id) {
				m.t.Fatalf("%s and %s are not linked as they were", name, other)
			}
		}
	}
}

// lackingNames returns those of a snapshot that cannot be restored, and those to which their files have been moved.
func (m *pastModel) lackingNames(s pastSnapshot) (lacking map[string]bool, isAnyTaken bool) {
	lacking = map[string]bool{}
	for name, file := range s.tree {
		isHidden := m.rules[path.Dir(name)].Protected && !s.rules[path.Dir(name)].Protected
		lacking[name] = !file.isScratch && (isHidden || m.now[name].isScratch || m.purged[file.text])
	}
	for range s.tree {
		for name, file := range s.tree {
			present := m.now[name]
			isTaken := present.id != file.id && present.text != file.text && s.tree.anyName(present.id, func(n string) bool { return lacking[n] })
			if isTaken && !file.isScratch && !lacking[name] {
				lacking[name] = true
				isAnyTaken = true
			}
		}
	}
	return lacking, isAnyTaken
}

func (tree pastTree) anyName(id uint64, is func(name string) bool) bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(tree)), func(name string) bool { return tree[name].id == id && is(name) })
}

// isBlocked reports whether a scratch file has taken one of a file's names.
func (tree pastTree) isBlocked(id uint64, now pastTree) bool {
	return tree.anyName(id, func(name string) bool { return now[name].isScratch })
}

func (tree pastTree) isBack(id uint64, now pastTree) bool {
	return tree.anyName(id, func(name string) bool { return now[name].text == tree[name].text })
}

// textsOf returns all that the files have held which some trees have at a name.
func textsOf(name string, trees []pastTree) map[string]bool {
	files, texts := map[uint64]bool{}, map[string]bool{}
	for _, tree := range trees {
		files[tree[name].id] = true
	}
	for _, tree := range trees {
		for _, file := range tree {
			if files[file.id] {
				texts[file.text] = true
			}
		}
	}
	return texts
}

func (m *pastModel) purge() {
	name, kept := m.name(), slices.Clone(m.history)
	m.t.Log("purge", name)
	for _, s := range m.snapshots {
		kept = append(kept, s.tree)
	}
	texts := textsOf(name, kept)
	for _, text := range m.refused[name] {
		texts[text] = true
	}
	plan, err := m.PlanPurge(m.ctx, name)
	if len(texts) == 0 {
		m.is(err, client.ErrNotExist)
		return
	}
	m.ok(err)
	for _, file := range m.now {
		delete(texts, file.text)
	}
	maps.DeleteFunc(texts, func(text string, _ bool) bool { return m.purged[text] })
	if plan.Versions = append(plan.Versions, plan.Shared...); len(plan.Versions) != len(texts) {
		m.t.Fatalf("it would purge %v, want %v", plan.Versions, texts)
	}
	m.ok(m.Purge(m.ctx, plan))
	maps.Copy(m.purged, texts)
	m.checkSnapshots()
}
