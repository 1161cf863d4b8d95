package cli

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"forkguard.dev/forkguard/internal/access/transfer"
)

const syncHelp = `

--delete, --exclude, --update and --dry-run work on a directory as they do in
"rsync -rlpt --checksum FROM/ TO": files are compared by their bytes, and what is
excluded is not deleted. Deleting comes last, and not at all if any entry failed.
A pattern that is mistyped is refused before anything is changed.`

// syncFlags are those that put -r and get -r share.
type syncFlags struct {
	transfer.Sync
	exclusions      exclusions
	verbose, asJSON bool
	log             *changeLog
}

type changeLog struct {
	mu      sync.Mutex
	changes []transfer.Change
}

func (l *changeLog) add(c transfer.Change) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.changes = append(l.changes, c)
}

func (f *syncFlags) addTo(cmd *cobra.Command) {
	cmd.Flags().BoolVar(&f.Delete, "delete", false, "remove from the target what the source lacks")
	f.exclusions.addTo(cmd)
	cmd.Flags().BoolVarP(&f.Update, "update", "u", false, "keep files that are newer in the target")
	cmd.Flags().BoolVarP(&f.DryRun, "dry-run", "n", false, "list the changes, and make none")
	cmd.Flags().BoolVarP(&f.verbose, "verbose", "v", false, "list the changes that were made")
	cmd.Flags().BoolVar(&f.asJSON, "json", false, "print the changes as one JSON object")
}

// check completes the flags. namesTree says whether the command is one that can take them.
func (f *syncFlags) check(ctx context.Context, a *app, namesTree bool) (err error) {
	if f.DryRun || f.verbose || f.asJSON {
		f.log = new(changeLog)
		f.Report = f.log.add
	}
	if (f.IsSet() || len(f.exclusions.flags) > 0) && !namesTree {
		return usagef("--delete, --exclude, --exclude-from, --update, --dry-run, --verbose and --json need -r and a directory")
	}
	f.Exclude, err = f.exclusions.parse(ctx, a)
	return err
}

type changeRow struct {
	Action transfer.Action `json:"action"`
	jsonPath
	Type string `json:"type"`
	Size int64  `json:"size"`
}

type syncReport struct {
	DryRun   bool        `json:"dry_run"`
	Complete bool        `json:"complete"`
	Changes  []changeRow `json:"changes"`
}

// finish lists the changes, even those of a transfer that has failed, and returns how it all ended.
func (f *syncFlags) finish(a *app, result error) error {
	result = f.exclusions.explain(result)
	if f.log == nil {
		return result
	}
	slices.SortStableFunc(f.log.changes, func(x, y transfer.Change) int { return strings.Compare(x.Path, y.Path) })
	if f.asJSON {
		report := syncReport{f.DryRun, result == nil, []changeRow{}}
		for _, c := range f.log.changes {
			report.Changes = append(report.Changes, changeRow{c.Action, pathInJSON(c.Path), cmp.Or(typeNames[c.Type], "special"), c.Size})
		}
		return cmp.Or(result, printJSON(a.stdout, report))
	}
	out := bufio.NewWriter(a.stdout)
	for _, c := range f.log.changes {
		fmt.Fprintf(out, "%-10s %s\n", c.Action, printable(c.Path+when(c.Type.IsDir(), "/")))
	}
	return cmp.Or(result, out.Flush())
}
