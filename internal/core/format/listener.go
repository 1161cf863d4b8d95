package format

import "forkguard.dev/forkguard/internal/core/codec"

// MaxListeners is how many listening devices a policy can name.
const MaxListeners = 16

// A Listener is one of the company's own devices, with which all others swap notes unasked.
type Listener struct {
	Device DeviceID
	Addr   string // host:port
}

func (l *Listener) Code(c *codec.Coder) {
	codec.Uint(c, &l.Device)
	c.String(&l.Addr, maxLabel)
}

// Listeners is the whole list. It is short, so an amendment replaces it.
type Listeners []Listener

func (l *Listeners) Code(c *codec.Coder) { codec.List(c, (*[]Listener)(l), MaxListeners) }
