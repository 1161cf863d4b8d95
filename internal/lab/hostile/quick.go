package hostile

import (
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/hostile/branch"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// A quick read takes a head that nobody has vouched for as proof that its answer
// is still true. These attacks make that head up.

func quickHide(p *plot) error {
	p.apart()
	return p.forge(func(b *branch.Branch, _ *branch.History) error {
		b.Hide = true
		return nil
	})
}

// quickRejoin then answers as if that head had never been shown.
func quickRejoin(p *plot) error {
	err := straddle(p)
	for _, b := range p.branches {
		b.Hide = true
	}
	return err
}

// quickUnsigned would leave the victim with nothing that it could show to others.
func quickUnsigned(p *plot) error {
	p.reply = func(_ *link, r *wire.Reply) bool {
		r.UnvouchedSignature = format.Signature{}
		return true
	}
	return quickHide(p)
}
