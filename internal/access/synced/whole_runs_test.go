package synced

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/transfer"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/seeded"
)

// A team is three folders in step with one directory. Only the first two users may read its directory "keys".
// Every file has a text of its own, which begins with "secret" if it was written there.
type team struct {
	t       *testing.T
	random  *rand.Rand
	members []*member
	texts   int
	wanted  map[string]bool // the texts that no user has overwritten or removed
	story   []string
}

type member struct {
	*machine
	// The texts that its user has written, and whose bytes, or names, would not outlast a loss of power.
	looseBytes, looseNames   map[string]bool
	folderBackup, homeBackup string
}

const secret = "secret"

func newTeam(t *testing.T, machines []*machine, seed uint64) *team {
	all := &team{t: t, random: rand.New(rand.NewPCG(seed, 0)), wanted: map[string]bool{}}
	top := fmt.Sprint("/team", seed)
	for _, m := range machines {
		own := &member{machine: m.elsewhere(top), looseBytes: map[string]bool{}, looseNames: map[string]bool{}}
		own.flushed = own.noteFlushed
		all.members = append(all.members, own)
	}
	machines[0].makePrivate(top+"/keys", "alice", "bob")
	all.members[2].exclude("/keys")
	all.members[2].maxParcel = 1
	for _, m := range all.members {
		all.sync(m)
	}
	return all
}

func (all *team) tell(m *member, words ...any) {
	all.story = append(all.story, fmt.Sprintln(append([]any{m.client.Status().User}, words...)...))
}

func (all *team) fatalf(format string, args ...any) {
	all.t.Helper()
	all.t.Fatalf("%s%s", strings.Join(all.story, ""), fmt.Sprintf(format, args...))
}

func pick[T any](all *team, choices ...T) T { return choices[all.random.IntN(len(choices))] }

func (m *member) noteFlushed(names []string) {
	for _, name := range names {
		if text, err := os.ReadFile(m.path(name)); err == nil {
			delete(m.looseBytes, string(text))
		}
		entries, _ := os.ReadDir(m.path(name))
		for _, e := range entries {
			if text, err := os.ReadFile(m.path(path.Join(name, e.Name()))); err == nil {
				delete(m.looseNames, string(text))
			}
		}
	}
}

// saved returns the texts that a member can read on the servers.
func (all *team) saved(m *member) map[string]bool {
	texts := map[string]bool{}
	view, err := m.client.View(client.SettleFirst(all.t.Context()))
	must(all.t, err)
	var read func(dir string)
	read = func(dir string) {
		_, entries, err := view.ReadDir(all.t.Context(), dir)
		if !errors.Is(err, client.ErrPermission) {
			must(all.t, err)
		}
		for _, e := range entries {
			switch name := dir + "/" + e.Name; {
			case e.IsDir():
				read(name)
			case e.Mode.IsRegular():
				text, _, err := view.ReadFile(all.t.Context(), name)
				must(all.t, err)
				texts[string(text)] = true
			default:
				texts[e.Target] = true
			}
		}
	}
	read(m.top)
	return texts
}

func (all *team) checkNothingLeaked() {
	for text := range all.saved(all.members[2]) {
		if strings.HasPrefix(text, secret) {
			all.fatalf("carol reads %s", text)
		}
	}
}

// sync starts over if it is told to.
func (all *team) sync(m *member) {
	changes, err := m.try(all.t.Context())
	if all.tell(m, "syncs:", changes, err); errors.Is(err, ErrMissing) {
		m.Anew = true
		changes, err = m.try(all.t.Context())
		m.Anew = false
		all.tell(m, "syncs anew:", changes, err)
	}
	if err != nil {
		all.fatalf("a sync has failed")
	}
}

// copyTree keeps modes and times. With links, files keep their identities, but for those that a run writes in place.
func copyTree(from, to string, links bool) error {
	return filepath.WalkDir(from, func(name string, e fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		info, err := e.Info()
		if err != nil {
			return err
		}
		target := to + strings.TrimPrefix(name, from)
		switch {
		case e.IsDir():
			return os.Mkdir(target, info.Mode())
		case links && !strings.HasSuffix(name, recordFile):
			return os.Link(name, target)
		case e.Type() == fs.ModeSymlink:
			text, err := os.Readlink(name)
			return errors.Join(err, os.Symlink(text, target))
		}
		text, err := os.ReadFile(name)
		return errors.Join(err, os.WriteFile(target, text, info.Mode()), os.Chtimes(target, time.Time{}, info.ModTime()))
	})
}

func listTree(top string) (names []string) {
	filepath.WalkDir(top, func(name string, _ fs.DirEntry, _ error) error {
		names = append(names, strings.TrimPrefix(name, top))
		return nil
	})
	return names
}

// snapshot copies a tree as it is at one moment, once the steps that are under way there have ended.
func (all *team) snapshot(from string, links bool) string {
	for {
		to := filepath.Join(all.t.TempDir(), "copy")
		if copyTree(from, to, links) == nil && slices.Equal(listTree(from), listTree(to)) {
			return to
		}
		os.RemoveAll(to)
	}
}

func (all *team) replace(dir, by string) {
	must(all.t, errors.Join(os.RemoveAll(dir), os.Rename(by, dir)))
}

// syncUntil calls act when a run reaches one of its first steps, and has the other steps wait.
func (all *team) syncUntil(m *member, act func(kill func())) {
	ctx, kill := context.WithCancel(all.t.Context())
	defer kill()
	var mu sync.Mutex
	left := 1 + all.random.IntN(8)
	m.reached = func(point string) {
		mu.Lock()
		defer mu.Unlock()
		if point == "read" { // The record may be being written.
			return
		}
		if left--; left == 0 {
			all.tell(m, "is at", point)
			act(kill)
		}
	}
	changes, err := m.try(ctx)
	all.tell(m, "has synced:", changes, err)
	if m.reached = nil; err != nil && ctx.Err() == nil && !errors.Is(err, ErrMissing) {
		all.fatalf("a sync has failed")
	}
}

func (all *team) kill(m *member) {
	var folder, memos string
	all.syncUntil(m, func(kill func()) {
		kill()
		folder, memos = all.snapshot(m.dir, true), all.snapshot(m.memos(), false)
	})
	if folder != "" {
		all.tell(m, "is killed")
		all.replace(m.dir, folder)
		all.replace(m.memos(), memos)
	}
}

// losePower drops what is not on the disk of each file that has been saved. Any other is its user's own loss.
func (all *team) losePower(m *member) {
	all.kill(m)
	saved := all.saved(m)
	for name, text := range m.files() {
		if saved[text] && m.looseNames[text] {
			all.tell(m, "loses the name", name)
			m.remove(name)
		} else if saved[text] && m.looseBytes[text] {
			all.tell(m, "loses the bytes of", name)
			must(all.t, os.Truncate(m.path(name), 0))
		}
	}
	clear(m.looseNames)
	clear(m.looseBytes)
}

// backUp may reach the record only while a later sync is under way.
func (all *team) backUp(m *member) {
	all.tell(m, "backs up")
	m.folderBackup, m.homeBackup = all.snapshot(m.dir, false), all.snapshot(m.memos(), false)
	if pick(all, true, false) {
		all.edit(m)
		all.syncUntil(m, func(func()) {
			all.tell(m, "backs up the corner")
			all.replace(filepath.Join(m.folderBackup, Corner), all.snapshot(m.path(Corner), false))
		})
	}
}

// dropUnsaved comes before a user gives up a folder.
func (all *team) dropUnsaved(m *member) {
	saved := all.saved(m)
	for _, text := range m.files() {
		if !saved[text] {
			delete(all.wanted, text)
		}
	}
	clear(m.looseNames)
	clear(m.looseBytes)
}

func (all *team) restoreFolder(m *member) {
	if m.folderBackup != "" {
		all.tell(m, "restores the folder")
		all.dropUnsaved(m)
		all.replace(m.dir, all.snapshot(m.folderBackup, false))
		all.sync(m)
	}
}

func (all *team) restoreHome(m *member) {
	if m.homeBackup != "" {
		all.tell(m, "restores the home")
		all.replace(m.memos(), all.snapshot(m.homeBackup, false))
	}
}

// removeFolder has a sync come in the middle of that.
func (all *team) removeFolder(m *member) {
	all.sync(m)
	for _, name := range slices.Sorted(maps.Keys(m.files())) {
		if name != "keys" && pick(all, true, false) && m.isThere(name) {
			all.tell(m, "is removing the folder, and", name)
			m.remove(name)
		}
	}
	all.sync(m)
	m.remove(".")
	all.sync(m)
}

// clearFor returns a path for a new entry, and removes what is in its way.
func (all *team) clearFor(m *member, isPrivate bool) string {
	name := path.Join(pick(all, "", "", "a", "b", "a/a"), pick(all, "a", "b", "c"))
	if isPrivate {
		name = path.Join(pick(all, "keys", "keys/x"), pick(all, "x", "y"))
	}
	files := m.files()
	for dir := path.Dir(name); dir != "."; dir = path.Dir(dir) {
		if text, isThere := files[dir]; isThere && text != "/" {
			name = dir
		}
	}
	for other, text := range files {
		if other == name || strings.HasPrefix(other, name+"/") {
			delete(all.wanted, text)
		}
	}
	m.remove(name)
	must(all.t, os.MkdirAll(m.path(path.Dir(name)), 0o755))
	return name
}

func (all *team) newText(isPrivate bool) string {
	all.texts++
	text := fmt.Sprintf("%s-%04d", map[bool]string{true: secret, false: "public"}[isPrivate], all.texts)
	all.wanted[text] = true
	return text
}

func (all *team) edit(m *member) {
	isPrivate := m != all.members[2] && all.random.IntN(4) == 0
	name := all.clearFor(m, isPrivate)
	files := m.files()
	open := slices.DeleteFunc(slices.Sorted(maps.Keys(files)), func(other string) bool {
		return strings.HasPrefix(other, "keys") || strings.HasPrefix(name+"/", other+"/")
	})
	switch act := all.random.IntN(10); {
	case act < 2:
		all.tell(m, "removes", name)
	case act == 2:
		all.tell(m, "makes the directory", name)
		must(all.t, os.Mkdir(m.path(name), 0o755))
	case act == 3:
		text := all.newText(isPrivate)
		all.tell(m, "links", name, "to", text)
		must(all.t, os.Symlink(text, m.path(name)))
	case act < 6 && len(open) > 0:
		all.move(m, pick(all, open...), name, isPrivate)
	default:
		text := all.newText(isPrivate)
		all.tell(m, "writes", text, "to", name)
		must(all.t, os.WriteFile(m.path(name), []byte(text), pick[fs.FileMode](all, 0o644, 0o755)))
		m.looseBytes[text], m.looseNames[text] = true, true
	}
}

// move rewrites a file that goes into the private directory, and lets nothing else in.
func (all *team) move(m *member, from, to string, isPrivate bool) {
	info, err := os.Lstat(m.path(from))
	if must(all.t, err); isPrivate && !info.Mode().IsRegular() {
		return
	}
	all.tell(m, "moves", from, "to", to)
	if isPrivate {
		delete(all.wanted, m.files()[from])
		m.write(from, all.newText(true))
	} else if info.Mode().IsRegular() && pick(all, true, false) {
		must(all.t, os.Chmod(m.path(from), info.Mode()^0o111))
	}
	must(all.t, os.Rename(m.path(from), m.path(to)))
}

// moveOut takes an entry out of the private directory, with at least one sign left, and puts it back after a sync.
func (all *team) moveOut(m *member) {
	all.sync(m)
	files := m.files()
	private := slices.DeleteFunc(slices.Sorted(maps.Keys(files)), func(name string) bool { return !strings.HasPrefix(name, "keys") })
	if len(private) == 0 {
		return
	}
	from := pick(all, private...)
	to := pick(all, "out", "out", path.Base(from)+map[bool]string{true: ".old"}[from == "keys"])
	info, err := os.Lstat(m.path(from))
	must(all.t, err)
	if pick(all, true, false, false) {
		m.exclude("/keys")
		all.sync(m)
	}
	must(all.t, os.Rename(m.path(from), m.path(to)))
	how := pick(all, "as it is", "edited", "copied")
	all.tell(m, "moves", from, "out to", to, how)
	if info.Mode().IsRegular() && how == "edited" {
		m.write(to, files[from]+" and more")
	} else if info.Mode().IsRegular() && how == "copied" {
		m.write(to+".new", files[from])
		must(all.t, os.Rename(m.path(to+".new"), m.path(to)))
	}
	if pick(all, true, false, false) {
		all.restoreHome(m)
	}
	for range 2 {
		changes, err := m.try(all.t.Context())
		if all.tell(m, "syncs:", changes, err); err == nil || len(changes) > 0 {
			all.checkNothingLeaked()
			all.fatalf("the sync has not stopped")
		}
	}
	must(all.t, os.Rename(m.path(to), m.path(from)))
	if m.Exclude = nil; info.Mode().IsRegular() {
		m.write(from, files[from])
	}
}

func (all *team) play() {
	acts := []func(*member){
		all.sync, all.sync, all.sync, all.kill, all.kill, all.kill, all.losePower, all.losePower,
		all.backUp, all.backUp, all.restoreFolder, all.restoreHome, all.removeFolder, all.moveOut,
	}
	for range 20 {
		for range all.random.IntN(4) {
			all.edit(pick(all, all.members...))
		}
		pick(all, acts...)(pick(all, all.members...))
	}
	for _, m := range slices.Repeat(all.members, 3) {
		all.sync(m)
	}
	all.checkNothingLeaked()
	files := all.members[0].files()
	for text := range all.saved(all.members[0]) {
		delete(all.wanted, text)
	}
	if len(all.wanted) > 0 {
		all.fatalf("%v are lost; there are %q", slices.Sorted(maps.Keys(all.wanted)), files)
	}
	for i, m := range all.members {
		if i == 2 {
			maps.DeleteFunc(files, func(name, _ string) bool { return strings.HasPrefix(name, "keys") })
		}
		if changes, err := m.try(all.t.Context()); err != nil || len(changes) > 0 || !maps.Equal(m.files(), files) {
			all.fatalf("after %q and %v, one folder has %q, and another %q", changes, err, files, m.files())
		}
	}
}

func TestWholeRunsLoseNothingAndPublishNothing(t *testing.T) {
	const perCluster = 10
	for seeds := range slices.Chunk(slices.Collect(seeded.Seeds(t, 3)), perCluster) {
		faketime.Run(t, fmt.Sprint("from=", seeds[0]), func(t *testing.T) {
			machines := newMachines(t, "alice", "bob", "carol")
			for _, seed := range seeds {
				t.Logf("FORKGUARD_SEED=%d", seed)
				newTeam(t, machines, seed).play()
			}
		})
	}
}

// elsewhere returns a machine of the same device, with a folder of its own for another directory.
func (m *machine) elsewhere(top string) *machine {
	other := &machine{m.t, m.client, m.t.TempDir(), top, m.Options}
	other.Home = m.t.TempDir()
	return other
}

func (m *machine) memos() string { return filepath.Join(m.Home, "synced") }

func (m *machine) isThere(name string) bool {
	_, err := os.Lstat(m.path(name))
	return err == nil
}

func (m *machine) exclude(patterns ...string) {
	var err error
	m.Exclude, err = transfer.ParsePatterns(patterns)
	must(m.t, err)
}

func (m *machine) makePrivate(dir string, readers ...string) {
	m.t.Helper()
	must(m.t, transfer.ApplyWithParents(m.t.Context(), m.client, dir, client.EnsureDir(dir, client.Attr{}), m.Observer))
	must(m.t, m.client.SetRule(m.t.Context(), client.Rule{Path: dir, Readers: readers, Writers: readers}))
}
