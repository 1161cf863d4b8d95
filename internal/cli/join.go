package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"forkguard.dev/forkguard/client"
)

func init() { register(groupPeople, newInit, newInvite, newJoin, newApprove, newPassphrase) }

// A newcomer is what the flags say of a device that may have to be made.
type newcomer struct {
	user, device string
	passphrase   bool
}

func (n *newcomer) addFlags(cmd *cobra.Command) {
	cmd.Flags().StringVar(&n.user, "user", "", "your `name` (default $USER)")
	cmd.Flags().StringVar(&n.device, "device", "", "this device's `name` (default the host's)")
	cmd.Flags().BoolVar(&n.passphrase, "passphrase", false, "put the key under a passphrase")
}

func (a *app) makeDevice(home string, n newcomer) (_ client.Request, err error) {
	var phrase []byte
	if n.passphrase {
		if phrase, err = a.newPassphrase(); err != nil {
			return client.Request{}, err
		}
	}
	host, _ := os.Hostname()
	host, _, _ = strings.Cut(host, ".")
	user := cmp.Or(n.user, os.Getenv("USER"))
	if user == "" {
		return client.Request{}, usagef("say who you are with --user")
	}
	return client.NewDevice(home, user, cmp.Or(n.device, host), phrase)
}

func newInit(a *app) *cobra.Command {
	var n newcomer
	cmd := &cobra.Command{
		Use:     "init",
		Short:   "Make this device's keys",
		Long:    "Make this device's keys, before 'found' or 'join'. Both do that by themselves if need be.",
		Example: "  forkguard init --user alice --device laptop --passphrase",
		Args:    cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			home, err := a.homeDir()
			if err != nil {
				return err
			}
			r, err := a.makeDevice(home, n)
			if err == nil {
				a.say("Made %s/%s in %s. Its fingerprint is %s.", r.User, r.Device, home, r.Fingerprint())
			}
			return err
		},
	}
	n.addFlags(cmd)
	return cmd
}

func newInvite(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "invite",
		Short: "Print an invitation to this file system",
		Long: `Print the one word that a newcomer gives to 'forkguard join'. It pins this file
system, its servers and the policy as this device last saw it. It is the same for
everyone and admits nobody, so it can be published, wherever it cannot be altered.
Print a new one after revoking an administrator's device, and after ending a fork.`,
		Example: "  forkguard invite > invitation.txt",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			a.offline = true
			return a.withClient(cmd, func(_ context.Context, c *client.Client) error {
				_, err := fmt.Fprintln(a.stdout, c.Invitation())
				return err
			})
		},
	}
}

func newJoin(a *app) *cobra.Command {
	var n newcomer
	cmd := &cobra.Command{
		Use:   "join INVITATION",
		Short: "Join a file system, and print the request for its administrator",
		Long: `Make this device's keys unless it has some, pin the invitation's file system, and
print a request. The device works once an administrator has given that to
'forkguard approve'. Running this again prints the same request.`,
		Example: "  forkguard join --user bob forkguard-invitation-1:...",
		Args:    cobra.ExactArgs(1),
		RunE:    func(_ *cobra.Command, args []string) error { return a.join(args[0], n) },
	}
	n.addFlags(cmd)
	return cmd
}

func (a *app) join(invitation string, n newcomer) error {
	invite, err := client.ParseInvitation(invitation)
	if err != nil {
		return err
	}
	home, err := a.homeDir()
	if err != nil {
		return err
	}
	r, err := client.ReadRequest(home)
	if errors.Is(err, client.ErrNoDevice) {
		r, err = a.makeDevice(home, n)
	} else if err == nil && (cmp.Or(n.user, r.User) != r.User || cmp.Or(n.device, r.Device) != r.Device || n.passphrase) {
		err = fmt.Errorf("%s already holds the device %s/%s: leave out the flags, or give another --home", home, r.User, r.Device)
	}
	if err == nil {
		err = client.Accept(home, invitation)
	}
	if err == nil {
		r, err = client.ReadRequest(home)
	}
	if err != nil {
		return err
	}
	a.say("%s/%s now trusts file system %x.", r.User, r.Device, invite.FS[:8])
	a.say("Send this request to an administrator, who should see the fingerprint %s:", r.Fingerprint())
	_, err = fmt.Fprintln(a.stdout, r)
	return err
}

const maxRequestsFile = 16 << 20

func newApprove(a *app) *cobra.Command {
	var addDevice bool
	var groups []string
	cmd := &cobra.Command{
		Use:   "approve REQUEST|FILE|-...",
		Short: "Enrol the devices that asked to join",
		Long: `Enrol devices, and their users if they are new. A file holds one request a line,
perhaps followed by the names of groups; thousands are enrolled in one step.

Anyone can make a request in any name, so check the fingerprint with its sender.
A request in the name of an existing user needs --add-device.`,
		Example: "  forkguard approve forkguard-request-1:...\n  forkguard approve --group builders machines.txt",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			batch := approvals{members: map[string][]string{}}
			for _, arg := range args {
				text, source := []byte(arg), "argument"
				if !strings.HasPrefix(arg, "forkguard-request-") {
					var err error
					if text, err = a.readInput(cmd.Context(), arg, maxRequestsFile); err != nil {
						return err
					}
					source = arg
				}
				if err := batch.parse(source, text, groups); err != nil {
					return err
				}
			}
			return a.withClient(cmd, func(ctx context.Context, c *client.Client) error {
				return a.approve(ctx, c, &batch, addDevice)
			})
		},
	}
	cmd.Flags().BoolVar(&addDevice, "add-device", false, "allow more devices for users who have one, with all their rights")
	cmd.Flags().StringSliceVar(&groups, "group", nil, "put the users in these `groups` too")
	return cmd
}

type approvals struct {
	requests []client.Request
	groups   []string
	members  map[string][]string
}

func (b *approvals) parse(source string, text []byte, groups []string) error {
	for i, line := range strings.Split(string(text), "\n") {
		words := strings.Fields(line)
		if len(words) == 0 || strings.HasPrefix(words[0], "#") {
			continue
		}
		r, err := client.ParseRequest(words[0])
		if err != nil {
			return fmt.Errorf("%s, line %d: %w", source, i+1, err)
		}
		b.requests = append(b.requests, r)
		for _, group := range slices.Concat(groups, words[1:]) {
			if b.members[group] == nil {
				b.groups = append(b.groups, group)
			}
			b.members[group] = append(b.members[group], r.User)
		}
	}
	return nil
}

// refuseImpostors stops a stranger from becoming alice by asking in her name.
func (b *approvals) refuseImpostors(policy *client.Policy) error {
	users, enrolled := map[string]bool{}, map[string]bool{}
	for _, u := range policy.Users {
		users[u.Name] = true
		for _, d := range u.Devices {
			enrolled[d.Fingerprint] = true
		}
	}
	for _, r := range b.requests {
		if users[r.User] && !enrolled[r.Fingerprint()] {
			return fmt.Errorf("there is a user %q already; if the device %q with fingerprint %s is really theirs, give --add-device",
				r.User, r.Device, r.Fingerprint())
		}
		users[r.User], enrolled[r.Fingerprint()] = true, true
	}
	return nil
}

func (a *app) approve(ctx context.Context, c *client.Client, b *approvals, addDevice bool) error {
	if len(b.requests) == 0 {
		return errors.New("there is no request to approve")
	}
	if !addDevice {
		policy, err := c.Policy(ctx)
		if err != nil {
			return err
		}
		if err := b.refuseImpostors(policy); err != nil {
			return err
		}
	}
	if err := c.Enrol(ctx, b.requests...); err != nil {
		return err
	}
	for _, r := range b.requests {
		fmt.Fprintf(a.stdout, "%s/%s %s\n", r.User, r.Device, r.Fingerprint())
	}
	for _, group := range b.groups {
		a.dog.feed()
		if err := c.AddToGroup(ctx, group, b.members[group]...); err != nil {
			return fmt.Errorf("the devices are enrolled, but: %w", err)
		}
	}
	return nil
}

func newPassphrase(a *app) *cobra.Command {
	var remove bool
	cmd := &cobra.Command{
		Use:   "passphrase",
		Short: "Set, change or remove the passphrase of this device's key",
		Long: `Set, change or remove the passphrase of this device's key. Scripts give the
present one in FORKGUARD_PASSPHRASE, and the new one in FORKGUARD_NEW_PASSPHRASE.`,
		Example: "  forkguard passphrase\n  forkguard passphrase --remove",
		Args:    cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			home, err := a.homeDir()
			var phrase []byte
			if err == nil && !remove {
				phrase, err = a.newPassphrase()
			}
			if err != nil {
				return err
			}
			return client.SetPassphrase(client.Options{Home: home, Passphrase: a.passphrase}, phrase)
		},
	}
	cmd.Flags().BoolVar(&remove, "remove", false, "leave the key without one")
	return cmd
}

func (a *app) newPassphrase() ([]byte, error) {
	if text := os.Getenv("FORKGUARD_NEW_PASSPHRASE"); text != "" {
		return []byte(text), nil
	}
	tty, err := os.OpenFile("/dev/tty", os.O_RDWR, 0)
	if err != nil {
		return nil, errors.New("to choose a passphrase use a terminal, or set FORKGUARD_NEW_PASSPHRASE")
	}
	defer tty.Close()
	var typed [2][]byte
	for i, prompt := range []string{"New passphrase: ", "Once more: "} {
		fmt.Fprint(tty, prompt)
		typed[i], err = term.ReadPassword(int(tty.Fd()))
		if fmt.Fprintln(tty); err != nil {
			return nil, err
		}
	}
	if len(typed[0]) == 0 || !bytes.Equal(typed[0], typed[1]) {
		return nil, errors.New("the passphrases are empty or differ")
	}
	return typed[0], nil
}
