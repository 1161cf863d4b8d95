package target

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/device/content"
	"forkguard.dev/forkguard/internal/lab/load/check"
	"forkguard.dev/forkguard/internal/lab/load/report"
	"forkguard.dev/forkguard/internal/lab/load/team"
)

// Forkguard makes each client a new user with a home of its own, through the
// public package alone. They share nothing but the process, and so its tables for checking signatures.
type Forkguard struct {
	Admin string // the home of an administrator, which only share 0 needs
	Homes string // where to put the users'; those that are there are used again
	Name  string // what this share's users are called, before their number
	Team  *team.Team
	Dial  Dialer

	NoLeases bool

	made int
}

// Thousands of clients have to fit in one machine, so each has a small cache
// in memory and none on disk.
const (
	cacheBytes = 1 << 20
	leaseBytes = 8 << 20
)

// Connect must be called by all the shares together.
func (f *Forkguard) Connect(ctx context.Context, places []Place) ([]Client, error) {
	first, n := f.made, len(places)
	f.made += n
	name := func(i int) string { return f.Name + strconv.Itoa(first+i) }
	requests := make([]string, n)
	err := parallel(n, func(i int) error {
		if _, err := os.Stat(filepath.Join(f.Homes, name(i))); err == nil {
			return nil
		}
		request, err := client.NewDevice(filepath.Join(f.Homes, name(i)), name(i), "load", nil)
		requests[i] = request.String()
		return err
	})
	if err != nil {
		return nil, err
	}
	invitation, err := f.enrol(ctx, slices.DeleteFunc(slices.Clone(requests), func(r string) bool { return r == "" }))
	if err != nil {
		return nil, err
	}
	clients := make([]Client, n)
	return clients, parallel(n, func(i int) (err error) {
		home := filepath.Join(f.Homes, name(i))
		if requests[i] != "" {
			err = client.Accept(home, invitation)
		}
		if err == nil {
			clients[i], err = f.open(ctx, home, places[i])
		}
		return err
	})
}

func parallel(n int, f func(int) error) error {
	var g errgroup.Group
	g.SetLimit(64)
	for i := range n {
		g.Go(func() error { return f(i) })
	}
	return g.Wait()
}

// enrol has share 0 admit every share's users at once.
func (f *Forkguard) enrol(ctx context.Context, own []string) (invitation string, err error) {
	all, err := team.Exchange(ctx, f.Team, own)
	if err == nil && f.Team.Share == 0 {
		invitation, err = f.admit(ctx, slices.Concat(all...))
	}
	if err != nil {
		return "", err
	}
	invitations, err := team.Exchange(ctx, f.Team, invitation)
	if err != nil {
		return "", err
	}
	return invitations[0], nil
}

// Enrolling wraps a key for each newcomer, so many take a while.
const enrolTimeout = 3 * time.Minute

func (f *Forkguard) admit(ctx context.Context, texts []string) (invitation string, err error) {
	ctx, cancel := context.WithTimeout(ctx, enrolTimeout)
	defer cancel()
	requests := make([]client.Request, len(texts))
	for i, text := range texts {
		if requests[i], err = client.ParseRequest(text); err != nil {
			return "", err
		}
	}
	admin, err := client.Open(ctx, client.Options{Home: f.Admin})
	if err != nil {
		return "", err
	}
	if len(requests) > 0 {
		err = admin.Enrol(ctx, requests...)
	}
	return admin.Invitation(), errors.Join(err, admin.Close(ctx))
}

func (f *Forkguard) open(ctx context.Context, home string, place Place) (Client, error) {
	u := &user{cable: cable{dial: f.Dial.from(place), sockets: map[*socket]bool{}}}
	var err error
	u.Client, err = client.Open(ctx, client.Options{
		Home: home, CacheBytes: -1, MemoryBytes: cacheBytes, Dial: u.cable.connect,
		NoLeases: f.NoLeases, LeaseBytes: leaseBytes,
		OnAlarm: func(a *client.Alarm) { u.sorted(a) },
	})
	return u, err
}

type user struct {
	*client.Client
	cable     cable
	tampering atomic.Pointer[error]
	carried   atomic.Int64 // bytes of files that travelled inside settled updates
}

// sorted turns the client's errors into those that Outcome knows. Any sign of
// tampering counts as an alarm.
func (u *user) sorted(err error) error {
	e, ok := err.(*client.Error)
	switch {
	case err == nil:
		return nil
	case ok && (e.Kind == client.ErrNotExist || e.Kind == client.ErrNotDir):
		return fs.ErrNotExist
	case ok && e.Kind == client.ErrExist:
		return fs.ErrExist
	case ok && e.Kind == client.ErrNotEmpty:
		return syscall.ENOTEMPTY
	case errors.Is(err, client.ErrTampering):
		first := err
		u.tampering.CompareAndSwap(nil, &first)
	case errors.Is(err, client.ErrOverloaded):
		return ErrShed
	case ok && e.Kind != nil && !errors.Is(err, client.ErrMayApply):
		return fmt.Errorf("%v (%w)", err, ErrNoEffect)
	}
	return errors.New(err.Error()) // whatever it wraps, it is no refusal
}

func (u *user) Usage() Usage {
	sent, received, saves := u.Traffic()
	status := u.Status()
	usage := Usage{Overhead: sent + received - status.ContentBytes - status.ListingBytes, SaveOverhead: saves - u.carried.Load()}
	usage.Reads = int64(status.Reads)
	usage.LeasedReads = int64(status.LeasedReads)
	usage.RoundTrips = int64(u.Stats().RoundTrips.Load())
	usage.Syncs = int64(u.Stats().Syncs.Load())
	usage.Stages = report.Stages{}
	for name, times := range u.Stats().Stages() {
		count, seconds, _ := times.Read()
		usage.Stages[name] = report.Stage{Seconds: seconds, Count: float64(count)}
	}
	if err := u.tampering.Load(); err != nil {
		usage.Alarm = *err
	}
	return usage
}

func (u *user) Read(ctx context.Context, path string, w io.Writer) error {
	f, err := u.OpenFile(ctx, path)
	if err == nil {
		_, err = f.WriteTo(ctx, w)
	}
	return u.sorted(err)
}

func sizeOf(info *client.Info) int64 {
	if info.IsDir() {
		return check.SizeOfDir
	}
	return info.Size
}

func (u *user) Stat(ctx context.Context, path string) (int64, error) {
	info, err := u.Client.Stat(ctx, path)
	return sizeOf(&info), u.sorted(err)
}

func (u *user) List(ctx context.Context, path string, answer *check.Record) error {
	for info, err := range u.Client.List(ctx, path) {
		if err != nil {
			return u.sorted(err)
		}
		answer.Listed(info.Name, sizeOf(&info))
	}
	return nil
}

func (u *user) apply(ctx context.Context, change client.Change) (uint64, error) {
	saved, err := u.Apply(ctx, change)
	return saved.Place, u.sorted(err)
}

func (u *user) Write(ctx context.Context, path string, data *check.Content) (uint64, error) {
	uploaded, err := u.Upload(ctx, path, data)
	if err != nil {
		return 0, u.sorted(err)
	}
	place, err := u.apply(ctx, client.Write(path, uploaded, client.Attr{}))
	if uploaded.Size() <= content.Small && Outcome(err, true).Answered() {
		u.carried.Add(uploaded.Size())
	}
	return place, err
}

func (u *user) Rename(ctx context.Context, from, to string) (uint64, error) {
	return u.apply(ctx, client.Rename(from, to))
}

func (u *user) Remove(ctx context.Context, path string) (uint64, error) {
	return u.apply(ctx, client.Remove(path))
}

func (u *user) Mkdir(ctx context.Context, path string) (uint64, error) {
	return u.apply(ctx, client.Mkdir(path, client.Attr{}))
}

func (u *user) Plant(ctx context.Context, seeds []Seed) error {
	changes := make([]client.Change, len(seeds))
	for i := range seeds {
		s := &seeds[i]
		if s.Size == check.SizeOfDir {
			changes[i] = client.Mkdir(s.Path, client.Attr{})
			continue
		}
		uploaded, err := u.Upload(ctx, s.Path, &s.Content)
		if err != nil {
			return err
		}
		changes[i] = client.Write(s.Path, uploaded, client.Attr{})
	}
	return u.applyInParts(ctx, changes)
}

// applyInParts halves what is too much work for one update, as some hundreds of files are at a depth of 37.
func (u *user) applyInParts(ctx context.Context, changes []client.Change) error {
	_, err := u.Apply(ctx, changes...)
	if !errors.Is(err, client.ErrTooLarge) || len(changes) == 1 {
		return err
	}
	if err := u.applyInParts(ctx, changes[:len(changes)/2]); err != nil {
		return err
	}
	return u.applyInParts(ctx, changes[len(changes)/2:])
}
