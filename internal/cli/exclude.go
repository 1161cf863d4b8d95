package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"forkguard.dev/forkguard/internal/access/transfer"
	"forkguard.dev/forkguard/internal/sys/pasted"
)

const maxPatternList = 1 << 20

// exclusions are the values of --exclude and --exclude-from, in the order of the command line.
type exclusions struct {
	flags   []exclusionFlag
	origins []string // where each pattern was written, once they are parsed
}

type exclusionFlag struct {
	value  string
	isList bool
}

func (e *exclusions) addTo(cmd *cobra.Command) {
	add := func(isList bool) func(string) error {
		return func(value string) error {
			e.flags = append(e.flags, exclusionFlag{value, isList})
			return nil
		}
	}
	cmd.Flags().Func("exclude", "neither copy nor delete what matches this `pattern`; can be repeated", add(false))
	cmd.Flags().Func("exclude-from", "take patterns from this `file`, one a line, or from standard input for -; can be repeated", add(true))
}

func (e *exclusions) parse(ctx context.Context, a *app) (transfer.Patterns, error) {
	var texts []string
	for _, flag := range e.flags {
		if !flag.isList {
			texts = append(texts, flag.value)
			e.origins = append(e.origins, "--exclude")
			continue
		}
		list, err := a.readInput(ctx, flag.value, maxPatternList)
		if err != nil {
			return nil, fmt.Errorf("--exclude-from: %w", err)
		}
		for i, line := range pasted.Lines(pasted.Text(list)) {
			if line == "" || line[0] == '#' || line[0] == ';' {
				continue
			}
			origin := fmt.Sprintf("%s, line %d", printable(flag.value), i+1)
			if strings.ContainsRune(line, utf8.RuneError) || strings.Contains(line, "\x00") {
				return nil, usagef("%s: it is not text in a known encoding; save the list as UTF-8", origin)
			}
			texts = append(texts, line)
			e.origins = append(e.origins, origin)
		}
	}
	patterns, err := transfer.ParsePatterns(texts)
	return patterns, e.explain(err)
}

// explain makes the refusal of a pattern wrong usage, and says where that was written. It returns any other error as it is.
func (e *exclusions) explain(err error) error {
	if refusal, ok := errors.AsType[*transfer.PatternError](err); ok {
		return usagef("%s: %v", e.origins[refusal.Index], refusal)
	}
	return err
}
