package client

import (
	"context"
	"fmt"
	"sync"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/core/verify"
	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/device/gossip"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// startReporting has the client look for forks with the policy's listeners, until Close.
func (c *Client) startReporting(o Options) {
	// Not the client's own, which would show a job's token.
	endpoint := sync.OnceValue(func() *wire.Endpoint { return wire.NewEndpoint(c.key, c.traffic.Dialer(o.Dial)) })
	c.report(endpoint, o.Dial == nil)
}

// replaceDevice also replaces the reporter that is bound to it.
func (c *Client) replaceDevice(d *device.Device) {
	c.reporter.Stop()
	c.device = d
	c.keys = newKeyring(c.keys.home, d, c.key)
	c.report(c.reporter.Endpoint, c.reporter.SendsDatagrams)
}

func (c *Client) report(endpoint func() *wire.Endpoint, sendsDatagrams bool) {
	bound := &Client{key: c.key, log: c.log, device: c.device, keys: c.keys} // its goroutine may outlive Stop
	c.reporter = &gossip.Reporter{
		Device: &gossiper{client: bound}, Endpoint: endpoint, Self: c.key.Public(), SendsDatagrams: sendsDatagrams,
		TakeTurn: c.keys.home.TakeTurnToReport,
		Record: func(listener format.PublicKey, receipt format.Head, v Verdict) {
			c.recordVerdict(listener, receipt, receipt.Size, v)
		},
		Trouble: func(err error) { c.log.Info("cannot look for forks", "error", err) },
	}
	c.reporter.Start()
}

func (g *gossiper) Receipt() *format.Receipt { return g.client.device.Receipt() }
func (g *gossiper) UnsealedNote(disputed uint64) string {
	return g.client.device.UnsealedNote(disputed)
}
func (g *gossiper) Place(r *format.Receipt) verify.Placement { return g.client.device.Place(r) }
func (g *gossiper) KnownPolicy() *state.Policy               { return g.client.device.KnownPolicy() }
func (g *gossiper) PolicyNews() <-chan struct{}              { return g.client.device.PolicyNews() }

func (g *gossiper) ProveReceipt(ctx context.Context, r *format.Receipt) error {
	return g.client.device.ProveReceipt(ctx, r)
}

func (g *gossiper) Unproved() ([]format.Receipt, error) { return g.client.keys.home.Unproved() }

func (g *gossiper) SetUnproved(receipts []format.Receipt) error {
	return g.client.keys.home.SetUnproved(receipts)
}

func (g *gossiper) Warn(err error) { g.client.log.Warn("cannot look for forks", "error", err) }

func (g *gossiper) Refresh(ctx context.Context) error { return g.client.device.Refresh(ctx) }

func (g *gossiper) TraceReceipt(ctx context.Context, r *format.Receipt) error {
	return g.client.device.TraceReceipt(ctx, r)
}

// WarnOfFork also runs the home's command for alarms, since nobody may be reading a listener's log.
func (g *gossiper) WarnOfFork(r *format.Receipt, why error) {
	c := g.client
	sender := "a device"
	if r.Device.IsJob() {
		sender = "a job"
	}
	warning := fmt.Sprintf("the servers may have forked the history: %s has reported a result at epoch %d, and %v", sender, r.Size(), why)
	c.log.Warn(warning)
	settings, err := c.keys.home.Settings()
	if err == nil && settings.OnAlarm != "" {
		err = startCommand(settings.OnAlarm, string(c.keys.home), &Alarm{Reason: warning})
	}
	if err != nil {
		c.log.Warn("cannot run the command for alarms", "error", err)
	}
}
