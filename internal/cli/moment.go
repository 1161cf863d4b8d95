package cli

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"forkguard.dev/forkguard/client"
)

// atFlag lets a command read the past, through tree or view.
func (a *app) atFlag(cmd *cobra.Command) {
	cmd.Flags().Var((*moment)(&a.at), "at", "as of this `moment`: an epoch, a snapshot, a date such as '2027-01-10 14:30', or an age such as 2h")
}

// A moment is a flag that names an epoch, a snapshot or a time. An unset variable in a script must not make it the present.
type moment string

func (m *moment) String() string { return string(*m) }

func (m *moment) Type() string { return "string" }

func (m *moment) Set(text string) error {
	if text == "" {
		return errors.New("it names no epoch or snapshot")
	}
	*m = moment(text)
	return nil
}

// view returns the tree at a moment, or as it is if at is empty.
// The caller will read only at and below paths.
func (a *app) view(ctx context.Context, c *client.Client, at string, paths ...string) (*client.View, error) {
	if at == "" {
		return c.ViewOf(ctx, paths...)
	}
	if epoch, err := strconv.ParseUint(at, 10, 64); err == nil {
		return c.ViewAt(ctx, epoch)
	}
	if !isTime(at) {
		return c.ViewSnapshot(ctx, at)
	}
	epoch, isKnown := a.epochs[at] // An age would move on.
	if !isKnown {
		_, last, err := a.parseTime(at, time.Now())
		if err != nil {
			return nil, err
		}
		if epoch, err = c.EpochAt(ctx, last); err != nil {
			return nil, err
		}
		a.say("forkguard: %s is epoch %d, by the writers' clocks", a.zone.Local(last).Format(time.DateTime), epoch)
		a.epochs = map[string]uint64{at: epoch}
	}
	return c.ViewAt(ctx, epoch)
}

// epochBefore returns the last epoch that --since leaves out, or 0. A time itself is not left out.
func (a *app) epochBefore(ctx context.Context, c *client.Client, since string) (uint64, error) {
	if since == "" {
		return 0, nil
	}
	if epoch, err := strconv.ParseUint(since, 10, 64); err == nil {
		now, err := c.ViewOf(ctx)
		if err == nil && epoch > now.Epoch() { // as a date with no dashes would be
			err = fmt.Errorf("epochs go from 1 to %d so far", now.Epoch())
		}
		return epoch, err
	}
	if !isTime(since) {
		v, err := c.ViewSnapshot(ctx, since)
		if err != nil {
			return 0, err
		}
		return v.Epoch(), nil
	}
	first, _, err := a.parseTime(since, time.Now())
	if err != nil {
		return 0, err
	}
	epoch, err := c.EpochAt(ctx, first.Add(-1))
	if errors.Is(err, client.ErrExpired) { // The log says so if anything is missing.
		return 0, nil
	}
	return epoch, err
}

// isTime tells a time from a snapshot's name, which starts with a letter.
func isTime(text string) bool { return text[0] >= '0' && text[0] <= '9' }

var (
	wholeSecond = regexp.MustCompile(`^[\d-]+T\d\d:\d\d:\d\d([^.,]|$)`)
	// timeWithOffset matches the offsets that RFC 3339, git, ls and PostgreSQL print.
	timeWithOffset = regexp.MustCompile(`^(.*T[\d:.,]+) ?(Z|UTC|[+-]\d\d(?::?\d\d)?)$`)
)

// parseDate reads one whose time, if it has any, follows a T.
func (a *app) parseDate(date string) (t time.Time, err error) {
	parts := timeWithOffset.FindStringSubmatch(date)
	offsets := []string{""}
	if parts != nil {
		date, offsets = parts[1]+strings.Replace(parts[2], "UTC", "Z", 1), []string{"Z07:00", "Z0700", "Z07"}
	}
	for _, layout := range []string{"2006-01-02T15:04:05", "2006-01-02T15:04", time.DateOnly} {
		for _, offset := range offsets {
			switch t, err = time.Parse(layout+offset, date); {
			case err != nil:
			case parts == nil:
				return a.fromWallClock(t), nil
			default:
				return t, nil
			}
		}
	}
	return t, err
}

// parseTime returns the first and the last instant that a text stands for. Those differ for
// a whole second, so that the time on a line of the log takes in that line.
func (a *app) parseTime(text string, now time.Time) (first, last time.Time, err error) {
	if period := strings.TrimSuffix(text, " ago"); !strings.ContainsAny(period, "-:/ ") {
		age, err := parsePeriod(period)
		if err == nil || minutesOrMonths.MatchString(period) {
			return now.Add(-age), now.Add(-age), err
		}
	}
	date := strings.Replace(text, " ", "T", 1)
	first, err = a.parseDate(date)
	switch first = first.Local(); {
	case err != nil:
		return first, first, usagef("%q is no moment: give an epoch, a snapshot, a date such as 2027-01-10, '2027-01-10 14:30' or '2027-01-10 14:30 +01:00', or an age such as 2h or 7d", text)
	case first.After(now):
		return first, first, usagef("%s has not come yet", text)
	case wholeSecond.MatchString(date):
		return first, first.Add(time.Second - 1), nil
	}
	return first, first, nil
}

// fromWallClock returns the time at which the user's clock showed what one in UTC does at wall.
func (a *app) fromWallClock(wall time.Time) time.Time {
	t := wall
	for range 2 { // The first guess may be on the wrong side of a change of offset.
		_, offset := a.zone.Local(t.Local()).Zone()
		t = wall.Add(-time.Duration(offset) * time.Second)
	}
	return t
}
