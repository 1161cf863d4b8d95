package history

import (
	"context"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/device/fault"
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

// EpochAt returns the epoch that was the newest at a time, given the one that is now.
func EpochAt(ctx context.Context, c Client, newest uint64, t time.Time) (uint64, error) {
	var found []vote
	for low, high := firstEpoch(c), newest+1; high-low > 1; {
		middle := low + (high-low)/2
		votes, err := poll(ctx, c, middle, t)
		if err != nil {
			return 0, err
		}
		if _, balance := tally(votes); balance >= 0 {
			low, found = middle, votes
		} else {
			high = middle
		}
	}
	epoch, _ := tally(found)
	if epoch == 0 {
		return 0, fault.Because(fault.ErrExpired, "no history is kept from that long ago")
	}
	return epoch, nil
}

// poll returns the last votes up to an epoch, newest first.
func poll(ctx context.Context, c Client, epoch uint64, t time.Time) (votes []vote, err error) {
	first := firstEpoch(c)
	for to, span := epoch, uint64(16); to > first && len(votes) < pollVotes && (len(votes) == 0 || epoch-to < pollEpochs); span *= 2 {
		from, reached := to-min(span, to-first), to
		err := c.Device().Records(ctx, from, to, func(r *proof.Record) error {
			c.NoteVerified()
			reached = r.Header.Number
			for i := range r.Counted {
				s := &r.Counted[i].Structure
				if nanos := max(s.Update.Time, s.SealedAt); nanos != 0 {
					votes = append(votes, vote{r.Header.Number + 1, userOf(c, s.Principal()), time.Unix(0, nanos).After(t)})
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

func userOf(c Client, id format.DeviceID) format.UserID {
	if devices := c.Device().KnownPolicy().Devices; int(id) < len(devices) {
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
