package cli

import (
	"cmp"
	"context"
	"encoding/base64"
	"maps"
	"path"
	"slices"
	"strconv"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"forkguard.dev/forkguard/client"
)

func init() { register(groupFiles, newDu) }

func newDu(a *app) *cobra.Command {
	var asJSON, byUser, summary bool
	cmd := a.policyCommand("du [PATH]", "Count the bytes and files in a tree, by directory or by user", "du /builds\n  forkguard du --by-user /", cobra.MaximumNArgs(1),
		func(ctx context.Context, c *client.Client, args []string) error {
			arg := "/"
			if len(args) > 0 {
				arg = args[0]
			}
			v, top, err := a.viewOf(ctx, c, arg)
			if err != nil {
				return err
			}
			usage, err := v.Usage(ctx, top)
			if err != nil {
				return err
			}
			if asJSON {
				return printJSONLine(a.stdout, usageInJSON(usage))
			}
			rows := [][]string{{"BYTES", "FILES", "OF"}}
			switch {
			case summary:
			case byUser:
				rows = append(rows, largestFirst(usage.ByUser, "")...)
			default:
				rows = append(rows, largestFirst(usage.ByDir, top)...)
			}
			return printTable(a.stdout, append(rows, usageRow(usage.Usage, top)))
		})
	cmd.Long = "Count as a quota would. The largest come first, and the last line is the total.\nA file with several names counts its bytes once. Old versions do not count."
	cmd.ValidArgsFunction = a.complete(remoteArg)
	a.atFlag(cmd)
	cmd.Flags().BoolVar(&byUser, "by-user", false, "divide it among those who created the files")
	cmd.Flags().BoolVarP(&summary, "summarize", "s", false, "print only the total")
	cmd.Flags().BoolVar(&asJSON, "json", false, "print one JSON object, with exact sizes")
	return cmd
}

type jsonTreeUsage struct {
	client.TreeUsage
	ByDir map[string]jsonDirUsage `json:"directories"`
}

type jsonDirUsage struct {
	client.Usage
	RawName []byte `json:"name_base64,omitempty"`
}

// usageInJSON gives a name that is not UTF-8 a key with a slash, which no other has.
func usageInJSON(usage client.TreeUsage) jsonTreeUsage {
	dirs := map[string]jsonDirUsage{}
	for name, u := range usage.ByDir {
		raw := unlessUTF8(name)
		if raw != nil {
			name += "/" + base64.StdEncoding.EncodeToString(raw)
		}
		dirs[name] = jsonDirUsage{u, raw}
	}
	return jsonTreeUsage{usage, dirs}
}

func largestFirst(parts map[string]client.Usage, dir string) (rows [][]string) {
	order := func(a, b string) int { return cmp.Or(cmp.Compare(parts[b].Bytes, parts[a].Bytes), cmp.Compare(a, b)) }
	for _, name := range slices.SortedFunc(maps.Keys(parts), order) {
		rows = append(rows, usageRow(parts[name], path.Join(dir, name)))
	}
	return rows
}

func usageRow(u client.Usage, name string) []string {
	return []string{humanize.IBytes(uint64(u.Bytes)), strconv.FormatInt(u.Files, 10), name}
}
