package ledger

import (
	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
)

// Counter returns that of a device, or of a job's slot, after a recent epoch.
func (e *Epoch) Counter(d format.DeviceID) uint32 {
	if !d.IsJob() {
		return e.State.Counter(nil, d)
	}
	var w merkle.Walk
	w.Record()
	defer w.Release()
	return e.State.Counter(&w, d)
}

// Tenant is State.Tenant after a recent epoch.
func (e *Epoch) Tenant(slot format.DeviceID) format.Hash {
	var w merkle.Walk
	w.Record()
	defer w.Release()
	return e.State.Tenant(&w, slot)
}

// CheckToken returns why a token does not work after a recent epoch, or nil. The date is in Unix seconds.
func (e *Epoch) CheckToken(t *format.TokenGrant, date uint64) error {
	var w merkle.Walk
	w.Record()
	defer w.Release()
	return e.State.CheckToken(&w, t, date)
}

// findOwedToJobs keeps each slot's last expired structure, which shows a job that has been away that it has lost the slot.
func (p *pruner) findOwedToJobs() error {
	var last format.Stamp
	first := key(keyUnconfirmed, uint64(format.NewStamp(format.FirstJob, 0, 0)))
	return p.each(first, key(keyUnconfirmed+1), func(k, value []byte) error {
		var number uint64
		if err := codec.Decode(value, integer(&number)); err != nil || number >= p.kept.floor() {
			return err
		}
		place := format.Stamp(lastNumber(k))
		if place.Device() == last.Device() {
			delete(p.unconfirmed, last)
		}
		p.unconfirmed[place] = number
		last = place
		return nil
	})
}
