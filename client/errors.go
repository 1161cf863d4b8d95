package client

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"syscall"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/device/home"
	"forkguard.dev/forkguard/internal/device/secret"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
	"forkguard.dev/forkguard/internal/sys/diskspace"
)

// Refusals. They are verified like any other answer, and nothing was changed.
// No error of this machine's own disk matches one.
var (
	ErrNotExist    = fs.ErrNotExist
	ErrExist       = fs.ErrExist
	ErrPermission  = fs.ErrPermission
	ErrInvalid     = fs.ErrInvalid
	ErrNotDir      = errors.New(format.NotDir.String())
	ErrIsDir       = errors.New(format.IsDir.String())
	ErrNotEmpty    = errors.New(format.NotEmpty.String())
	ErrConflict    = errors.New(format.Conflict.String())  // IfVersion or IfID did not hold
	ErrPinned      = errors.New(format.Pinned.String())    // the directory has a rule or a quota, or holds one that does
	ErrCrossZone   = errors.New(format.CrossZone.String()) // copy and remove instead
	ErrNameTooLong = secret.ErrLongName
	// ErrTooManyLinks means that a file has [MaxLinks] names already.
	ErrTooManyLinks = errors.New(format.TooManyNames.String())
	// ErrOverQuota means that an update would take a directory or a user past a [Quota].
	ErrOverQuota = errors.New(format.OverQuota.String())
	// ErrPurged means that an administrator has had a version's contents erased, or for a save, is about to.
	ErrPurged = errors.New(format.Purged.String())
	// ErrTooLarge means that an update or a read would take more work than one may.
	// Send its changes in several updates.
	ErrTooLarge = state.ErrTooLarge
	// ErrLocked means that another owner has a lock, or a lease, in the way.
	ErrLocked = errors.New(format.Locked.String())
	// ErrLockLost means that a lock or a lease is no longer held.
	ErrLockLost = errors.New(format.Lost.String())
	// ErrTooManyLocks means more than 256 locked files and leases, or 64 ranges in one Lock.
	ErrTooManyLocks = device.ErrTooManyLocks
	// ErrExpired means that a state is older than the policy has servers keep.
	ErrExpired = device.ErrExpired
	// ErrUnswept means that some node may still hold the contents of versions that have expired.
	ErrUnswept = errors.New("versions that have expired may not be erased yet")
	// ErrUnprotected means that an old state has something where a protected
	// directory is now, which none of its writers signed.
	ErrUnprotected = device.ErrUnprotected
	// ErrGarbled means that a file's writer signed something unreadable.
	ErrGarbled = secret.ErrGarbled
)

// Trouble with the servers.
var (
	// ErrNoAnswer means that the context ended first, or comes with ErrOverloaded.
	ErrNoAnswer = device.ErrNoAnswer
	// ErrOverloaded comes with ErrNoAnswer once a client has for five seconds been making calls faster than the
	// servers answer them. The request was never sent, so it can be made again. See Options.NeverShed.
	ErrOverloaded = device.ErrOverloaded
	// ErrMayApply comes with ErrNoAnswer if an update was sent: it may still be saved.
	ErrMayApply = device.ErrMayApply
	// ErrOutcomeUnknown is an ErrMayApply that no waiting will resolve. It takes a
	// copied home, and a wait for the answer that outlasts the retention period.
	ErrOutcomeUnknown = device.ErrOutcomeUnknown
	// ErrNotSaved means that an update was not applied, and never will be.
	ErrNotSaved = device.ErrNotSaved
	// ErrNoSpace means that a disk is full, here or on the servers.
	ErrNoSpace = device.ErrNoSpace
	// ErrNotEnrolled means that the servers do not admit this device.
	ErrNotEnrolled = device.ErrNotEnrolled
	// ErrClosed means that Close was called.
	ErrClosed = device.ErrClosed
	// ErrClock means that this device's clock disagrees with the servers', or did
	// when it last worked, so that it cannot accept that old history has expired.
	ErrClock = device.ErrClock
	// ErrTampering means a false answer, or that every node denies having a block
	// that has not expired. If it lasts, errors.As finds an *Alarm.
	ErrTampering = device.ErrTampering
)

// Trouble with the home.
var (
	ErrNoDevice   = home.ErrEmpty
	ErrNotJoined  = errors.New("this device has not joined a file system")
	ErrBrokenHome = home.ErrBroken
	ErrBusy       = home.ErrBusy
	ErrPassphrase = home.ErrPassphrase
)

// An Alarm says that the servers lied or were restored from a backup; docs/alarms.md says what
// each kind proves. It is kept in the home, and fails every call until a person resolves it.
type Alarm = device.Alarm

// An Error says what failed, where and why.
type Error struct {
	Op   string
	Path string
	Kind error // one of this package's Err values, or nil if none fits
	Err  error // more detail, or nil
	// Change is which of an update's changes was refused.
	Change int
}

func (e *Error) Error() string {
	text := strings.TrimSpace(e.Op + " " + e.Path)
	switch {
	case e.Err != nil && (e.Kind == nil || errors.Is(e.Err, e.Kind) || errors.Is(e.Err, diskspace.ErrFull)):
		return text + ": " + e.Err.Error()
	case e.Err != nil:
		return text + ": " + e.Kind.Error() + ": " + e.Err.Error()
	case e.Kind == ErrNotExist:
		return text + ": " + format.NotFound.String()
	}
	return text + ": " + e.Kind.Error()
}

func (e *Error) Unwrap() []error {
	switch {
	case e.Kind == nil:
		return []error{e.Err}
	case e.Err == nil:
		return []error{e.Kind}
	}
	return []error{e.Kind, e.Err}
}

// errLeased never reaches a caller: Apply makes the update again.
var errLeased = errors.New(format.Leased.String())

var refusals = map[format.Status]error{
	format.Void: ErrNotSaved, format.NotFound: ErrNotExist, format.Exists: ErrExist,
	format.NotDir: ErrNotDir, format.IsDir: ErrIsDir, format.NotEmpty: ErrNotEmpty,
	format.Conflict: ErrConflict, format.Denied: ErrPermission, format.Invalid: ErrInvalid,
	format.Pinned: ErrPinned, format.CrossZone: ErrCrossZone, format.StaleLink: ErrNotSaved,
	format.Leased: errLeased, format.Locked: ErrLocked, format.Lost: ErrLockLost,
	format.TooLarge: ErrTooLarge, format.TooDeep: because(ErrNameTooLong, "%s", format.TooDeep),
	format.TooManyNames: ErrTooManyLinks, format.OverQuota: ErrOverQuota, format.Purged: ErrPurged,
	format.Barred: errBarred,
}

// kinds are tried in order, so that nothing milder hides tampering.
var kinds = []error{
	ErrTampering, ErrClock, ErrNotEnrolled, ErrNoAnswer, ErrNoSpace, ErrNotSaved, ErrOutcomeUnknown, ErrClosed,
	ErrNoDevice, ErrNotJoined, ErrBrokenHome, ErrBusy, ErrPassphrase,
	ErrNotExist, ErrExist, ErrPermission, ErrInvalid, ErrNotDir, ErrIsDir, ErrNotEmpty,
	ErrLocked, ErrLockLost, ErrTooManyLocks,
	ErrConflict, ErrPinned, ErrCrossZone, ErrTooLarge, ErrNameTooLong, ErrGarbled, ErrExpired, ErrOutdated, ErrUnprotected,
	ErrTooManyLinks, ErrUnaudited, ErrLostHistory, ErrLostRule, ErrUntraced, ErrOverQuota, ErrPurged, ErrUnswept,
}

// causes are the errors of lower layers that have a kind without being one.
var causes = []struct{ cause, kind error }{
	{blockrpc.ErrCorrupt, ErrTampering},
	{blockrpc.ErrBackend, ErrNoAnswer},
	{blockrpc.ErrFull, ErrNoSpace},
	{diskspace.ErrFull, ErrNoSpace},
	{secret.ErrBadName, ErrInvalid},
	{format.ErrCharter, ErrInvalid},
	{device.ErrDamaged, ErrBrokenHome},
	{context.DeadlineExceeded, ErrNoAnswer},
	{context.Canceled, ErrNoAnswer},
}

// fail gives err, unless it is nil, the shape of an *Error.
func fail(op, path string, err error) error {
	if _, done := err.(*Error); done || err == nil {
		return err
	}
	err = LocalError(err)
	for _, kind := range kinds {
		if err == kind {
			return &Error{Op: op, Path: path, Kind: kind}
		} else if errors.Is(err, kind) {
			return &Error{Op: op, Path: path, Kind: kind, Err: err}
		}
	}
	for _, c := range causes {
		if errors.Is(err, c.cause) {
			return &Error{Op: op, Path: path, Kind: c.kind, Err: err}
		}
	}
	return &Error{Op: op, Path: path, Err: err}
}

// LocalError keeps an error of this machine's own disk or network from passing for a
// verified refusal, as the operating system's "no such file" would for [ErrNotExist].
// It returns any other error as it is.
func LocalError(err error) error {
	if _, local := errors.AsType[syscall.Errno](err); local {
		return localError{err}
	}
	return err
}

// A localError matches all that its cause does, except for the refusals that package fs defines.
type localError struct{ cause error }

func (e localError) Error() string      { return e.cause.Error() }
func (e localError) As(target any) bool { return errors.As(e.cause, target) }

func (e localError) Is(target error) bool {
	isRefusal := target == ErrNotExist || target == ErrExist || target == ErrPermission
	return !isRefusal && errors.Is(e.cause, target)
}

// A reason is an error of a kind, in words of its own.
type reason struct {
	kind error
	text string
}

func (r reason) Error() string { return r.text }
func (r reason) Unwrap() error { return r.kind }

func because(kind error, text string, args ...any) error {
	return reason{kind, fmt.Sprintf(text, args...)}
}
