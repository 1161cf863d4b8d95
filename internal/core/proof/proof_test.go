package proof

import (
	"slices"
	"testing"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
)

func TestChangesInAReplyAreBounded(t *testing.T) {
	full := format.Structure{Op: format.OpUpdate, Update: format.Update{Changes: make([]format.Change, format.MaxChanges)}}
	var r Reply
	for range maxChanges / format.MaxChanges {
		r.Epochs = append(r.Epochs, Epoch{Counted: []format.Counted{{Structure: full}}})
	}
	if err := codec.Decode(codec.Encode(&r), new(Reply)); err != nil {
		t.Fatal(err)
	}
	if r.Epochs = append(r.Epochs, r.Epochs[0]); codec.Decode(codec.Encode(&r), new(Reply)) == nil {
		t.Fatal("a reply decodes into any amount of memory")
	}
}

// No read has a place in an epoch, but that is only found after decoding it.
func TestQueriesInAReplyAreBounded(t *testing.T) {
	for _, queries := range [][]format.Query{
		make([]format.Query, format.MaxQueries),
		{{Kind: format.DryRun, Update: format.Update{Changes: make([]format.Change, format.MaxQueries)}}},
	} {
		counted := slices.Repeat([]format.Counted{{Structure: format.Structure{Queries: queries}}}, maxChanges/format.MaxQueries+1)
		if codec.Decode(codec.Encode(&Reply{Epochs: []Epoch{{Counted: counted}}}), new(Reply)) == nil {
			t.Error("a reply decodes into any amount of memory")
		}
	}
}

func TestHeaderMustBeInItsPlace(t *testing.T) {
	p := HeaderProof{Header: format.Header{Number: 5}}
	if p.In(format.Head{Size: 1, Root: p.Header.Leaf()}) {
		t.Error("epoch 5 passes for the first")
	}
}
