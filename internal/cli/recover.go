package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/writeback"
)

func init() { register(groupTrust, newResume, newRecover) }

// alone is withClient for work that replaces the device's memory, which a mount
// or any other long-running command would go on using.
func (a *app) alone(cmd *cobra.Command, do job) error {
	if a.hosted != nil {
		return errors.New("first stop the mount, or whichever command is holding this home")
	}
	a.solitary = true
	return a.withClient(cmd, do)
}

func newResume(a *app) *cobra.Command {
	var choice client.Resumption
	var keys rootFlags
	var repeatPurges, dropPurges bool
	cmd := &cobra.Command{
		Use:   "resume [HEAD]",
		Short: "Choose the history to go on from after an alarm (administrators)",
		Long: `After a fork, or a restore of the servers from a backup: choose the history to go
on from. It works under an alarm.

Without HEAD, audit the history that the servers show, and print its head and how
its policy differs. With HEAD, audit again and have the root key sign. Users with an
alarm can then run 'forkguard recover'; the others carry on as they are. If that
history is from before this device was an administrator's, the root key makes it one.

Signing replaces all keys, and takes away again the devices, administrators' rights
and places in groups and rules that this device knew to be taken away. If a revoked
administrator has amended that history, it also shuts out every device that this
device does not know. It refuses if what he did cannot safely be undone.

It refuses if the early history has expired on the word of keys that this device
has reason to doubt, or if the servers have lost epochs, since the files could then
be forged. If you have restored a backup of your own, or have checked the files,
give --accept-unaudited.

It refuses if a private or protected directory has lost its rule, and holds files
or is gone, since a resume can give such a rule back only to an empty one. So it does
if a directory that holds files would be scratch again. With --accept-lost-rules it
goes on, and leaves those that hold files with no writers. Set their rules again
before anybody recovers.

It refuses if that history lacks a purge that this device knows of. Give
--repeat-purges to erase those contents again, for good, or --drop-purges if the
purge was a mistake or a thief's. A present file that holds such contents is spared
and named, and the exit code is 1: remove it, and purge it again.`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			a.recovering = true
			if len(args) == 0 {
				return a.aloneWithRoot(cmd, &keys, a.survey)
			}
			var err error
			choice.Head, err = client.ParseHead(args[0])
			if err != nil {
				return usageError{err}
			}
			if repeatPurges {
				choice.LostPurges = client.RepeatLostPurges
			} else if dropPurges {
				choice.LostPurges = client.DropLostPurges
			}
			return a.aloneWithRoot(cmd, &keys, func(ctx context.Context, c *client.Client, root *client.Root) error {
				r, err := root.Resume(ctx, choice, a.dog.feed)
				if errors.Is(err, client.ErrLostRule) {
					return fmt.Errorf("%w. To go on and set such rules again yourself, give --accept-lost-rules", err)
				}
				if errors.Is(err, client.ErrLostPurge) {
					return fmt.Errorf("%w. To erase them again for good, give --repeat-purges. If the purge was a mistake or a thief's, give --drop-purges", err)
				}
				if errors.Is(err, client.ErrUnaudited) {
					return fmt.Errorf("%w. If you trust these files for another reason, give --accept-unaudited", err)
				}
				if err != nil {
					return err
				}
				a.say("Signed. Tell everyone who has an alarm to run 'forkguard recover'.")
				a.warnOfNoSpareRootKey(ctx, c)
				if err := a.reportRecovery(c, r, true); err != nil || r == nil || len(r.Unpurged) == 0 {
					return err
				}
				return fmt.Errorf("purged contents are present files on this history, and can be read: remove and purge %s", printable(strings.Join(r.Unpurged, ", ")))
			})
		},
	}
	keys.addTo(cmd)
	// For the gains of these two, and why they are off, see Client.ResumeUnaudited and client.AcceptLostRules.
	cmd.Flags().BoolVar(&choice.AcceptUnaudited, "accept-unaudited", false, "go on from a history whose expired or lost part may be forged")
	cmd.Flags().BoolVar(&choice.AcceptLostRules, "accept-lost-rules", false, "go on although a directory is no longer private or protected, or is scratch again")
	cmd.Flags().BoolVar(&repeatPurges, "repeat-purges", false, "erase again what was purged on the history that is left")
	cmd.Flags().BoolVar(&dropPurges, "drop-purges", false, "go on although what was purged can be read again")
	cmd.MarkFlagsMutuallyExclusive("repeat-purges", "drop-purges")
	return cmd
}

func (a *app) survey(ctx context.Context, _ *client.Client, root *client.Root) error {
	s, err := root.Survey(ctx, a.dog.feed)
	if err != nil {
		return err
	}
	own := "It does NOT hold all that this device has seen."
	if s.Own {
		own = "It holds all that this device has seen."
	}
	if s.From == s.Head.Size && len(s.Daters) == 0 {
		a.say("NOT AUDITED: the servers' history, up to epoch %d. %s", s.Head.Size, own)
	} else {
		a.say("The servers' history passes an audit from epoch %d to %d. %s", s.From, s.Head.Size, own)
		a.sayHorizon(s.Audited)
	}
	a.sayDifferences(s.Differences)
	a.say("To go on from it, give its head to 'forkguard resume':")
	_, err = fmt.Fprintln(a.stdout, s.Head)
	return err
}

func (a *app) sayDifferences(lines []string) {
	if len(lines) > 0 {
		a.say("The policy is not as this device last saw it. An administrator should check how it differs:")
	}
	for _, line := range lines {
		a.say("  %s", printable(line))
	}
}

func newRecover(a *app) *cobra.Command {
	var again, forget bool
	var options client.SaveAgainOptions
	cmd := &cobra.Command{
		Use:   "recover",
		Short: "Go back to work after an alarm, and see which saves were cut off",
		Long: `End this device's alarm, if an administrator has chosen a history to go on from
(forkguard resume). Nothing else ends one. The evidence is kept.

It lists this device's saves that the chosen history lacks. --save-again brings the
files to a state that this device had: the last one, or an earlier one if a change is
stuck, as when its contents are gone. Mend the cause and repeat the command, or give
--skip-stuck. It destroys nobody else's work: where it meets a version that yours may
not have replaced, it keeps both and says so. The one that does not get the name goes
beside it, as NAME.cut-off.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if !again && (options.SkipStuck || options.AcceptReaders || options.DryRun) {
				return usagef("--skip-stuck, --accept-readers and --dry-run go with --save-again")
			}
			a.recovering = true
			err := a.alone(cmd, func(ctx context.Context, c *client.Client) error {
				r, err := c.Recover(ctx)
				if errors.Is(err, client.ErrNoResume) {
					a.say("forkguard: %s\nSee 'forkguard resume --help'.", printable(err.Error()))
					return exitCode(exitTampering)
				}
				if err != nil {
					return err
				}
				if r == nil && !again && !forget {
					a.say("This device has no alarm.")
				}
				if err := a.reportRecovery(c, r, !again && !forget); err != nil {
					return err
				}
				if again {
					return a.saveAgain(ctx, c, options)
				}
				return nil
			})
			if err != nil || !forget {
				return err
			}
			// Only now has the list been printed.
			return a.alone(cmd, func(_ context.Context, c *client.Client) error { return c.ForgetCutOff() })
		},
	}
	// --save-again spares the user redoing cut-off work by hand; that gain was not measured. It is off because it
	// changes files on which others may have worked since. Give it after reading the list, if that work is still
	// wanted. See journal/saving-a-state-again.md.
	cmd.Flags().BoolVar(&again, "save-again", false, "repeat the saves that were cut off")
	cmd.Flags().BoolVar(&forget, "forget", false, "empty the list of them")
	// For why these two are off, see client.SaveAgainOptions.
	cmd.Flags().BoolVar(&options.SkipStuck, "skip-stuck", false, "go on past changes that cannot be saved again, but not in their directories")
	cmd.Flags().BoolVar(&options.AcceptReaders, "accept-readers", false, "save files although a colleague may have moved them into a private directory")
	cmd.Flags().BoolVar(&options.DryRun, "dry-run", false, "end the alarm, but only say what would be saved again")
	cmd.MarkFlagsMutuallyExclusive("save-again", "forget")
	return cmd
}

// reportRecovery lists the saves that were cut off and, if advise, what can be done about them.
func (a *app) reportRecovery(c *client.Client, r *client.Recovery, advise bool) error {
	if r != nil {
		a.say("Recovered: %s chose epoch %d to go on from, as generation %d.\nThe evidence is now in %s",
			printable(r.By), r.Head.Size, r.Generation, r.Evidence)
		a.sayDifferences(r.Differences)
		if r.Unacknowledged > 0 {
			a.say("%s had no answer when the alarm came, and may or may not have been saved.", count(r.Unacknowledged, "update"))
		}
		if r.Forgotten {
			a.say("Other saves than those listed may be cut off too: this device's record has a gap, or goes back no further.")
		}
	}
	list, err := c.CutOff()
	if r != nil && (len(list) > 0 || r.Forgotten || err != nil) {
		err = errors.Join(err, writeback.KeepDeferredReplacements(c, a.home, slog.New(warnings{a})))
	}
	if len(list) > 0 && advise {
		a.say("Cut off, until 'forkguard recover --save-again' or '--forget': %s.", count(len(list), "change"))
	} else if len(list) > 0 {
		a.say("Cut off: %s.", count(len(list), "change"))
	}
	for _, x := range list {
		fmt.Fprintf(a.stdout, "%s %s\n", a.zone.Local(x.When).Format(time.RFC3339), describeCutOff(x))
	}
	return err
}

func describeCutOff(x client.CutOff) string {
	if x.To != "" {
		return x.Op + " " + printable(x.Path) + " " + printable(x.To)
	}
	return x.Op + " " + printable(x.Path)
}

func (a *app) saveAgain(ctx context.Context, c *client.Client, options client.SaveAgainOptions) error {
	var saved, left, heldBack int
	mayBePrivate := false
	options.Progress = a.dog.feed
	err := c.SaveAgainWith(ctx, options, func(x client.CutOff, _ string, why error) {
		a.dog.feed()
		for _, remark := range x.Remarks {
			a.say("%s", printable(remark))
		}
		if why == nil {
			saved++
			return
		}
		if left++; errors.Is(why, client.ErrHeldBack) {
			heldBack++
		}
		mayBePrivate = mayBePrivate || errors.Is(why, client.ErrMayBePrivate)
		a.say("NOT saved again: %s: %s", describeCutOff(x), printable(why.Error()))
	})
	if options.DryRun {
		a.say("Nothing has been saved. That would save again: %s.", count(saved, "change"))
	} else {
		a.say("Saved again: %s.", count(saved, "change"))
	}
	if err != nil || left == 0 {
		return err
	}
	if mayBePrivate {
		a.say("Ask your colleagues which files they moved. Have the directories of those made private, and then give --accept-readers for the rest.")
	}
	if !options.SkipStuck && heldBack > 0 {
		a.say("Mend the cause and repeat this, or give --skip-stuck to save the rest. With --dry-run too, it only says what that would do.")
	}
	return fmt.Errorf("%s could not be saved again", count(left, "change"))
}
