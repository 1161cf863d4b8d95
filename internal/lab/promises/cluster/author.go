//go:build linux

package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"strings"
	"time"

	"forkguard.dev/forkguard/client"
)

// An author makes random changes in a directory of her own, and has them cut off. Every
// text is written once and may then be copied, so four fetched trees tell what was lost.
type author struct {
	*run
	name, area string
	rng        *rand.Rand
	serial     int
	setting    setting
	oldToken   string // of a jobArea, from before any resume

	// saves has her acknowledged saves of each text.
	saves map[string][]timedSave
	// gaveUp has the texts of the saves that she did not wait for, which her record lacks.
	gaveUp map[string]bool
	// said is what recover --save-again has printed.
	said string
	// left has the changes that her home still listed then.
	left []client.CutOff

	cutOff    tree // as she last saw it
	chosen    tree // on the history that the administrator chose
	overtaken tree // there, after the colleague's work
}

// A timedSave is one call. An author makes one at a time, so a moment tells them apart.
type timedSave struct {
	path         string
	began, ended time.Time
}

func (s timedSave) is(x client.CutOff) bool {
	return x.Op == "write" && x.Path == s.path && !x.When.Before(s.began) && !x.When.After(s.ended)
}

// The first two of areaDirs exist at the start, with the first two of areaFiles in each.
var (
	areaDirs  = []string{"a", "b", "c"}
	areaFiles = []string{"x", "y", "z"}
)

func newAuthor(r *run, name string, s setting) *author {
	rng := rand.New(rand.NewPCG(r.rng.Uint64(), 0))
	return &author{run: r, name: name, area: "/" + name, rng: rng, setting: s, saves: map[string][]timedSave{}, gaveUp: map[string]bool{}}
}

// An editor is a device at work in an author's directory.
type editor struct {
	*author
	session *session
}

func (a *author) edit(device string, work func(editor)) {
	s := &session{Device: Device{Name: device, Home: a.home(device)}, job: &Job{}, record: a.record}
	if s.open() != OK {
		return
	}
	defer s.close()
	work(editor{a, s})
}

func (a *author) furnish() {
	a.edit(a.name, func(e editor) {
		e.write("last", e.newText(), false) // so that no quota refuses it later
		for _, dir := range areaDirs[:2] {
			e.create("mkdir "+dir, client.Mkdir(a.at(dir), client.Attr{}))
			for _, file := range areaFiles[:2] {
				e.write(path.Join(dir, file), e.newText(), false)
			}
		}
		e.create("link a/x b/z", client.Link(a.at("a/x"), a.at("b/z")))
	})
}

// work ends with a save, so that there is always something to cut off, and nothing in flight.
func (a *author) work() {
	a.edit(a.name, func(e editor) {
		for range 3 + a.rng.IntN(8) {
			e.step()
		}
		e.write("last", e.newText(), false)
	})
	a.cutOff = a.fetch(a.name)
}

// beOvertaken has the colleague save some files.
func (a *author) beOvertaken() {
	a.edit(colleague, func(e editor) {
		for range 1 + a.rng.IntN(3) {
			e.write(e.anyFile(), e.newText(), false)
		}
	})
}

func (a *author) at(name string) string { return path.Join(a.area, name) }

func (a *author) anyFile() string { return path.Join(pick(a.rng, areaDirs), pick(a.rng, areaFiles)) }

func (e editor) newText() string {
	e.serial++
	return fmt.Sprintf("%s-%d", e.session.Name, e.serial)
}

// step tries one change. Many are refused, as they name what is not there.
func (e editor) step() {
	file, other := e.anyFile(), e.anyFile()
	switch n := e.rng.IntN(17); {
	case n < 4:
		e.write(file, e.newText(), false)
	case n < 6:
		e.apply("rename "+file+" "+other, client.Rename(e.at(file), e.at(other)))
	case n < 7:
		e.create("link "+file+" "+other, client.Link(e.at(file), e.at(other)))
	case n < 9:
		e.write(file, e.newText(), false)
		e.apply("remove "+file, client.Unlink(e.at(file)))
	case n < 10:
		from, to := path.Dir(file), path.Dir(other)
		e.apply("rename "+from+" "+to, client.Rename(e.at(from), e.at(to)))
	case n < 11:
		e.moveAside(path.Dir(file), path.Dir(other))
	case n < 12:
		e.moveAside(path.Dir(file), "")
		e.write(file, e.newText(), false)
	case n < 14:
		e.rewrite(file)
	case n < 15:
		e.write("temporary", e.newText()+largeMark, false)
		e.apply("rename temporary "+file, client.Rename(e.at("temporary"), e.at(file)))
	default:
		e.copyThenRemove(file, other)
	}
}

// moveAside gives a directory a new name, and puts another in its place, or else a new one.
func (e editor) moveAside(dir, other string) {
	aside := "aside-" + e.newText()
	e.apply("rename "+dir+" "+aside, client.Rename(e.at(dir), e.at(aside)))
	if other == "" || other == dir {
		e.create("mkdir "+dir, client.Mkdir(e.at(dir), client.Attr{}))
	} else {
		e.apply("rename "+other+" "+dir, client.Rename(e.at(other), e.at(dir)))
	}
}

// rewrite empties a file and then fills it with a large text, as a mount may.
func (e editor) rewrite(name string) {
	e.write(name, "", false)
	e.write(name, e.newText()+largeMark, false)
}

// A text that ends in largeMark stands for so many copies of itself as fit in largeText bytes, which no device's record holds.
const (
	largeMark = "*"
	largeText = 300 << 10
)

func bytesOf(text string) []byte {
	if strings.HasSuffix(text, largeMark) {
		text = strings.Repeat(text, largeText/len(text))
	}
	return []byte(text)
}

func textOf(data []byte) string {
	if first, _, _ := strings.Cut(string(data), largeMark); bytes.Equal(bytesOf(first+largeMark), data) {
		return first + largeMark
	}
	return string(data)
}

// copyThenRemove often gives up waiting for the copy. It removes the original only once it has read the copy.
func (e editor) copyThenRemove(from, to string) {
	text := e.read(from)
	if text == "" || from == to || e.read(to) == text {
		return
	}
	e.write(to, text, e.rng.IntN(2) == 0)
	if e.read(to) == text {
		e.apply("remove "+from, client.Unlink(e.at(from)))
	}
}

// create is apply for a change that adds a name, and no bytes.
func (e editor) create(what string, change client.Change) {
	e.apply(what+e.overQuota(func(usage) client.Usage { return client.Usage{Files: 1} }), change)
}

func (e editor) apply(what string, change client.Change) {
	e.session.call(Op{Kind: Call, What: what}, func(ctx context.Context, _ *Op) error {
		_, err := e.session.client.Apply(ctx, change)
		return err
	})
}

func (e editor) write(name, text string, impatient bool) {
	what := "write " + name + " " + text + e.overQuota(func(u usage) client.Usage { return u.growthBy(e.at(name), bytesOf(text)) })
	began := time.Now()
	op := e.session.call(Op{Kind: Call, What: what, Impatient: impatient}, func(ctx context.Context, _ *Op) error {
		if impatient {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, between(e.rng, 0, 2*ms))
			defer cancel()
		}
		_, err := e.session.client.WriteFile(ctx, e.at(name), bytesOf(text))
		return err
	})
	if impatient && op.Outcome != OK {
		e.gaveUp[text] = true
	}
	if op.Outcome == OK && e.session.Name == e.name {
		e.saves[text] = append(e.saves[text], timedSave{e.at(name), began, time.Now()})
	}
}

func (e editor) read(name string) string {
	var text []byte
	e.session.call(Op{Kind: Call, What: "read " + name}, func(ctx context.Context, _ *Op) (err error) {
		text, _, err = e.session.client.ReadFile(ctx, e.at(name))
		return err
	})
	return textOf(text)
}

// fetch returns the author's directory as a device sees it.
func (a *author) fetch(device string) tree {
	local := a.path(a.name + ".fetched")
	defer os.RemoveAll(local)
	files := tree{}
	err := a.as(device, "", "get", "-r", a.area, local).err()
	if err == nil {
		err = fs.WalkDir(os.DirFS(local), ".", func(name string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() {
				files[name] = textOf(must(os.ReadFile(path.Join(local, name))))
			}
			return err
		})
	}
	a.demand(ruleNoFailure, device+" fetches "+a.area, err)
	a.say("%s sees in %s: %v", device, a.area, files)
	return files
}

// saveAgain is sometimes interrupted at its first attempt.
func (a *author) saveAgain() {
	if a.rng.IntN(3) == 0 {
		limit := between(a.rng, 20*ms, 500*ms)
		first := execute("", "timeout", fmt.Sprint(limit.Seconds()), a.program, "--home", a.home(a.name), "recover", "--save-again")
		a.say("%s recovers for %v at most, and exits with %d: %s", a.name, limit.Round(time.Millisecond), first.code, first.complaint)
	}
	recovered := a.as(a.name, "", "recover", "--save-again")
	a.said = recovered.complaint
	a.say("%s recovers: %s%s", a.name, recovered.out, a.said)
	err := recovered.err()
	if recovered.code == exitFailed && a.leftAny() {
		err = nil
		a.edit(a.name, func(e editor) { a.left, err = e.session.client.CutOff() })
	}
	a.demand(ruleRecovered, a.name+" saves again", err)
}

const leftPrefix = "NOT saved again: "

func (a *author) leftAny() bool { return strings.Contains(a.said, leftPrefix) }

// leftSaveOf reports whether recover has said that it left a save of a text.
// It names only the path, at which other texts may have been saved too, so the home's list must have that very save.
func (a *author) leftSaveOf(text string) bool {
	return slices.ContainsFunc(a.saves[text], func(s timedSave) bool {
		return slices.ContainsFunc(a.left, s.is) && strings.Contains(a.said, leftPrefix+"write "+s.path+":")
	})
}

func (t tree) holds(text string) bool { return slices.Contains(slices.Collect(maps.Values(t)), text) }

// judgeRecovered holds the tree that the recovery has left against the three before it.
func (a *author) judgeRecovered(final tree) {
	demand := func(rule string, held bool, name, complaint string) {
		var err error
		if !held {
			err = errors.New(complaint + fmt.Sprintf("\n  cut off: %v\n  chosen: %v\n  overtaken: %v\n  final: %v", a.cutOff, a.chosen, a.overtaken, final))
		}
		a.demand(rule, a.at(name), err)
	}
	for name, text := range a.overtaken {
		if !a.chosen.holds(text) {
			demand(ruleTheirsStays, final[name] == text, name, "the colleague's "+text+" is no longer there")
		}
	}
	undisturbed := maps.Equal(a.chosen, a.overtaken) && !a.leftAny()
	for name, text := range a.cutOff {
		if text != "" && a.overtaken[name] != "" && !a.gaveUp[text] {
			demand(ruleNoLess, final[name] != "", name, "both sides had a file with bytes there, and now there is none")
		}
		switch {
		case text == "": // which is no one save's
		case undisturbed && !a.gaveUp[text]:
			demand(ruleSavedAgain, final[name] == text, name, "nobody else worked, and nothing was left, but it does not hold "+text)
		case a.overtaken.holds(text):
			demand(ruleSavedAgain, final.holds(text), name, "both sides had "+text+", and now it is nowhere")
		case !a.chosen.holds(text):
			demand(ruleSavedAgain, final.holds(text) || a.leftSaveOf(text), name, text+" is nowhere, and was not said to be left")
		}
	}
}
