package merkle

import (
	"slices"
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
)

func TestComparingInPagesVisitsEachDifferenceOnce(t *testing.T) {
	var (
		w     Walk
		tries [2]*Node
		want  []format.Tag
	)
	for i := range byte(200) {
		// Neighbours share all but their last bit, and some are on one side only.
		tag := format.Tag{0: i / 2, 15: i % 2}
		values := [][2]string{{"a", "a"}, {"a", "b"}, {"a", ""}, {"a", ""}, {"", "b"}, {"", "b"}, {"a", "b"}}[i%7]
		for side, value := range values {
			if value != "" {
				tries[side] = w.Set(tries[side], tag, Leaf(tag, []byte(value)))
			}
		}
		if values[0] != values[1] {
			want = append(want, tag)
		}
	}
	var got []format.Tag
	var after *format.Tag
	for page := range want {
		Compare([2]*Walk{&w, &w}, tries, after, func(a, b *Node) bool {
			if a == nil {
				a = b
			}
			got = append(got, a.Tag())
			after = new(a.Tag())
			return false
		})
		if len(got) != page+1 {
			t.Fatalf("%d pages of one hold %d differences", page+1, len(got))
		}
	}
	if !slices.Equal(got, want) {
		t.Errorf("got %d differences, want %d others", len(got), len(want))
	}
}

func TestPruningKeepsToItsBudgetAndToTheHash(t *testing.T) {
	var w Walk
	var trie *Node
	for i := range byte(200) {
		trie = w.Set(trie, format.Tag{i}, Leaf(format.Tag{i}, make([]byte, 1000)))
	}
	hash := trie.Hash()
	budget := 20_000
	trie = Prune(trie, &budget)
	kept := 0
	for i := range byte(200) {
		if new(Walk).Get(trie, format.Tag{i}) != nil {
			kept++
		}
	}
	if kept == 0 || kept > 20 || trie.Hash() != hash {
		t.Errorf("%d leaves are kept", kept)
	}
}
