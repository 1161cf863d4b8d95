package prune

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/server/ledger/store"
)

// findOwed finds the cold or expired epochs that a device may still be waiting to hear
// of, however long it stays away: those of its last structure, and of any
// before it whose results it did not know by then. Its work grows with the team and with the history, but not with their product.
func (p *pruning) findOwed() error {
	_, vector, err := p.db.VectorBefore(p.kept.Floor())
	if err != nil {
		return err
	}
	var places []format.Stamp
	for _, d := range p.history.Tip().State.Policy.Devices {
		if last := vector.At(d.ID.Slot()); last > 0 && !d.Revoked {
			places = append(places, format.NewStamp(d.ID, last, 0))
		}
	}
	lasts, missing, err := p.locate(places)
	if err != nil {
		return err
	}
	var unheard []format.Stamp
	for _, last := range lasts {
		d, counter := last.place.Device(), last.place.Counter()
		settled, err := p.settledIn(last)
		if errors.Is(err, store.ErrWanted) || errors.Is(err, pebble.ErrNotFound) {
			missing = append(missing, last.place)
			continue
		}
		if err = cmp.Or(err, p.pace()); err != nil {
			return err
		}
		p.unconfirmed[last.place] = last.number
		for n := counter - 1; n > settled && counter-n <= wire.MaxWindow; n-- {
			unheard = append(unheard, format.NewStamp(d, n, 0))
		}
	}
	for _, last := range missing {
		if err := p.keepAllOf(last.Device()); err != nil {
			return err
		}
	}
	earlier, missing, err := p.locate(unheard)
	for _, s := range earlier {
		p.unconfirmed[s.place] = s.number
	}
	p.isOwing = p.isOwing || len(missing) > 0
	return err
}

// settledIn returns the last counter whose result the signer of a structure knew.
func (p *pruning) settledIn(s placedEpoch) (uint32, error) {
	e, i, err := p.past.FindWith(s.place.Device(), s.place.Counter(), func(format.Stamp) (uint64, error) { return s.number, nil })
	if err != nil {
		return 0, err
	}
	return e.Counted[i].Structure.Settled, nil
}

// locate returns, by their epochs, those of some places before the floor that the ledger has a record of, and then the others.
func (p *pruning) locate(places []format.Stamp) (found []placedEpoch, missing []format.Stamp, err error) {
	if len(places) == 0 {
		return nil, nil, nil
	}
	sought := make(map[format.Stamp]bool, len(places))
	for _, place := range places {
		sought[place] = true
	}
	err = p.db.EachListed(p.kept.Floor(), p.pace, func(place format.Stamp, number uint64) {
		if sought[place] {
			delete(sought, place)
			found = append(found, placedEpoch{place, number})
		}
	})
	for _, place := range places {
		if err != nil || !sought[place] {
			continue
		}
		var number uint64
		switch err = p.db.Get(store.Key(store.KeyUnconfirmed, uint64(place)), store.Integer(&number)); {
		case errors.Is(err, pebble.ErrNotFound):
			missing, err = append(missing, place), nil
		case err == nil:
			found = append(found, placedEpoch{place, number})
		}
		err = cmp.Or(err, p.pace())
	}
	slices.SortFunc(found, func(a, b placedEpoch) int { return cmp.Compare(a.number, b.number) })
	return found, missing, err
}

// keepAllOf is for a device whose last structure is not here, so that nothing says which results it has heard.
func (p *pruning) keepAllOf(d format.DeviceID) error {
	p.isOwing = true
	place := func(counter uint32) []byte {
		return store.Key(store.KeyUnconfirmed, uint64(format.NewStamp(d, counter, 0)))
	}
	return p.each(place(0), place(math.MaxUint32), func(k, value []byte) error {
		var number uint64
		err := codec.Decode(value, store.Integer(&number))
		p.unconfirmed[format.Stamp(store.LastNumber(k))] = number
		return err
	})
}
