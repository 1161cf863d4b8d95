package resave

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"math"
	"path"
	"slices"
	"strings"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/fault"
	"forkguard.dev/forkguard/internal/device/plain"
)

// A workspace is where changes are made again: the file system, or a stage.
type workspace interface {
	Stat(ctx context.Context, name string) (plain.Entry, error)
	ReadDir(ctx context.Context, name string) ([]plain.Entry, error)
	Apply(ctx context.Context, changes ...plain.Change) (first format.Stamp, _ error)
}

type fileSystem struct{ Client }

func (f fileSystem) Stat(ctx context.Context, name string) (plain.Entry, error) {
	return f.Fresh().Stat(ctx, name)
}

func (f fileSystem) ReadDir(ctx context.Context, name string) ([]plain.Entry, error) {
	return f.Fresh().ReadDir(ctx, name)
}

// A stage gathers changes for one update, and shows the tree as that would leave it. It judges no
// change: the servers do, and the conditions that are passed on make them refuse what it has shown wrongly.
type stage struct {
	client  Client
	root    *stagedName
	linked  map[uint64]*plain.Entry // by ID, the files that have several names
	changes []plain.Change
	isFull  bool // more was asked of it than one update holds
}

// A stagedName is a path that has been looked at, or one above such a path.
type stagedName struct {
	saved    string // its path in the file system, or "" if the stage has made it
	isLoaded bool
	info     *plain.Entry // nil if nothing is there
	children map[string]*stagedName
}

// firstStaged stands for the update's first stamp until that is known. No device gets as far as this counter.
var firstStaged = format.NewStamp(0, math.MaxUint32, 0)

func isStaged(version uint64) bool { return updateOf(version) == firstStaged }

// unstaged returns what a version or an ID has become in the update with this first stamp.
func unstaged(version uint64, first format.Stamp) uint64 {
	if isStaged(version) {
		return version - uint64(firstStaged) + uint64(first)
	}
	return version
}

func newStage(c Client) *stage {
	return &stage{client: c, root: &stagedName{saved: "/"}, linked: map[uint64]*plain.Entry{}}
}

func (n *stagedName) child(name string) *stagedName {
	if n.children == nil {
		n.children = map[string]*stagedName{}
	}
	if n.children[name] == nil {
		child := &stagedName{isLoaded: n.saved == ""}
		if !child.isLoaded {
			child.saved = path.Join(n.saved, name)
		}
		n.children[name] = child
	}
	return n.children[name]
}

// load returns a path's place, which says what is there now.
func (s *stage) load(ctx context.Context, name string) (*stagedName, error) {
	n := s.root
	for part := range strings.FieldsFuncSeq(name, func(r rune) bool { return r == '/' }) {
		if n.info != nil && !n.info.IsDir() {
			return nil, fault.At("stat", name, fault.ErrNotDir)
		}
		n = n.child(part)
	}
	if n.isLoaded {
		return n, nil
	}
	info, err := s.client.Fresh().Stat(ctx, n.saved)
	switch {
	case err == nil:
		s.fill(n, &info)
	case errors.Is(err, fault.ErrNotExist):
		*n = stagedName{isLoaded: true}
	default:
		return nil, err
	}
	return n, nil
}

// fill gives all names of a file one Info, so that a change through one shows through the others.
func (s *stage) fill(n *stagedName, info *plain.Entry) {
	if info.IsLinked() {
		if s.linked[info.ID] == nil {
			s.linked[info.ID] = info
		}
		info = s.linked[info.ID]
	}
	n.info, n.isLoaded = info, true
}

func (s *stage) Stat(ctx context.Context, name string) (plain.Entry, error) {
	n, err := s.load(ctx, name)
	if err != nil {
		return plain.Entry{}, err
	}
	if n.info == nil {
		return plain.Entry{}, fault.At("stat", name, fault.ErrNotExist)
	}
	info := *n.info
	info.Name = path.Base(name)
	return info, nil
}

func (s *stage) ReadDir(ctx context.Context, name string) (entries []plain.Entry, _ error) {
	if _, err := s.Stat(ctx, name); err != nil {
		return nil, err
	}
	n, _ := s.load(ctx, name) // as Stat has
	if n.saved != "" {
		saved, err := s.client.Fresh().ReadDir(ctx, n.saved)
		if err != nil {
			return nil, err
		}
		for _, info := range saved {
			if child := n.child(info.Name); !child.isLoaded {
				s.fill(child, &info)
			}
		}
	}
	for _, base := range slices.Sorted(maps.Keys(n.children)) {
		if info := n.children[base].info; info != nil {
			entries = append(entries, *info)
			entries[len(entries)-1].Name = base
		}
	}
	return entries, nil
}

// Apply stages all of some changes, or none.
func (s *stage) Apply(ctx context.Context, changes ...plain.Change) (first format.Stamp, _ error) {
	if len(s.changes)+len(changes) > format.MaxChanges {
		s.isFull = true
		return 0, fault.ErrTooLarge
	}
	for i := range changes {
		if err := s.prepare(ctx, &changes[i]); err != nil {
			return 0, err
		}
	}
	first = firstStaged + format.Stamp(len(s.changes))
	for i, h := range changes {
		if err := s.add(ctx, h, uint64(first)+uint64(i)); err != nil {
			return 0, err
		}
	}
	return first, nil
}

// prepare reads all that add will need, and refuses what is sure to fail.
func (s *stage) prepare(ctx context.Context, h *plain.Change) error {
	n, err := s.load(ctx, h.Path)
	switch {
	case err != nil:
		return err
	case h.To != "":
		_, err = s.load(ctx, h.To)
		return err
	case !h.Bare.Action.Creates():
		return nil
	case n.info != nil && h.Bare.If == format.IfAbsent:
		return fault.At(h.Op, h.Path, fault.ErrExist)
	}
	return s.client.MayWrite(ctx, h.Path)
}

func (s *stage) add(ctx context.Context, h plain.Change, version uint64) error {
	n, err := s.load(ctx, h.Path)
	if err != nil {
		return err
	}
	// A version that this update writes needs no guard, but the name may be one of that file's others.
	if h.Bare.If == format.IfVersion && isStaged(uint64(h.Bare.Stamp)) {
		h = h.When(format.Always, 0)
		if n.info != nil && !isStaged(n.info.ID) {
			h = h.When(format.IfID, n.info.ID)
		}
	}
	s.changes = append(s.changes, h)
	switch action := h.Bare.Action; {
	case action == format.Check:
	case action.Creates() || action == format.SetAttr && n.info != nil:
		return s.write(ctx, n, &h, version)
	case n.info == nil: // the servers will refuse it
	case action.HasTo():
		return s.move(ctx, n, &h)
	default:
		n.clear()
	}
	return nil
}

func (n *stagedName) clear() {
	if n.info != nil {
		n.info.Links--
	}
	*n = stagedName{isLoaded: true}
}

// move stages a rename or a link.
func (s *stage) move(ctx context.Context, from *stagedName, h *plain.Change) error {
	to, err := s.load(ctx, h.To)
	isRefused := isWithin(h.To, h.Path)
	if err != nil || isRefused || to.info == from.info {
		return err
	}
	to.clear()
	*to = *from
	if h.Bare.Action == format.HardLink {
		from.info.Links++
	} else {
		*from = stagedName{isLoaded: true}
	}
	return nil
}

var kindsWritten = map[format.Action]fs.FileMode{format.WriteSymlink: fs.ModeSymlink, format.MakeDir: fs.ModeDir, format.EnsureDir: fs.ModeDir}

// write stages a change that makes an entry, or sets its contents or attributes.
func (s *stage) write(ctx context.Context, n *stagedName, h *plain.Change, version uint64) error {
	action, fields, attr := h.Bare.Action, h.Bare.Fields, h.Bare.Attr
	if kind := kindsWritten[action]; action != format.SetAttr && (n.info == nil || n.info.Mode.Type() != kind) {
		at, err := s.client.Locate(ctx, h.Path)
		if err != nil {
			return err
		}
		if at.Private && action == format.WriteFile && fields&format.FieldMode == 0 { // as seal does
			attr.Mode &^= 0o077
		}
		n.clear()
		n.info = &plain.Entry{ID: version, Mode: kind, Links: 1}
		fields |= format.FieldMode | format.FieldUID | format.FieldGID | format.FieldMtime
	}
	info := n.info
	info.Version, info.ChangeTime = version, time.Now()
	if action <= format.WriteSymlink {
		info.Ref, info.Target = h.Ref, h.Target
		info.Size = h.Size() + int64(len(h.Target))
	}
	if fields&format.FieldCtime != 0 {
		info.ChangeTime = time.Unix(0, h.Bare.Ctime)
	}
	if fields&format.FieldMode != 0 {
		info.Mode = info.Mode.Type() | plain.FileMode(attr.Mode)
	}
	if fields&format.FieldUID != 0 {
		info.UID = attr.UID
	}
	if fields&format.FieldGID != 0 {
		info.GID = attr.GID
	}
	if fields&format.FieldMtime != 0 {
		info.ModTime = time.Unix(0, attr.Mtime)
	}
	if fields&format.FieldXattrs != 0 {
		info.Xattrs, _ = plain.DecodeXattrs(h.Xattrs) // none decode as nil
	}
	return nil
}
