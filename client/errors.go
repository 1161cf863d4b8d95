package client

import (
	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/device/fault"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// Refusals. They are verified like any other answer, and nothing was changed.
// No error of this machine's own disk matches one.
var (
	ErrNotExist    = fault.ErrNotExist
	ErrExist       = fault.ErrExist
	ErrPermission  = fault.ErrPermission
	ErrInvalid     = fault.ErrInvalid
	ErrNotDir      = fault.ErrNotDir
	ErrIsDir       = fault.ErrIsDir
	ErrNotEmpty    = fault.ErrNotEmpty
	ErrConflict    = fault.ErrConflict  // IfVersion or IfID did not hold
	ErrPinned      = fault.ErrPinned    // the directory has a rule or a quota, or holds one that does
	ErrCrossZone   = fault.ErrCrossZone // copy and remove instead
	ErrNameTooLong = fault.ErrNameTooLong
	// ErrTooManyLinks means that a file has [MaxLinks] names already.
	ErrTooManyLinks = fault.ErrTooManyLinks
	// ErrOverQuota means that an update would take a directory or a user past a [Quota].
	ErrOverQuota = fault.ErrOverQuota
	// ErrPurged means that an administrator has had a version's contents erased, or for a save, is about to.
	ErrPurged = fault.ErrPurged
	// ErrTooLarge means that an update or a read would take more work than one may.
	// Send its changes in several updates.
	ErrTooLarge = fault.ErrTooLarge
	// ErrLocked means that another owner has a lock, or a lease, in the way.
	ErrLocked = fault.ErrLocked
	// ErrLockLost means that a lock or a lease is no longer held.
	ErrLockLost = fault.ErrLockLost
	// ErrTooManyLocks means more than 256 locked files and leases, or 64 ranges in one Lock.
	ErrTooManyLocks = fault.ErrTooManyLocks
	// ErrExpired means that a state is older than the policy has servers keep.
	ErrExpired = fault.ErrExpired
	// ErrUnswept means that some node may still hold the contents of versions that have expired.
	ErrUnswept = fault.ErrUnswept
	// ErrUnprotected means that an old state has something where a protected
	// directory is now, which none of its writers signed.
	ErrUnprotected = fault.ErrUnprotected
	// ErrGarbled means that a file's writer signed something unreadable.
	ErrGarbled = fault.ErrGarbled
)

// Trouble with the servers.
var (
	// ErrNoAnswer means that the context ended first, or comes with ErrOverloaded.
	ErrNoAnswer = fault.ErrNoAnswer
	// ErrOverloaded comes with ErrNoAnswer once a client has for five seconds been making calls faster than the
	// servers answer them. The request was never sent, so it can be made again. See Options.NeverShed.
	ErrOverloaded = fault.ErrOverloaded
	// ErrMayApply comes with ErrNoAnswer if an update was sent: it may still be saved.
	ErrMayApply = fault.ErrMayApply
	// ErrOutcomeUnknown is an ErrMayApply that no waiting will resolve. It takes a
	// copied home, and a wait for the answer that outlasts the retention period.
	ErrOutcomeUnknown = fault.ErrOutcomeUnknown
	// ErrNotSaved means that an update was not applied, and never will be.
	ErrNotSaved = fault.ErrNotSaved
	// ErrNoSpace means that a disk is full, here or on the servers.
	ErrNoSpace = fault.ErrNoSpace
	// ErrNotEnrolled means that the servers do not admit this device.
	ErrNotEnrolled = fault.ErrNotEnrolled
	// ErrClocksDisagree is an ErrNotEnrolled for a job that may pass: a clock is wrong, and its token may still be good.
	ErrClocksDisagree = wire.ErrClocksDisagree
	// ErrClosed means that Close was called.
	ErrClosed = fault.ErrClosed
	// ErrClock means that this device's clock disagrees with the servers', or did
	// when it last worked, so that it cannot accept that old history has expired.
	ErrClock = fault.ErrClock
	// ErrTampering means a false answer, or that every node denies having a block
	// that has not expired. If it lasts, errors.As finds an *Alarm.
	ErrTampering = fault.ErrTampering
)

// Trouble with the home.
var (
	ErrNoDevice   = fault.ErrNoDevice
	ErrNotJoined  = fault.ErrNotJoined
	ErrBrokenHome = fault.ErrBrokenHome
	ErrBusy       = fault.ErrBusy
	ErrPassphrase = fault.ErrPassphrase
)

// An Alarm says that the servers lied or were restored from a backup; docs/alarms.md says what
// each kind proves. It is kept in the home, and fails every call until a person resolves it.
type Alarm = device.Alarm

// An Error says what failed, where and why. Its fields are:
//
//	Op     string
//	Path   string
//	Kind   error // one of this package's Err values, or nil if none fits
//	Err    error // more detail, or nil
//	Change int   // which of an update's changes was refused
type Error = fault.Error

// LocalError keeps an error of this machine's own disk or network from passing for a
// verified refusal, as the operating system's "no such file" would for [ErrNotExist].
// It returns any other error as it is.
func LocalError(err error) error { return fault.Local(err) }

// Short names for what this package uses most.
var (
	errNotReader   = fault.ErrNotReader
	errBeforeBreak = fault.ErrBeforeBreak
	errScratch     = fault.ErrScratch
	errExposed     = fault.ErrExposed
	errLeased      = fault.ErrLeased
	errNoRootKeys  = fault.ErrNoRootKeys
	refusals       = fault.Refusals
)

func fail(op, path string, err error) error { return fault.At(op, path, err) }

func isNoReader(err error) bool { return fault.IsNoReader(err) }

func because(kind error, text string, args ...any) error { return fault.Because(kind, text, args...) }
