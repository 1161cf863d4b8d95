//go:build linux

package main

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"
)

// corner is where a synced folder keeps its own things.
const corner = ".forkguard-sync"

// readFolder returns the files of a synced folder, which may be missing.
func readFolder(dir string) tree {
	files := tree{}
	fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if name == corner {
			return fs.SkipDir
		}
		if err == nil && !entry.IsDir() {
			files[name] = string(must(os.ReadFile(filepath.Join(dir, name))))
		}
		return nil
	})
	return files
}

// A ledger knows each line that a user has written in a synced folder, and whether a user has thrown it away. Every line is unique.
type ledger struct {
	mu       sync.Mutex
	isWanted map[string]bool
}

func (l *ledger) note(text string, isWanted bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for line := range strings.Lines(text) {
		l.isWanted[line] = isWanted
	}
}

// A laptop is one user's synced folder.
type laptop struct {
	*conductor
	user, dir, remote string
	rng               *rand.Rand
	lines             *ledger
}

// edit does what a program would, which knows nothing of the sync that may be running.
func (l *laptop) edit() {
	file := filepath.Join(l.dir, fmt.Sprintf("d%d/f%d", l.rng.IntN(2), l.rng.IntN(4)))
	os.MkdirAll(filepath.Dir(file), 0o755) // The sync may remove it again.
	if l.rng.IntN(3) == 0 {
		bin := l.dir + ".bin" // Moving it out first shows just which version is thrown away.
		if os.Rename(file, bin) == nil {
			l.lines.note(string(must(os.ReadFile(bin))), false)
		}
		if l.rng.IntN(2) == 0 {
			os.Remove(filepath.Dir(file))
			return
		}
	}
	f, err := os.OpenFile(file, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if errors.Is(err, fs.ErrNotExist) {
		return
	}
	check(err)
	defer f.Close()
	time.Sleep(between(l.rng, 0, 60*ms))
	line := fmt.Sprintln(l.record.lastID.Add(idStep), strings.Repeat("x", pick(l.rng, []int{0, 0, 500, 2 * maxCarried})))
	l.lines.note(line, true)
	must(f.WriteString(line))
}

// syncAndEdit runs one sync, edits meanwhile, and sometimes kills it.
func (l *laptop) syncAndEdit() {
	var complaint bytes.Buffer
	cmd := child(l.program, "--home", l.home(l.user), "--timeout", patience.String(), "sync", l.dir, l.remote)
	cmd.Stderr = &complaint
	check(cmd.Start())
	if l.rng.IntN(2) == 0 {
		defer time.AfterFunc(between(l.rng, 10*ms, 400*ms), func() { cmd.Process.Kill() }).Stop()
	}
	for range l.rng.IntN(4) {
		l.edit()
	}
	cmd.Wait()
	ended := result{complaint: complaint.String(), code: cmd.ProcessState.ExitCode()}
	wasKilled := ended.code < 0
	hasLeftOut := ended.code == exitFailed && strings.Contains(ended.complaint, "left out") // as it does a file that keeps changing
	if !wasKilled && !hasLeftOut {
		l.demand(ruleFolders, "sync by "+l.user, ended.err())
	}
}

// syncFolders has three users edit the same few files in synced folders.
func (c *conductor) syncFolders() {
	c.underCrashes(func(rng *rand.Rand) {
		name := fmt.Sprint("folder-", c.record.lastID.Add(idStep))
		lines := &ledger{isWanted: map[string]bool{}}
		defer os.RemoveAll(c.path("folders", name))
		var laptops []*laptop
		var working sync.WaitGroup
		for _, user := range []string{bulkUser, spareUser, "admin"} {
			l := &laptop{c, user, c.path("folders", name, user), "/" + name, rand.New(rand.NewPCG(rng.Uint64(), 0)), lines}
			laptops = append(laptops, l)
			check(os.MkdirAll(l.dir, 0o755))
			working.Go(func() {
				for range 12 {
					l.edit()
					l.syncAndEdit()
				}
			})
		}
		working.Wait()
		for _, l := range slices.Repeat(laptops, 2) {
			c.demand(ruleFolders, "last sync by "+l.user, c.as(l.user, "", "sync", l.dir, l.remote).err())
		}
		fetched := c.path("folders", name, "fetched")
		c.demand(ruleFolders, "get -r /"+name, c.as(spareUser, "", "get", "-r", "/"+name, fetched).err())
		saved := readFolder(fetched)
		for _, l := range laptops {
			c.demand(ruleFolders, "the folder of "+l.user, saved.differsFromFolder(l.dir))
		}
		c.demand(ruleFolders, "the lines in /"+name, lines.check(saved))
	})
}

func (t tree) differsFromFolder(dir string) error {
	if found := readFolder(dir); !maps.Equal(t, found) {
		return fmt.Errorf("it has %q, and should have %q, or their contents differ", slices.Sorted(maps.Keys(found)), slices.Sorted(maps.Keys(t)))
	}
	return nil
}

func (l *ledger) check(saved tree) error {
	isMissing := maps.Clone(l.isWanted)
	for name, text := range saved {
		for line := range strings.Lines(text) {
			if _, wasWritten := l.isWanted[line]; !wasWritten {
				return fmt.Errorf("nobody has written the line %.30q in %s", line, name)
			}
			isMissing[line] = false
		}
	}
	for line, isLost := range isMissing {
		if isLost {
			return fmt.Errorf("the line %.30q is lost", line)
		}
	}
	return nil
}

// syncWitness runs a sync of the whole tree against hostile servers. Each file has one author, so none may be in conflict.
func (s *session) syncWitness() result {
	before := readFolder(s.folder())
	r := s.command("sync", s.folder(), "/")
	var err error
	if s.hasAlarm {
		err = before.differsFromFolder(s.folder())
	}
	if strings.Contains(r.complaint, "conflict") {
		err = errors.New(r.complaint)
	}
	outcome := OK
	if err != nil {
		outcome = Failed
	}
	s.record.finish(s.record.begin(Op{Kind: Demand, What: ruleFolders, Device: s.Name}), outcome, err)
	s.hasAlarm = s.hasAlarm || strings.Contains(r.complaint, "ALARM")
	return r
}

func (s *session) folder() string { return filepath.Join(s.job.Dir, s.Name+".folder") }

// saveInFolder counts a file as saved once a sync has succeeded.
func (s *session) saveInFolder(draft Op, path string, size int) {
	draft.What, draft.Changes = "sync", []Change{{Action: Write, Path: path, Size: size}}
	op := s.beginUpdate(draft)
	local := s.folder() + path
	check(errors.Join(os.MkdirAll(filepath.Dir(local), 0o755), os.WriteFile(local, extend(nil, op.ID, size), 0o644)))
	r := s.syncWitness()
	s.record.finish(op, r.outcome(Update), r.err())
}

// readInFolder counts what the folder holds after a sync as read from the servers.
func (s *session) readInFolder(b board) {
	op := s.record.begin(Op{Kind: Read, Device: s.Name, What: "sync", Board: b.name})
	r := s.syncWitness()
	for _, path := range b.paths {
		if data, err := os.ReadFile(s.folder() + path); err == nil {
			op.Seen = append(op.Seen, entryOfBytes(path, data))
		} else {
			op.Seen = append(op.Seen, Entry{Path: path})
		}
	}
	s.record.finish(op, r.outcome(Read), r.err())
}
