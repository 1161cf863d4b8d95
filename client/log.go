package client

import (
	"context"
	"time"

	"forkguard.dev/forkguard/internal/task/history"
)

// An Event is a change that was saved.
type Event struct {
	// Action is "write", "symlink", "mkdir", "setattr", "rename", "link" or "remove".
	Action       string
	User, Device string
	Time         time.Time // by that device's clock
	Epoch        uint64    // the first size of the history that includes it
}

// A Version is what a path came to hold, by a change to it or to an ancestor.
// If that change is older than the horizon, Action is empty and Epoch is the
// horizon.
type Version struct {
	Event
	Info *Info // nil if the path became empty; [Client.OpenInfo] reads any other
	// Fenced says that its update was [Change.Under] a lock or a lease.
	Fenced bool `json:"-"`
	// Locked says that one of those was a lock, or may have been: updates from before apply 7 do not say.
	Locked bool `json:"-"`
}

// A RecentChange is an event with its paths. A name that this device may not
// read, or cannot find, shows as "?".
type RecentChange struct {
	Event
	Path, To string // To is set for a rename and a link
}

func publicChange(h *history.Change) RecentChange { return RecentChange{Event(h.Event), h.Path, h.To} }

// A Log is the history of a path.
type Log struct {
	// Exhaustive makes Each read every epoch in which the path was empty,
	// however many. Otherwise it reads only stretches of a few thousand.
	// It rules out that servers have hidden a file that came and went in a longer stretch. It is off because its
	// time grows with the whole history; neither that nor a gain was measured. Turn it on when a stretch in
	// Unproven matters. See journal/proving-a-log.md.
	Exhaustive bool
	// Progress, if set, is called whenever the servers have answered.
	Progress func()

	// Each sets Horizon to where the history ends, or 0 if none of it has expired.
	Horizon uint64
	// Each sets Hidden to the epoch of the version at which it stopped, if that is kept from this device by [Client.HidePast].
	Hidden uint64
	// Each lists in Unproven, newest first, the stretches that it did not read
	// though the path was empty: servers could leave out a file that came and
	// went in one. Those in which this device was kept from reading the path's directory
	// are among them. If there are none, the log is proved complete.
	Unproven []Stretch

	client *Client
	path   string
}

// A Stretch is the epochs from First to Last, both included.
type Stretch = history.Stretch

// Log returns the history of a path.
func (c *Client) Log(path string) *Log { return &Log{client: c, path: path} }

// Each calls visit with each version, newest first, until it returns false.
// Servers can invent none, and can hide none of a file that they show at all.
func (l *Log) Each(ctx context.Context, visit func(Version) bool) error {
	return l.eachVersion(ctx, (*history.Log).Each, visit)
}

// EachOfFile is [Log.Each] for the file that is at the path now, which it follows back through its own renames and those of its
// directories. It ends where the file was made or linked, where the history ends or may not be read, or after 64 renames.
func (l *Log) EachOfFile(ctx context.Context, visit func(Version) bool) error {
	return l.eachVersion(ctx, (*history.Log).EachOfFile, visit)
}

// EachChange calls visit with each change at or below the path that came after an epoch, newest first, until it returns false.
// They are those that a [Watcher] would have given. It sets Horizon, Hidden and Unproven for that stretch, as Each does.
//
// It reads the updates only of the stretches at whose ends the path differs, so its time follows what has changed there.
func (l *Log) EachChange(ctx context.Context, since uint64, visit func(RecentChange) bool) error {
	log := l.begin()
	defer l.follow(log)
	return log.EachChange(ctx, since, func(h history.Change) bool {
		l.follow(log)
		return visit(publicChange(&h))
	})
}

func (l *Log) eachVersion(ctx context.Context, each func(*history.Log, context.Context, func(history.Version) bool) error, visit func(Version) bool) error {
	log := l.begin()
	defer l.follow(log)
	return each(log, ctx, func(v history.Version) bool {
		l.follow(log)
		return visit(Version{Event(v.Event), infoOf(v.Entry), v.Fenced, v.Locked})
	})
}

func (l *Log) begin() *history.Log {
	return &history.Log{Client: taskClient{l.client}, Path: l.path, Exhaustive: l.Exhaustive, Progress: l.Progress}
}

func (l *Log) follow(log *history.Log) {
	l.Horizon, l.Hidden, l.Unproven = log.Horizon, log.Hidden, log.Unproven
}

// Recent returns up to limit of the newest changes anywhere, newest first, and
// the epoch that they go up to. To poll, pass that as the next since; 0 looks
// some thousands of epochs back.
func (c *Client) Recent(ctx context.Context, since uint64, limit int) (changes []RecentChange, epoch uint64, err error) {
	found, epoch, err := history.Recent(ctx, taskClient{c}, since, limit)
	if len(found) > 0 {
		changes = mapped(found, publicChange)
	}
	return changes, epoch, fail("read", "recent changes", err)
}

// EpochAt returns the epoch that was the newest at a time, by the clocks of the users who were at work. A wrong clock
// misleads it only where its user has worked nearly alone. It fails with [ErrExpired] for a time before all history that is kept.
func (c *Client) EpochAt(ctx context.Context, t time.Time) (uint64, error) {
	now, err := c.ViewOf(ctx)
	if err != nil {
		return 0, err
	}
	epoch, err := history.EpochAt(ctx, taskClient{c}, now.epoch, t)
	return epoch, fail("find the epoch of", t.Format(time.RFC3339), err)
}
