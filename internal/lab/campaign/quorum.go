package campaign

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/hostile"
)

// spotCheckLimit is how long a state that enough users vouch for may go unnoticed.
const spotCheckLimit = 10 * time.Second

// strikeAll shows the first three devices one false state, once they have been busy
// for long enough to make spot checks. It demands that none works on past the limit.
func (e *episode) strikeAll(ctx context.Context) (err error) {
	victims := e.actors[:3]
	checksLess := func(a *actor) bool { return a.Status().SpotChance < 1 }
	if err := await(ctx, "the devices to check every epoch", func() bool { return !slices.ContainsFunc(victims, checksLess) }); err != nil {
		return err
	}
	e.began = now()
	e.told, err = e.adversary.Start(ctx, hostile.Order{Name: e.attack.Name, Users: []string{e.devices[0], e.devices[2]}})
	if err != nil {
		return err
	}
	limit := time.Now().Add(spotCheckLimit)
	unalarmed := func(a *actor) bool { return a.Status().Alarm == nil }
	if err := await(ctx, "alarms", func() bool { return !slices.ContainsFunc(victims, unalarmed) || time.Now().After(limit) }); err != nil {
		return err
	}
	for _, a := range victims {
		err := within(shortPatience, func(ctx context.Context) error {
			_, err := a.Stat(ctx, "/")
			return err
		})
		stalled := errors.Is(err, client.ErrNoAnswer) && e.attack.Name == "quorum-withhold"
		if unalarmed(a) && !stalled {
			return fmt.Errorf("%s has no alarm %v after a false state was vouched for, and a read gave %v", a.name, spotCheckLimit, err)
		}
	}
	return e.hear(ctx)
}
