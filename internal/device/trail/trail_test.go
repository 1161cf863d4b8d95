package trail

import (
	"os"
	"path/filepath"
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/verify"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

// A walker leaves a trail through a made-up history.
type walker struct {
	verifier verify.Client
	trail    Writer
	t        *testing.T
	branch   byte
}

func newWalker(t *testing.T) *walker {
	w := &walker{trail: Writer{Dir: t.TempDir()}, t: t}
	w.verifier = verify.Client{Key: fx.Key("walker"), KeptTrails: func(yield func(verify.Trail) bool) { Read(w.trail.Dir, yield) }}
	t.Cleanup(w.trail.Close)
	return w
}

func (w *walker) walk(epochs int) format.Head {
	from := w.verifier.Head
	history := from.Frontier()
	var parts []verify.Subtree
	for range epochs {
		h := format.Header{Number: history.Size, Files: format.Hash{w.branch}}
		w.verifier.Head = format.Checkpoint{Before: history.Clone(), Header: h}
		history.Append(&h)
		parts = append(parts, verify.Subtree{Root: h.Leaf()})
	}
	if err := w.trail.Add(&from, parts); err != nil {
		w.t.Fatal(err)
	}
	return history.Head()
}

func (w *walker) restart() {
	w.trail.Close()
}

func (w *walker) shows(h format.Head) bool {
	trail := w.verifier.Note(format.Hash{}, h.Size).Trail
	return trail != nil && trail.Before.Head() == h
}

func TestATrailOutlastsAKillThatLeftItAheadOfTheJournal(t *testing.T) {
	w := newWalker(t)
	early := w.walk(6)
	w.walk(100)
	journaled := w.verifier.Head
	lost := w.walk(2000)
	path := filepath.Join(w.trail.Dir, File)
	if err := os.Truncate(path, fx.Must(os.Stat(path)).Size()-5); err != nil {
		t.Fatal(err)
	}
	w.restart()
	w.verifier.Head = journaled
	w.branch++
	other := w.walk(2000)
	w.restart()
	w.walk(200)
	if !w.shows(early) || !w.shows(other) || w.shows(lost) {
		t.Errorf("it shows the early head: %v, the new one: %v, the lost one: %v", w.shows(early), w.shows(other), w.shows(lost))
	}
}

func TestATrailKeepsAFilesWorthOfEpochsInTwoFiles(t *testing.T) {
	w := newWalker(t)
	var heads []format.Head
	for range 3 * fileCells / 1000 {
		heads = append(heads, w.walk(1000))
	}
	if !w.shows(heads[len(heads)-121]) || w.shows(heads[0]) {
		t.Error("the trail is shorter than 120,000 epochs, or has no bound")
	}
}
