package client

import (
	"context"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/device/fault"
	"forkguard.dev/forkguard/internal/device/tagwalk"
)

// A View is the whole tree at one moment. Its methods are like those of Client,
// but nothing that is saved later shows in them. Once it is older than the
// retention period, and no snapshot, they may fail with [ErrExpired].
type View struct {
	client    *Client
	epoch     uint64          // 0 makes every read fresh
	unawaited []format.RuleID // protected directories whose writers it did not wait for
	standIns  bool            // its listings hold the entries with false names too, under stand-ins
	withDir   bool            // each query also asks for the directory that holds its path
	walks     bool            // see device.ReadRequest.Walks
	unleased  bool            // the Tree of each subdirectory in a listing is fresh, which no lease sees to
}

// ErrOutdated means that a view from [Client.ViewOf] was led into a protected
// directory outside its paths, which has changed. The next view will do.
var ErrOutdated = fault.ErrOutdated

func (c *Client) fresh() *View { return &View{client: c} }

// View returns the tree as it is now. It waits for updates that are under way in
// protected directories, which a hostile writer can draw out to ten seconds.
func (c *Client) View(ctx context.Context) (*View, error) { return c.ViewOf(ctx, "/") }

// ViewOf is View that waits only for the protected directories that are in or
// around paths, or that c has read through an earlier view. It also waits for what
// other devices have deferred at or below paths, under [Client.Own].
func (c *Client) ViewOf(ctx context.Context, paths ...string) (*View, error) {
	policy, _, err := c.device.Policy(ctx)
	for hasRecalled := false; err == nil; {
		var within []format.Path
		for _, path := range paths {
			if at, err := c.keys.locate(ctx, policy, path); err == nil { // or else a read of it says why not
				within = append(within, at.tags)
			}
		}
		v := &View{client: c}
		var now *device.ReadResult
		now, err = c.device.Present(ctx, policy, func(r *format.Rule) bool {
			_, wanted := c.awaited.Load(r.ID)
			wanted = wanted || slices.ContainsFunc(within, func(p format.Path) bool { return p.Within(r.Path) || r.Path.Within(p) })
			if !wanted {
				v.unawaited = append(v.unawaited, r.ID)
			}
			return wanted
		})
		if err != nil {
			break
		}
		if now.Policy == policy || now.Policy.KeyVersion == policy.KeyVersion && len(within) == len(paths) {
			if !hasRecalled && c.device.AwaitDeferred(ctx, within) {
				hasRecalled = true
				continue
			}
			v.epoch = now.Size
			return v, nil
		}
		policy = now.Policy // it may have other tags, keys or protected directories
	}
	return nil, fail("view", "", err)
}

// admit judges a reading from a directory that v did not wait for. It is as good
// as a fresh one if the directory is still the same. If not, the servers may have
// been hiding that update.
func (v *View) admit(r *device.ReadResult, path format.Path) error {
	if len(v.unawaited) == 0 {
		return nil
	}
	rule := r.Policy.Rule(path).ID
	if !slices.Contains(v.unawaited, rule) {
		return nil
	}
	if v.client.awaited.Store(rule, true); r.Outdated {
		return ErrOutdated
	}
	return nil
}

// Epoch returns the size of the history that v shows.
func (v *View) Epoch() uint64 { return v.epoch }

// newWalk returns one that lists v. For showsUnprotected, see device.ReadRequest.
func (v *View) newWalk(showsUnprotected bool) *tagwalk.Walk {
	return &tagwalk.Walk{Read: func(ctx context.Context, pages []format.Query) (*device.ReadResult, error) {
		reading, err := v.client.device.Read(ctx, device.ReadRequest{At: v.epoch, Queries: pages, ShowsUnprotected: showsUnprotected})
		for i := 0; err == nil && i < len(pages); i++ {
			err = v.admit(reading, pages[i].Path)
		}
		return reading, err
	}}
}

// walkTags visits all that is inside a directory.
func (v *View) walkTags(ctx context.Context, top format.Path, visit func(format.Path, *state.Child) bool) error {
	walk := v.newWalk(false)
	walk.Visit = visit
	return walk.Run(ctx, top)
}
