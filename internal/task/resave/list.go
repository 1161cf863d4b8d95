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
	position
	// afterWideGap says that those may be many, or have been confirmed. Otherwise they were in flight when a program ended or gave up.
	afterWideGap bool
	needs        []string // the private directories that its entry was last inside of
	mayBePrivate bool     // see Privacy.MayHaveMoved

	// The rest is found by each run.
	update, gaps int  // the number of its update, and how many gaps came before it, in its strand
	isIdle       bool // it asked for a directory that was there
	isGone       bool // its contents cannot be read
	isPurged     bool
	isHidden     bool // its contents may be private, and are not needed
	standIn      *standIn
	uploaded     *plain.Change
}

// A changeKey names a cut-off change. A device uses its counters again in each generation.
type changeKey struct {
	generation uint32
	stamp      format.Stamp
}

func (x *CutOff) key() changeKey { return changeKey{x.generation, x.stamp} }

func (x *CutOff) updateKey() changeKey { return changeKey{x.generation, updateOf(uint64(x.stamp))} }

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
	adopted   []adoption
	isOld     bool // an earlier release has written it, and its log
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
	if all.isOld = !c.More(len(all.list) > 0); all.isOld {
		return
	}
	for i := range all.list {
		x := &all.list[i]
		c.Flags(&x.afterWideGap, &x.mayBePrivate)
		codec.Each(c, &x.needs, math.MaxInt32, func(c *codec.Coder, dir *string) { c.String(dir, maxPath) })
	}
	codec.List(c, &all.adopted, math.MaxInt32)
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
	*all = cutOffList{isOld: true}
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
	all, done, err := l.open()
	if err == nil {
		all.drop(done.hasEnded)
	}
	return all, err
}

// open returns the list, and how far SaveAgain has come with it.
func (l List) open() (all cutOffList, done *progress, err error) {
	if all, err = l.read(); err == nil && all.isOld {
		err = all.upgrade(l.log(&all))
	}
	if err == nil {
		done, err = l.log(&all).read()
	}
	return all, done, fault.At("read", "cut-off saves", err)
}

// drop takes some changes out of the list. The next one that stays comes after their gaps.
func (all *cutOffList) drop(isDone func(*CutOff) bool) {
	var kept []CutOff
	afterGap := false
	for _, x := range all.list {
		if afterGap = afterGap || x.afterGap; !isDone(&x) {
			x.afterGap, afterGap = afterGap, false
			kept = append(kept, x)
		}
	}
	all.list = kept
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
	return all, err
}

// write replaces the list with one of which nothing has been saved again.
func (l List) write(all *cutOffList) error {
	if err := durable.WriteFile(l.File, l.Box.Seal(nil, nil, codec.Encode(all), nil)); err != nil {
		return err
	}
	return l.log(all).ring.Clear()
}
