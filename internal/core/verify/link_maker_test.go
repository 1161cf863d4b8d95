package verify_test

import (
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/verify"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

func TestOnlyTheSignedUpdateWithALinkCountsAsItsMaker(t *testing.T) {
	writer := fx.NewTeam(0, 1).Client(0)
	before := &format.PlacedLink{ChainLink: format.ChainLink{Length: 1}}
	after := &format.PlacedLink{ChainLink: format.ChainLink{Length: 2, Prev: before.Hash()}}
	signed := func(link *format.ChainLink) []format.Counted {
		s := fx.Update(writer.Policy, format.Change{Action: format.Check, Path: format.Path{{1}}})
		s.Update.Link = link
		return []format.Counted{{Structure: writer.SignCounted(s).Structure}}
	}
	genuine := signed(&after.ChainLink)
	after.ChainLink = *genuine[0].Structure.Update.Link // with its signature
	if verify.LinkMaker(writer.Policy, genuine, before, after) == nil {
		t.Fatal("the true one does not count")
	}
	altered := []format.Counted{genuine[0]}
	altered[0].Structure.Update.Changes = []format.Change{{Action: format.Remove, Path: format.Path{{1}}}}
	for name, counted := range map[string][]format.Counted{"altered": altered, "no link": signed(nil), "another link": signed(&before.ChainLink)} {
		if verify.LinkMaker(writer.Policy, counted, before, after) != nil {
			t.Errorf("%s: it counts", name)
		}
	}
	if verify.LinkMaker(writer.Policy, genuine, after, after) != nil {
		t.Error("it counts after another tip")
	}
}
