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
	"sync"

	"github.com/spf13/cobra"

	"forkguard.dev/forkguard/client"
)

func init() { register(groupPeople, newInit, newInvite, newJoin, newApprove, newPassphrase) }

// A newcomer is what the flags say of a device that may have to be made.
type newcomer struct {
	user, device string
	passphrase   bool
	taken        []string // the names of the user's other devices
}

func (n *newcomer) addFlags(cmd *cobra.Command) {
	cmd.Flags().StringVar(&n.user, "user", "", "your `name` (default $USER)")
	n.addDeviceFlags(cmd)
}

func (n *newcomer) addDeviceFlags(cmd *cobra.Command) {
	cmd.Flags().StringVar(&n.device, "device", "", "this device's `name` (default the host's)")
	// --passphrase keeps a stolen home from giving away its key; no gain was measured. It is off because commands
	// must then be given it, and a lost one means a new device. Give it where the disk may be stolen, above all
	// for an administrator. No journal entry is about this flag; see docs/people.md.
	cmd.Flags().BoolVar(&n.passphrase, "passphrase", false, "put the key under a passphrase")
}

// makeDevice makes the device in o.Home. Its key can then be unlocked with o.
func (a *app) makeDevice(o *client.Options, n newcomer) (_ client.Request, err error) {
	var phrase []byte
	if n.passphrase {
		if phrase, err = a.newPassphrase(); err != nil {
			return client.Request{}, err
		}
	}
	o.Passphrase = func() ([]byte, error) { return phrase, nil }
	host, _ := os.Hostname()
	host, _, _ = strings.Cut(host, ".")
	user := cmp.Or(n.user, os.Getenv("USER"), os.Getenv("USERNAME"))
	if user == "" {
		return client.Request{}, usagef("say who you are with --user")
	}
	if slices.Contains(n.taken, n.device) {
		return client.Request{}, fmt.Errorf("there is already a device %s/%s: give another --device", user, n.device)
	}
	device := cmp.Or(n.device, host)
	for i := 2; slices.Contains(n.taken, device); i++ {
		device = fmt.Sprint(host, "-", i)
	}
	return client.NewDevice(o.Home, user, device, phrase)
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
			r, err := a.makeDevice(&client.Options{Home: home}, n)
			if err == nil {
				a.say("Made %s/%s in %s.", r.User, r.Device, home)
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
system, its servers and the policy: the present one or, with no server in reach, the
last that this device saw. It is the same for everyone and admits nobody, so it can be
published, wherever it cannot be altered.
Print a new one after revoking an administrator's device, and after ending a fork.`,
		Example: "  forkguard invite > invitation.txt",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return a.withoutServers(cmd, a.invite)
		},
	}
}

func (a *app) invite(ctx context.Context, c *client.Client) error {
	hadAlarm := c.Status().Alarm != nil
	_, unrefreshed := c.Policy(client.SealFirst(ctx)) // the seal gives the invitation a date
	_, err := fmt.Fprintln(a.stdout, c.Invitation())
	if errors.Is(unrefreshed, client.ErrTampering) && !hadAlarm {
		return unrefreshed
	}
	if unrefreshed != nil {
		a.say("warning: this invitation has the policy as this device last saw it, which may be out of date")
	}
	return err
}

func newJoin(a *app) *cobra.Command {
	var n newcomer
	cmd := &cobra.Command{
		Use:   "join INVITATION|FILE|-",
		Short: "Join a file system, and print the request for its administrator",
		Long: `Make this device's keys unless it has some, pin the invitation's file system, and
print a request. The device works once an administrator has given that to
'forkguard approve'. Running this again prints the same request.`,
		Example: "  forkguard join --user bob forkguard-invitation-1:...",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			_, invitation, err := a.readPasted(cmd.Context(), args[0], "invitation")
			if err != nil {
				return err
			}
			return a.join(invitation, n)
		},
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
	r, err := a.acceptInvitation(&client.Options{Home: home, Passphrase: sync.OnceValues(a.passphrase)}, invitation, n)
	if err != nil {
		return err
	}
	a.say("%s/%s now trusts file system %x.", r.User, r.Device, invite.FS[:8])
	a.say("Send this request to an administrator, and tell them by another way that its fingerprint is %s:", r.Fingerprint())
	_, err = fmt.Fprintln(a.stdout, r)
	return err
}

// acceptInvitation makes the device in o.Home unless there is one, and returns its request.
func (a *app) acceptInvitation(o *client.Options, invitation string, n newcomer) (client.Request, error) {
	r, err := client.SignRequest(*o)
	switch {
	case errors.Is(err, client.ErrNoDevice):
		r, err = a.makeDevice(o, n)
	case err != nil:
	case cmp.Or(n.user, r.User) != r.User:
		err = fmt.Errorf("%s already holds the device %s/%s, and not one of %s's: give another --home", o.Home, r.User, r.Device, printable(n.user))
	case cmp.Or(n.device, r.Device) != r.Device || n.passphrase:
		err = fmt.Errorf("%s already holds the device %s/%s: leave out the flags, or give another --home", o.Home, r.User, r.Device)
	}
	if err == nil {
		err = client.Accept(o.Home, invitation)
	}
	if err != nil {
		return r, err
	}
	return client.SignRequest(*o)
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
	return choosePassphrase("FORKGUARD_NEW_PASSPHRASE", "New passphrase: ")
}

// choosePassphrase takes a new one from a variable, or else asks twice at the terminal.
func choosePassphrase(variable, prompt string) ([]byte, error) {
	if text := os.Getenv(variable); text != "" {
		return []byte(text), nil
	}
	tty, err := openKeyboard()
	if err != nil {
		return nil, fmt.Errorf("to choose a passphrase use a terminal, or set %s", variable)
	}
	defer tty.Close()
	var typed [2][]byte
	for i, prompt := range []string{prompt, "Once more: "} {
		if typed[i], err = readHidden(tty, prompt); err != nil {
			return nil, err
		}
	}
	if len(typed[0]) == 0 || !bytes.Equal(typed[0], typed[1]) {
		return nil, errors.New("the passphrases are empty or differ")
	}
	return typed[0], nil
}
