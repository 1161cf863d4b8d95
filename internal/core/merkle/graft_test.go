package merkle_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
)

// A cache is grafted from witnesses of a trie that keeps changing, and pruned now and
// then. Whatever it can answer must be true, and it must answer what it was last shown.
func TestAGraftedTrieHoldsOnlyTheTruth(t *testing.T) {
	r := rand.New(rand.NewPCG(3, 4))
	tagOf := func(i int) format.Tag {
		h := format.BlockHash([]byte{byte(i)})
		return format.Tag(h[:])
	}
	const tags = 100
	var truth, cache *merkle.Node
	answered := 0
	for step := range 1000 {
		changed, asked := tagOf(r.IntN(tags)), tagOf(r.IntN(tags))
		var leaf *merkle.Node
		if r.IntN(4) > 0 {
			leaf = merkle.Leaf(changed, fmt.Append(nil, step))
		}
		truth = new(merkle.Walk).Set(truth, changed, leaf)
		root := truth.Hash()
		var server merkle.Walk
		server.Record()
		if leaf := server.Get(truth, asked); leaf != nil {
			server.Value(leaf)
		}
		parser := merkle.NewParser()
		shown, err := parser.Parse(server.Witness(truth), root)
		if err != nil {
			t.Fatal(err)
		}
		if step%100 == 0 {
			cache = merkle.Prune(cache, new(2000))
		}
		cache = merkle.Graft(shown, cache, new(int))
		parser.Release()
		server.Release()
		for i := range tags {
			got, known := valueAt(cache, tagOf(i))
			if want, _ := valueAt(truth, tagOf(i)); known && got != want || !known && tagOf(i) == asked {
				t.Fatalf("step %d: the cache has %q (%v), and the trie %q", step, got, known, want)
			}
			if known {
				answered++
			}
		}
	}
	if answered < 5000 {
		t.Errorf("the cache could answer only %d times", answered)
	}
}

func valueAt(n *merkle.Node, tag format.Tag) (value string, known bool) {
	var w merkle.Walk
	if leaf := w.Get(n, tag); leaf != nil {
		value = string(w.Value(leaf))
	}
	return value, w.Err() == nil
}
