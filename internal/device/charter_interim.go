package device

import (
	"context"
	"errors"

	"forkguard.dev/forkguard/internal/core/format"
)

// Charter returns the policy's.
func (d *Device) Charter() *format.Charter {
	if p := d.KnownPolicy(); p != nil {
		return p.Charter
	}
	return nil
}

// LearnCharter is not built yet.
func (d *Device) LearnCharter(*format.Charter) error { return nil }

// AmendmentsAsBearer is not built yet.
func (d *Device) AmendmentsAsBearer(context.Context, *format.Charter) ([]format.Amendment, error) {
	return nil, errors.ErrUnsupported
}

// SubmitAsBearer is not built yet.
func (d *Device) SubmitAsBearer(context.Context, *format.Amendment, []format.Grant) error {
	return errors.ErrUnsupported
}
