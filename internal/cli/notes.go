package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/verify"
	"forkguard.dev/forkguard/internal/sys/pasted"
)

func init() { register(groupTrust, newNote, newCompare) }

// briefTry is how long notes try to reach the servers, which help but are not needed.
const briefTry = 2 * time.Second

// withoutServers is withClient for work that goes on if the servers are silent.
func (a *app) withoutServers(cmd *cobra.Command, do job) error {
	a.offline = true
	return a.withClient(cmd, func(ctx context.Context, c *client.Client) error {
		a.dog.hold(1)
		ctx, brief := newWatchdog(ctx, min(a.timeout, briefTry))
		defer brief.stop()
		if cmd.Name() == "compare" || cmd.Name() == "invite" { // it may have to catch up first, while a note is good as it is
			brief.follow(c.LastProgress, a.awaitHome)
			// On a slow link, TCP alone can stall for longer than briefTry.
			brief.relentOnce(func() bool { return c.Status().Node != "" }, a.timeout)
		}
		return do(ctx, c)
	})
}

func newNote(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "note",
		Short: "Print this device's signed note of what it has seen",
		Long: `Print this device's signed note of what the servers have shown it. Send it to a
colleague by chat or mail, for 'forkguard compare'. It holds no names or contents.`,
		Example: "  forkguard note | mail -s 'my note' bob@example.com",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			a.piped = true
			a.swapsNotes = true
			return a.withoutServers(cmd, func(ctx context.Context, c *client.Client) error {
				earlier := c.Status().Alarm
				note, err := c.Note(ctx)
				if err == nil {
					_, err = fmt.Fprintln(a.stdout, strings.TrimSpace(note))
				}
				if alarm := c.Status().Alarm; alarm != nil && earlier == nil {
					return alarm
				}
				return err
			})
		},
	}
}

func newCompare(a *app) *cobra.Command {
	var isTrusted bool
	cmd := &cobra.Command{
		Use:   "compare FILE|-|HOST:PORT",
		Short: "Check a colleague's note for a fork",
		Long: `Check that the servers have shown a colleague the same history as this device.
Give the colleague's note, or the address at which its device listens (forkguard
listen), which then checks yours too. It needs no server. The verdict is one of:

  consistent   exit 0: you are both on one history
  forked       exit 4: you were shown different ones, and the notes prove it
  unproven     exit 5: one of you has work that the servers have not sealed,
               or the notes are too far apart to tell, and no server answered

Whatever the verdict, the servers must from now on extend both notes.

A note under other root keys than this device's is refused, since anybody could make it
up. If it is from an administrator, and nobody can have altered it, give --trusted.`,
		Example: "  forkguard compare note-from-alice.txt\n  ssh build7 forkguard note | forkguard compare -",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if a.isAddress(args[0]) {
				if isTrusted {
					return usagef("--trusted takes a note, and not an address, where anybody may answer")
				}
				return a.compareWith(cmd, args[0])
			}
			note, err := a.readInput(cmd.Context(), args[0], format.MaxNote)
			if err != nil {
				return err
			}
			a.swapsNotes = true
			return a.withoutServers(cmd, func(ctx context.Context, c *client.Client) error {
				compare := c.Compare
				if isTrusted {
					compare = c.CompareTrusted
				}
				verdict, err := compare(ctx, pasted.Text(note))
				if verdict == client.Consistent && err == nil && c.IsOwnNote(pasted.Text(note)) {
					a.say("forkguard: warning: that note has this device's own key, so it shows nothing of what colleagues see")
				}
				return a.pronounce(c, verdict, err)
			})
		},
	}
	cmd.Flags().BoolVar(&isTrusted, "trusted", false, "take the note's root keys on its author's word, for this verdict")
	return cmd
}

var adviceOnForeignNote = []string{
	"Either the servers have forked the file system, or that note is made up. To find out, get a note from an administrator",
	"on its author's side, in a way that nobody can alter, and run 'forkguard compare --trusted' on it. Send her yours for the same.",
}

func (a *app) pronounce(c *client.Client, verdict client.Verdict, err error) error {
	switch {
	case verdict == client.Forked && (err == nil || errors.Is(err, client.ErrTampering)):
		fmt.Fprintln(a.stdout, "forked")
		if alarm := c.Status().Alarm; alarm != nil {
			return alarm
		}
		return client.ErrTampering
	case verdict == client.Forked:
		fmt.Fprintln(a.stdout, "forked")
		a.say("That note is from a history that an administrator has gone away from, so this device\ngoes on. Send its author your note: that stops the other device until it recovers.")
		return exitCode(exitTampering)
	case errors.As(err, new(*client.Alarm)):
		a.say("That note shows no fork from this device, but an earlier alarm stands.")
		return err
	case errors.Is(err, verify.ErrUnknownNode), errors.Is(err, format.ErrRivalRoots):
		return advisedError{err, adviceOnForeignNote}
	case err != nil:
		return err
	case verdict == client.Consistent:
		_, err = fmt.Fprintln(a.stdout, "consistent")
		return err
	}
	fmt.Fprintln(a.stdout, "unproven")
	a.say("Nothing contradicts, but one of you has work that is not sealed yet, or a home that\nwas copied or has worked since. Swap new notes once the servers answer. If they never\ndo, they may be hiding a fork.")
	return exitCode(exitUnproven)
}

// lastAgreement returns the newest comparison that found no fork, or nil. Nothing else rules one out.
func lastAgreement(c *client.Client) *client.Comparison {
	for _, r := range c.Comparisons() {
		if r.Verdict == client.Consistent {
			return &r
		}
	}
	return nil
}

// forkCheck says, for status, what the lack of an alarm is worth.
func (a *app) forkCheck(c *client.Client) []field {
	last := lastAgreement(c)
	if last == nil {
		const warning = "no colleague's note has been found consistent, so a fork would not have been seen: see 'forkguard compare'"
		return []field{{"notes_compared", nil}, {"fork_check", warning}}
	}
	return []field{
		{"notes_compared", a.zone.Local(last.When).Format(time.RFC3339)},
		{"fork_check", "consistent with " + last.With + " as of that note; a later fork would not have been seen"},
	}
}
