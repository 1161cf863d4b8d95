package client

import (
	"context"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
)

// An epoch has no time, since nobody would be trusted to give it one. Updates and seals have
// those of their devices' clocks, so a date is placed by a vote of the users at work. See journal/dates-and-epochs.md.

const (
	// A poll goes back until it has pollVotes, or any and has read pollEpochs.
	pollVotes  = 256
	pollEpochs = 4096
)

// A vote says whether an epoch is from after some time.
type vote struct {
	epoch   uint64
	user    format.UserID
	isLater bool
}

// EpochAt returns the epoch that was the newest at a time, by the clocks of the users who were at work. A wrong clock
// misleads it only where its user has worked nearly alone. It fails with [ErrExpired] for a time before all history that is kept.
func (c *Client) EpochAt(ctx context.Context, t time.Time) (uint64, error) {
	now, err := c.ViewOf(ctx)
	if err != nil {
		return 0, err
	}
	var found []vote
	for low, high := c.firstEpoch(), now.epoch+1; high-low > 1; {
		middle := low + (high-low)/2
		votes, err := c.poll(ctx, middle, t)
		if err != nil {
			return 0, fail("find the epoch of", t.Format(time.RFC3339), err)
		}
		if _, balance := tally(votes); balance >= 0 {
			low, found = middle, votes
		} else {
			high = middle
		}
	}
	epoch, _ := tally(found)
	if epoch == 0 {
		return 0, fail("find the epoch of", t.Format(time.RFC3339), because(ErrExpired, "no history is kept from that long ago"))
	}
	return epoch, nil
}

// firstEpoch returns the oldest that c may ask about.
func (c *Client) firstEpoch() uint64 {
	if c.keys.token != nil {
		return c.keys.token.grant.Since
	}
	return 1
}

// poll returns the last votes up to an epoch, newest first.
func (c *Client) poll(ctx context.Context, epoch uint64, t time.Time) (votes []vote, err error) {
	first := c.firstEpoch()
	for to, span := epoch, uint64(16); to > first && len(votes) < pollVotes && (len(votes) == 0 || epoch-to < pollEpochs); span *= 2 {
		from, reached := to-min(span, to-first), to
		err := c.device.Records(ctx, from, to, func(r *proof.Record) error {
			c.activity.NoteVerified()
			reached = r.Header.Number
			for i := range r.Counted {
				s := &r.Counted[i].Structure
				if nanos := max(s.Update.Time, s.SealedAt); nanos != 0 {
					votes = append(votes, vote{r.Header.Number + 1, c.userOf(s.Principal()), time.Unix(0, nanos).After(t)})
				}
			}
			return nil
		})
		if err != nil || reached > from { // The rest has expired.
			return votes, err
		}
		to = from
	}
	return votes, nil
}

func (c *Client) userOf(id format.DeviceID) format.UserID {
	if devices := c.device.KnownPolicy().Devices; int(id) < len(devices) {
		return devices[id].User
	}
	return 0
}

// tally gives each user the same weight. It returns the epoch after which a cut
// contradicts the votes least, or 0 if that is before them all, and how far they lean to "earlier".
func tally(votes []vote) (epoch uint64, balance float64) {
	counts := map[format.UserID]float64{}
	for _, v := range votes {
		counts[v.user]++
	}
	best := 0.0
	for i := len(votes) - 1; i >= 0; i-- {
		v := votes[i]
		if v.isLater {
			balance -= 1 / counts[v.user]
		} else {
			balance += 1 / counts[v.user]
		}
		if endsEpoch := i == 0 || votes[i-1].epoch != v.epoch; endsEpoch && balance > best {
			epoch, best = v.epoch, balance
		}
	}
	return epoch, balance
}
