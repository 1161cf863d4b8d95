package hostile

import (
	"forkguard.dev/forkguard/internal/format"
	"forkguard.dev/forkguard/internal/lab/hostile/branch"
	"forkguard.dev/forkguard/internal/wire"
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
	if err := quickHide(p); err != nil {
		return err
	}
	p.switchOver(func(l *link) { l.cursor.Ahead = 0 })
	return nil
}

// quickUnsigned leaves the victim with nothing that it could show to others.
func quickUnsigned(p *plot) error {
	p.reply = func(_ *link, r *wire.Reply) bool {
		r.OnwardSignature = format.Signature{}
		return true
	}
	if err := quickHide(p); err != nil {
		return err
	}
	return withholdSeals(p)
}
