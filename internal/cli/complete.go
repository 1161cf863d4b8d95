package cli

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"path"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"forkguard.dev/forkguard/client"
)

func init() { register(groupFiles, newCompletePath) }

// An argKind is what an argument names.
type argKind int

const (
	localArg argKind = iota
	remoteArg
)

// complete returns a completer for arguments of the given kinds. The last kind
// repeats.
func (a *app) complete(kinds ...argKind) cobra.CompletionFunc {
	return func(cmd *cobra.Command, args []string, typed string) ([]string, cobra.ShellCompDirective) {
		if kinds[min(len(args), len(kinds)-1)] == localArg {
			return nil, cobra.ShellCompDirectiveDefault
		}
		// A shell must not hang, and only a command of its own can go to a host.
		ctx, cancel := context.WithTimeout(cmd.Context(), 2*time.Second)
		defer cancel()
		var out bytes.Buffer
		inner := &app{args: []string{"complete-path", "--home", a.home, "--timeout", "1s", "--", typed}, dir: a.dir, stdout: &out, stderr: io.Discard}
		inner.run(ctx)
		names := strings.FieldsFunc(out.String(), func(r rune) bool { return r == '\n' })
		if len(names) == 1 && strings.HasSuffix(names[0], "/") {
			return names, cobra.ShellCompDirectiveNoFileComp | cobra.ShellCompDirectiveNoSpace
		}
		return names, cobra.ShellCompDirectiveNoFileComp
	}
}

func newCompletePath(a *app) *cobra.Command {
	return &cobra.Command{
		Use:    "complete-path PREFIX",
		Short:  "Print the paths that start with PREFIX, for the shell",
		Hidden: true,
		Args:   cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			dir, start := path.Split(cmp.Or(args[0], "/"))
			return a.withClient(cmd, func(ctx context.Context, c *client.Client) error {
				for info, err := range c.List(ctx, remote("/"+dir)) {
					if err != nil {
						return err
					}
					if info.Mode.IsDir() {
						info.Name += "/"
					}
					if strings.HasPrefix(info.Name, start) && printable(info.Name) == info.Name {
						fmt.Fprintln(a.stdout, dir+info.Name)
					}
				}
				return nil
			})
		},
	}
}
