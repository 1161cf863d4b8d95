package state

import (
	"errors"
	"fmt"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
)

// Listens reports whether the policy names a device as a listener.
func (p *Policy) Listens(id format.DeviceID) bool {
	return slices.ContainsFunc(p.Listeners, func(l format.Listener) bool { return l.Device == id })
}

// editListeners follows the edits of devices. A device leaves the list when it is revoked.
func (p *Policy) editListeners(e *format.Edits) error {
	if e.Listeners != nil {
		p.Listeners = *e.Listeners
	}
	var admitted format.Listeners
	for _, l := range p.Listeners {
		if int(l.Device) >= len(p.Devices) {
			return fmt.Errorf("there is no device %d to be a listener", l.Device)
		}
		if p.Device(l.Device) != nil {
			admitted = append(admitted, l)
		}
	}
	p.Listeners = admitted
	switch {
	case len(admitted) > 0 && p.Settings.Apply < format.ApplyTokens:
		return errors.New("no listener can be named under this version of apply")
	case len(admitted) > format.MaxListeners:
		return fmt.Errorf("there can be at most %d listeners", format.MaxListeners)
	case repeats(admitted, func(l *format.Listener) format.DeviceID { return l.Device }):
		return errors.New("a listener is named twice")
	}
	return nil
}
