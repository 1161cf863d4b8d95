package client

import (
	"context"
	"path"

	"forkguard.dev/forkguard/internal/device"
)

// An Orderer puts a client's updates in order with changes that have been deferred under
// its leases. A lease keeps out other devices, but not the client's own other users.
type Orderer interface {
	// BeforeUpdate is called before an update is signed, with the paths that it names. Unless
	// it fails, done is called once the update has ended.
	BeforeUpdate(ctx context.Context, paths []string) (done func(), err error)
}

// OrderUpdates has all updates of files pass through o, or through nothing if that is nil.
func (c *Client) OrderUpdates(o Orderer) { c.orderer.Store(&o) }

func (c *Client) beforeUpdate(ctx context.Context, changes []Change) (done func(), err error) {
	o := c.orderer.Load()
	if o == nil || *o == nil {
		return nil, nil
	}
	var paths []string
	for i := range changes {
		paths = append(paths, path.Join("/", changes[i].path))
		if to := changes[i].to; to != "" {
			paths = append(paths, path.Join("/", to))
		}
	}
	return (*o).BeforeUpdate(ctx, paths)
}

// submitInOrder is submit, between the calls that an Orderer expects.
func (c *Client) submitInOrder(ctx context.Context, changes []Change, under fences, draft device.Draft) (*Pending, error) {
	changes = c.countable(ctx, changes)
	done, err := c.beforeUpdate(ctx, changes)
	if err != nil && ctx.Err() != nil {
		err = c.device.NoAnswerError(ctx)
	}
	if err != nil {
		return nil, fail("save", "", err)
	}
	p, err := c.submit(ctx, changes, under, draft)
	switch {
	case done == nil:
	case err != nil:
		done()
	default:
		go func() {
			<-p.update.Done()
			done()
		}()
	}
	return p, err
}

// HomeError returns why the client could not write to its home when it last tried, or nil.
// Until it can, updates fail or wait.
func (c *Client) HomeError() error { return LocalError(c.device.JournalError()) }
