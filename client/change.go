package client

import (
	"context"
	"io/fs"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/device/plain"
	"forkguard.dev/forkguard/internal/device/secret"
)

// Limits of a change.
const (
	MaxName   = secret.MaxName
	MaxTarget = plain.MaxTarget
	MaxLinks  = format.MaxNames
	// MaxXattrs is for all of an entry's names and values, and a few bytes each.
	MaxXattrs = plain.MaxXattrs
)

// Attr holds what a change sets. What is nil stays as it is, except that
// writing a file or symlink sets ModTime to now. A new entry starts with owner
// 0, the present time, and mode 644, 755 or 777, by its kind. Where not everyone
// is a reader, a file starts with 600.
type Attr struct {
	Mode                *fs.FileMode
	Umask               fs.FileMode // is taken from the mode that a new entry starts with, if Mode is nil
	UID, GID            *uint32
	ModTime, AccessTime *time.Time
	ChangeTime          *time.Time        // when the change was made, if not when it is sent
	Xattrs              map[string][]byte // replaces them all
}

// A Change is one step of an update. It does nothing until it is given to
// [Client.Apply] or [Client.Submit].
type Change struct {
	op       string
	path, to string
	// plain is complete but for what needs keys.
	plain   format.Change
	content Content
	target  string
	xattrs  []byte
	fences  []Fence
	// overspecified says that it was given two conditions, of which an update can carry only one.
	overspecified bool
	// keepsHistory says that its contents are not scratch, whatever the rule.
	keepsHistory bool
	// zoneDepth is that of the zone that it was last sealed for.
	zoneDepth uint16
	// minZoneDepth refuses it if its zone, at the time when it is sealed, is further out.
	minZoneDepth uint16
	// zone refuses it if that has ended, at the time when it is sealed.
	zone uint32
}

func changeOf(h plain.Change) Change {
	wrapped := Change{
		op: h.Op, path: h.Path, to: h.To, plain: h.Bare, content: Content{ref: h.Ref, block: h.Block}, target: h.Target, xattrs: h.Xattrs,
		keepsHistory: h.KeepsHistory, zoneDepth: h.ZoneDepth, minZoneDepth: h.MinZoneDepth,
	}
	if h.IsUploaded {
		wrapped.content.uploadedFor = new(origin)
	}
	return wrapped
}

// toPlain leaves out what matters only to the update that h was made for, such as its fences.
func (h *Change) toPlain() plain.Change {
	return plain.Change{
		Op: h.op, Path: h.path, To: h.to, Bare: h.plain, Ref: h.content.ref, Block: h.content.block, Target: h.target, Xattrs: h.xattrs,
		KeepsHistory: h.keepsHistory, ZoneDepth: h.zoneDepth, MinZoneDepth: h.minZoneDepth,
	}
}

// Rewriting says which file a write replaces the bytes of. If the write has to make
// a new entry, as [Client.SaveAgain] may, that starts with this file's mode and owners.
func (h Change) Rewriting(file Info) Change {
	h.plain = plain.Change{Bare: h.plain}.Rewriting(&plain.Entry{Mode: file.Mode, UID: file.UID, GID: file.GID}).Bare
	return h
}

// At says when a change was made, if not when it is sent. The directories in which it adds or removes a name get that time.
func (h Change) At(t time.Time) Change {
	h.plain.At = plain.Nanoseconds(t)
	return h
}

// Write creates a file, or replaces the bytes of one. A nil content is empty.
func Write(path string, content *Content, attr Attr) Change {
	h := changeOf(plain.Write(path, plain.Attr(attr)))
	if content != nil {
		h.content = *content
	}
	return h
}

// Symlink creates a symlink, or replaces the target of one.
func Symlink(path, target string, attr Attr) Change {
	return changeOf(plain.Symlink(path, target, plain.Attr(attr)))
}

// Mkdir creates a directory.
func Mkdir(path string, attr Attr) Change { return changeOf(plain.Mkdir(path, plain.Attr(attr))) }

// EnsureDir creates a directory unless there is one.
func EnsureDir(path string, attr Attr) Change {
	return changeOf(plain.EnsureDir(path, plain.Attr(attr)))
}

// SetAttr changes attributes.
func SetAttr(path string, attr Attr) Change { return changeOf(plain.SetAttr(path, plain.Attr(attr))) }

// Rename moves anything, and replaces a file or an empty directory in its way. Between
// two names of one file it does nothing. It is refused with ErrCrossZone if it would take a
// file that has several names under another rule.
func Rename(from, to string) Change { return changeOf(plain.Rename(from, to)) }

// RenameNoReplace is Rename that is refused if anything is in its way.
func RenameNoReplace(from, to string) Change { return changeOf(plain.RenameNoReplace(from, to)) }

// Link gives the file or symlink at from the further name to, which must be free. All
// its names then have one ID, and a change through any of them shows through all. It
// is refused with ErrCrossZone unless one rule governs both, and with ErrTooManyLinks
// beyond [MaxLinks]. Each later change to the file costs as much again for each name.
func Link(from, to string) Change { return changeOf(plain.Link(from, to)) }

// Remove removes a file, a symlink or an empty directory.
func Remove(path string) Change { return changeOf(plain.Remove(path)) }

// Unlink removes a file or a symlink.
func Unlink(path string) Change { return changeOf(plain.Unlink(path)) }

// Rmdir removes an empty directory.
func Rmdir(path string) Change { return changeOf(plain.Rmdir(path)) }

// RemoveAll removes anything, with all that it holds. If that includes thousands of
// hard links it is refused with ErrTooLarge, and [Client.ApplyInParts] will do it.
func RemoveAll(path string) Change { return changeOf(plain.RemoveAll(path)) }

// Check changes nothing. Give it a condition for the whole update to rest on.
func Check(path string) Change { return changeOf(plain.Check(path)) }

// IfAbsent refuses the update if something is at the path. A change can have one condition,
// and fails with ErrInvalid if it is given two. Put any other on a [Check] before it.
func (h Change) IfAbsent() Change { return h.require(format.IfAbsent, 0) }

// IfVersion refuses the update unless the entry at the path has that Version.
func (h Change) IfVersion(version uint64) Change { return h.require(format.IfVersion, version) }

// IfID refuses the update unless the entry at the path has that ID.
func (h Change) IfID(id uint64) Change { return h.require(format.IfID, id) }

// IfTree refuses the update unless the entry at the path is a directory with that Tree.
func (h Change) IfTree(tree [32]byte) Change { return h.require(format.IfTree, format.HashStart(tree)) }

// FromZone says that the change holds data of the directory with that [Info.Zone]. The update is refused with
// ErrPermission if that directory has since lost its own readers, so that the data goes under no other keys.
func (h Change) FromZone(zone uint32) Change {
	h.zone = zone
	return h
}

var errZoneEnded = because(ErrPermission, "its directory has lost its own readers, so others could read it")

func (h Change) require(condition format.Condition, stamp uint64) Change {
	isAnother := h.plain.If != condition || h.plain.Stamp != format.Stamp(stamp)
	h.overspecified = h.overspecified || h.plain.If != format.Always && isAnother
	return h.when(condition, stamp)
}

// when replaces any condition that h has.
func (h Change) when(condition format.Condition, stamp uint64) Change {
	h.plain.If, h.plain.Stamp = condition, format.Stamp(stamp)
	return h
}

func (h *Change) check() error {
	if h.overspecified {
		return because(ErrInvalid, "a change can have only one condition: put the other on a Check before it")
	}
	return new(h.toPlain()).Validate()
}

// seal encrypts a change with the newest keys of a policy.
func (k *keyring) seal(ctx context.Context, p *state.Policy, h *Change) (format.Change, error) {
	sealed := h.plain
	if err := h.check(); err != nil {
		return sealed, err
	}
	at, err := k.locate(ctx, p, h.path)
	if sealed.Path = at.tags; err == nil && sealed.Action.HasTo() {
		at, err = k.locate(ctx, p, h.to)
		sealed.To = at.tags
	}
	if err != nil {
		return sealed, err
	}
	if sealed.Action != format.Check && sealed.Action != format.EnsureDir {
		err = k.token.checkWrite(p, at.tags)
	}
	if at.isStandIn && h.xattrs != nil {
		err = device.ErrOutsideToken
	}
	if at.isStandIn { // the job sees no extended attributes there, so it clears none
		sealed.Fields &^= format.FieldXattrs
	}
	if err != nil {
		return sealed, err
	}
	if int(h.zone) < len(p.Rules) && p.Rules[h.zone].Removed {
		return sealed, errZoneEnded
	}
	if p.IsPurged(h.content.ref.Root) {
		return sealed, ErrPurged
	}
	if at.depth < int(h.minZoneDepth) {
		return sealed, errExposed
	}
	h.zoneDepth = uint16(at.depth)
	if at.private && sealed.Action == format.WriteFile && sealed.Fields&format.FieldMode == 0 {
		sealed.Attr.Mode &^= 0o077 // or a reader's get or mount would show it to that machine's other users
	}
	if (sealed.Action.Creates() || sealed.Action.HasTo()) && len(at.tags) > 0 {
		sealed.Name = at.zone.EncryptName(at.name, at.tags[len(at.tags)-1])
	}
	if xattrs := h.xattrsUnder(chainAt(p, at.tags)); xattrs != nil {
		sealed.Attr.Xattrs = at.zone.Encrypt(secret.Xattrs, xattrs)
	}
	if ref := &h.content.ref; ref.Levels > 0 {
		sealed.Content = format.Content{Size: ref.Size, Levels: ref.Levels, Root: ref.Root}
		sealed.Content.Secret = at.zone.WrapKey(ref.Key, &sealed.Content)
		sealed.Content.Scratch = !h.keepsHistory && len(at.tags) > 0 && p.Rule(at.tags[:len(at.tags)-1]).Scratch
	} else if sealed.Action == format.WriteSymlink {
		sealed.Content = format.Content{Size: uint64(len(h.target)), Secret: at.zone.Encrypt(secret.Target, []byte(h.target))}
	}
	if sealed.Name == nil && sealed.Attr.Xattrs == nil && sealed.Content.Secret == nil {
		return sealed, nil
	}
	return sealed, k.checkEscrows(ctx, at)
}
