package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"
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

func usagef(format string, args ...any) error { return usageError{fmt.Errorf(format, args...)} }

// report explains how a command ended, and returns its exit code.
func (a *app) report(cmd *cobra.Command, err error) int {
	var code exitCode
	switch {
	case err == nil:
		return 0
	case errors.As(err, &code):
		return int(code)
	case errors.As(err, new(usageError)):
		a.say("forkguard: %v\nUsage: %s\nSee '%s --help'.", err, cmd.UseLine(), cmd.CommandPath())
		return exitUsage
	}
	a.say("forkguard: %v", err)
	return exitFailed
}
