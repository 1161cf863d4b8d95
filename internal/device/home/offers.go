package home

import (
	"errors"
	"io/fs"
	"math"
	"os"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/sys/durable"
)

const offersFile = "offered-keys"

// An Offer is a zone's secret that was sent for a device which was no reader yet.
type Offer struct {
	Zone   format.RuleID
	Check  format.Hash // of the secret
	Device format.PublicKey
}

func (o *Offer) Code(c *codec.Coder) {
	codec.Uint(c, &o.Zone)
	o.Check.Code(c)
	o.Device.Code(c)
}

type offerList []Offer

func (l *offerList) Code(c *codec.Coder) { codec.List(c, (*[]Offer)(l), math.MaxInt32) }

// Offers returns those that are recorded.
func (d Dir) Offers() ([]Offer, error) {
	data, err := os.ReadFile(d.path(offersFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	var offers offerList
	if err := codec.Decode(data, &offers); err != nil {
		return nil, d.broken(offersFile, `delete it, and run "forkguard rekey"`)
	}
	return offers, nil
}

// SetOffers replaces the record.
func (d Dir) SetOffers(offers []Offer) error {
	if len(offers) == 0 {
		return os.RemoveAll(d.path(offersFile))
	}
	return durable.WriteFile(d.path(offersFile), codec.Encode((*offerList)(&offers)))
}
