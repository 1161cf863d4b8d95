package merkle

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"forkguard.dev/forkguard/internal/core/format"
)

// A twin is a trie done the slow and obvious way.
type twin map[format.Tag]string

func (m twin) tags() []format.Tag {
	return slices.SortedFunc(maps.Keys(m), func(a, b format.Tag) int { return bytes.Compare(a[:], b[:]) })
}

func (m twin) hash(depth int) format.Hash {
	halves := [2]twin{{}, {}}
	for tag, value := range m {
		if len(m) == 1 {
			h := format.Sum(format.DomainTrieValue, []byte(value))
			return format.Sum(format.DomainTrieLeaf, slices.Concat(tag[:], h[:]))
		}
		halves[tag[depth/8]<<(depth%8)>>7][tag] = value
	}
	if len(m) == 0 {
		return format.Hash{}
	}
	left, right := halves[0].hash(depth+1), halves[1].hash(depth+1)
	return format.Sum(format.DomainTrieBranch, slices.Concat(left[:], right[:]))
}

// Few enough tags that they meet often, some of them alike up to the last bit.
var tags = rapid.Custom(func(t *rapid.T) format.Tag {
	n := rapid.ByteRange(0, 119).Draw(t, "tag")
	return format.Tag{0: n / 2 * 37, 15: n % 2 * (n / 100)}
})

// A step is an edit or a lookup.
type step struct {
	Kind  int
	Tag   format.Tag
	Value string
}

var steps = rapid.Custom(func(t *rapid.T) step {
	return step{rapid.IntRange(0, 4).Draw(t, "kind"), tags.Draw(t, "tag"), rapid.StringN(0, 3, -1).Draw(t, "value")}
})

const page = 5

func (s step) onTrie(w *Walk, n *Node) (*Node, string) {
	var out []string
	switch s.Kind {
	case 0, 1:
		n = w.Set(n, s.Tag, Leaf(s.Tag, []byte(s.Value)))
	case 2:
		n = w.Set(n, s.Tag, nil)
	case 3:
		if leaf := w.Get(n, s.Tag); leaf != nil {
			out = append(out, string(w.Value(leaf)))
		}
	case 4:
		return n, fmt.Sprint(w.Get(n, s.Tag) != nil)
	}
	return n, fmt.Sprintf("%q", out)
}

func (s step) onTwin(m twin) string {
	var out []string
	switch value, ok := m[s.Tag]; {
	case s.Kind <= 1:
		m[s.Tag] = s.Value
	case s.Kind == 2:
		delete(m, s.Tag)
	case s.Kind == 3 && ok:
		out = append(out, value)
	case s.Kind == 4:
		return fmt.Sprint(ok)
	}
	return fmt.Sprintf("%q", out)
}

// grown returns a hashed trie that was edited in several rounds.
func grown(t *rapid.T) (n *Node, m twin) {
	m = twin{}
	for range rapid.IntRange(0, 4).Draw(t, "rounds") {
		var w Walk
		for _, s := range rapid.SliceOfN(steps, 10, 80).Draw(t, "steps") {
			var got string
			if n, got = s.onTrie(&w, n); got != s.onTwin(m) {
				t.Fatalf("%v gives %s", s, got)
			}
		}
		if n.Hash() != m.hash(0) || w.Err() != nil {
			t.Fatalf("the hash differs from the twin's (%v)", w.Err())
		}
	}
	return n, m
}

func parsed(t *rapid.T, witness []byte, root format.Hash) *Node {
	n, err := NewParser().Parse(witness, root)
	if err != nil {
		t.Fatal(err)
	}
	return n
}

func TestHashDependsOnlyOnContents(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		n, m := grown(t)
		var leaves []*Node
		for _, tag := range m.tags() {
			leaves = append(leaves, Leaf(tag, []byte(m[tag])))
		}
		if build(leaves).Hash() != n.Hash() {
			t.Fatal("a trie built at once differs")
		}
	})
}

func TestWitnessSufficesForTheSameWalk(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		before, m := grown(t)
		old := before.Hash()
		script := rapid.SliceOfN(steps, 0, 30).Draw(t, "script")
		var server, client Walk
		server.Record()
		defer server.Release()
		after := before
		for _, s := range script {
			after, _ = s.onTrie(&server, after)
		}
		n := parsed(t, server.Witness(before), old)
		for _, s := range script {
			var got string
			if n, got = s.onTrie(&client, n); got != s.onTwin(m) || client.Err() != nil {
				t.Fatalf("%v gives %s, %v", s, got, client.Err())
			}
		}
		if n.Hash() != m.hash(0) || after.Hash() != m.hash(0) {
			t.Fatal("the edits lead to another hash")
		}
	})
}

func TestWitnessOfAnotherWalkIsRightOrSaysMissing(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		n, m := grown(t)
		var server, client Walk
		server.Record()
		for _, s := range rapid.SliceOf(steps).Draw(t, "shown") {
			s.onTrie(&server, n)
		}
		s := steps.Draw(t, "asked")
		after, got := s.onTrie(&client, parsed(t, server.Witness(n), n.Hash()))
		if client.Err() == nil && (got != s.onTwin(m) || after.Hash() != m.hash(0)) {
			t.Fatalf("%v gives %s", s, got)
		}
	})
}

func list(w *Walk, n *Node, after *format.Tag) (got []format.Tag) {
	w.Range(n, after, func(leaf *Node, _ []byte) bool {
		got = append(got, leaf.Tag())
		return len(got) < page
	})
	return got
}

func TestPagesAreCompleteAndProved(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		n, m := grown(t)
		want, after := m.tags(), rapid.Ptr(tags, true).Draw(t, "after")
		if after != nil {
			want = slices.DeleteFunc(want, func(tag format.Tag) bool { return bytes.Compare(tag[:], after[:]) <= 0 })
		}
		for {
			var server, client Walk
			server.Record()
			server.Get(n, tags.Draw(t, "also"))
			got := list(&server, n, after)
			proved := list(&client, parsed(t, server.Witness(n), n.Hash()), after)
			if !slices.Equal(got, want[:min(page, len(want))]) || !slices.Equal(proved, got) || client.Err() != nil {
				t.Fatalf("got %x and %x, %v", got, proved, client.Err())
			}
			if len(got) < page {
				return
			}
			want, after = want[page:], &got[page-1]
		}
	})
}

func TestCompare(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		before, m := grown(t)
		var w Walk
		after, want := before, maps.Clone(m)
		for _, s := range rapid.SliceOf(steps).Draw(t, "edits") {
			after, _ = s.onTrie(&w, after)
			s.onTwin(want)
		}
		after.Hash()
		Compare([2]*Walk{&w, &w}, [2]*Node{before, after}, nil, func(a, b *Node) bool {
			if a != nil && b != nil && bytes.Equal(w.Value(a), w.Value(b)) {
				t.Fatal("an unchanged leaf was visited")
			}
			if b == nil {
				delete(m, a.Tag())
			} else {
				m[b.Tag()] = string(w.Value(b))
			}
			return true
		})
		if !maps.Equal(m, want) {
			t.Fatal("the differences do not lead from one trie to the other")
		}
	})
}

func build(leaves []*Node) *Node { return (*Arena)(nil).Build(leaves, 0) }
