// Package task says what the long tasks below it may ask of a client. They are logs, restores, the search
// before a purge, saving again what a recovery has cut off, and the like.
//
// A task has no key of the device or of a zone. What it reads has been verified already, and what it saves
// is sealed and signed like any program's change. No plain read or save runs a task's code: package
// client calls it only from the methods that start one, and implements these interfaces in tasks.go.
package task

import (
	"context"
	"iter"
	"log/slog"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/device/plain"
	"forkguard.dev/forkguard/internal/device/tagwalk"
)

// A Client is a device's way into its file system. Package client describes the methods that it has too.
type Client interface {
	Device() Device
	Logger() *slog.Logger
	// NoteVerified tells whoever limits the servers' silence that they have answered.
	NoteVerified()

	// Fresh returns a view of which each read is of the present.
	Fresh() View
	ViewOf(ctx context.Context, name string) (View, error)
	ViewAt(epoch uint64) View
	FreshPolicy(ctx context.Context) (*state.Policy, error)

	// Locate uses the policy that the device holds, or a fresh one if that shuts the device out.
	Locate(ctx context.Context, name string) (Place, error)
	LocateUnder(ctx context.Context, p *state.Policy, name string) (Place, error)
	// AskAt calls ask with a path's place, and again if the policy that has come meanwhile may give it another.
	AskAt(ctx context.Context, name string, ask func(Place) error) error
	// Names returns what decrypts those in a directory.
	Names(ctx context.Context, p *state.Policy, dir format.Path) (Names, error)

	// EachBlock visits the blocks of some contents, the root too. An index that is missing, and not purged, is an error.
	EachBlock(ctx context.Context, root format.Hash, levels uint8, visit func(format.Hash)) error
	// Apply returns the version that the first change has written. Each later one's is one more.
	Apply(ctx context.Context, changes ...plain.Change) (first format.Stamp, _ error)
}

// A Device is the part of device.Device that only reads.
type Device interface {
	KnownPolicy() *state.Policy
	Head() format.Head
	HasPassed(context.Context, format.Head) (bool, error)
	Policy(ctx context.Context) (*state.Policy, format.DeviceID, error)
	Records(ctx context.Context, from, to uint64, visit func(*proof.Record) error) error
	Read(context.Context, device.ReadRequest) (*device.ReadResult, error)
	Trace(ctx context.Context, at uint64, path format.Path, scan device.Scan) (*device.TraceStep, error)
	Differences(ctx context.Context, at [2]uint64, dir format.Path, after *format.Tag) (*device.DiffPage, error)
	LocalAmendments(context.Context, *state.Policy) ([]format.Amendment, error)
	Horizon(ctx context.Context) (*device.Horizon, error)
}

// Names decrypts the name of the entry with a tag, or fails if that is not its true one.
type Names func(sealed []byte, tag format.Tag) (string, error)

// A Place is where a path leads.
type Place struct {
	Tags      format.Path
	ZoneDepth int  // of the directory whose keys encrypt the entry there
	Private   bool // that directory, or one above it, is not for everyone
}

// A View is the whole tree at one moment.
type View interface {
	Epoch() uint64
	// WithStandIns returns a view whose listings hold the entries with false names too, under stand-ins.
	WithStandIns() View

	Stat(ctx context.Context, name string) (plain.Entry, error)
	ReadDir(ctx context.Context, name string) ([]plain.Entry, error)
	List(ctx context.Context, name string) iter.Seq2[plain.Entry, error]
	// Diff visits the entries at or below a path that are not [plain.Alike] in another view of the same Client.
	// With all, it visits those that differ in any way, and the directories above them.
	Diff(ctx context.Context, to View, name string, all bool, visit func(Difference) error) error

	// These two decrypt nothing. For showsUnprotected, see device.ReadRequest.
	Find(ctx context.Context, name string, showsUnprotected bool) (Found, error)
	NewWalk(showsUnprotected bool) *tagwalk.Walk
}

// Found is what a state has at a path, as the servers hold it.
type Found struct {
	*state.Answer
	Tags   format.Path
	Policy *state.Policy
	Epoch  uint64
}

// PolicyOf returns the one that was in force in v.
func PolicyOf(ctx context.Context, v View) (*state.Policy, error) {
	root, err := v.Find(ctx, "/", false)
	return root.Policy, err
}

// A Difference is a path that two views disagree about.
type Difference struct {
	Path          string
	Tag           format.Tag   // of the last name
	Before, After *plain.Entry // nil where there is nothing
	Unreadable    error        // why this device cannot look into a directory in which something differs
}
