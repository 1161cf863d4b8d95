// Package fault has the errors of package client, for the packages below it to give and to test.
package fault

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

// Package client exports these, and says what each means.
var (
	ErrNotExist       = fs.ErrNotExist
	ErrExist          = fs.ErrExist
	ErrPermission     = fs.ErrPermission
	ErrInvalid        = fs.ErrInvalid
	ErrNotDir         = errors.New(format.NotDir.String())
	ErrIsDir          = errors.New(format.IsDir.String())
	ErrNotEmpty       = errors.New(format.NotEmpty.String())
	ErrConflict       = errors.New(format.Conflict.String())
	ErrPinned         = errors.New(format.Pinned.String())
	ErrCrossZone      = errors.New(format.CrossZone.String())
	ErrNameTooLong    = secret.ErrLongName
	ErrTooManyLinks   = errors.New(format.TooManyNames.String())
	ErrOverQuota      = errors.New(format.OverQuota.String())
	ErrPurged         = errors.New(format.Purged.String())
	ErrTooLarge       = state.ErrTooLarge
	ErrLocked         = errors.New(format.Locked.String())
	ErrLockLost       = errors.New(format.Lost.String())
	ErrTooManyLocks   = device.ErrTooManyLocks
	ErrExpired        = device.ErrExpired
	ErrUnswept        = errors.New("versions that have expired may not be erased yet")
	ErrUnprotected    = device.ErrUnprotected
	ErrGarbled        = secret.ErrGarbled
	ErrNoAnswer       = device.ErrNoAnswer
	ErrOverloaded     = device.ErrOverloaded
	ErrMayApply       = device.ErrMayApply
	ErrOutcomeUnknown = device.ErrOutcomeUnknown
	ErrNotSaved       = device.ErrNotSaved
	ErrNoSpace        = device.ErrNoSpace
	ErrNotEnrolled    = device.ErrNotEnrolled
	ErrClosed         = device.ErrClosed
	ErrClock          = device.ErrClock
	ErrTampering      = device.ErrTampering
	ErrNoDevice       = home.ErrEmpty
	ErrNotJoined      = errors.New("this device has not joined a file system")
	ErrBrokenHome     = home.ErrBroken
	ErrBusy           = home.ErrBusy
	ErrPassphrase     = home.ErrPassphrase
	ErrOutdated       = errors.New("a protected directory has changed since the view was taken")
	ErrLostHistory    = device.ErrLostHistory
	ErrLostRule       = errors.New("on this history a private or protected directory would be open to everyone, or an ordinary one scratch")
	ErrUnaudited      = errors.New("the history may be forged where it cannot be audited")
	ErrUntraced       = errors.New("it has been moved or removed, and could not be found")
)

// These are told apart from other errors of their kinds.
var (
	ErrNotReader   = Because(ErrPermission, "permission denied: not a reader of this directory")
	ErrBeforeBreak = Because(ErrPermission, "permission denied: that is from before a directory was made private, and this device or token came later")
	ErrNoRootKeys  = Because(ErrInvalid, `the file system needs root keys first: run "forkguard root init"`)
	ErrScratch     = Because(ErrExpired, "old contents are not kept in a scratch directory")
	ErrBarred      = Because(ErrPurged, "%v; if that was cut short, any change of the policy cancels it", format.Barred)
	ErrExposed     = errors.New("its directory had readers of its own, and has not now: an administrator must first set that rule again")
	// ErrLeased never reaches a caller: Apply makes the update again.
	ErrLeased = errors.New(format.Leased.String())
)

// IsNoReader reports whether err says that the keys of a zone, or those of its past, are not for this device.
func IsNoReader(err error) bool { return err == ErrNotReader || err == ErrBeforeBreak }

// UnlessBarred returns err, unless it only says that this device may not look there.
func UnlessBarred(err error) error {
	if errors.Is(err, ErrUnprotected) || errors.Is(err, ErrPermission) {
		return nil
	}
	return err
}

// An Error says what failed, where and why.
type Error struct {
	Op   string
	Path string
	Kind error // one of the kinds, or nil if none fits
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

// Refusals has the error of each status but OK.
var Refusals = map[format.Status]error{
	format.Void: ErrNotSaved, format.NotFound: ErrNotExist, format.Exists: ErrExist,
	format.NotDir: ErrNotDir, format.IsDir: ErrIsDir, format.NotEmpty: ErrNotEmpty,
	format.Conflict: ErrConflict, format.Denied: ErrPermission, format.Invalid: ErrInvalid,
	format.Pinned: ErrPinned, format.CrossZone: ErrCrossZone, format.StaleLink: ErrNotSaved,
	format.Leased: ErrLeased, format.Locked: ErrLocked, format.Lost: ErrLockLost,
	format.TooLarge: ErrTooLarge, format.TooDeep: Because(ErrNameTooLong, "%s", format.TooDeep),
	format.TooManyNames: ErrTooManyLinks, format.OverQuota: ErrOverQuota, format.Purged: ErrPurged,
	format.Barred: ErrBarred,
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

// At gives err, unless it is nil, the shape of an *Error.
func At(op, path string, err error) error {
	if _, done := err.(*Error); done || err == nil {
		return err
	}
	err = Local(err)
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

// Local keeps an error of this machine's own disk or network from passing for a
// verified refusal, as the operating system's "no such file" would for [ErrNotExist].
// It returns any other error as it is.
func Local(err error) error {
	if _, local := errors.AsType[syscall.Errno](err); local {
		return localError{err}
	}
	return err
}

// A localError matches all that its cause does, except for the Refusals that package fs defines.
type localError struct{ cause error }

func (e localError) Error() string      { return e.cause.Error() }
func (e localError) As(target any) bool { return errors.As(e.cause, target) }

func (e localError) Is(target error) bool {
	isRefusal := target == ErrNotExist || target == ErrExist || target == ErrPermission
	return !isRefusal && errors.Is(e.cause, target)
}

type reason struct {
	kind error
	text string
}

func (r reason) Error() string { return r.text }
func (r reason) Unwrap() error { return r.kind }

// Because returns an error of a kind, in words of its own.
func Because(kind error, text string, args ...any) error {
	return reason{kind, fmt.Sprintf(text, args...)}
}

// IsUnknowable reports whether an error means that an old entry is not to be had, however often one asks.
func IsUnknowable(err error) bool {
	return IsNoReader(err) || errors.Is(err, ErrExpired) || errors.Is(err, ErrUnprotected) || errors.Is(err, device.ErrOutsideToken)
}
