// Package history pieces together what has happened at a path: logs, differences, watching and dates. Package client describes
// the exported methods. The device has verified each step that this package is given, and the client decrypts for it.
package history

import (
	"context"
	"errors"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/device/fault"
	"forkguard.dev/forkguard/internal/device/plain"
	"forkguard.dev/forkguard/internal/task"
)

// A Client is what this package needs of one.
type Client interface {
	task.Client
	// JobSince returns the oldest epoch that the client may ask about, if it is a job.
	JobSince() (epoch uint64, isJob bool)
	// TokenName returns the last name of a path if a job knows that from its token, and whether the client may look at the entry there.
	TokenName(tags format.Path) (name string, isReached bool)
	// LacksZone reports whether an error says that a path leads into a zone whose keys are not for this client.
	LacksZone(error) bool

	// FindLate is Find in a state that holds all that has been ordered: see device.ReadRequest.
	FindLate(ctx context.Context, name string) (task.Found, error)
	// LastChangeOfTags finds the last amendment up to p that gave other tags to an entry of some depth, of which tags is the start.
	// It returns that amendment's epoch and the policy before it, or 0 and nil if there is none.
	LastChangeOfTags(ctx context.Context, p *state.Policy, tags format.Path, depth int) (epoch uint64, before *state.Policy, _ error)
	// CheckNames makes sure that listings of an epoch would show each entry on a path.
	CheckNames(ctx context.Context, epoch uint64, tags format.Path) error

	// ListAll returns a directory's entries. It and OpenDir give a stand-in to one with a false name.
	ListAll(ctx context.Context, epoch uint64, name string) ([]*Entry, error)
	// OpenDir returns what decrypts the entries that a directory had in an epoch.
	OpenDir(ctx context.Context, p *state.Policy, dir format.Path, epoch uint64) (func(*state.Child) *Entry, error)
	// OpenOld decrypts what a path came to hold in an epoch of an era.
	OpenOld(ctx context.Context, name string, era *Era, epoch uint64, child *state.Child) (*Entry, error)
}

// An Entry is one that the client has decrypted.
type Entry struct {
	plain.Entry
	Info any // the client's own description, which is only handed back
}

// An Event is client.Event.
type Event struct {
	Action       string
	User, Device string
	Time         time.Time
	Epoch        uint64
}

// A Change is an event with its paths.
type Change struct {
	Event
	Path, To string
}

var actionNames = map[format.Action]string{
	format.WriteFile: "write", format.WriteSymlink: "symlink", format.MakeDir: "mkdir", format.EnsureDir: "mkdir",
	format.SetAttr: "setattr", format.Rename: "rename", format.RenameFresh: "rename",
	format.Remove: "remove", format.RemoveFile: "remove", format.RemoveDir: "remove", format.RemoveTree: "remove",
	format.HardLink: "link",
}

func newEvent(p *state.Policy, action string, by format.DeviceID, nanos int64, epoch uint64) Event {
	e := Event{Action: action, Time: time.Unix(0, nanos), Epoch: epoch}
	if int(by) < len(p.Devices) {
		e.User, e.Device = p.Users[p.Devices[by].User].Name, p.Devices[by].Name
	}
	return e
}

// eventBy is newEvent for an update, which names the job that signed it.
func eventBy(p *state.Policy, action format.Action, by *format.Structure, epoch uint64) Event {
	e := newEvent(p, actionNames[action], by.Principal(), by.Update.Time, epoch)
	if by.Job != nil {
		e.Device = "job " + by.Job.Name // no device's name has a space
	}
	return e
}

// firstEpoch returns the oldest that c may ask about.
func firstEpoch(c Client) uint64 {
	if since, isJob := c.JobSince(); isJob {
		return since
	}
	return 1
}

// statAt reads the entry at some tags, in an epoch or, if that is 0, in the present.
func statAt(ctx context.Context, c Client, epoch uint64, tags format.Path) (*state.Answer, error) {
	reading, err := c.Device().Read(ctx, device.ReadRequest{At: epoch, Queries: []format.Query{{Kind: format.Stat, Path: tags}}})
	if err != nil {
		return nil, err
	}
	return &reading.Found[0], nil
}

// statAll answers any number of Stat queries about an epoch, with nil where nothing is. It shows what
// was not yet protected, and so is only for what rests on vouches anyway, as a watcher's lines do.
func statAll(ctx context.Context, c Client, epoch uint64, queries []format.Query) (found []*state.Child, _ error) {
	for perRead := format.MaxQueries / 4; len(found) < len(queries); {
		page := queries[len(found):min(len(found)+perRead, len(queries))]
		reading, err := c.Device().Read(ctx, device.ReadRequest{At: epoch, Queries: page, ShowsUnprotected: true})
		if errors.Is(err, fault.ErrTooLarge) && len(page) > 1 {
			perRead = len(page) / 2
			continue
		}
		if err != nil {
			return nil, err
		}
		for _, a := range reading.Found {
			var child *state.Child
			if a.Status == format.OK {
				child = &state.Child{Entry: a.Entry, Tree: a.Tree}
			}
			found = append(found, child)
		}
	}
	return found, nil
}
