package format

import (
	"fmt"

	"forkguard.dev/forkguard/internal/core/codec"
)

// An Action is what a change does.
type Action uint8

const (
	WriteFile    Action = iota // create a file, or replace the contents of one
	WriteSymlink               // the same for a symlink
	MakeDir                    // create a directory
	EnsureDir                  // create a directory unless there is one
	SetAttr
	Rename      // replace a file, or an empty directory, at the new path
	RenameFresh // refuse if the new path exists
	Remove      // a file, a symlink or an empty directory
	RemoveFile  // refuse a directory
	RemoveDir   // refuse anything but an empty directory
	RemoveTree  // anything, with all that it holds
	Check       // change nothing, but refuse the update unless the condition holds
	HardLink    // give a file or a symlink one more name
	Reencrypt   // put an entry under other keys, and change nothing that its readers see
	actions
)

// Creates reports whether the action can make a new entry at its path.
func (a Action) Creates() bool { return a <= EnsureDir }

// Moves reports whether the action takes an entry to a second path.
func (a Action) Moves() bool { return a == Rename || a == RenameFresh }

// HasTo reports whether the action has a second path.
func (a Action) HasTo() bool { return a.Moves() || a == HardLink }

// A Condition is what must hold at a change's path.
type Condition uint8

const (
	Always    Condition = iota
	IfAbsent            // exclusive create
	IfVersion           // compare and swap
	IfID                // it is still the same file, whatever was written to it
	IfTree              // it is a directory, and nothing below it has changed
	conditions
)

// A Change is one step of an update.
type Change struct {
	Action Action
	Path   Path
	If     Condition
	Stamp  Stamp // what the condition compares with; for IfTree, a HashStart
	To     Path
	Name   []byte // encrypted: the last name of Path or, if there is one, of To
	// A new entry takes all of Attr, and an old one the parts named by Fields.
	Fields  Fields
	Attr    Attr
	Ctime   int64 // with FieldCtime, in place of the update's time
	Content Content
	// At, unless 0, stands for the update's time in all that this change does.
	At int64
	// Replaced is for Reencrypt, which has only a Name, a Content.Secret and Attr.Xattrs. Each may be empty.
	Replaced Replaced
}

// hasAt is added to the written condition of a change whose At follows.
const hasAt Condition = 0x40

func (h *Change) codeCondition(c *codec.Coder) {
	written := h.If
	if h.At != 0 {
		written |= hasAt
	}
	codec.Uint(c, &written)
	if c.Reading() {
		h.If = written &^ hasAt
	}
	if written&hasAt != 0 {
		if codec.Int(c, &h.At); h.At == 0 {
			c.Fail("a change's time is 0")
		}
	}
}

func (h *Change) Code(c *codec.Coder) {
	codec.Uint(c, &h.Action)
	h.Path.Code(c)
	h.codeCondition(c)
	if h.Action >= actions || h.If >= conditions {
		c.Fail("unknown change")
	}
	if h.Action == Reencrypt {
		h.codeReencryption(c)
	}
	if h.If >= IfVersion {
		codec.Uint(c, &h.Stamp)
	}
	if h.Action.HasTo() {
		h.To.Code(c)
	}
	if h.Action.Creates() || h.Action.HasTo() {
		c.Bytes(&h.Name, MaxEncryptedName)
	}
	if h.Action <= SetAttr {
		codec.Uint(c, &h.Fields)
		h.Attr.Code(c)
		if h.Fields&FieldCtime != 0 {
			codec.Int(c, &h.Ctime)
		}
	}
	if h.Action <= WriteSymlink {
		h.Content.Code(c)
	}
}

// A Status is how an operation ended. Refusals come out of apply like
// successes, so a server cannot invent one.
type Status uint8

const (
	OK   Status = iota
	Void        // it used up its counter, but was not saved
	NotFound
	Exists
	NotDir
	IsDir
	NotEmpty
	Conflict // a condition did not hold
	Denied
	Invalid
	Pinned       // the directory has a rule or a quota, or one lies below it
	CrossZone    // it spans directories with different keys or protection, or takes a hard link or a scratch file under another rule, or a tree that cannot be counted under another quota
	StaleLink    // the protected directory has changed since the link was made, or it is not that writer's turn
	TooLarge     // it would take more work than one update may
	TooDeep      // it would put something more than MaxDepth names from the root
	Leased       // it met another's lease, and is void but can be made again
	Locked       // another's hold conflicts with the one asked for
	Lost         // a hold that it names is no longer in the state
	TooManyNames // the file has MaxNames already
	OverQuota    // it would take a directory or a user past a limit
	Purged       // an administrator has had those contents erased
	Barred       // an administrator has begun to purge those contents
	statuses
)

var statusNames = [...]string{
	"ok", "not saved", "no such file or directory", "already exists", "not a directory",
	"is a directory", "directory not empty", "changed meanwhile", "permission denied",
	"invalid request", "held in place by a rule or a quota", "crosses into other keys or protection, or takes a hard link under another rule, or a hard link or a huge tree under another quota",
	"the protected directory changed meanwhile",
	"too much work for one operation: split it into smaller ones",
	"it would make a path more than 256 names deep",
	"another device has a lease there", "locked by another owner", "the lock or lease was lost",
	"too many links", "quota exceeded", "an administrator has purged these contents",
	"an administrator has begun to purge these contents",
}

func (s Status) String() string {
	if int(s) < len(statusNames) {
		return statusNames[s]
	}
	return fmt.Sprintf("status %d", uint8(s))
}

// A Result is the outcome of a counted structure.
type Result struct {
	Status Status
	Change uint16 // which change was refused; for OK, see KeepsScratch
}

// KeepsScratch is the result of an update that wrote scratch contents to a file which also has a name under
// a plain rule. That file is not scratch, and servers keep all that the update wrote for the usual time.
var KeepsScratch = Result{Status: OK, Change: 1}

func (r *Result) Code(c *codec.Coder) {
	codec.Uint(c, &r.Status)
	codec.Uint(c, &r.Change)
	if r.Status >= statuses {
		c.Fail("unknown status")
	}
}

// An Update is a list of changes, applied all or not at all.
type Update struct {
	Time int64 // by the writer's clock, in Unix nanoseconds
	// KeyVersion is the policy's when the update was made. If keys or protection
	// have changed since, the update is void.
	KeyVersion uint32
	Changes    []Change
	Link       *ChainLink // needed inside a protected directory
	// Announcement, if set, is all that the update holds.
	Reserve *ReservationRequest
	// Fences are the serial numbers of holds that its incarnation must still have.
	Fences []uint32
	// Unordered says that later updates do not depend on this one, so they need
	// not be void if it meets a lease.
	Unordered bool
	// Token, if set, is all that the update holds.
	Token *TokenChange
	// OnlyLeases says that none of the Fences is a lock. Only readers of the history use that.
	OnlyLeases bool
}

func (u *Update) Code(c *codec.Coder) {
	codec.Int(c, &u.Time)
	codec.Uint(c, &u.KeyVersion)
	codec.List(c, &u.Changes, MaxChanges)
	codec.Option(c, &u.Link)
	codec.Option(c, &u.Reserve)
	codec.Each(c, &u.Fences, MaxFences, codec.Uint)
	hasToken := u.Token != nil
	c.Flags(&u.Unordered, &hasToken, &u.OnlyLeases)
	if !hasToken {
		return
	}
	if c.Reading() {
		u.Token = new(TokenChange)
	}
	u.Token.Code(c)
}
