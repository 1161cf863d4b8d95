package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/fetched"
	"forkguard.dev/forkguard/internal/access/synced"
	"forkguard.dev/forkguard/internal/access/synced/plan"
	"forkguard.dev/forkguard/internal/access/transfer"
)

func init() { register(groupFiles, newSync) }

// A syncCommand is one run of "forkguard sync".
type syncCommand struct {
	*app
	dir, path              string
	options                synced.Options
	exclusions             exclusions
	watch, verbose, asJSON bool
}

func newSync(a *app) *cobra.Command {
	s := &syncCommand{app: a}
	cmd := &cobra.Command{
		Use:   "sync DIR PATH",
		Short: "Keep a folder and a directory in step, both ways",
		Long: `Bring the local folder DIR and the directory PATH in step: what was made, changed
or deleted on either side since the last sync is done on the other. The first sync
makes whichever is missing, and deletes nothing.

Where both sides have changed a file, the saved version keeps the name, and yours is
kept beside it as NAME.conflict-USER-DEVICE-TIME, on both sides. An edit wins over a
deletion. An entry that cannot be synced is named, the others are, and the exit code is 1.

What was last agreed is kept in DIR/` + synced.Corner + `. If that is missing, as when a disk
is not mounted, or if PATH is, nothing is changed.`,
		Example:           "  forkguard sync ~/team /team\n  forkguard sync --watch --exclude node_modules --exclude .DS_Store ~/site /www",
		Args:              cobra.ExactArgs(2),
		ValidArgsFunction: a.complete(localArg, remoteArg),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := s.prepare(cmd.Context(), args[0], args[1]); err != nil {
				return err
			}
			if s.watch {
				return a.stayAndMove(cmd, s.keepInStep)
			}
			return a.withTransfer(cmd, func(ctx context.Context, c *client.Client, p *progress) error {
				// A new process would collect its garbage three times during one scan. This puts that off, and its pages are never touched.
				defer runtime.KeepAlive(make([]byte, 16<<20))
				if err := s.checkPatterns(ctx, c, p); err != nil {
					return err
				}
				changes, err := s.once(ctx, c, p)
				return cmp.Or(err, s.list(changes, err == nil))
			})
		},
	}
	flags := cmd.Flags()
	flags.BoolVar(&s.watch, "watch", false, "go on until signalled, also through times without a network")
	s.exclusions.addTo(cmd)
	flags.BoolVarP(&s.options.DryRun, "dry-run", "n", false, "list the changes, and make none")
	flags.BoolVarP(&s.verbose, "verbose", "v", false, "list the changes that were made")
	flags.BoolVar(&s.asJSON, "json", false, "print the changes as one JSON object, or with --watch as an object a line")
	flags.BoolVar(&s.options.Anew, "anew", false, "forget what was agreed: give each side all that the other has, and delete nothing")
	cmd.MarkFlagsMutuallyExclusive("watch", "dry-run")
	cmd.MarkFlagsMutuallyExclusive("watch", "anew")
	a.monitorFlag(cmd)
	return cmd
}

func (s *syncCommand) prepare(ctx context.Context, dir, path string) (err error) {
	if s.path = remote(path); path == "" || s.path == "/" && path[0] != '/' { // as when the two are swapped
		return usagef("%q would be the whole file system, not a local folder; to sync with all of it, write /", path)
	}
	if s.options.Exclude, err = s.exclusions.parse(ctx, s.app); err != nil {
		return err
	}
	s.dir, err = s.followLocal(dir)
	return cmp.Or(err, s.checkOwnGroup())
}

func (s *syncCommand) checkPatterns(ctx context.Context, c *client.Client, o transfer.Observer) error {
	return s.exclusions.explain(s.options.Exclude.CheckAgainst(ctx, c, s.dir, s.path, o))
}

// once returns the changes in the order of their paths, even after a failure.
func (s *syncCommand) once(ctx context.Context, c *client.Client, o transfer.Observer) (changes []synced.Change, err error) {
	var mu sync.Mutex
	options := s.options
	options.Observer, options.Umask, options.Home, options.Linking = o, s.umask, s.home, fetched.In(s.home).Add
	options.Say = func(text string) {
		mu.Lock()
		defer mu.Unlock()
		s.say("forkguard: %s", escapeControls(text))
	}
	options.Report = func(change synced.Change) {
		if change.Action == synced.Conflict && !options.DryRun {
			whose := map[plan.Side]string{plan.Local: "yours", plan.Saved: "the saved file"}[change.Side]
			options.Say(fmt.Sprintf("conflict: both sides have changed %s; %s is now %s", printable(change.Path), whose, printable(change.Kept)))
		}
		mu.Lock()
		defer mu.Unlock()
		changes = append(changes, change)
	}
	options.MayRemove = func(ctx context.Context) error { return s.checkNoLoss(ctx, c) }
	if err := s.awaitMount(ctx); err != nil {
		return nil, err
	}
	err = synced.Run(ctx, c, s.dir, s.path, options)
	if errors.Is(err, synced.ErrMissing) {
		err = advisedError{err, []string{"Mount its disk, move it back or finish restoring it, and sync again. To start over, which deletes nothing, give --anew."}}
	}
	slices.SortStableFunc(changes, func(x, y synced.Change) int { return strings.Compare(x.Path, y.Path) })
	return changes, err
}

type syncedRow struct {
	Side string `json:"side"`
	changeRow
	Kept    string `json:"kept,omitempty"`
	RawKept []byte `json:"kept_base64,omitempty"`
}

var sideNames = map[plan.Side]string{plan.Local: "local", plan.Saved: "saved"}

func (s *syncCommand) list(changes []synced.Change, isComplete bool) error {
	rows := []syncedRow{}
	for _, c := range changes {
		rows = append(rows, syncedRow{sideNames[c.Side], changeRow{c.Action, pathInJSON(c.Path), typeNames[c.Type], c.Size}, c.Kept, unlessUTF8(c.Kept)})
	}
	if s.asJSON && !s.watch {
		return printJSON(s.stdout, struct {
			DryRun   bool        `json:"dry_run"`
			Complete bool        `json:"complete"`
			Changes  []syncedRow `json:"changes"`
		}{s.options.DryRun, isComplete, rows})
	}
	out := bufio.NewWriter(s.stdout)
	for i, c := range changes {
		if s.asJSON {
			printJSONLine(out, rows[i])
		} else if s.verbose || s.options.DryRun {
			fmt.Fprintf(out, "%s %-10s %s\n", rows[i].Side, c.Action, printable(c.Path+when(c.Type.IsDir(), "/")))
		}
	}
	return out.Flush()
}

const (
	syncEvery   = time.Second
	syncAtLeast = 5 * time.Minute
	// idleShare is how many times as long as the local work of a run which has changed nothing the next pause lasts.
	idleShare = 10
)

// A pace chooses the pauses of a sync that goes on.
type pace struct{ lastCost time.Duration }

// after is given how long a run has used the local disk. It goes by the quicker of two runs, since one may have been held up.
func (p *pace) after(cost time.Duration, wasIdle bool) time.Duration {
	usual := min(cost, p.lastCost)
	if p.lastCost = cost; !wasIdle {
		return syncEvery
	}
	return min(max(syncEvery, idleShare*usual), syncAtLeast)
}

// A diskClock adds up the time in which any call waits for the local disk.
type diskClock struct {
	mu      sync.Mutex
	waiting int
	since   time.Time
	total   time.Duration
}

func (c *diskClock) add(n int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	wasWaiting := c.waiting > 0
	if c.waiting += n; wasWaiting && c.waiting <= 0 {
		c.total += time.Since(c.since)
	} else if !wasWaiting && c.waiting > 0 {
		c.since = time.Now()
	}
}

// take returns the total, and begins a new one.
func (c *diskClock) take() (total time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	total, c.total = c.total, 0
	return total
}

// keepInStep holds nothing of the folder between runs, so its disk can be unmounted and other syncs get their turn.
func (s *syncCommand) keepInStep(ctx context.Context, c *client.Client) error {
	complaints := &complaints{app: s.app}
	hasBegun := s.move.hasHappened
	s.options.Refusals = new(synced.Refusals)
	var pace pace
	for isChecked := false; ; {
		var changes []synced.Change
		running, stop := context.WithCancel(ctx)
		err := s.app.watch(running, c, func(ctx context.Context, c *client.Client) (err error) {
			complaints.progress = s.newProgress("sync")
			defer complaints.stop()
			if !isChecked {
				if err := s.checkPatterns(ctx, c, complaints); err != nil {
					return err
				}
				isChecked = true
			}
			changes, err = s.once(ctx, c, complaints)
			return err
		})
		stop()
		if err := s.list(changes, err == nil); err != nil {
			return err
		}
		mayPass := unanswered(err) || errors.Is(err, synced.ErrMissing) || complaints.hasAny()
		switch {
		case errors.As(err, new(*client.Alarm)), errors.Is(err, client.ErrNotEnrolled), errors.As(err, new(usageError)):
			return err
		case ctx.Err() != nil:
			return nil // A signal is the usual way to end.
		case err != nil && !hasBegun && !mayPass:
			return err
		}
		complaints.end(err, !hasBegun, fmt.Sprintf("%s and %s are in step", printable(s.dir), printable(s.path)))
		hasBegun = true
		pause := pace.after(complaints.disk.take(), len(changes) == 0 && !unanswered(err))
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(pause):
		}
	}
}

// complaints is the observer of a sync that goes on. It does not repeat what the run before has said.
type complaints struct {
	app *app
	*progress
	disk        diskClock
	mu          sync.Mutex
	before, now map[string]bool
	failure     string // of the run before
}

func (c *complaints) Skipped(reason error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.now == nil {
		c.now = map[string]bool{}
	}
	if c.now[reason.Error()] = true; !c.before[reason.Error()] {
		c.progress.Skipped(reason)
	}
}

func (c *complaints) Local(n int) {
	c.disk.add(n)
	c.progress.Local(n)
}

func (c *complaints) hasAny() bool { return len(c.now) > 0 }

// end says how a run has ended, if that is news.
func (c *complaints) end(err error, isFirst bool, success string) {
	failure := ""
	switch {
	case unanswered(err):
		failure = errSilence.Error()
	case err != nil:
		failure = escapeControls(oneLine(err))
	}
	if failure != c.failure || isFirst {
		c.app.say("forkguard: %s", cmp.Or(when(err != nil, failure+"; still trying"), success))
	}
	c.failure, c.before, c.now = failure, c.now, nil
}
