package cli

import (
	"bytes"
	"cmp"
	"context"
	_ "embed"
	"fmt"
	"io"
	"os"
	"path"
	"strings"
	"time"
	"unicode"

	"github.com/spf13/cobra"

	"forkguard.dev/forkguard/client"
)

func init() { register(groupFiles, newCompletePath, newCompletion) }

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
		inner := &app{args: []string{"complete-path", "--home", expandTilde(a.homeFlag), "--timeout", "1s", "--", typed}, dir: a.dir, stdout: &out, stderr: io.Discard}
		inner.run(ctx)
		names := strings.FieldsFunc(out.String(), func(r rune) bool { return r == '\n' })
		if len(names) == 1 && strings.HasSuffix(names[0], "/") {
			return names, cobra.ShellCompDirectiveNoFileComp | cobra.ShellCompDirectiveNoSpace
		}
		return names, cobra.ShellCompDirectiveNoFileComp
	}
}

// expandTilde does for a folder what the shell will do once the line is entered.
func expandTilde(folder string) string {
	if strings.HasPrefix(folder, "~/") {
		return os.Getenv("HOME") + folder[1:]
	}
	return folder
}

// isPlainPath reports whether a path means the same to every shell with no quotes.
// Only those are offered, since bash puts what several have in common on the line unquoted.
func isPlainPath(name string) bool {
	special := func(r rune) bool {
		return !unicode.In(r, unicode.Letter, unicode.Mark, unicode.Digit) && !strings.ContainsRune("/._-+,@", r)
	}
	return !strings.ContainsFunc(name, special)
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
					if strings.HasPrefix(info.Name, start) && isPlainPath(dir+info.Name) {
						fmt.Fprintln(a.stdout, dir+info.Name)
					}
				}
				return nil
			})
		},
	}
}

// A completionScript is cobra's script for one shell. Each of those evaluates the line
// that has been typed so far, and so would run what a colleague has put in the name of a
// file on it. Its edits make it pass the words on as they are.
type completionScript struct {
	generate func(root *cobra.Command, out io.Writer) error
	edits    map[string]string
}

// powerShellScript is our own, since cobra's works on the line as text throughout.
//
//go:embed complete.ps1
var powerShellScript string

var completionScripts = map[string]completionScript{
	"bash": {
		generate: func(root *cobra.Command, out io.Writer) error { return root.GenBashCompletionV2(out, true) },
		edits: map[string]string{ // only the command's name is evaluated, as it may be an alias
			`__complete ${args[*]}"`:                                  `__complete \"\${args[@]}\""`,
			`requestComp="${requestComp} ''"`:                         `args=("${words[@]:1:cword-1}" "")`,
			`# Use eval to handle any environment variables and such`: `# The arguments are expanded once, and never evaluated.`,
		},
	},
	"zsh": {
		generate: (*cobra.Command).GenZshCompletion,
		edits: map[string]string{
			`words=("${=words[1,CURRENT]}")`:                          `words=("${(@)words[1,CURRENT]}")`,
			`__complete ${words[2,-1]}"`:                              `__complete \"\${(@Q)words[2,-1]}\""`,
			`requestComp="${requestComp} \"\""`:                       `: # it is the last of the words already`,
			`# Use eval to handle any environment variables and such`: `# The arguments are expanded once, and never evaluated.`,
		},
	},
	"fish": {
		generate: func(root *cobra.Command, out io.Writer) error { return root.GenFishCompletion(out, true) },
		edits: map[string]string{
			`(eval $requestComp 2> /dev/null)`: `(FORKGUARD_ACTIVE_HELP=0 $args[1] __complete $args[2..-1] (commandline -ct | string collect --allow-empty) 2> /dev/null)`,
		},
	},
	"powershell": {
		generate: func(_ *cobra.Command, out io.Writer) error {
			_, err := io.WriteString(out, powerShellScript)
			return err
		},
	},
}

func (s completionScript) write(root *cobra.Command, out io.Writer) error {
	var generated strings.Builder
	if err := s.generate(root, &generated); err != nil {
		return err
	}
	script := generated.String()
	for unsafe, safe := range s.edits {
		if strings.Count(script, unsafe) != 1 {
			return fmt.Errorf("this build's completion script cannot be made safe: it lacks %q", unsafe)
		}
		script = strings.Replace(script, unsafe, safe, 1)
	}
	_, err := io.WriteString(out, script)
	return err
}

func newCompletion(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "completion bash|zsh|fish|powershell",
		Short: "Print the script that completes commands and paths in a shell",
		Long: `Print the script that completes commands and paths in a shell. Names that would
need quotes are not offered, and nothing on the line is evaluated, not even variables.`,
		Example: `  source <(forkguard completion bash)     # needs the bash-completion package
  source <(forkguard completion zsh)      # after compinit
  forkguard completion fish | source
  forkguard completion powershell | Out-String | Invoke-Expression     # 7.3 or later`,
		ValidArgs: []string{"bash", "zsh", "fish", "powershell"},
		Args:      cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			script, ok := completionScripts[args[0]]
			if !ok {
				return usagef("there is no script for %q: give bash, zsh, fish or powershell", args[0])
			}
			return script.write(cmd.Root(), a.stdout)
		},
	}
}
