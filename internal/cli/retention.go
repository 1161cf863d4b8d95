package cli

import (
	"context"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"forkguard.dev/forkguard/client"
)

func init() { register(groupHistory, newRetention) }

func newRetention(a *app) *cobra.Command {
	cmd := a.policyCommand("retention [PERIOD|forever]", "Show or set how long old versions are kept", "retention 30d", cobra.MaximumNArgs(1),
		func(ctx context.Context, c *client.Client, args []string) error {
			if len(args) == 1 {
				return a.setRetention(ctx, c, args[0])
			}
			r, err := c.Retention(ctx)
			if err != nil {
				return err
			}
			return printFields(a.stdout, false, []field{
				{"period", formatPeriod(r.Period)}, {"horizon", r.Horizon}, {"signed_by", strings.Join(r.SignedBy, ", ")},
			})
		})
	cmd.Long = `Show or set how long a version is kept once it has been replaced or removed.
Give days, hours, minutes or seconds: 180d, 12h, 10min, 30s. "6m" is refused, as it
could mean months. What a shorter period expires is gone for good, snapshots aside.`
	return cmd
}

func (a *app) setRetention(ctx context.Context, c *client.Client, text string) error {
	period, err := parsePeriod(text)
	if err != nil {
		return err
	}
	before, err := c.Policy(ctx)
	if err != nil {
		return err
	}
	if err := c.SetRetention(ctx, period); err != nil {
		return err
	}
	if period != 0 && (before.Retention == 0 || period < before.Retention) {
		cutoff := a.zone.Local(time.Now().Add(-period)).Format(time.DateTime)
		a.say("The retention was %s, and is now %s. Every version that was replaced or removed before %s", formatPeriod(before.Retention), formatPeriod(period), cutoff)
		a.say("will expire for good, unless a snapshot holds it. If that is a slip, run at once: forkguard retention %s", formatPeriod(before.Retention))
	}
	return nil
}

const day = 24 * time.Hour

var (
	minutesOrMonths = regexp.MustCompile(`^\+?[0-9.]+[mM]$`)
	// Units go from large to small, so the "m" of "1m12h" is meant as a month. So may that of "6ms" be.
	clockPeriod = regexp.MustCompile(`^\+?([0-9.]+h)?([0-9.]+m)?([0-9.]+s)?$`)
	minutes     = strings.NewReplacer("mins", "m", "min", "m")
)

func parsePeriod(text string) (time.Duration, error) {
	if text == "forever" {
		return 0, nil
	}
	if minutesOrMonths.MatchString(text) {
		return 0, usagef("%q could mean months or minutes: give months as days, such as 180d, and minutes as %smin", text, text[:len(text)-1])
	}
	var (
		period time.Duration
		err    error
	)
	if clock := minutes.Replace(text); clockPeriod.MatchString(clock) {
		period, err = time.ParseDuration(clock)
	} else if days, inDays := strings.CutSuffix(text, "d"); inDays {
		var n uint64
		n, err = strconv.ParseUint(days, 10, 15)
		period = time.Duration(n) * day
	}
	if err != nil || period <= 0 {
		return 0, usagef("%q is no period: give one such as 30d or 12h, or forever", text)
	}
	return period, nil
}

func formatPeriod(period time.Duration) string {
	switch {
	case period == 0:
		return "forever"
	case period%day == 0:
		return fmt.Sprintf("%dd", period/day)
	}
	return period.String()
}
