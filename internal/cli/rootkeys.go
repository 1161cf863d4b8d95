package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/sys/pasted"
)

func init() { register(groupPeople, newRootKeys) }

func newRootKeys(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "root",
		Short: "Look after the root keys, and sign with them",
		Long: `Root keys say which nodes and administrators' devices count, and which history to go
on from. No administrator's key can do that, so a stolen one cannot take over.
They are kept in files outside every home. Scripts give a file's passphrase in
` + rootPassphraseVariable + `.`,
	}
	cmd.AddCommand(
		a.listerCommand("root", "List the root keys", a.listRootKeys),
		newRootInit(a), newRootSign(a), newRootClaim(a), newRootNew(a), newRootRemember(a),
		a.putRootKeyCommand("add", "Add a root key", (*client.Root).AddKey),
		a.putRootKeyCommand("replace", "Replace a root key that is lost or stolen", (*client.Root).ReplaceKey),
		a.rootCommand("remove NAME", "Remove a root key", "root remove bob", cobra.ExactArgs(1),
			func(ctx context.Context, _ *client.Client, root *client.Root, args []string) error {
				return root.RemoveKey(ctx, args[0])
			}),
		a.rootCommand("threshold N", "Say how many root keys must sign", "root threshold 2", cobra.ExactArgs(1),
			func(ctx context.Context, _ *client.Client, root *client.Root, args []string) error {
				n, err := strconv.Atoi(args[0])
				if err != nil {
					return usagef("%q is not a number", args[0])
				}
				return root.SetThreshold(ctx, n)
			}),
	)
	return cmd
}

const noRootKeys = "this device has been shown no root keys, so a stolen administrator's key could take over and hide a fork: " +
	"an administrator must run 'forkguard root init', and if one has, run 'forkguard compare --trusted' on her note"

func (a *app) warnOfNoRootKeys(c *client.Client) {
	if c.Status().LacksCharter {
		a.say("forkguard: warning: %s", noRootKeys)
	}
}

// warningOfNoRootKeys warns after the job, which may have brought them.
func (a *app) warningOfNoRootKeys(do job) job {
	return func(ctx context.Context, c *client.Client) error {
		defer a.warnOfNoRootKeys(c)
		return do(ctx, c)
	}
}

func (a *app) listRootKeys(ctx context.Context, c *client.Client, asJSON bool) error {
	policy, err := c.Policy(ctx)
	if err != nil {
		return err
	}
	charter := policy.Charter
	if charter == nil {
		return errors.New("this file system has no root keys yet: an administrator must run 'forkguard root init'")
	}
	rows := [][]string{{"NAME", "FINGERPRINT"}}
	var keys []map[string]string
	for _, k := range charter.Keys {
		rows = append(rows, []string{k.Name(), k.Fingerprint()})
		keys = append(keys, map[string]string{"name": k.Name(), "fingerprint": k.Fingerprint()})
	}
	if asJSON {
		return printFields(a.stdout, true, []field{{"keys", keys}, {"threshold", charter.Threshold}, {"fingerprint", charter.Fingerprint}})
	}
	if err := printTable(a.stdout, rows); err != nil {
		return err
	}
	_, err = fmt.Fprintf(a.stdout, "%d must sign. Together they have the fingerprint %s\n", charter.Threshold, charter.Fingerprint)
	return err
}

func newRootInit(a *app) *cobra.Command {
	var flags rootFlags
	cmd := &cobra.Command{
		Use:   "init",
		Short: "Give a file system from an earlier version its root keys",
		Long: `Give a file system that was founded before there were root keys its first ones.
Any administrator can do that once, so do it as soon as the nodes are upgraded.
Then send each colleague your 'forkguard note', for 'forkguard compare --trusted'.
That shows that the servers have kept nobody from these keys.

` + firstKeysHelp,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return a.aloneWithRoot(cmd, &flags, func(ctx context.Context, c *client.Client, root *client.Root) error {
				policy, err := c.Policy(ctx)
				if err != nil {
					return err
				}
				if policy.Charter != nil {
					a.say("It has these root keys already. Find out who holds them, unless you know.")
				}
				if err := root.Init(ctx); err != nil {
					return err
				}
				a.say("Now send each colleague your 'forkguard note', for 'forkguard compare --trusted' on each device.")
				return a.listRootKeys(ctx, c, false)
			})
		},
	}
	flags.first.addTo(cmd)
	return cmd
}

func newRootClaim(a *app) *cobra.Command {
	var flags rootFlags
	var isAlone bool
	cmd := &cobra.Command{
		Use:   "claim",
		Short: "Make this device an administrator's, on the root key's word alone",
		Long: `Make this device an administrator's without the help of one: when all their devices
are lost, or a thief has shut them out. A new device runs 'forkguard join' first,
with any colleague's invitation. It gets every directory's keys from the root key.

Afterwards, revoke what was lost or stolen.`,
		Example: "  forkguard root claim --alone --root-key recovery.txt\n  forkguard revoke alice/laptop",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			claim := client.BesideOthers
			if isAlone {
				claim = client.Alone
			}
			return a.aloneWithRoot(cmd, &flags, func(ctx context.Context, _ *client.Client, root *client.Root) error {
				return root.Claim(ctx, claim)
			})
		},
	}
	flags.addTo(cmd)
	// --alone leaves a thief no moment in which to demote this device again; no gain was measured. It is off because
	// honest administrators lose their rights too. Give it if a key is in a thief's hands. See journal/holding-the-root-keys.md.
	cmd.Flags().BoolVar(&isAlone, "alone", false, "take their rights from all other administrators' devices in the same step")
	return cmd
}

func newRootSign(a *app) *cobra.Command {
	var flags rootFlags
	var isConfirmed bool
	cmd := &cobra.Command{
		Use:   "sign REQUEST|FILE|-",
		Short: "Show what a request asks of the root keys, and sign it",
		Long: `Show what a request asks, sign it if you agree, and print it for the way back. This needs
no home and no network. Anybody can make a request, and choose the names in it. So
confirm its fingerprints and keys by another way than it came, such as by phone.`,
		Example: "  forkguard root sign --root-key /media/usb/root-key request.txt > signed.txt",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return a.signRequest(cmd.Context(), &flags, args[0], isConfirmed)
		},
	}
	flags.addFilesTo(cmd)
	// --yes lets a script sign; no gain was measured. It is off because a thief can make a request too. Give it once
	// you have read what this command prints without it. See journal/holding-the-root-keys.md.
	cmd.Flags().BoolVar(&isConfirmed, "yes", false, "sign without asking")
	return cmd
}

func (a *app) signRequest(ctx context.Context, flags *rootFlags, arg string, isConfirmed bool) error {
	_, text, err := a.readPasted(ctx, arg, client.RootRequestKind)
	if err != nil {
		return err
	}
	request, err := client.ParseRootRequest(text)
	if err != nil {
		return err
	}
	keys, err := a.rootKeys(flags)
	if err != nil {
		return err
	}
	a.sayTerms(request.Describe())
	if !isConfirmed && !a.agrees(ctx, "Sign that?") {
		return errors.New("nothing was signed; without a terminal, give --yes")
	}
	home, _ := a.homeDir() // without one, no file is remembered
	hasSigned, err := request.Sign(home, keys)
	if err != nil {
		return err
	}
	if !hasSigned {
		return errors.New("no root key that it still needs is here: give the file of one with --root-key")
	}
	if !request.IsComplete() {
		a.say("Signed. It needs more root keys, so pass it on.")
	}
	_, err = fmt.Fprintln(a.stdout, request)
	return err
}

// agrees asks at the terminal, since standard input may be carrying data.
func (a *app) agrees(ctx context.Context, question string) bool {
	if a.columns == 0 {
		return false
	}
	tty, err := openKeyboard()
	if err != nil {
		return false
	}
	defer tty.Close()
	defer context.AfterFunc(ctx, func() { tty.Close() })()
	fmt.Fprintf(a.stderr, "%s [y/N] ", question)
	return isYes(bufio.NewScanner(tty))
}

// isYes reads the next answer.
func isYes(answers *bufio.Scanner) bool {
	answers.Scan()
	answer := strings.ToLower(strings.TrimSpace(answers.Text()))
	return answer == "y" || answer == "yes"
}

func newRootNew(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "new FILE",
		Short: "Make a key that is to stay on this machine, and print its public half",
		Long: `Make a key in FILE unless there is one, and print its public half for 'forkguard root add'
or 'forkguard root replace' on another machine. This needs no home and no network.`,
		Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			key, err := a.rootKeyIn(args[0])
			if err != nil {
				return err
			}
			a.say("Its fingerprint is %s.", key.Fingerprint())
			_, err = fmt.Fprintln(a.stdout, key)
			return err
		},
	}
}

// rootKeyIn returns the key in a file, and makes both if there is no such file.
func (a *app) rootKeyIn(name string) (client.RootKey, error) {
	file, err := a.followLocal(name)
	if err != nil {
		return client.RootKey{}, err
	}
	if _, err := os.Lstat(file); !errors.Is(err, fs.ErrNotExist) {
		return client.ReadRootKey(file, a.rootPassphrase)
	}
	passphrase, err := a.newRootPassphrase()
	if err != nil {
		return client.RootKey{}, err
	}
	home, _ := a.homeDir() // a machine for root keys needs none
	return client.NewRootKey(home, file, passphrase)
}

func (a *app) putRootKeyCommand(verb, short string, put func(*client.Root, context.Context, string, client.RootKey) error) *cobra.Command {
	var flags rootFlags
	cmd := &cobra.Command{
		Use:   verb + " NAME FILE|PUBLIC",
		Short: short,
		Long: short + `. The new key is made in FILE, unless that holds one.
For a key that is on another machine, give what 'forkguard root new' printed there.
Every directory gets a new key too.`,
		Example: "  forkguard root " + verb + " bob /media/usb/root-key",
		Args:    cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			var key client.RootKey
			switch {
			case a.hosted != nil: // which refuses, before it would open a key
			case pasted.Holds(args[1], client.RootKeyKind):
				key, err = client.ParseRootKey(args[1])
			default:
				key, err = a.rootKeyIn(args[1])
			}
			if err != nil {
				return err
			}
			return a.aloneWithRoot(cmd, &flags, func(ctx context.Context, c *client.Client, root *client.Root) error {
				if err := put(root, ctx, args[0], key); err != nil {
					return err
				}
				return a.listRootKeys(ctx, c, false)
			})
		},
	}
	flags.addTo(cmd)
	return cmd
}

func newRootRemember(a *app) *cobra.Command {
	return &cobra.Command{
		Use:     "remember [FILE...]",
		Short:   "Tell the home where root keys are kept, or show that",
		Example: "  forkguard root remember /media/usb/root-key",
		RunE: func(_ *cobra.Command, args []string) error {
			home, err := a.homeDir()
			if err != nil {
				return err
			}
			if len(args) == 0 {
				var rows [][]string
				for _, file := range client.RememberedRootKeys(home) {
					rows = append(rows, []string{file})
				}
				return printTable(a.stdout, rows)
			}
			files := make([]string, len(args))
			for i, arg := range args {
				if files[i], err = a.local(arg); err != nil {
					return err
				}
			}
			return client.RememberRootKeys(home, files...)
		},
	}
}

// warnOfNoSpareRootKey follows a resume, which drops the root keys that either side of a fork has replaced.
func (a *app) warnOfNoSpareRootKey(ctx context.Context, c *client.Client) {
	p, err := c.Policy(ctx)
	if err == nil && len(p.Charter.Keys) <= p.Charter.Threshold {
		a.say("warning: every root key that is left must sign, so losing one would lose them all: run 'forkguard root add' now")
	}
}
