package client

import (
	"context"
	"slices"
	"sync"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/device/home"
)

// Servers have the grants that travel with an amendment even if it fails. So those for a new reader follow once it is saved.
// Each such offer is recorded in the home before the amendment is signed, and is forgotten only once it has been delivered or
// the zone has a newer key. One that is left over has the keys replaced, which is right whatever has been sent or saved.

// An offerBook guards that record.
type offerBook struct {
	home     home.Dir
	mu       sync.Mutex
	underWay int // changes of the policy, whose offers may yet be taken up
}

// hold keeps offers from counting as failed until release is called.
func (b *offerBook) hold() (release func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.underWay++
	return func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.underWay--
	}
}

// isOffer reports whether a grant in a draft on top of p opens a zone's past to a device that is no reader of it.
func isOffer(p *state.Policy, d *device.Draft, g format.Grant) bool {
	zone := grantedKey(p, d, g).Zone
	return int(zone) < len(p.Rules) && !isReader(p, zone, g.Device)
}

func grantedKey(p *state.Policy, d *device.Draft, g format.Grant) *format.ZoneKey {
	if int(g.Key) < len(p.Keys) {
		return &p.Keys[g.Key]
	}
	return &d.Edits.Keys[int(g.Key)-len(p.Keys)]
}

// offersOf returns those among the grants that go with or after a draft on top of p.
func offersOf(p *state.Policy, d *device.Draft, later []format.Grant) (offers []home.Offer) {
	devices := make(map[format.DeviceID]format.PublicKey)
	for _, device := range slices.Concat(p.Devices, d.Edits.Devices) {
		devices[device.ID] = device.Key
	}
	for _, g := range slices.Concat(d.Grants, later) {
		if !isOffer(p, d, g) {
			continue
		}
		granted := grantedKey(p, d, g) // if that is new, it leads to the present one
		for _, check := range slices.Compact([]format.Hash{granted.Check, p.NewestKey(granted.Zone).Check}) {
			offers = append(offers, home.Offer{Zone: granted.Zone, Check: check, Device: devices[g.Device]})
		}
	}
	return offers
}

// forget removes offers that have been delivered.
func (b *offerBook) forget(offers []home.Offer) error {
	if len(offers) == 0 {
		return nil
	}
	isDelivered := make(map[home.Offer]bool, len(offers))
	for _, o := range offers {
		isDelivered[o] = true
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	all, err := b.home.Offers()
	if err != nil {
		return err
	}
	return b.home.SetOffers(slices.DeleteFunc(all, func(o home.Offer) bool { return isDelivered[o] }))
}

func (b *offerBook) record(offers []home.Offer) error {
	if len(offers) == 0 {
		return nil
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	earlier, err := b.home.Offers()
	if err != nil {
		return err
	}
	return b.home.SetOffers(append(earlier, offers...))
}

// hasAny reports whether offers are recorded. It says no during a hold.
func (b *offerBook) hasAny() (bool, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	offers, err := b.home.Offers()
	return b.underWay == 0 && len(offers) > 0, err
}

// hasFailed forgets the offers that p has made harmless, and reports whether any is left. It says no during a hold.
func (b *offerBook) hasFailed(p *state.Policy) (bool, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.underWay > 0 {
		return false, nil
	}
	offers, err := b.home.Offers()
	if len(offers) == 0 {
		return false, err
	}
	offers = slices.DeleteFunc(offers, func(o home.Offer) bool {
		newest := p.NewestKey(o.Zone)
		return newest == nil || newest.Check != o.Check
	})
	return len(offers) > 0, b.home.SetOffers(offers)
}

// withdrawOffers replaces the keys if an offer has failed. Otherwise it asks no server.
func (c *Client) withdrawOffers(ctx context.Context) error {
	book := &c.keys.offers
	if hasAny, err := book.hasAny(); !hasAny {
		return err
	}
	p, err := c.freshPolicy(SettleFirst(ctx)) // the amendment may have applied unseen
	if err != nil {
		return err
	}
	if hasFailed, err := book.hasFailed(p); !hasFailed {
		return err
	}
	defer book.hold()()
	return c.replaceKeysInParts(ctx)
}
