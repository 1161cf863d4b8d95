// Package synced keeps an ordinary folder and a saved directory in step, both ways.
//
// A run looks at both sides (scan.go, list.go), has package plan decide, and carries that out (round.go, send.go, fetch.go).
// It loses no edit because of these rules:
//
//   - Both sides agree only on what is durable on both (record.go).
//   - A deletion is sent only once whatever replaces it is saved (moves.go), and is undone if the whole folder then goes (removals.go).
//   - Every update is conditional on the version that the plan saw.
//   - No local file is overwritten or deleted in place. It is moved into the folder's own corner, and deleted
//     there only once it has been read and found to be the agreed version (aside.go).
//   - What a step is about to do is in the record before it is done, so the next run can tell how it ended (record.go).
//   - The record lives in the folder. A folder that is missing, or restored from a backup, so never looks like a set of edits (origin.go).
package synced

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/synced/plan"
	"forkguard.dev/forkguard/internal/access/transfer"
	"forkguard.dev/forkguard/internal/sys/filelock"
)

// Corner is the folder, at the top of a synced one, that holds its record and the files on their way in or out.
const Corner = transfer.SyncCorner

const (
	lockFile   = Corner + "/lock"
	recordFile = Corner + "/record"
	workDir    = Corner + "/work"
)

// Options are what a run needs beside its two paths. The zero value will do.
type Options struct {
	Observer transfer.Observer
	// Umask, Home and Linking are as in [transfer.Options]. The home also remembers which folders have been synced.
	Umask   fs.FileMode
	Home    string
	Linking func(target string, link fs.FileInfo) error

	Exclude transfer.Patterns
	DryRun  bool
	// Anew forgets what was agreed. Each side then gets all that the other has, and nothing is deleted.
	Anew bool
	// Report is told of each change that is made, or would be. Say is told what else the user should know.
	// Both are called from many goroutines.
	Report func(Change)
	Say    func(text string)
	// MayRemove, unless nil, is asked before any saved entry is removed. Its error leaves them all out.
	MayRemove func(context.Context) error
	// Refusals is kept by a caller that makes one run after another.
	Refusals *Refusals

	// flushed is told of the local files and directories that have been forced to the disk.
	flushed func(names []string)
	// reached is called before each act after which a kill would leave something else behind.
	reached func(point string)
	// maxParcel is maxParcelEntries, but in tests.
	maxParcel int
}

// Conflict is the action of keeping two versions of a file.
const Conflict transfer.Action = "conflict"

// A Change is one action on one side.
type Change struct {
	transfer.Change
	Side plan.Side
	Kept string // in a Conflict, the path at which that side's version is now
}

// ErrMissing means that a side which has been synced is not there. That is never taken for a wish to delete all.
var ErrMissing = errors.New("nothing was changed")

// A run is one call of Run.
type run struct {
	Options
	client   *client.Client
	walk     transfer.Walk
	dir, top string   // the two paths
	root     *os.Root // nil in a dry run for a folder that is not there
	folder   *transfer.Folder
	record   *record

	saved   savedSide
	leftOut sync.Map // the paths that have failed for good in this run
	retired []string // see checkStillPrivate

	keepsModes func() bool // see probeModes
	lending    sync.Mutex  // see changeIn
}

// maxRounds bounds how often one run plans again, after conflicts and lost races.
const maxRounds = 6

// Run brings the folder dir, which is an absolute path, and the directory name in step. It makes either if it
// has never been synced. An entry that fails is left out, as in a transfer. Runs on one folder take turns.
func Run(ctx context.Context, c *client.Client, dir, name string, options Options) error {
	if slices.Contains(strings.Split(name, "/"), "..") { // which Clean would hide from the client
		return &fs.PathError{Op: "sync", Path: name, Err: client.ErrInvalid}
	}
	r := &run{Options: options.withDefaults(), client: c, dir: dir, top: path.Clean(name), walk: transfer.NewWalk(ctx, options.Observer)}
	r.Observer = r.walk.Observer()
	r.keepsModes = sync.OnceValue(r.probeModes)
	if err := r.settleRemovals(ctx); err != nil {
		r.walk.Result()
		return err
	}
	err := r.run(r.walk.Context())
	if failure := r.walk.Result(); err == nil || errors.Is(failure, client.ErrTampering) || errors.Is(err, errEnded) {
		err = failure
	}
	if ctx.Err() != nil || errors.As(err, new(*client.Alarm)) {
		return err
	}
	return cmp.Or(r.settleRemovals(ctx), err)
}

func (o Options) withDefaults() Options {
	if o.Report == nil {
		o.Report = func(Change) {}
	}
	if o.Say == nil {
		o.Say = func(string) {}
	}
	if o.MayRemove == nil {
		o.MayRemove = func(context.Context) error { return nil }
	}
	if o.Refusals == nil {
		o.Refusals = new(Refusals)
	}
	if o.flushed == nil {
		o.flushed = func([]string) {}
	}
	if o.reached == nil {
		o.reached = func(string) {}
	}
	o.maxParcel = cmp.Or(o.maxParcel, maxParcelEntries)
	return o
}

// errEnded means that the walk has ended, and has the reason.
var errEnded = errors.New("the run was cut short")

func (r *run) run(ctx context.Context) error {
	release, err := r.open(ctx)
	defer release()
	if err != nil {
		return err
	}
	local, err := r.begin(ctx)
	if err != nil {
		return err
	}
	if r.isCalm(ctx, local) {
		r.reached("nothing to plan")
		return nil
	}
	r.record.load()
	for number := 1; ; number++ {
		steps, err := r.look(ctx, local)
		if err != nil {
			return err
		}
		round := newRound(r)
		if err := round.carryOut(ctx, steps); err != nil || r.DryRun {
			return err
		}
		if !round.needsAnother(number) || number == maxRounds {
			round.reportPostponed()
			return r.finish(ctx, round.hasSaved)
		}
		local = r.scan()
		if err := r.saved.ask(ctx, r.client, r.top); err != nil {
			return err
		}
	}
}

// onDisk runs work that asks no server.
func (r *run) onDisk(work func() error) error {
	r.Observer.Local(1)
	defer r.Observer.Local(-1)
	return work()
}

// open opens the folder if it is there, and waits for its turn if it has a corner.
func (r *run) open(ctx context.Context) (release func(), err error) {
	var lock *os.File
	release = func() {
		lock.Close()
		r.record.close()
		if r.root != nil {
			r.root.Close()
		}
	}
	return release, r.onDisk(func() error {
		if err := r.openRoot(); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if !r.hasRecord() && !r.Anew && r.memos().has(r.dir) {
			return fmt.Errorf("%s has been synced before, and is now missing or lacks its %s: %w", r.dir, Corner, ErrMissing)
		}
		if !r.hasRecord() && !r.DryRun {
			if err := r.makeCorner(ctx); err != nil {
				return err
			}
		}
		lock, err = r.awaitTurn(ctx)
		return err
	})
}

func (r *run) openRoot() (err error) {
	if err := transfer.CheckTarget(r.dir); err != nil {
		return err
	}
	if r.root, err = os.OpenRoot(r.dir); err != nil {
		return err
	}
	r.folder, err = transfer.NewFolder(r.client, r.root, transfer.Options{Observer: r.Observer, Home: r.Home, Linking: r.Linking})
	if err == nil && r.folder.IsInMount() {
		return fmt.Errorf("%s is in a mount of Forkguard, and needs no syncing", r.dir)
	}
	return err
}

func (r *run) hasRecord() bool {
	if r.root == nil {
		return false
	}
	_, err := r.root.Lstat(recordFile)
	return !errors.Is(err, fs.ErrNotExist)
}

// makeCorner first hears from the servers, so that it leaves nothing behind after an alarm or for a mistyped path.
func (r *run) makeCorner(ctx context.Context) error {
	r.Observer.Local(-1)
	top, err := r.client.Stat(ctx, r.top)
	r.Observer.Local(1)
	switch {
	case errors.Is(err, client.ErrNotExist) && r.root == nil:
		return fmt.Errorf("neither %s nor %s exists", r.dir, r.top)
	case err != nil && !errors.Is(err, client.ErrNotExist):
		return err
	case err == nil && !top.IsDir():
		return &fs.PathError{Op: "sync", Path: r.top, Err: client.ErrNotDir}
	case r.root == nil:
		if err := os.MkdirAll(filepath.Dir(filepath.Clean(r.dir)), 0o777&^r.Umask); err != nil {
			return err
		}
		if err := os.Mkdir(r.dir, r.dirMode(&top)); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
		if err := r.openRoot(); err != nil {
			return err
		}
	}
	if err := r.changeIn(".", func() error { return r.root.Mkdir(Corner, 0o700) }); !errors.Is(err, fs.ErrExist) {
		return r.explain(Corner, err)
	}
	return nil
}

// dirMode returns that of a new local directory. Its owner must be able to fill it.
func (r *run) dirMode(saved *client.Info) fs.FileMode { return saved.Mode.Perm()&^r.Umask | 0o700 }

// awaitTurn returns nil in a dry run for a folder that has never been synced.
func (r *run) awaitTurn(ctx context.Context) (*os.File, error) {
	if r.DryRun && !r.hasRecord() {
		return nil, nil
	}
	if info, err := r.root.Lstat(Corner); err != nil || !info.IsDir() { // A get may have put a colleague's symlink there.
		return nil, cmp.Or(err, fmt.Errorf("%s is not a folder: remove it", r.local(Corner)))
	}
	lock, err := r.root.OpenFile(lockFile, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, r.explain(lockFile, err)
	}
	const pause, sayAfter = 20 * time.Millisecond, 3 * time.Second
	for waited := time.Duration(0); ; waited += pause {
		if err := filelock.Try(lock); err != filelock.ErrHeld {
			return lock, err
		}
		if waited == sayAfter {
			r.Say("waiting for another sync of " + r.dir)
		}
		select {
		case <-ctx.Done():
			return lock, context.Cause(ctx)
		case <-time.After(pause):
		}
	}
}

// begin reads the record, scans the folder and asks for the top, all at once. It then readies both sides.
func (r *run) begin(ctx context.Context) (local *scanned, err error) {
	var reading sync.WaitGroup
	var unread error
	reading.Go(func() { local = r.scan() })
	reading.Go(func() { unread = r.onDisk(r.readRecord) })
	err = r.saved.ask(client.SettleFirst(ctx), r.client, r.top)
	reading.Wait()
	isAbsent := errors.Is(err, client.ErrNotExist)
	if err != nil && !isAbsent || unread != nil {
		return nil, cmp.Or(unread, err)
	}
	if err := r.adoptRecord(local); err != nil {
		return nil, err
	}
	if err := r.checkStillPrivate(ctx); err != nil {
		return nil, err
	}
	switch {
	case isAbsent && r.root == nil:
		return nil, fmt.Errorf("neither %s nor %s exists", r.dir, r.top)
	case r.DryRun:
		return local, nil
	case isAbsent:
		if err := r.makeTop(ctx); err != nil {
			return nil, err
		}
	}
	if id := r.saved.tree.Top().ID; id != r.record.id {
		r.record.id, r.record.isDirty = id, true
	}
	hasRescued := false
	err = r.onDisk(func() error {
		if err := r.record.save(); err != nil {
			return err
		}
		hasRescued = r.sweep()
		return r.memos().add(r.dir)
	})
	if hasRescued {
		local = r.scan()
	}
	return local, err
}

func (r *run) makeTop(ctx context.Context) error {
	info, err := r.root.Stat(".")
	if err != nil {
		return err
	}
	change := client.EnsureDir(r.top, client.Attr{Mode: transfer.AttrOf(info).Mode})
	if err := transfer.ApplyWithParents(ctx, r.client, r.top, change, r.Observer); err != nil {
		return err
	}
	return r.saved.ask(ctx, r.client, r.top)
}

// calmTime is how long the folder must go without losing a file before any removal is saved. A program that saves
// by two renames, a move that a scan has overtaken and a removal of the whole folder all show in that time.
const calmTime = 300 * time.Millisecond

// look fills in what both sides have now, and returns the plan.
func (r *run) look(ctx context.Context, local *scanned) ([]plan.Step, error) {
	top := r.record.top
	if err := r.uncover(local); err != nil {
		return nil, err
	}
	if err := r.list(ctx); err != nil {
		return nil, err
	}
	wasMissing := map[*plan.Entry]bool{}
	for {
		if err := r.enter(local); err != nil {
			return nil, err
		}
		if ctx.Err() != nil { // Some directories were not read.
			return nil, errEnded
		}
		r.hideCovered()
		if err := r.checkPrivateStays(ctx, top, ""); err != nil {
			return nil, err
		}
		steps := plan.Steps(top)
		if r.traceAgreed(); r.forgetRestored(steps) {
			if err := r.list(ctx); err != nil { // A conflict needs the saved file's entry.
				return nil, err
			}
			steps = plan.Steps(top)
		}
		before := len(wasMissing)
		for _, s := range steps {
			if s.Op == plan.Remove && s.To == plan.Saved {
				wasMissing[s.Entry] = true
			}
		}
		if len(wasMissing) == before || r.DryRun {
			return steps, r.keepPrivate(local, steps)
		}
		r.reached("calm")
		r.onDisk(func() error { time.Sleep(calmTime); return nil })
		local = r.scan()
		if err := r.checkStillThere(); err != nil {
			return nil, err
		}
	}
}

// keepPrivate fails if a plan would give a private entry new readers. Otherwise it records which those entries now are.
func (r *run) keepPrivate(local *scanned, steps []plan.Step) error {
	if err := r.checkNoneLeavesPrivate(steps); err != nil {
		return err
	}
	if !r.renewTraces(local) || len(steps) == 0 || r.DryRun {
		return nil
	}
	return r.onDisk(r.record.save)
}

func (r *run) checkStillThere() error {
	opened, err := r.root.Stat(recordFile)
	if named, other := os.Stat(r.local(recordFile)); err != nil || other != nil || !os.SameFile(opened, named) {
		return fmt.Errorf("%s is being moved or removed: %w", r.dir, ErrMissing)
	}
	return nil
}

// finish notes the hashes by which the next run can skip the saved directories that have not changed.
func (r *run) finish(ctx context.Context, hasSaved bool) error {
	if hasSaved {
		err := r.saved.ask(ctx, r.client, r.top)
		if err == nil {
			err = r.list(ctx)
		}
		if errors.Is(err, client.ErrTampering) {
			return err
		}
		if err != nil { // All is saved, and the next run lists more.
			return nil
		}
	}
	r.noteTrees(r.record.top)
	return r.onDisk(r.record.save)
}

// leaveOut reports that an entry has failed, once in a run. An error that concerns more than the entry ends the run.
func (r *run) leaveOut(name string, err error) {
	if err == nil {
		return
	}
	if _, isKnown := r.leftOut.LoadOrStore(name, true); !isKnown || !transfer.ConcernsOneEntry(err) {
		r.walk.Do(func() error { return err })
	}
}

// passOver names an entry that is not the kind to be synced, once in a run. That is no failure.
func (r *run) passOver(name string, reason error) {
	if _, isKnown := r.leftOut.LoadOrStore(name, true); !isKnown {
		r.Observer.Skipped(reason)
	}
}

// local and remote return the two paths of an entry.
func (r *run) local(name string) string {
	return strings.TrimSuffix(r.dir, "/") + "/" + name
}

func (r *run) remote(name string) string { return path.Join(r.top, name) }

// explain puts an entry's whole path in an error of the local disk, in place of a relative or a temporary one.
func (r *run) explain(name string, err error) error {
	switch failed := err.(type) {
	case *fs.PathError:
		return &fs.PathError{Op: strings.TrimSuffix(failed.Op, "at"), Path: r.local(name), Err: failed.Err}
	case *os.LinkError:
		return &fs.PathError{Op: "rename", Path: r.local(name), Err: failed.Err}
	}
	return err
}
