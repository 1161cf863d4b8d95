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

// Grants travel with their amendment, so the servers have them even if it fails. No zone may go on using a secret that was
// wrapped to a device which is no reader. So each offer to a new reader is recorded in the home before it is signed, and
// is forgotten only once that device is a reader or the zone has a newer key.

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

// record adds the offers that a draft makes on top of p.
func (b *offerBook) record(p *state.Policy, d device.Draft) error {
	var offers []home.Offer
	keys := slices.Concat(p.Keys, d.Edits.Keys)
	devices := make(map[format.DeviceID]format.PublicKey)
	for _, device := range slices.Concat(p.Devices, d.Edits.Devices) {
		devices[device.ID] = device.Key
	}
	for _, g := range d.Grants {
		zone := keys[g.Key].Zone
		if int(zone) >= len(p.Rules) || p.Rules[zone].Readers == nil || p.Rules[zone].Removed || isReader(p, zone, g.Device) {
			continue
		}
		// If the grant is of a new key, that leads to the present one.
		offers = append(offers, home.Offer{Zone: zone, Check: p.NewestKey(zone).Check, Device: devices[g.Device]})
	}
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

// hasFailed forgets the offers that p has made harmless, and reports whether any is left. It says no during a hold.
func (b *offerBook) hasFailed(p *state.Policy) (bool, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.underWay > 0 || p == nil {
		return false, nil
	}
	offers, err := b.home.Offers()
	if len(offers) == 0 {
		return false, err
	}
	ids := make(map[format.PublicKey]format.DeviceID, len(p.Devices))
	for _, device := range p.Devices {
		ids[device.Key] = device.ID
	}
	offers = slices.DeleteFunc(offers, func(o home.Offer) bool {
		newest := p.NewestKey(o.Zone)
		isInUse := newest != nil && newest.Check == o.Check && !p.Rules[o.Zone].Removed
		id, isEnrolled := ids[o.Device]
		return !isInUse || isEnrolled && isReader(p, o.Zone, id)
	})
	return len(offers) > 0, b.home.SetOffers(offers)
}

// withdrawOffers replaces the keys if an offer has failed. Otherwise it asks no server.
func (c *Client) withdrawOffers(ctx context.Context) error {
	book := &c.keys.offers
	if hasFailed, err := book.hasFailed(c.device.KnownPolicy()); !hasFailed {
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
