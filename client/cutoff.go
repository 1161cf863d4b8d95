package client

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"math"
	"os"
	"path"
	"path/filepath"
	"time"

	"forkguard.dev/forkguard/internal/bulk"
	"forkguard.dev/forkguard/internal/codec"
	"forkguard.dev/forkguard/internal/durable"
	"forkguard.dev/forkguard/internal/format"
)

// A CutOff is a change that this device saved on a history that it has left.
type CutOff struct {
	Op       string // write, symlink, mkdir, setattr, rename or remove
	Path, To string
	When     time.Time

	change Change
}

// cutOffs is the list of them, as the home keeps it until the user is done.
type cutOffs []CutOff

func (l *cutOffs) Code(c *codec.Coder) {
	codec.Each(c, (*[]CutOff)(l), math.MaxInt32, func(c *codec.Coder, x *CutOff) {
		when := x.When.UnixNano()
		codec.Int(c, &when)
		codeChange(c, &x.change)
		c.Bytes(&x.change.content.block, format.MaxBlock)
		*x = cutOff(x.change, when)
	})
}

func cutOff(h Change, when int64) CutOff { return CutOff{h.op, h.path, h.to, time.Unix(0, when), h} }

func (c *Client) cutOffFile() string { return filepath.Join(string(c.keys.home), "cut-off") }

// CutOff returns, in order, the changes that recovery found cut off and that
// have not been saved again or forgotten. It asks no server.
func (c *Client) CutOff() ([]CutOff, error) {
	var list cutOffs
	data, err := os.ReadFile(c.cutOffFile())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err == nil {
		if data, err = c.diary.box.Open(nil, nil, data, nil); err != nil || codec.Decode(data, &list) != nil {
			err = because(ErrBrokenHome, "%s is damaged", c.cutOffFile())
		}
	}
	return list, fail("read", "cut-off saves", err)
}

func (c *Client) setCutOff(list cutOffs) error {
	return durable.WriteFile(c.cutOffFile(), c.diary.box.Seal(nil, nil, codec.Encode(&list), nil))
}

// ForgetCutOff empties the list.
func (c *Client) ForgetCutOff() error { return fail("forget", "cut-off saves", c.setCutOff(nil)) }

// The reasons of SaveAgain's own why a change is not made again.
var (
	errGone    = errors.New("its contents are neither on this device nor on the servers: save it again from your own copy")
	errNewer   = errors.New("somebody has changed it since")
	errAfter   = errors.New("it may depend on an earlier change that was not saved")
	errExposed = errors.New("its directory had readers of its own, and has not now: an administrator must first set that rule again")
	errSubtree = errors.New("the directory may hold others' newer work: remove it by hand")
)

// SaveAgain repeats the cut-off changes one by one, and reports each with the
// path that it went to, or why it was left. It destroys no newer work: a file
// that somebody has changed since gets this device's version beside it. What
// was left stays in the list.
func (c *Client) SaveAgain(ctx context.Context, report func(x CutOff, at string, left error)) error {
	list, err := c.CutOff()
	if err != nil {
		return err
	}
	r := &repeater{Client: c, own: map[uint64]bool{}}
	var left cutOffs
	for i, x := range list {
		at, err := r.repeat(ctx, x, len(left) > 0)
		if ctx.Err() != nil || errors.Is(err, ErrTampering) || errors.Is(err, ErrNoAnswer) {
			return errors.Join(fail(x.Op, x.Path, errors.Join(err, ctx.Err())), c.setCutOff(append(left, list[i:]...)))
		}
		if report(x, at, err); err != nil {
			left = append(left, x)
		}
	}
	return c.setCutOff(left)
}

type repeater struct {
	*Client
	own map[uint64]bool // the versions that it has written
}

// look reports whether a path holds anything, and whether that is newer than x
// by its writer's clock. guard makes a change depend on its staying so.
func (r *repeater) look(ctx context.Context, name string, x CutOff) (info *Info, newer bool, guard Change, err error) {
	found, err := r.Stat(ctx, name)
	if errors.Is(err, ErrNotExist) {
		return nil, false, Check(name).IfAbsent(), nil
	}
	return &found, !r.own[found.Version] && found.ChangeTime.After(x.When), Check(name).IfVersion(found.Version), err
}

func (r *repeater) repeat(ctx context.Context, x CutOff, afterFailure bool) (at string, err error) {
	h, action := x.change.when(format.Always, 0), x.change.plain.Action
	target := &h.path
	if action.Moves() {
		target = &h.to
	}
	if afterFailure && !action.Creates() {
		return "", errAfter
	}
	if place, err := r.locate(ctx, *target); err != nil || place.depth < int(h.zoneDepth) {
		return "", cmp.Or(err, errExposed)
	}
	info, newer, guard, err := r.look(ctx, *target, x)
	switch {
	case err != nil:
		return "", err
	case x.Op == "mkdir" && info != nil && info.IsDir(), x.Op == "remove" && info == nil:
		return *target, nil
	case action == format.RemoveTree && info.IsDir():
		return "", errSubtree
	case newer && (x.Op == "remove" || x.Op == "setattr"):
		return "", errNewer
	case newer:
		*target += ".cut-off"
		if _, newer, guard, err = r.look(ctx, *target, x); newer {
			err = errNewer
		}
	}
	if err == nil && h.content.ref.Levels > 0 {
		h.content, err = r.uploadAgain(ctx, &h)
	}
	if err == nil && x.Op != "remove" && info == nil {
		err = r.ensureDirs(ctx, path.Dir(*target))
	}
	if err != nil {
		return "", err
	}
	saved, err := r.Apply(ctx, guard, h)
	r.own[saved.Version(1)] = err == nil
	return *target, err
}

func (r *repeater) ensureDirs(ctx context.Context, dir string) error {
	_, err := r.Stat(ctx, dir)
	if errors.Is(err, ErrNotExist) {
		if err = r.ensureDirs(ctx, path.Dir(dir)); err == nil {
			_, err = r.Apply(ctx, EnsureDir(dir, Attr{}))
		}
	}
	return err
}

// uploadAgain reads a change's contents from wherever they still are, and
// stores them under today's keys.
func (r *repeater) uploadAgain(ctx context.Context, h *Change) (Content, error) {
	old := &File{client: r.Client, path: h.path, info: Info{Size: h.content.Size(), ref: h.content.ref}, block: h.content.block}
	in, out := io.Pipe()
	defer in.Close()
	go func() {
		_, err := old.WriteTo(ctx, out)
		if errors.Is(err, bulk.ErrMissing) {
			err = errGone
		}
		out.CloseWithError(err)
	}()
	fresh, err := r.Upload(ctx, h.path, in)
	if errors.Is(err, errGone) {
		return Content{}, errGone
	} else if err != nil {
		return Content{}, err
	}
	return *fresh, nil
}
