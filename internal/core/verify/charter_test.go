package verify_test

import (
	"errors"
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/verify"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

var (
	present   = fx.NewPresentTeam(0, 1, 2)
	addedNode = fx.Key("added node")
	nextRoot  = fx.Key("next root")
)

// charterWithNode lists addedNode, is changed, and is then signed by some keys.
func charterWithNode(change func(*format.Charter), keys ...format.PrivateKey) *format.Charter {
	h := present.Policy.DraftCharter()
	h.Nodes = append(h.Nodes, addedNode.Public())
	change(h)
	for _, key := range keys {
		h.Sign(present.Policy.FS, key)
	}
	return h
}

func asDrafted(*format.Charter)       {}
func replacingRoot(h *format.Charter) { h.Roots = append(h.Roots, fx.Roots(1, nextRoot)) }

// noteSignedBy returns Mallory's, whose head a key has signed for a generation.
func noteSignedBy(node format.PrivateKey, generation uint32, h *format.Charter) *verify.Note {
	author := present.Client(mallory)
	author.Head = format.Checkpoint{Before: author.Head.Frontier(), Header: format.Header{Number: 1}, Generation: generation, Node: 7}
	author.Head.Signature = node.Sign(author.Head.Head().Claim(present.Policy.FS, generation))
	n := author.Note(present.Policy.FS)
	n.Charter = h
	return n
}

func TestAHeadCountsOnlyIfACharterOfItsGenerationListsItsSigner(t *testing.T) {
	root, thief := present.Root, fx.Key("thief")
	altered := charterWithNode(asDrafted, root)
	altered.Number++
	rival := charterWithNode(func(h *format.Charter) { h.Roots = []format.RootSet{fx.Roots(1, thief)} }, thief)
	for name, c := range map[string]struct {
		note    *verify.Note
		want    error
		isFloor bool
	}{
		"listed":                     {noteSignedBy(addedNode, 0, charterWithNode(asDrafted, root)), nil, true},
		"listed by later roots":      {noteSignedBy(addedNode, 0, charterWithNode(replacingRoot, root, nextRoot)), nil, true},
		"the reader's own, and bare": {noteSignedBy(present.Node, 0, nil), nil, true},
		"missing":                    {noteSignedBy(addedNode, 0, nil), verify.ErrUnknownNode, false},
		"not listed":                 {noteSignedBy(thief, 0, charterWithNode(asDrafted, root)), verify.ErrBadNote, false},
		"of another generation":      {noteSignedBy(addedNode, 1, charterWithNode(asDrafted, root)), format.ErrCharter, false},
		"unsigned":                   {noteSignedBy(addedNode, 0, charterWithNode(asDrafted)), format.ErrFewSignatures, false},
		"new roots alone":            {noteSignedBy(addedNode, 0, charterWithNode(replacingRoot, nextRoot)), format.ErrFewSignatures, false},
		"altered":                    {noteSignedBy(present.Node, 0, altered), format.ErrCharter, false},
		"by rival roots":             {noteSignedBy(addedNode, 0, rival), format.ErrRivalRoots, false},
		"rival roots, a true node":   {noteSignedBy(present.Node, 0, rival), format.ErrRivalRoots, true},
	} {
		// One who has only an invitation judges alike.
		newcomer := &verify.Client{Key: present.Keys[bob], InvitedNodes: present.Policy.Nodes, LearnedCharter: present.Policy.Charter}
		for _, reader := range []*verify.Client{present.Client(bob), newcomer} {
			_, err := reader.Compare(present.Policy.FS, c.note)
			if !errors.Is(err, c.want) || (len(reader.PendingNotes) > 0) != c.isFloor {
				t.Errorf("%s: %v, and %d floors", name, err, len(reader.PendingNotes))
			}
		}
	}
}

func TestReplacedRootKeysLendNothing(t *testing.T) {
	fs, reader := present.Policy.FS, present.Client(bob)
	if isNew, err := reader.Learn(fs, charterWithNode(replacingRoot, nextRoot)); isNew || err == nil {
		t.Fatal("a change that the old root key has not signed was learned")
	}
	if !fx.Must(reader.Learn(fs, charterWithNode(replacingRoot, present.Root, nextRoot))) {
		t.Fatal("the change was not learned")
	}
	byOldRoot := charterWithNode(func(h *format.Charter) { h.Number = 9 }, present.Root)
	if _, err := reader.Compare(fs, noteSignedBy(addedNode, 0, byOldRoot)); !errors.Is(err, format.ErrReplacedRoots) {
		t.Error(err)
	}
	if _, err := reader.Compare(fs, noteSignedBy(present.Node, 0, present.Policy.Charter)); err != nil {
		t.Error("a colleague who is only behind:", err)
	}
}

// A note's signature does not cover its charter, so whoever passes it on can leave that out.
func TestOnlyAFloorWithItsCharterBindsBeyondTheGeneration(t *testing.T) {
	fs, reader := present.Policy.FS, present.Client(bob)
	fx.Must(reader.Compare(fs, noteSignedBy(present.Node, 1, nil)))
	if n := len(reader.Binding(reader.PendingNotes)); n != 0 {
		t.Errorf("%d floors bind on a node's word alone", n)
	}
	fx.Must(reader.Compare(fs, noteSignedBy(present.Node, 1, charterWithNode(func(h *format.Charter) { h.Generation++ }, present.Root))))
	if n := len(reader.Binding(reader.PendingNotes)); n != 1 {
		t.Errorf("%d floors bind", n)
	}
}
