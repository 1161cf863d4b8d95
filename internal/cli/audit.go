package cli

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"forkguard.dev/forkguard/client"
)

func init() { register(groupTrust, newAudit, newEvidence) }

const (
	auditEvery  = time.Second
	maxEvidence = 256 << 20
)

func newAudit(a *app) *cobra.Command {
	var follow bool
	cmd := &cobra.Command{
		Use:   "audit",
		Short: "Replay the history, on nobody's word",
		Long: `Replay all the history that is kept, up to this device's own head, and accept no
vouch. Anything false raises the alarm (exit 4), and the node that signed it and
the users who vouched for it are named. If the servers have lost some epochs,
it goes on after them, names them, and exits with 1.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if follow {
				return a.stayAndMove(cmd, a.followAudit)
			}
			a.piped = true // it may take long, so other commands are let in
			return a.withClient(cmd, func(ctx context.Context, c *client.Client) error {
				audited, err := c.Auditor().Advance(ctx, a.dog.feed)
				return a.reportAudit(audited, err)
			})
		},
	}
	// --follow catches a false state soon after it is made, and not at the next audit; that gain was not measured.
	// It is off because the command then never ends, and replays everybody's updates. Give it on a machine that is
	// to watch the servers. See docs/alarms.md, and journal/bugs/an-alarm-reached-nobody.md for what it does after an
	// alarm.
	cmd.Flags().BoolVar(&follow, "follow", false, "keep up with the history until signalled; with --monitor or --listen, stay after an alarm too")
	a.monitorFlag(cmd)
	a.peerFlags(cmd)
	return cmd
}

// followAudit outlasts silence and bad answers. It prints a line a minute, and
// whenever it has had to skip to a horizon.
func (a *app) followAudit(ctx context.Context, c *client.Client) error {
	auditor, printed, from := c.Auditor(), time.Time{}, uint64(0)
	var gaps []client.Gap
	for {
		step, dog := newWatchdog(ctx, a.timeout)
		audited, err := auditor.Advance(step, dog.feed)
		dog.stop()
		switch {
		case errors.As(err, new(*client.Alarm)) && (a.monitor != "" || a.peering.listen != ""):
			a.reportAudit(audited, err)
			a.reportTampering(c.Status().Alarm)
			<-ctx.Done() // the metrics must show the alarm, and colleagues will want its note
			return exitCode(exitTampering)
		case errors.As(err, new(*client.Alarm)), errors.Is(err, client.ErrNotEnrolled):
			return a.reportAudit(audited, err)
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, client.ErrLostHistory): // it has reached the head, and goes on from there
			if time.Since(printed) > time.Minute || !slices.Equal(audited.Gaps, gaps) {
				printed = time.Now()
				gaps = audited.Gaps
				a.say("forkguard: %s", oneLine(a.reportAudit(audited, err)))
			}
		case err != nil:
			a.say("forkguard: the audit is waiting: %s", escapeControls(a.silence(err)))
		case time.Since(printed) > time.Minute, audited.From != from:
			printed, from = time.Now(), audited.From
			a.reportAudit(audited, nil)
		}
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(auditEvery):
		}
	}
}

func (a *app) sayHorizon(audited client.Audited) {
	daters := printable(strings.Join(audited.Daters, ", "))
	switch {
	case audited.AdminDated:
		a.say("History before epoch %d has expired, on the word of an administrator: %s.", audited.From, daters)
	case audited.From > 1:
		a.say("NOT AUDITED: history before epoch %d has expired, on the word of %s and of no administrator.", audited.From, daters)
		a.say("With the servers they could have hidden a false state there, unless an earlier audit came as far as that epoch.")
	}
}

func (a *app) reportAudit(audited client.Audited, err error) error {
	a.sayHorizon(audited)
	if err == nil {
		_, err = fmt.Fprintf(a.stdout, "true: %s, %s, up to %v\n",
			count(int(audited.Head.Size-audited.From), "epoch"), count(int(audited.Structures), "signed operation"), audited.Head)
	}
	for _, gap := range audited.Gaps {
		a.say("NOT AUDITED: the servers say that they have lost epochs %v, and could have hidden a false state there.", gap)
	}
	if errors.Is(err, client.ErrLostHistory) && !errors.Is(err, client.ErrTampering) {
		a.say("The rest is true: %s, up to %v.", count(int(audited.Structures), "signed operation"), audited.Head)
	}
	if alarm, ok := errors.AsType[*client.Alarm](err); ok {
		file, _ := os.ReadFile(alarm.Path)
		if finding, err := a.checkEvidence(file); err == nil {
			printFinding(a.stdout, finding)
		}
	}
	return err
}

// checkEvidence goes by the home's list of nodes, if there is a home.
func (a *app) checkEvidence(file []byte) (*client.Finding, error) {
	dir, err := a.homeDir()
	if err != nil {
		return client.CheckEvidence(file)
	}
	return client.CheckEvidenceWith(dir, file)
}

func printFinding(w io.Writer, f *client.Finding) {
	fmt.Fprintf(w, "proved: %s\nfile system: %x\n", f.What, f.FS)
	for _, n := range f.Nodes {
		fmt.Fprintf(w, "signed by: node %d at %s, key %x\n", n.ID, printable(n.Addr), n.Key[:])
	}
	for _, name := range f.Liars {
		fmt.Fprintf(w, "vouched for by: %s\n", printable(name))
	}
	for _, name := range f.Misled {
		fmt.Fprintf(w, "built upon, perhaps in good faith, by: %s\n", printable(name))
	}
}

func newEvidence(a *app) *cobra.Command {
	var id string
	cmd := &cobra.Command{
		Use:   "evidence FILE|-",
		Short: "Check an alarm's evidence, with no key and no server",
		Long: `Check the evidence that an alarm names. It needs no key and no server: the file
holds signed heads and the policy, and no file's name or contents in the clear.
A node that was added after the founding counts only if the home knows of it too.

Exit 4 means that it proves a lie, and exit 1 that it proves nothing. Anybody can
found a file system whose nodes lie, so give --fs, or check the id that is printed.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if raw, err := hex.DecodeString(id); err != nil || id != "" && len(raw) != 32 {
				return usagef("--fs takes 64 hex digits, as 'forkguard status --json' prints them")
			}
			file, err := a.readInput(cmd.Context(), args[0], maxEvidence)
			if err != nil {
				return err
			}
			finding, err := a.checkEvidence(file)
			if err != nil {
				return fmt.Errorf("nothing is proved: %s", printable(err.Error()))
			}
			if id != "" && !strings.EqualFold(id, hex.EncodeToString(finding.FS[:])) {
				return fmt.Errorf("nothing is proved: the evidence is about another file system, %x", finding.FS)
			}
			printFinding(a.stdout, finding)
			return exitCode(exitTampering)
		},
	}
	cmd.Flags().StringVar(&id, "fs", "", "the `id` of the file system that it must be about")
	return cmd
}
