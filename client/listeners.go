package client

import (
	"context"
	"net"
	"slices"
	"strconv"
	"strings"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
)

// A Listener is one of the company's own devices, with which all others look for forks unasked.
type Listener struct {
	User, Device string
	Addr         string // host:port, for TCP and UDP
}

func publicListeners(p *state.Policy) (all []Listener) {
	for _, l := range p.Listeners {
		d := &p.Devices[l.Device]
		all = append(all, Listener{p.Users[d.User].Name, d.Name, l.Addr})
	}
	return all
}

// AddListener names a listening device, or gives one a new address. That device must run
// [Client.Gossip] there. Device may be empty if the user has only one. For administrators.
func (c *Client) AddListener(ctx context.Context, l Listener) error {
	return c.editAsAdmin(ctx, "add listener", l.User, func(d *draft) error {
		if d.Charter == nil { // and so it is under an older version of apply
			return because(ErrInvalid, `%v: run "forkguard root init" first`, errNoCharter)
		}
		if !isCallable(l.Addr) {
			return because(ErrInvalid, "%.300q is not a host:port that other machines can call", l.Addr)
		}
		id, err := d.admittedDevice(l.User, l.Device)
		if err != nil {
			return err
		}
		i := slices.IndexFunc(d.Listeners, func(old format.Listener) bool { return old.Device == id })
		d.Listeners = slices.Clone(d.Listeners)
		switch {
		case i >= 0:
			d.Listeners[i].Addr = l.Addr
		case len(d.Listeners) == format.MaxListeners:
			return because(ErrInvalid, "there can be at most %d listeners", format.MaxListeners)
		default:
			d.Listeners = append(d.Listeners, format.Listener{Device: id, Addr: l.Addr})
		}
		return nil
	})
}

// RemoveListener undoes [Client.AddListener]. Revoking the device does so too. For administrators.
func (c *Client) RemoveListener(ctx context.Context, user, device string) error {
	return c.editAsAdmin(ctx, "remove listener", user, func(d *draft) error {
		id, err := d.admittedDevice(user, device)
		if err == nil {
			d.Listeners = slices.DeleteFunc(slices.Clone(d.Listeners), func(l format.Listener) bool { return l.Device == id })
		}
		return err
	})
}

func isCallable(addr string) bool {
	host, port, err := net.SplitHostPort(addr)
	if err != nil || len(addr) > 255 {
		return false
	}
	isOdd := func(r rune) bool { return r <= ' ' || r > '~' || r == '/' }
	isHost := host != "" && !net.ParseIP(host).IsUnspecified() && !strings.ContainsFunc(host, isOdd)
	number, err := strconv.ParseUint(port, 10, 16)
	return isHost && err == nil && number > 0
}

// admittedDevice finds a user's device that is not revoked. With no name, it must be the only one.
func (d *draft) admittedDevice(user, name string) (format.DeviceID, error) {
	u, err := d.user(user)
	if err != nil {
		return 0, err
	}
	var found []format.DeviceID
	for _, device := range d.Devices {
		if device.User == u.ID && !device.Revoked && (name == "" || device.Name == name) {
			found = append(found, device.ID)
		}
	}
	switch len(found) {
	case 0:
		return 0, because(ErrNotExist, "%s has no such device, or it is revoked", user)
	case 1:
		return found[0], nil
	}
	return 0, because(ErrInvalid, "%s has %d devices: name one, as in %s", user, len(found), d.DeviceName(found[0]))
}

// listeners names again those that the administrator had, or servers could end the search for forks by forcing
// a resume. Those that another administrator named on the branch stay, unless a usurper has amended it.
func (o *carryOver) listeners() {
	var all format.Listeners
	had := o.branch.Known
	for _, l := range had.Listeners {
		if d := deviceWithKey(o.before, had.Devices[l.Device].Key); d != nil {
			all = append(all, format.Listener{Device: d.ID, Addr: l.Addr})
		}
	}
	for _, l := range o.Listeners {
		isNamed := slices.ContainsFunc(all, func(named format.Listener) bool { return named.Device == l.Device })
		isNew := !isNamed && !o.branch.Common.Listens(l.Device)
		if isNew && !o.usurped && len(all) < format.MaxListeners {
			all = append(all, l)
		}
	}
	o.Listeners = all
}
