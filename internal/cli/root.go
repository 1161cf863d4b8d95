// Package cli is the forkguard command: flags in, words out.
//
// Each file holds one group of commands and registers it from init. A command
// reaches the outside only through its app, never through os.Stdout or the
// working directory, because it may be running inside another process: the
// one that holds the home (see home.go and host.go).
package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/signal"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/cmdproxy"
	"forkguard.dev/forkguard/internal/sys/release"
)

// An app is one run of one command.
type app struct {
	*homeState // its host's, or else made by run

	args           []string
	findings       findings
	dir            string // the working directory, or "" if it is gone
	stdin          io.Reader
	stdout, stderr io.Writer
	umask          fs.FileMode
	zone           cmdproxy.TimeZone // a guest's; every time that is printed goes through it
	columns        int               // of the terminal behind stderr, or 0 if there is none

	homeFlag string // only homeDir may go by it
	timeout  time.Duration
	at       string            // see atFlag
	epochs   map[string]uint64 // of the last time that view has looked up
	monitor  string
	peering  peering

	// A command sets these before it calls withClient.
	piped      bool   // it may wait on a pipe, so it takes guests
	repeatable bool   // and it only prints, so it starts again if its host ends
	spool      *spool // it streams its input
	stays      bool   // it runs until it is signalled
	brief      bool   // it stays only while a build needs it, and starts again if it or its host has to end
	swapsNotes bool   // it is note or compare, which end soon whatever the servers do
	recovering bool   // what a mount has deferred must wait for it
	solitary   bool   // it takes no guests at all
	offline    bool   // it can do without servers, so it does not wait for them at the end

	notesOnly  bool            // it takes no guests but those that swap notes
	claims     bool            // it must hold the home itself
	mustExit   bool            // its end leaves what only that of the process gives up
	makesFiles bool            // see checkOwnGroup
	repeated   *repeatedOutput // if it is repeatable
	move       move            // see stay.go
	giveWay    func()          // has it leave the home to one that needs it more, unless nil
	prompting  atomic.Bool     // for a passphrase
	typed      []byte          // the passphrase of the device's key
	hosted     *client.Client  // the host's, if this is another process's command
	guest      *guest          // is set with hosted
	dog        *watchdog       // inside withClient
}

// A builder makes a command for one run.
type builder func(*app) *cobra.Command

// The sections of the help, in order.
const (
	groupFiles   = "Files:"
	groupHistory = "The past:"
	groupTrust   = "Keeping the servers honest:"
	groupPeople  = "People and devices:"
	groupServers = "Servers:"
	groupDev     = "Trying it out:"
)

var (
	groups      = []string{groupFiles, groupHistory, groupTrust, groupPeople, groupServers, groupDev}
	commands    = map[string][]builder{}
	subcommands = map[string][]builder{}
)

// firstStep is where the help sends a newcomer.
var firstStep = "To begin: forkguard help serve"

// register adds top-level commands to a section of the help.
func register(group string, b ...builder) { commands[group] = append(commands[group], b...) }

// registerUnder adds subcommands to the top-level command with the given name.
func registerUnder(parent string, b ...builder) {
	subcommands[parent] = append(subcommands[parent], b...)
}

// Main runs the command that the process was started with, and returns its
// exit code.
func Main() int {
	ctx, stop := signal.NotifyContext(context.Background(), stopSignals()...)
	context.AfterFunc(ctx, stop) // so that a second signal kills
	// A closed pipe must not end the process before it has sealed its work.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)

	a := &app{args: os.Args[1:], stdin: os.Stdin, stdout: os.Stdout, stderr: os.Stderr}
	a.dir, _ = syscall.Getwd() // unlike $PWD, it leads through no symlink
	a.umask = readUmask()
	a.columns, _, _ = term.GetSize(int(os.Stderr.Fd()))
	return a.run(ctx)
}

func (a *app) run(ctx context.Context) int {
	if a.homeState == nil {
		a.homeState = new(homeState)
	}
	root := a.newRoot()
	started := false
	root.PersistentPreRunE = func(cmd *cobra.Command, _ []string) error {
		if a.timeout <= 0 {
			return usagef("--timeout must be positive, such as 5s")
		}
		err := errors.Join(cmd.ValidateRequiredFlags(), cmd.ValidateFlagGroups())
		started = err == nil
		return err
	}
	cmd, err := root.ExecuteContextC(ctx)
	if a.makesFiles {
		a.fileMakers.Add(-1)
	}
	if err != nil && !started { // cobra refused the flags or the arguments
		err = usageError{withSuggestions(err)}
	}
	return a.report(ctx, cmd, err)
}

func (a *app) newRoot() *cobra.Command {
	root := &cobra.Command{
		Use:   "forkguard",
		Short: "A shared file system that catches its servers when they lie",
		Long: `Forkguard is a shared file system that catches its servers when they lie.
Every answer is verified before it is shown. ` + firstStep + `

Exit codes: 0 done, 1 failed, 2 wrong usage, 3 no answer from the servers,
4 tampering or a fork, 5 unproven (compare only).`,
		Version:       release.Version(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.SetArgs(append([]string{}, a.args...)) // given nil, cobra would read os.Args
	root.SetIn(a.stdin)
	root.SetOut(a.stdout)
	root.SetErr(a.stderr)
	flags := root.PersistentFlags()
	flags.StringVar(&a.homeFlag, "home", "", "this device's `folder` (default $FORKGUARD_HOME, or forkguard in $"+dataVariable+")")
	flags.DurationVar(&a.timeout, "timeout", 30*time.Second, "how long to wait for each answer from the servers")
	root.MarkPersistentFlagDirname("home")

	for _, group := range groups {
		if len(commands[group]) > 0 {
			root.AddGroup(&cobra.Group{ID: group, Title: group})
		}
		for _, build := range commands[group] {
			cmd := build(a)
			cmd.GroupID = group
			for _, sub := range subcommands[cmd.Name()] {
				cmd.AddCommand(sub(a))
			}
			root.AddCommand(cmd)
		}
	}
	requireSubcommand(root)
	return root
}

// requireSubcommand makes a missing or unknown subcommand wrong usage. Left to
// itself, cobra prints the help and reports success.
func requireSubcommand(cmd *cobra.Command) {
	for _, sub := range cmd.Commands() {
		requireSubcommand(sub)
	}
	if cmd.Runnable() {
		return
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if len(args) > 0 {
			cmd.SuggestionsMinimumDistance = 2
			return usagef("unknown command %q%s", args[0], didYouMean(cmd.SuggestionsFor(args[0])))
		}
		cmd.SetOut(cmd.ErrOrStderr())
		cmd.Help()
		return exitCode(exitUsage)
	}
}

// withSuggestions puts the commands that cobra suggests for an unknown one on the error's line.
func withSuggestions(err error) error {
	if unknown, names, ok := strings.Cut(err.Error(), "\n\nDid you mean this?"); ok {
		return errors.New(unknown + didYouMean(strings.Fields(names)))
	}
	return err
}

func didYouMean(names []string) string {
	return when(len(names) > 0, "; did you mean "+strings.Join(names, " or ")+"?")
}

// oneLine is an error's text, with semicolons between errors that were joined.
// Any line break that is left came with a name.
func oneLine(err error) string {
	text := err.Error()
	switch err := err.(type) {
	case interface{ Unwrap() error }:
		if inner := err.Unwrap(); inner != nil {
			return strings.Replace(text, inner.Error(), oneLine(inner), 1)
		}
	case interface{ Unwrap() []error }:
		for _, inner := range err.Unwrap() {
			if inner != nil {
				text = strings.Replace(text, inner.Error()+"\n", inner.Error()+"; ", 1)
				text = strings.Replace(text, inner.Error(), oneLine(inner), 1)
			}
		}
	}
	return text
}

// say prints a line for the person at the terminal. Data goes to a.stdout.
//
// An error can hold names that colleagues chose, so its control characters are escaped.
// Any other text of theirs must go through printable.
func (a *app) say(format string, args ...any) {
	for i, arg := range args {
		if err, ok := arg.(error); ok {
			args[i] = escapeControls(oneLine(err))
		}
	}
	fmt.Fprintf(a.stderr, format+"\n", args...)
}
