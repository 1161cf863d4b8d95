package campaign

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/history"
)

const (
	jobLanes = 6 // each runs one job after another
	jobSteps = 4 // in each half of a job
	jobsFor  = 4 * time.Second
	jobPause = 3500 * time.Millisecond // long enough for a job's slot to be given away
)

// jobFaults have short-lived jobs work in the steady devices' folders while something fails.
var jobFaults = []fault{
	{name: "jobs-kill", weight: 2, strike: withJobs(one("kill"))},
	{name: "jobs-pause", weight: 1, strike: withJobs(one("pause"))},
	{name: "jobs-cut", weight: 1, strike: withJobs(one("cut"))},
	{name: "jobs-key-rotation", weight: 1, strike: withJobs((*trial).rotateKeys)},
}

var tokenKinds = []client.TokenSpec{
	{Confirm: client.ConfirmBySeal},
	{Confirm: client.ConfirmByColleagues},
	{Confirm: client.ConfirmByColleagues, SharedKeys: true},
	{Confirm: client.ConfirmBySeal, SharedKeys: true},
}

// withJobs demands an answer to every call of a job, and none once its token is revoked.
func withJobs(strike func(*trial) error) func(*trial) error {
	return func(t *trial) error {
		ctx, cancel := context.WithTimeout(t.ctx, 2*patience)
		defer cancel()
		maker := t.devices[1]
		spec := tokenKinds[t.rand.IntN(len(tokenKinds))]
		spec.Dirs = []string{workDir, protectedDir}
		spec.TTL = 30 * 24 * time.Hour
		token, info, err := maker.CreateToken(ctx, spec)
		if err != nil {
			return err
		}
		var lanes errgroup.Group
		end := time.Now().Add(jobsFor)
		for lane := range jobLanes {
			seed := t.rand.Uint64()
			lanes.Go(func() (err error) {
				for n := uint64(0); err == nil && time.Now().Before(end); n++ {
					err = t.runJob(ctx, token, seed+n, lane == 0)
				}
				return err
			})
		}
		t.linger(time.Second)
		if err := errors.Join(strike(t), lanes.Wait(), maker.RevokeToken(ctx, "", info.ID)); err != nil {
			return err
		}
		return t.beRefused(ctx, token)
	}
}

func (t *trial) openJob(ctx context.Context, name, token string) (*actor, error) {
	home, err := client.NewJob(t.home(name), token, name)
	if err != nil {
		return nil, err
	}
	opened, err := client.Open(ctx, client.Options{Home: home, CacheBytes: -1, MemoryBytes: -1})
	return &actor{opened, name, t.log.Put}, err
}

// runJob works from an empty home. Half way, a job may be killed with an update in flight, and started again, perhaps after a pause.
func (t *trial) runJob(ctx context.Context, token string, seed uint64, pauses bool) error {
	name := fmt.Sprint("job", unique())
	a, err := t.openJob(ctx, name, token)
	if err != nil {
		return err
	}
	w := jobWorker(a, seed)
	defer func() { within(0, w.Close) }()
	if err := w.takeSteps(ctx); err != nil {
		return err
	}
	if pauses || seed%3 == 0 {
		w.submit(ctx, w.folder(w, false), 0, 0, w.change()) // a killed process records no outcome
		within(0, w.Close)
		if pauses {
			sleep(ctx, jobPause)
		}
		if a, err = t.openJob(ctx, name, token); err != nil {
			return err
		}
		w.actor = a
	}
	if err := w.takeSteps(ctx); err != nil {
		return err
	}
	if op := t.devices[2].compare(ctx, w.note(ctx), false); op.Outcome != history.Consistent {
		return fmt.Errorf("the note of a job: %v", op)
	}
	return w.Close(ctx)
}

// jobWorker only reads in the protected directory.
func jobWorker(a *actor, seed uint64) *worker {
	w := sharedWorker(a, seed, "")
	anyFolder := w.folder
	w.folder = func(w *worker, reading bool) string {
		for {
			if folder := anyFolder(w, reading); reading || strings.HasPrefix(folder, workDir) {
				return folder
			}
		}
	}
	return w
}

func (w *worker) takeSteps(ctx context.Context) error {
	for range jobSteps {
		for _, op := range w.step(ctx) {
			if !op.Answered() {
				return fmt.Errorf("a job's call failed: %v", op)
			}
		}
	}
	return nil
}

func (t *trial) beRefused(ctx context.Context, token string) error {
	a, err := t.openJob(ctx, fmt.Sprint("job", unique()), token)
	if err != nil {
		return err
	}
	defer a.Close(ctx)
	if _, err := a.Stat(ctx, workDir); !errors.Is(err, client.ErrNotEnrolled) {
		return fmt.Errorf("a job with a revoked token got %v", err)
	}
	return nil
}
