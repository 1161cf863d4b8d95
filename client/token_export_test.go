package client

import (
	"context"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// JobParts are what a job's own program could make of its home.
type JobParts struct {
	Key    format.PrivateKey
	Job    *format.Job
	Head   format.Head // the token's
	Policy *state.Policy
}

// JobParts returns those of a job that has worked.
func (c *Client) JobParts() (JobParts, error) {
	settings, key, err := unlock(Options{Home: string(c.keys.home)})
	if err != nil {
		return JobParts{}, err
	}
	_, job, _, err := credential(settings, key)
	return JobParts{c.key, job, c.keys.token.head.Head(), c.device.KnownPolicy()}, err
}

// DialFirstNode connects with the client's key and credential.
func (c *Client) DialFirstNode(ctx context.Context, service wire.Service) (*wire.Conn, error) {
	node := c.nodes()[0]
	return c.endpoint.Dial(ctx, node.Addr, node.Key, service)
}
