package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/signon"
	"forkguard.dev/forkguard/internal/sys/durable"
	"forkguard.dev/forkguard/internal/sys/pasted"
)

const (
	serviceVariable = "FORKGUARD_SIGNON"
	serviceFile     = "signon-address" // in a home that has logged in
)

func init() {
	register(groupPeople, newLogin, newSignon)
	registerUnder("token", newTokenTrade)
}

func newSignon(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "signon FILE",
		Short: "Run the service that approves people and build jobs by OpenID Connect",
		Long: `Run the service that 'forkguard login' and 'forkguard token trade' call, until signalled.
FILE names the providers and the rules: see docs/signon.md. It prints its address, which
you publish where only you can edit it, and logs all that it grants or refuses.

Give it a user and a machine of its own. One for people must be an administrator's, and
one for jobs must not be, so run one of each.`,
		Example: "  forkguard signon signon.toml",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			config, err := a.readSignonConfig(args[0])
			if err != nil {
				return err
			}
			listener, err := net.Listen("tcp", config.Listen)
			if err != nil {
				return fmt.Errorf("%w; set listen in %s to a free HOST:PORT of this machine", err, args[0])
			}
			defer listener.Close()
			return a.holdClient(cmd, client.Options{NoLeases: true}, func(ctx context.Context, c *client.Client) error {
				return a.serveSignon(ctx, c, config, listener)
			})
		},
	}
	a.monitorFlag(cmd)
	return cmd
}

func (a *app) readSignonConfig(name string) (*signon.Config, error) {
	local, err := a.local(name)
	if err != nil {
		return nil, err
	}
	text, err := os.ReadFile(local)
	if err != nil {
		return nil, err
	}
	config, err := signon.ParseConfig(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	for _, rule := range config.Jobs {
		if rule.KeysFile != "" && !filepath.IsAbs(rule.KeysFile) {
			rule.KeysFile = filepath.Join(filepath.Dir(local), rule.KeysFile)
		}
	}
	return config, nil
}

func (a *app) serveSignon(ctx context.Context, c *client.Client, config *signon.Config, listener net.Listener) error {
	var service *signon.Service
	err := a.watch(ctx, c, func(ctx context.Context, c *client.Client) (err error) {
		service, err = signon.New(ctx, c, config, signon.Options{Home: a.home, Patience: a.timeout, Log: slog.New(slog.NewTextHandler(a.stderr, nil))})
		return err
	})
	if shared, ok := errors.AsType[*client.SharedKeysError](err); ok {
		return advisedError{err, adviceOnSharedKeys(shared)[:2]}
	} else if errors.Is(err, client.ErrNoListeners) {
		return advisedError{err, []string{"Name listeners with 'forkguard listener add'. Or run 'forkguard settings unattended-tokens yes' here,",
			"and hostile servers can then throw a job's work away unnoticed."}}
	} else if err != nil {
		return err
	}
	fmt.Fprintln(a.stdout, service.Address())
	err = service.Serve(ctx, listener)
	if alarm := c.Status().Alarm; alarm != nil {
		return alarm
	}
	return err
}

// signonCaller takes the address that was given, or else that of the variable, or else the one that the home has logged in with.
func (a *app) signonCaller(given string) (signon.Caller, error) {
	text := cmp.Or(given, os.Getenv(serviceVariable))
	if home, err := a.usualHome(); text == "" && err == nil {
		kept, _ := os.ReadFile(filepath.Join(home, serviceFile))
		text = string(kept)
	}
	if text == "" {
		return signon.Caller{}, usagef("give the address of your company's sign-on service, or set %s", serviceVariable)
	}
	address, err := signon.ParseAddress(text)
	if err != nil {
		return signon.Caller{}, usageError{err}
	}
	return signon.Caller{Address: address, Patience: a.timeout}, nil
}

// explainSilence gives the service's silence the exit code of the servers'.
func (a *app) explainSilence(ctx context.Context, err error) error {
	if errors.As(err, new(signon.Silence)) && ctx.Err() == nil {
		a.say("forkguard: %v", err)
		return exitCode(exitNoAnswer)
	}
	return err
}

func newLogin(a *app) *cobra.Command {
	var n newcomer
	var lost string
	cmd := &cobra.Command{
		Use:   "login [ADDRESS]",
		Short: "Enrol this device by signing on in a browser, or revoke a lost one",
		Long: `Make this device's keys unless it has some, and enrol it under the name that your
company's provider gives you. It then works for good, with no further sign-on.

ADDRESS is that of the sign-on service, KEY@HOST:PORT. It decides which file system you
trust, so take it from where only your administrators can edit it. The default is
$` + serviceVariable + `, or the one that this home has used before.`,
		Example: "  forkguard login 5e1f...@signon.example.com:7443\n  forkguard login --revoke old-laptop",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			ctx := cmd.Context()
			caller, err := a.signonCaller(strings.Join(args, ""))
			if err != nil {
				return err
			}
			if !cmd.Flags().Changed("revoke") {
				return a.explainSilence(ctx, a.login(ctx, caller, n))
			}
			user, err := signon.Revoke(ctx, caller, a.openBrowser, lost)
			if err == nil {
				a.say("%s/%s is revoked. End its sessions at the provider too, and replace any secret that it could read.", printable(user), printable(lost))
			}
			return a.explainSilence(ctx, err)
		},
	}
	n.addDeviceFlags(cmd)
	cmd.Flags().StringVar(&lost, "revoke", "", "enrol nothing, and shut out your device of this `name`")
	cmd.MarkFlagsMutuallyExclusive("revoke", "device")
	cmd.MarkFlagsMutuallyExclusive("revoke", "passphrase")
	return cmd
}

func (a *app) login(ctx context.Context, caller signon.Caller, n newcomer) error {
	home, err := a.usualHome()
	if err != nil {
		return err
	}
	o := client.Options{Home: home, Passphrase: sync.OnceValues(a.passphrase)}
	var request client.Request
	var others []string
	err = signon.Login(ctx, caller, a.openBrowser, func(g signon.Greeting) (_ client.Request, err error) {
		n.user, n.taken = g.User, g.Devices
		request, err = a.acceptInvitation(&o, g.Invitation, n)
		others = slices.DeleteFunc(g.Devices, func(name string) bool { return name == request.Device })
		return request, err
	})
	if err != nil {
		return err
	}
	a.say("%s/%s is enrolled, with the fingerprint %s.", request.User, request.Device, request.Fingerprint())
	if len(others) > 0 {
		a.say("Your other devices: %s. Shut out one that is lost with 'forkguard login --revoke NAME'.", printable(strings.Join(others, ", ")))
	}
	return durable.WriteFile(filepath.Join(home, serviceFile), []byte(caller.Address.String()+"\n"))
}

// openBrowser starts the one that $BROWSER names, or at a terminal the system's.
func (a *app) openBrowser(page string) {
	a.say("Sign on at this page, in a browser on this machine:\n  %s", printable(page))
	opener := strings.Fields(os.Getenv("BROWSER"))
	switch {
	case len(opener) > 0:
	case a.columns == 0:
		return
	case runtime.GOOS == "darwin":
		opener = []string{"open"}
	case runtime.GOOS == "windows":
		opener = []string{"rundll32", "url.dll,FileProtocolHandler"}
	default:
		opener = []string{"xdg-open"}
	}
	go exec.Command(opener[0], append(opener[1:], page)...).Run() // If that fails, the person has the URL.
}

func newTokenTrade(a *app) *cobra.Command {
	var service string
	cmd := &cobra.Command{
		Use:   "trade RULE FILE|-",
		Short: "Print a token for a build job, in exchange for its platform's identity token",
		Long: `Give the identity token in FILE to the sign-on service, and print the token that the
service's RULE grants. It needs no home and no secret. The identity token's audience must
be the service's address, and it can be traded once.`,
		Example: `  FORKGUARD_TOKEN=$(echo "$ID_TOKEN" | forkguard token trade release -)`,
		Args:    cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			caller, err := a.signonCaller(service)
			if err != nil {
				return err
			}
			if strings.HasPrefix(args[1], "eyJ") { // An error about that file would put it in the job's log.
				return usagef("give the identity token in a file, or on standard input with -")
			}
			identity, err := a.readInput(cmd.Context(), args[1], 32<<10)
			if err != nil {
				return err
			}
			loan, err := signon.Trade(cmd.Context(), caller, args[0], strings.Join(pasted.Lines(pasted.Text(identity)), ""))
			if err != nil {
				return a.explainSilence(cmd.Context(), err)
			}
			a.say("Token %s expires at %s.", printable(loan.ID), a.zone.Local(loan.Expires).Format("2006-01-02 15:04:05 MST"))
			_, err = fmt.Fprintln(a.stdout, escapeControls(loan.Token))
			return err
		},
	}
	cmd.Flags().StringVar(&service, "service", "", "the sign-on service's `address` (default $"+serviceVariable+")")
	return cmd
}
