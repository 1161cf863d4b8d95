package prune

import (
	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/server/ledger/store"
)

// findOwedToJobs is findOwed for the slots. The last structure of each also shows a job that has been away that it has lost the slot.
func (p *pruning) findOwedToJobs() error {
	var window []placedEpoch // the latest of one slot, oldest first
	first := store.Key(store.KeyUnconfirmed, uint64(format.NewStamp(format.FirstJob, 0, 0)))
	err := p.each(first, store.Key(store.KeyUnconfirmed+1), func(k, value []byte) error {
		next := placedEpoch{place: format.Stamp(store.LastNumber(k))}
		if err := codec.Decode(value, store.Integer(&next.number)); err != nil || next.number >= p.kept.Floor() {
			return err
		}
		if len(window) > 0 && window[0].place.Device() != next.place.Device() {
			if err := p.keepUnheard(window); err != nil {
				return err
			}
			window = nil
		}
		window = append(window[max(len(window)-wire.MaxWindow, 0):], next)
		return nil
	})
	if err != nil {
		return err
	}
	return p.keepUnheard(window)
}

// A placedEpoch is the number of the epoch that holds the structure at a place.
type placedEpoch struct {
	place  format.Stamp
	number uint64
}

// keepUnheard keeps those of a slot's structures whose results the signer of the last one did not know, or all if that one cannot be read.
func (p *pruning) keepUnheard(window []placedEpoch) error {
	var heard uint32
	if len(window) > 1 {
		last := window[len(window)-1]
		if settled, err := p.settledIn(last); err == nil {
			heard = min(settled, last.place.Counter()-1)
		}
		if err := p.pace(); err != nil {
			return err
		}
	}
	for _, s := range window {
		if s.place.Counter() > heard {
			p.unconfirmed[s.place] = s.number
		}
	}
	return nil
}
