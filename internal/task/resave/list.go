package resave

import (
	"cmp"
	"crypto/cipher"
	"errors"
	"io/fs"
	"math"
	"os"
	"path"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/fault"
	"forkguard.dev/forkguard/internal/device/plain"
	"forkguard.dev/forkguard/internal/sys/durable"
)

// A CutOff is a change that this device saved on a history that it has left.
type CutOff struct {
	Op       string // write, symlink, mkdir, setattr, rename, link or remove
	Path, To string
	When     time.Time

	change     plain.Change
	stamp      format.Stamp // the version that it wrote
	generation uint32       // of the history that it was cut off from
	madeIn     uint32       // the generation in which it was saved, which may be earlier
	afterGap   bool         // changes that are not recorded may have come just before it
	sequel     sequel       // is not stored
	isGone     bool         // its contents cannot be had; nor is this
	makesWay   bool         // it moves a file from where lost contents are to come; nor is this
	reserve    reserve      // for a name that it removes and a later change fills; nor is this
	fills      string       // its target, or where that is renamed to next; nor is this
	position

	// untilRefilled counts the later changes up to the last that fills a name which it clears. It is found only if there are quotas.
	untilRefilled int
}

// A changeKey names a cut-off change. A device uses its counters again in each generation.
type changeKey struct {
	generation uint32
	stamp      format.Stamp
}

func (x *CutOff) key() changeKey { return changeKey{x.generation, x.stamp} }

func cutOff(h plain.Change, when int64) CutOff {
	x := CutOff{Op: h.Op, Path: path.Clean(h.Path), When: time.Unix(0, when), change: h}
	if h.To != "" {
		x.To = path.Clean(h.To)
	}
	return x
}

// target returns the path that the change writes last.
func (x *CutOff) target() string { return cmp.Or(x.To, x.Path) }

// cutOffList is the list of them, as the home keeps it until the user is done.
type cutOffList struct {
	forkPoint forkPoint // of the latest recovery
	list      []CutOff
}

func (all *cutOffList) Code(c *codec.Coder) {
	all.codeFirstLayout(c)
	for i := range all.list {
		codec.Uint(c, &all.list[i].madeIn)
		c.Bool(&all.list[i].afterGap)
	}
	if c.More(true) { // a list without it proves no version to be from before the split
		codec.Uint(c, &all.forkPoint.shared)
	}
	if c.More(true) {
		codec.Uint(c, &all.forkPoint.earlier)
	}
	if c.More(true) {
		for i := range all.list {
			all.list[i].position.code(c)
		}
	}
}

func (all *cutOffList) codeFirstLayout(c *codec.Coder) {
	all.forkPoint.Code(c)
	codec.Each(c, &all.list, math.MaxInt32, func(c *codec.Coder, x *CutOff) {
		when := x.When.UnixNano()
		codec.Int(c, &when)
		x.change.Code(c)
		c.Bytes(&x.change.Block, format.MaxBlock)
		decoded := cutOff(x.change, when)
		decoded.stamp = x.stamp
		decoded.generation = x.generation
		codec.Uint(c, &decoded.stamp)
		codec.Uint(c, &decoded.generation)
		if c.Reading() {
			*x = decoded
		}
	})
}

func (all *cutOffList) decode(data []byte) bool {
	if codec.Decode(data, all) == nil {
		return true
	}
	*all = cutOffList{}
	return codec.Decode(data, codec.Func(all.codeFirstLayout)) == nil
}

// A List is the file in which a home keeps its cut-off changes.
type List struct {
	File string
	Box  cipher.AEAD // encrypts it, since it holds names and the keys of contents
}

// Remaining returns, in order, the changes that have not been saved again.
func (l List) Remaining() ([]CutOff, error) {
	all, err := l.remaining()
	return all.list, err
}

// Forget empties the list.
func (l List) Forget() error { return fault.At("forget", "cut-off saves", l.write(new(cutOffList))) }

func (l List) remaining() (cutOffList, error) {
	all, err := l.read()
	if err != nil {
		return cutOffList{}, err
	}
	steps, err := l.log().read()
	remaining := cutOffList{forkPoint: all.forkPoint}
	afterGap := false
	for _, x := range all.list {
		afterGap = afterGap || x.afterGap
		if !steps[x.key()].done {
			x.afterGap = afterGap
			afterGap = false
			remaining.list = append(remaining.list, x)
		}
	}
	return remaining, fault.At("read", "cut-off saves", err)
}

func (l List) read() (all cutOffList, err error) {
	data, err := os.ReadFile(l.File)
	if errors.Is(err, fs.ErrNotExist) {
		return all, nil
	}
	if err == nil {
		if data, err = l.Box.Open(nil, nil, data, nil); err != nil || !all.decode(data) {
			err = fault.Because(fault.ErrBrokenHome, "%s is damaged", l.File)
		}
	}
	return all, fault.At("read", "cut-off saves", err)
}

// write replaces the list with one of which nothing has been saved again.
func (l List) write(all *cutOffList) error {
	if err := durable.WriteFile(l.File, l.Box.Seal(nil, nil, codec.Encode(all), nil)); err != nil {
		return err
	}
	return l.log().ring.Clear()
}
