package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"forkguard.dev/forkguard/client"
)

// The environment of a job.
const (
	tokenVariable = "FORKGUARD_TOKEN"
	jobVariable   = "FORKGUARD_JOB"
)

func init() { register(groupPeople, newToken) }

// homeUnderToken returns the folder to use in place of the usual home: that of a job, if a token is set.
func (a *app) homeUnderToken(usual string) (_ string, err error) {
	token, isSet := os.LookupEnv(tokenVariable)
	switch {
	case !isSet:
		return usual, nil
	case strings.TrimSpace(token) == "": // or a failed "token create" would leave the job with all of the device's rights
		return "", fmt.Errorf("%s is set, but empty", tokenVariable)
	case a.jobHome == "":
		host, _ := os.Hostname()
		a.jobHome, err = client.NewJob(usual, token, cmp.Or(os.Getenv(jobVariable), host))
	}
	return a.jobHome, err
}

// confirming keeps a command under a token from succeeding too soon, even if it is a guest, or has ended on a signal.
func (a *app) confirming(do job) job {
	return func(ctx context.Context, c *client.Client) error {
		if err := do(ctx, c); err != nil || a.move.isUnderWay() {
			return err
		}
		confirm := c.Confirm
		if a.move.hasHappened { // it has given out results in other processes too
			confirm = c.ConfirmHome
		}
		return a.awaitConfirmation(context.WithoutCancel(ctx), confirm)
	}
}

func (a *app) awaitConfirmation(ctx context.Context, confirm func(context.Context) error) error {
	ctx, dog := newWatchdog(ctx, a.timeout)
	defer dog.stop()
	dog.follow(nil, a.awaitHome)
	return confirm(ctx)
}

// isUnconfirmed reports whether err says that a job has not succeeded. No signal cuts that wait short.
func isUnconfirmed(err error) bool {
	return errors.Is(err, client.ErrNotCountersigned) || errors.Is(err, client.ErrNotSealed)
}

// finishingKeyChange has a command that has succeeded give tokens the keys that an interrupted one owes them.
func (a *app) finishingKeyChange(do job) job {
	return func(ctx context.Context, c *client.Client) error {
		if err := do(ctx, c); err != nil || a.offline {
			return err
		}
		a.finishKeyChange(ctx, c)
		return nil
	}
}

func (a *app) finishKeyChange(ctx context.Context, c *client.Client) {
	if err := c.FinishKeyChange(ctx); err != nil {
		a.say("forkguard: warning: a change of keys is unfinished, until an administrator runs 'forkguard rekey': %v", err)
	}
}

func newToken(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "token",
		Short: "Lend some of your rights to build jobs",
		Long: `A token lets any number of jobs work in some directories, for a limited time, with
no administrator. Each job needs only the token in its environment:

  FORKGUARD_TOKEN   the token
  FORKGUARD_JOB     the job's name in 'forkguard log --json'; the default is the host's`,
	}
	cmd.AddCommand(newTokenCreate(a), newTokenList(a), newTokenRevoke(a))
	return cmd
}

func newTokenCreate(a *app) *cobra.Command {
	var spec client.TokenSpec
	var ttl string
	var countersigned, unattended bool
	cmd := &cobra.Command{
		Use:   "create [--ttl 1h] [--read-only] PATH...",
		Short: "Print a token for some directories",
		Long: `Print a token for some directories. It gives no right that you lack, and ends if this
device is revoked.

Keep it secret. It holds the keys of these directories, so each must have readers of its
own, which an administrator gives it with 'rule set --readers'. With --shared-keys any directory
will do, and the token decrypts everything else that has the same readers. Revoking a
token does not take back the keys that it holds.

If the team has named listening devices of as many users as must vouch, a job succeeds only
once those have countersigned the history that it was shown. Otherwise you must choose:
a --countersigned job waits for any colleagues' devices that stay connected. An --unattended
job waits for nobody, so servers can let it succeed on a branch that they throw away.`,
		Example:           "  FORKGUARD_TOKEN=$(forkguard token create --ttl 2h --name nightly /build/out) ./build.sh",
		Args:              cobra.MinimumNArgs(1),
		ValidArgsFunction: a.complete(remoteArg),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			spec.TTL, err = parseTTL(ttl)
			if err != nil || spec.TTL <= 0 {
				return usagef("--ttl must be a positive time, such as 90m or 7d")
			}
			switch {
			case countersigned && unattended:
				return usagef("give --countersigned or --unattended, but not both")
			case countersigned:
				spec.Confirm = client.ConfirmByColleagues
			case unattended:
				spec.Confirm = client.ConfirmBySeal
			}
			for _, arg := range args {
				spec.Dirs = append(spec.Dirs, remote(arg))
			}
			return a.withClient(cmd, func(ctx context.Context, c *client.Client) error {
				token, info, err := c.CreateToken(ctx, spec)
				if shared, ok := errors.AsType[*client.SharedKeysError](err); ok {
					return advisedError{err, adviceOnSharedKeys(shared)}
				}
				if errors.Is(err, client.ErrNoListeners) {
					return advisedError{err, adviceOnKinds}
				}
				if err != nil {
					return err
				}
				a.say("Token %s is %s, and expires at %s.", info.ID, tokenKind(&info), a.zone.Local(info.Expires).Format(time.DateTime+" MST"))
				_, err = fmt.Fprintln(a.stdout, token)
				return err
			})
		},
	}
	cmd.Flags().StringVar(&ttl, "ttl", "1h", "how long it works, such as 90m or 7d")
	cmd.Flags().BoolVar(&spec.ReadOnly, "read-only", false, "let it change nothing")
	cmd.Flags().BoolVar(&spec.SharedKeys, "shared-keys", false, "accept directories whose keys also decrypt others")
	cmd.Flags().BoolVar(&countersigned, "countersigned", false, "have its jobs wait for colleagues' devices, even if none are named")
	cmd.Flags().BoolVar(&unattended, "unattended", false, "have its jobs wait for nobody, though servers can then throw their work away")
	cmd.Flags().StringVar(&spec.Name, "name", "", "what to call it in lists")
	return cmd
}

var adviceOnKinds = []string{
	"An administrator can name listeners with 'forkguard listener add', and tokens are then countersigned. Or give one of these:",
	"  --countersigned   its jobs fail unless colleagues' devices are connected, such as mounts",
	"  --unattended      its jobs need nobody, but hostile servers can throw their work away unnoticed",
	"'forkguard settings unattended-tokens yes' makes the second choice for all of this device's tokens.",
}

func adviceOnSharedKeys(e *client.SharedKeysError) []string {
	r := &e.Remedy
	command := fmt.Sprintf("forkguard rule set %s --readers %s --writers %s", shellWord(r.Path), shellWord(strings.Join(r.Readers, ",")), shellWord(strings.Join(r.Writers, ",")))
	if r.Scratch {
		command += " --scratch"
	}
	if r.Protected {
		command += " --protected"
	}
	return []string{
		"An administrator can give it keys of its own:",
		"  " + command,
		"Or accept that with --shared-keys.",
	}
}

// shellWord quotes a text for a command that a person may paste.
func shellWord(text string) string {
	return "'" + strings.ReplaceAll(escapeControls(text), "'", `'\''`) + "'"
}

// parseTTL is parsePeriod, but takes "m" for minutes: a token that ends too soon harms nothing.
func parseTTL(text string) (time.Duration, error) {
	if strings.HasSuffix(text, "m") {
		text += "in"
	}
	return parsePeriod(text)
}

func newTokenList(a *app) *cobra.Command {
	var user string
	var asJSON bool
	cmd := a.policyCommand("list", "List your tokens that still work, oldest first", "token list --user bob", cobra.NoArgs,
		func(ctx context.Context, c *client.Client, _ []string) error {
			tokens, err := c.Tokens(ctx, user)
			if err == nil && !asJSON {
				return printTable(a.stdout, a.tokenRows(tokens))
			}
			for i := 0; err == nil && i < len(tokens); i++ {
				t := &tokens[i]
				err = json.NewEncoder(a.stdout).Encode(map[string]any{
					"id": t.ID, "name": t.Name, "user": t.User, "device": t.Device,
					"paths": t.Dirs, "read_only": t.ReadOnly, "unattended": t.Unattended, "expires": t.Expires.UTC(),
				})
			}
			return err
		})
	cmd.Flags().StringVar(&user, "user", "", "list this `user`'s")
	cmd.Flags().BoolVar(&asJSON, "json", false, "print an object on each line")
	return cmd
}

func tokenKind(t *client.TokenInfo) string {
	if t.Unattended {
		return "unattended"
	}
	return "countersigned"
}

func (a *app) tokenRows(tokens []client.TokenInfo) (rows [][]string) {
	for _, t := range tokens {
		rights := "read-write"
		if t.ReadOnly {
			rights = "read-only"
		}
		rights += ", " + tokenKind(&t)
		until := "until " + a.zone.Local(t.Expires).Format(time.DateTime)
		rows = append(rows, []string{t.ID, printable(t.User + "/" + t.Device), rights, until, printable(t.Name), printable(strings.Join(t.Dirs, " "))})
	}
	return rows
}

func newTokenRevoke(a *app) *cobra.Command {
	var user string
	cmd := a.policyCommand("revoke ID", "End a token at once", "token revoke 5f0c1d2e3a4b6978", cobra.ExactArgs(1),
		func(ctx context.Context, c *client.Client, args []string) error {
			return c.RevokeToken(ctx, user, args[0])
		})
	cmd.Flags().StringVar(&user, "user", "", "end a token of this `user`'s, as an administrator")
	return cmd
}
