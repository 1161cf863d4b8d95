package state

import (
	"errors"
	"fmt"
	"hash/maphash"
	"slices"
	"sync"

	"forkguard.dev/forkguard/internal/core/format"
)

// A peopleIndex finds users by name, and devices by name or key. All policies that have grown from one share its table,
// even on different branches, and only add to it. So the table only suggests ids, and each policy checks them in its own lists.
type peopleIndex struct {
	table          *idTable
	users, devices int // how many of the policy's have been found unique, and are in the table
}

// An idTable keeps each id at the first free place from the hash of its key.
type idTable struct {
	mu   sync.RWMutex
	seed maphash.Seed
	ids  map[uint64]uint32
}

// find returns an id under a hash that fits.
func (t *idTable) find(hash uint64, fits func(id int) bool) (int, bool) {
	for ; ; hash++ {
		id, isTaken := t.ids[hash]
		if !isTaken || fits(int(id)) {
			return int(id), isTaken
		}
	}
}

// addUnique adds an id under a hash, unless a lower one there is of the same thing.
func (t *idTable) addUnique(hash uint64, id int, isSame func(other int) bool) bool {
	isListed := false
	for ; ; hash++ {
		other, isTaken := t.ids[hash]
		if !isTaken {
			break
		}
		if int(other) < id && isSame(int(other)) {
			return false
		}
		isListed = isListed || int(other) == id
	}
	if !isListed {
		t.ids[hash] = uint32(id)
	}
	return true
}

// Enrolled returns the device that has a key, unless there is none or it is revoked.
func (p *Policy) Enrolled(key format.PublicKey) (format.DeviceID, bool) {
	if d := p.deviceWithKey(key); d != nil && !d.Revoked {
		return d.ID, true
	}
	return 0, false
}

// deviceWithKey returns the device that has a key, revoked or not, or nil.
func (p *Policy) deviceWithKey(key format.PublicKey) *format.Device {
	indexed := min(p.people.devices, len(p.Devices))
	if t := p.people.table; t != nil {
		t.mu.RLock()
		defer t.mu.RUnlock()
		hasKey := func(id int) bool { return id < indexed && p.Devices[id].Key == key }
		if id, isFound := t.find(maphash.Comparable(t.seed, key), hasKey); isFound {
			return &p.Devices[id]
		}
	}
	if i := slices.IndexFunc(p.Devices[indexed:], func(d format.Device) bool { return d.Key == key }); i >= 0 {
		return &p.Devices[indexed+i]
	}
	return nil
}

type deviceName struct {
	user format.UserID
	name string
}

// indexPeople refuses a new user or device that repeats another. Names and keys never
// change, and nobody who is revoked comes back, so the others need no second look.
func (p *Policy) indexPeople() error {
	if p.people.table == nil {
		p.people.table = &idTable{seed: maphash.MakeSeed(), ids: make(map[uint64]uint32, len(p.Users)+2*len(p.Devices))}
	}
	t := p.people.table
	t.mu.Lock()
	defer t.mu.Unlock()
	for ; p.people.users < len(p.Users); p.people.users++ {
		name := p.Users[p.people.users].Name
		hasName := func(other int) bool { return p.Users[other].Name == name }
		if !t.addUnique(maphash.String(t.seed, name), p.people.users, hasName) {
			return errors.New("two users have one name")
		}
	}
	for ; p.people.devices < len(p.Devices); p.people.devices++ {
		if err := p.indexDevice(p.people.devices); err != nil {
			return err
		}
	}
	return nil
}

func (p *Policy) indexDevice(id int) error {
	t, d := p.people.table, &p.Devices[id]
	hasKey := func(other int) bool { return p.Devices[other].Key == d.Key }
	if !t.addUnique(maphash.Comparable(t.seed, d.Key), id, hasKey) {
		return errors.New("two devices have one key")
	}
	hasName := func(other int) bool {
		o := &p.Devices[other]
		return !o.Revoked && o.User == d.User && o.Name == d.Name
	}
	if !d.Revoked && !t.addUnique(maphash.Comparable(t.seed, deviceName{d.User, d.Name}), id, hasName) {
		return fmt.Errorf("two devices of one user have one name: %w", ErrIdentity)
	}
	return nil
}
