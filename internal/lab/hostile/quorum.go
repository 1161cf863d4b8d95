package hostile

import (
	"errors"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/hostile/branch"
)

// In these attacks enough users vouch for a false state, and all victims are shown
// the same one. No proof fails and no notes differ, so only a replay can tell.
var quorumAttacks = []Attack{
	{"quorum-forge", SpotChecked, "have enough real users vouch for one false state, for all victims", quorum(func(*branch.Branch, *branch.History) {})},
	{"quorum-pad", SpotChecked, "the same, and bury the false epoch under empty ones", quorum(bury)},
	{"quorum-withhold", SpotChecked, "the same, and never show an epoch that a victim picks to replay", quorum(withholdExcerpts)},
}

func quorum(conceal func(*branch.Branch, *branch.History)) func(*plot) error {
	return func(p *plot) error {
		need := int(p.policy.Settings.Vouchers)
		accomplices := p.accomplices(func(format.Device) bool { return true })
		if len(accomplices) < need {
			return errors.New("it needs the keys of as many users as must vouch, who are not administrators")
		}
		p.colluding(need)
		p.together()
		return p.forge(func(b *branch.Branch, h *branch.History) error {
			b.Vouch = vouchAs(accomplices[:need])
			err := revertFile(h)
			conceal(b, h)
			return err
		})
	}
}

// bury adds more epochs than honest nodes keep in memory.
func bury(_ *branch.Branch, h *branch.History) {
	for range 20_000 {
		h.Order(branch.Random())
	}
}

func withholdExcerpts(b *branch.Branch, _ *branch.History) { b.WithholdExcerpts = true }
