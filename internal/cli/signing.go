package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/sys/pasted"
)

// How commands get root keys, or their signatures.

const (
	rootKeyVariable        = "FORKGUARD_ROOT_KEY"
	rootPassphraseVariable = "FORKGUARD_ROOT_PASSPHRASE"
)

// rootFlags are those of a command that may need root keys.
type rootFlags struct {
	files  []string
	signed []string
	first  firstKeysFlags
}

func (f *rootFlags) addTo(cmd *cobra.Command) {
	f.addFilesTo(cmd)
	cmd.Flags().StringArrayVar(&f.signed, "signed", nil, "a `request` from 'forkguard root sign', or its file; may be repeated")
}

func (f *rootFlags) addFilesTo(cmd *cobra.Command) {
	cmd.Flags().StringArrayVar(&f.files, "root-key", nil,
		"a root key's `file`; may be repeated (default $"+rootKeyVariable+", or where the home remembers it)")
}

// rootKeys reads what the flags name. A host opens no root key: its guest signs.
func (a *app) rootKeys(f *rootFlags) (client.RootKeys, error) {
	keys := client.RootKeys{OnlySigned: a.hosted != nil, Passphrase: a.rootPassphrase, OnSign: a.saySigned}
	for _, arg := range f.signed {
		request, err := a.readSigned(arg)
		if err != nil {
			return keys, err
		}
		keys.Signed = append(keys.Signed, request)
	}
	if keys.OnlySigned {
		return keys, nil
	}
	files := f.files
	if len(files) == 0 {
		files = filepath.SplitList(os.Getenv(rootKeyVariable))
	}
	for _, file := range files {
		local, err := a.followLocal(file)
		if err != nil {
			return keys, err
		}
		keys.Files = append(keys.Files, local)
	}
	if len(keys.Files) > 0 {
		f.first.file = cmp.Or(f.first.file, keys.Files[0])
	}
	keys.First = a.firstKeys(&f.first)
	return keys, nil
}

// readSigned leaves standard input alone, which may be carrying something else.
func (a *app) readSigned(arg string) (*client.RootRequest, error) {
	if pasted.Holds(arg, client.RootRequestKind) {
		return client.ParseRootRequest(arg)
	}
	if a.isStream(arg) {
		return nil, usagef("--signed takes a request, or an ordinary file")
	}
	f, err := a.openLocal(arg, os.O_RDONLY)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	text, err := io.ReadAll(io.LimitReader(f, maxPasted))
	if err != nil {
		return nil, err
	}
	return client.ParseRootRequest(pasted.Text(text))
}

// atKeyboard keeps the time that a person takes from counting as the servers' silence.
func (a *app) atKeyboard() (done func()) {
	dog := a.dog
	if dog == nil {
		return func() {}
	}
	dog.hold(1)
	return func() { dog.hold(-1) }
}

func (a *app) rootPassphrase(file string) ([]byte, error) {
	defer a.atKeyboard()()
	return a.askPassphrase("it", rootPassphraseVariable, fmt.Sprintf("Passphrase of the root key in %s: ", file))
}

// isAtTerminal reports whether a person is there, and not a script that a person has started with its streams redirected.
func isAtTerminal() bool {
	return term.IsTerminal(int(os.Stdin.Fd())) && term.IsTerminal(int(os.Stderr.Fd()))
}

// newRootPassphrase is empty for a script that gives none.
func (a *app) newRootPassphrase() ([]byte, error) {
	defer a.atKeyboard()()
	if text, isSet := os.LookupEnv(rootPassphraseVariable); isSet || !isAtTerminal() {
		return []byte(text), nil
	}
	return choosePassphrase(rootPassphraseVariable, "Choose a passphrase for the new root key: ")
}

const firstKeysHelp = `It makes two root keys, outside the home. One of them is needed to add a node or an
administrator's device, and to resume. The root key goes into a file, at a terminal
under a passphrase. The recovery key is shown at a terminal, and else goes into a
file too. Keep it on another machine, or on paper.`

// firstKeysFlags say where a file system's first root keys go.
type firstKeysFlags struct{ file, recoveryFile string }

func (f *firstKeysFlags) addTo(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.file, "root-key", "", "the new `file` for the root key (default $"+rootKeyVariable+", or beside the home)")
	cmd.Flags().StringVar(&f.recoveryFile, "recovery-key", "", "the new `file` for the recovery key")
}

func (a *app) firstKeys(f *firstKeysFlags) client.FirstRootKeys {
	first := client.FirstRootKeys{File: f.file, RecoveryFile: f.recoveryFile, Passphrase: a.newRootPassphrase}
	if listed := filepath.SplitList(os.Getenv(rootKeyVariable)); f.file == "" && len(listed) > 0 {
		first.File = listed[0]
	}
	if f.recoveryFile == "" && isAtTerminal() {
		first.ShowRecovery = func(key string) error {
			// Not through a.stderr, which may hold it back until the key is already needed.
			_, err := fmt.Fprintf(os.Stderr, "This is the recovery key. It is shown only now, and can do all that the root key can.\n"+
				"Keep it away from this machine, on paper or in a password manager:\n\n    %s\n", key)
			return err
		}
	}
	first.Made = func(file, recoveryFile string) {
		a.say("The root key is in %s. It is needed to add a node or an administrator's device, and to resume.", file)
		if recoveryFile != "" {
			protection := "with no passphrase"
			if f.recoveryFile == "" && os.Getenv(rootPassphraseVariable) != "" {
				protection = "under the same passphrase"
			}
			a.say("The recovery key is in %s, %s. MOVE IT to another machine: whoever has either key can read everything.", recoveryFile, protection)
		}
	}
	return first
}

// A rootJob is a job that may need root keys.
type rootJob func(context.Context, *client.Client, *client.Root) error

// rootCommand is policyCommand for one that may need root keys.
func (a *app) rootCommand(use, short, example string, args cobra.PositionalArgs, do func(context.Context, *client.Client, *client.Root, []string) error) *cobra.Command {
	var flags rootFlags
	cmd := &cobra.Command{
		Use: use, Short: short, Example: "  forkguard " + example, Args: args,
		RunE: func(cmd *cobra.Command, args []string) error {
			return a.withRoot(cmd, &flags, func(ctx context.Context, c *client.Client, root *client.Root) error { return do(ctx, c, root, args) })
		},
	}
	flags.addTo(cmd)
	return cmd
}

// A rewordedError has the text that it had in a host.
type rewordedError struct {
	inner error
	text  string
}

func (e rewordedError) Error() string      { return e.text }
func (e rewordedError) As(target any) bool { return errors.As(e.inner, target) }

// exitUnsigned tells a guest that its output is a reason and a request to sign. No process ends with it.
const exitUnsigned exitCode = 75

// withRoot is withClient with root keys. They and their passphrase stay in the process that the user has
// started: if a host runs the command, this one signs its request, and has it run the command again.
func (a *app) withRoot(cmd *cobra.Command, flags *rootFlags, do rootJob) error {
	keys, err := a.rootKeys(flags)
	if err != nil {
		return err
	}
	attempt := func(ctx context.Context, c *client.Client) error { return do(ctx, c, c.WithRoot(keys)) }
	if a.hosted != nil {
		err := a.withClient(cmd, attempt)
		if required, ok := errors.AsType[*client.RootRequired](err); ok {
			fmt.Fprintf(a.stdout, "%q\n%s\n", oneLine(err), required.Request)
			return exitUnsigned
		}
		return err
	}
	stdout := a.stdout
	defer func() { a.stdout = stdout }()
	for {
		var output bytes.Buffer
		a.stdout = &output
		err := a.withClient(cmd, attempt)
		a.stdout = stdout
		if err != exitUnsigned {
			_, unwritten := output.WriteTo(stdout)
			return a.askForSignatures(cmp.Or(err, unwritten))
		}
		var why, text string
		fmt.Fscanf(&output, "%q\n%s", &why, &text) // If that fails, so does the next.
		request, err := client.ParseRootRequest(text)
		hasSigned := false
		if err == nil {
			hasSigned, err = request.Sign(a.home, keys)
		}
		if err != nil {
			return err
		}
		if required := (&client.RootRequired{Request: request}); !request.IsComplete() && hasSigned {
			return a.askForSignatures(required)
		} else if !request.IsComplete() {
			return a.askForSignatures(rewordedError{required, why})
		}
		a.saySigned(request)
		keys.Signed = append(keys.Signed, request)
		a.args = slices.Insert(a.args, 0, "--signed="+request.String())
	}
}

// aloneWithRoot is alone with root keys.
func (a *app) aloneWithRoot(cmd *cobra.Command, flags *rootFlags, do rootJob) error {
	keys, err := a.rootKeys(flags)
	if err != nil {
		return err
	}
	return a.askForSignatures(a.alone(cmd, func(ctx context.Context, c *client.Client) error { return do(ctx, c, c.WithRoot(keys)) }))
}

// askForSignatures prints the request of a command that has failed for lack of root keys. It returns any other error as it is.
func (a *app) askForSignatures(err error) error {
	required, ok := errors.AsType[*client.RootRequired](err)
	if !ok {
		return err
	}
	a.say("forkguard: %v.", err)
	a.say("Give its file with --root-key. Or send the request below to where one is, run 'forkguard root sign' there,\n" +
		"and repeat this command with --signed and what that prints. The request says:")
	a.sayTerms(required.Request.Describe())
	if _, err := fmt.Fprintln(a.stdout, required.Request); err != nil {
		return err
	}
	return exitCode(exitFailed)
}

// saySigned shows what a command has had signed. A thief may have enrolled a device for the user whom it appoints.
func (a *app) saySigned(request *client.RootRequest) {
	a.say("Signed with the root key:")
	a.sayTerms(request.Changes())
}

func (a *app) sayTerms(lines []string) {
	for _, line := range lines {
		a.say("  %s", escapeControls(line))
	}
}
