package admit

import (
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
)

// A link stays in the tree for ever, so a full tree would otherwise grow with each chmod in a protected directory.
func TestALinkIsGrowthUnlessItsUpdateRemovesSomething(t *testing.T) {
	for action, grows := range map[format.Action]bool{format.SetAttr: true, format.Check: true, format.RemoveTree: false, format.Remove: false} {
		s := &format.Structure{Op: format.OpUpdate, Update: format.Update{Changes: []format.Change{{Action: action}}}}
		if growth(s) > 0 {
			t.Errorf("action %d is growth with no link", action)
		}
		s.Update.Link = new(format.ChainLink)
		if growth(s) > 0 != grows {
			t.Errorf("action %d with a link adds %d bytes", action, growth(s))
		}
	}
}
