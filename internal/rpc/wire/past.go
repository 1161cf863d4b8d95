package wire

import (
	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
)

// ErrExpired refuses a Dated call. The caller then asks for the horizon.
const ErrExpired = Refusal("that is older than the horizon")

// A Dated request needs the states at some sizes of the history.
type Dated interface{ Needs() []uint64 }

func (l *OldQuery) Needs() []uint64 { return []uint64{l.At} }
func (t *Trace) Needs() []uint64    { return []uint64{t.At} }
func (p *Compare) Needs() []uint64  { return p.At[:] }

// A Trace asks what last changed a path, as of one size of the history.
type Trace struct {
	At, Head uint64
	Path     format.Path
}

func (t *Trace) Code(c *codec.Coder) {
	codec.Uint(c, &t.At)
	codec.Uint(c, &t.Head)
	if t.Path.Code(c); len(t.Path) == 0 {
		c.Fail("the root has no versions")
	}
}

// A Compare asks for a page of a directory's differences between two sizes.
type Compare struct {
	At    [2]uint64
	Head  uint64
	Dir   format.Path
	After *format.Tag
}

func (p *Compare) Code(c *codec.Coder) {
	codec.Uint(c, &p.At[0])
	codec.Uint(c, &p.At[1])
	codec.Uint(c, &p.Head)
	p.Dir.Code(c)
	codec.Option(c, &p.After)
}

// Records asks for the epochs in a range. A node may send only the last ones,
// and sends none from before its horizon.
type Records struct {
	Range
	Head uint64
}

func (r *Records) Code(c *codec.Coder) {
	r.Range.Code(c)
	codec.Uint(c, &r.Head)
}
