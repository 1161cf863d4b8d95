package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"forkguard.dev/forkguard/client"
)

// Scripts rely on these.
const (
	exitFailed    = 1
	exitUsage     = 2
	exitNoAnswer  = 3
	exitTampering = 4
	exitUnproven  = 5
)

// An exitCode ends a command that has already said all there is to say.
type exitCode int

func (e exitCode) Error() string { return fmt.Sprintf("exit code %d", int(e)) }

type usageError struct{ error }

func (e usageError) Unwrap() error { return e.error }

func usagef(format string, args ...any) error { return usageError{fmt.Errorf(format, args...)} }

// An advisedError is followed by lines of advice. They cannot be part of its text, whose newlines are escaped.
type advisedError struct {
	error
	advice []string
}

func (e advisedError) Unwrap() error { return e.error }

func unanswered(err error) bool {
	return errors.Is(err, client.ErrNoAnswer) || errors.Is(err, errSilence)
}

const mayApply = "The update is signed and may still apply. This device's next command settles it; it never applies twice."

const mayHaveApplied = "A revoked device cannot learn how its last update ended, even if that was its own revocation. Look from another device."

// report explains how a command ended, and returns its exit code.
func (a *app) report(ctx context.Context, cmd *cobra.Command, err error) int {
	var code exitCode
	switch {
	case err == nil:
		return 0
	case errors.As(err, &code):
		return int(code)
	case errors.As(err, new(usageError)):
		a.say("forkguard: %v\nUsage: %s\nSee '%s --help'.", err, cmd.UseLine(), cmd.CommandPath())
		return exitUsage
	case errors.Is(err, client.ErrTampering):
		a.reportTampering(err)
		return exitTampering
	case errors.Is(err, syscall.EPIPE) && !unanswered(err): // the reader has seen enough
		return exitFailed
	case context.Cause(ctx) == errHostMustExit || context.Cause(ctx) == errHostIsInput:
		a.say("forkguard: %v", context.Cause(ctx))
		code = exitFailed
	case ctx.Err() != nil && !isUnconfirmed(err):
		a.say("forkguard: interrupted")
		code = exitFailed
	case unanswered(err):
		a.say("forkguard: %s", escapeControls(a.silence(err)))
		if cmd.Name() != "status" {
			a.say("'forkguard cluster status' shows what the nodes are waiting for.")
		}
		if errors.Is(err, client.ErrNotCountersigned) {
			a.say("'forkguard listener list' shows which listeners are down. A job needs them, or other devices that are at work.")
			a.say("A listener that is up but has an alarm countersigns nothing. 'forkguard status' on its machine shows that.")
		}
		code = exitNoAnswer
	case errors.Is(err, client.ErrNoDevice), errors.Is(err, client.ErrNotJoined):
		a.say("forkguard: %v\nJoin a file system with 'forkguard join' or 'forkguard login', or start one with 'forkguard serve' or 'forkguard found'.", err)
		a.say("To use another device's folder, give --home or set FORKGUARD_HOME.")
		code = exitFailed
	default:
		a.say("forkguard: %v", err)
		code = exitFailed
	}
	if advised, ok := errors.AsType[advisedError](err); ok {
		a.say("  %s", strings.Join(advised.advice, "\n  "))
	}
	switch {
	case !errors.Is(err, client.ErrMayApply), errors.Is(err, client.ErrOutcomeUnknown):
	case errors.Is(err, client.ErrNotEnrolled) && a.jobHome != "":
		a.say("The update was saved only if it arrived before the token ended. Look with another token, or from a device.")
	case errors.Is(err, client.ErrNotEnrolled):
		a.say(mayHaveApplied)
	default:
		a.say(mayApply)
	}
	return int(code)
}

// silence words a missing answer. The watchdog works by cancelling a context,
// which is of no interest to the reader.
func (a *app) silence(err error) string {
	if !errors.Is(err, context.Canceled) && !errors.Is(err, errSilence) {
		return oneLine(err)
	}
	text := fmt.Sprintf("%v within %v", errSilence, a.timeout)
	if e, ok := errors.AsType[*client.Error](err); ok {
		return strings.TrimSpace(e.Op+" "+e.Path) + ": " + text
	}
	return text
}

func (a *app) reportTampering(err error) {
	if alarm, ok := errors.AsType[*client.Alarm](err); ok {
		a.say("%s", explain(alarm))
		return
	}
	a.say(`forkguard: TAMPERING: %v

No server gave an answer that passed the checks, so nothing false was used.
Their disks may be damaged, or someone may control them. Tell your administrator.`, err)
}

func explain(alarm *client.Alarm) string {
	return fmt.Sprintf(`forkguard: ALARM: the servers were caught tampering.

What they did:  %s
The evidence:   %s

Nothing false was used. This device does no more work until a person has looked.
  1. Keep the evidence and this device's folder as they are, and tell your
     administrator, by some way that does not pass through these servers.
  2. Swap notes with colleagues (forkguard note, forkguard compare) to learn who
     was shown what.
  3. If the servers were restored from a backup, that is the cause: updates since
     then are gone.
  4. Once the administrator has chosen the history to go on from (forkguard
     resume), run forkguard recover.`, escapeControls(alarm.Reason), alarm.Path)
}

// warnings shows a client's log as plain lines. Its errors are left out, since
// they also end the command.
type warnings struct{ app *app }

func (w warnings) Enabled(_ context.Context, l slog.Level) bool { return l == slog.LevelWarn }
func (w warnings) WithAttrs([]slog.Attr) slog.Handler           { return w }
func (w warnings) WithGroup(string) slog.Handler                { return w }

func (w warnings) Handle(_ context.Context, r slog.Record) error {
	line := r.Message
	for attr := range r.Attrs {
		line += fmt.Sprintf("; %s: %v", attr.Key, attr.Value)
	}
	w.app.say("forkguard: warning: %s", printable(line))
	return nil
}
