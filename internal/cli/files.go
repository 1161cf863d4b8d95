package cli

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/transfer"
	"forkguard.dev/forkguard/internal/access/writeback"
)

func init() { register(groupFiles, newLs, newStat, newMkdir, newMv, newRm) }

func newLs(a *app) *cobra.Command {
	var long, asJSON bool
	cmd := &cobra.Command{
		Use:               "ls [PATH]",
		Short:             "List a directory, proved complete",
		Example:           "  forkguard ls /\n  forkguard ls -l /docs",
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: a.complete(remoteArg),
		RunE: func(cmd *cobra.Command, args []string) error {
			arg := append(args, "/")[0]
			a.piped, a.repeatable = true, true
			return a.withClient(cmd, func(ctx context.Context, c *client.Client) error {
				describe := shortLine
				if asJSON {
					describe = a.jsonLine
				} else if long {
					describe = a.longLine
				}
				lines, err := a.list(ctx, c, arg, describe)
				if err != nil && lines == nil {
					return err
				}
				if asJSON {
					return cmp.Or(printEncodedList(a.stdout, len(lines), func(i int) string { return lines[i].before }), err)
				}
				out := bufio.NewWriterSize(a.stdout, 64<<10)
				for _, line := range lines {
					fmt.Fprintln(out, line.before+printable(line.name)+line.after)
				}
				return cmp.Or(out.Flush(), err)
			})
		},
	}
	a.atFlag(cmd)
	cmd.Flags().BoolVarP(&long, "long", "l", false, "also show mode, last writer, size and time")
	cmd.Flags().BoolVar(&asJSON, "json", false, "print a JSON list, with all that stat shows of each entry")
	return cmd
}

// A listLine is far smaller than an Info, which matters for a million entries.
type listLine struct{ before, name, after string }

func shortLine(info *client.Info) listLine { return listLine{name: info.Name} }

func (a *app) longLine(info *client.Info) listLine {
	before := fmt.Sprintf("%v %-10s %12d %s ", info.Mode, printable(info.Writer), info.Size, a.zone.Local(info.ModTime).Format(time.DateTime))
	return listLine{before, info.Name, when(info.Target != "", " -> "+printable(info.Target))}
}

// jsonLine has all of the encoded entry in before.
func (a *app) jsonLine(info *client.Info) listLine {
	object := objectOf(append(a.entryFields(info), field{"name", info.Name}))
	if raw := unlessUTF8(info.Name); raw != nil {
		object["name_base64"] = raw
	}
	if raw := unlessUTF8(info.Target); raw != nil {
		object["target_base64"] = raw
	}
	encoded, _ := json.Marshal(object) // it holds only strings and numbers
	return listLine{before: string(encoded), name: info.Name}
}

func (a *app) entryFields(info *client.Info) []field {
	return []field{
		{"type", typeNames[info.Mode.Type()]},
		{"target", info.Target},
		{"size", info.Size},
		{"mode", octalMode(info.Mode)},
		{"modified", a.zone.Local(info.ModTime).Format(time.RFC3339Nano)},
		{"writer", info.Writer},
		{"version", strconv.FormatUint(info.Version, 10)}, // too large for a JSON number
	}
}

func octalMode(mode fs.FileMode) string {
	special := 0
	for i, bit := range []fs.FileMode{fs.ModeSticky, fs.ModeSetgid, fs.ModeSetuid} {
		if mode&bit != 0 {
			special |= 1 << i
		}
	}
	return fmt.Sprintf("%o%03o", special, uint32(mode.Perm()))
}

// list returns the other lines along with its error if a protection hides some entries.
func (a *app) list(ctx context.Context, c *client.Client, arg string, describe func(*client.Info) listLine) (lines []listLine, err error) {
	tree, name, err := a.treeOf(ctx, c, arg)
	if err != nil {
		return nil, err
	}
	var hidden error
	for info, err := range tree.List(ctx, name) {
		if errors.Is(err, client.ErrUnprotected) {
			hidden = err
			break
		}
		if errors.Is(err, client.ErrNotDir) {
			info, err = tree.Stat(ctx, name)
		}
		if err != nil {
			return nil, err
		}
		a.dog.feed()
		lines = append(lines, describe(&info))
	}
	slices.SortFunc(lines, func(x, y listLine) int { return strings.Compare(x.name, y.name) })
	return lines, hidden
}

// printable quotes text from other users if it could pass for several lines,
// reorder what is around it, or give orders to a terminal.
func printable(text string) string {
	if escapeControls(text) != text {
		return strconv.Quote(text)
	}
	return text
}

// isControl reports whether the first character of some text is one that must be escaped, and returns its length.
func isControl(text string) (control bool, size int) {
	r, size := utf8.DecodeRuneInString(text)
	if size == 1 { // if it is not UTF-8, a terminal may read it as Latin-1
		r = rune(text[0])
	}
	if r < utf8.RuneSelf {
		return r != '\t' && unicode.IsControl(r), size
	}
	return unicode.In(r, unicode.Cc, unicode.Bidi_Control, unicode.Zl, unicode.Zp), size
}

// escapeControls is printable for a message that such text is only a part of.
func escapeControls(message string) string {
	var escaped strings.Builder
	for message != "" {
		control, size := isControl(message)
		character := message[:size]
		if control {
			character = strings.Trim(strconv.Quote(character), `"`)
		}
		escaped.WriteString(character)
		message = message[size:]
	}
	return escaped.String()
}

// A field is one line of a description, and one member of its JSON form.
type field struct {
	name  string
	value any
}

func objectOf(fields []field) map[string]any {
	object := map[string]any{}
	for _, f := range fields {
		object[f.name] = f.value
	}
	return object
}

func printFields(w io.Writer, asJSON bool, fields []field) error {
	if asJSON {
		return printJSON(w, objectOf(fields))
	}
	out := tabwriter.NewWriter(w, 0, 0, 1, ' ', 0)
	for _, f := range fields {
		if value := fmt.Sprint(f.value); value != "" && f.value != nil {
			fmt.Fprintf(out, "%s:\t%s\n", strings.ReplaceAll(f.name, "_", " "), printable(value))
		}
	}
	return out.Flush()
}

func printJSON(w io.Writer, v any) error {
	out := json.NewEncoder(w)
	out.SetIndent("", "  ")
	return out.Encode(v)
}

var typeNames = map[fs.FileMode]string{0: "file", os.ModeDir: "directory", os.ModeSymlink: "symlink"}

func newStat(a *app) *cobra.Command {
	var asJSON bool
	cmd := &cobra.Command{
		Use:               "stat PATH",
		Short:             "Show an entry: size, mode, last writer and version",
		Example:           "  forkguard stat /docs/report.pdf\n  forkguard stat --json /counter | jq -r .version",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: a.complete(remoteArg),
		RunE: func(cmd *cobra.Command, args []string) error {
			return a.withClient(cmd, func(ctx context.Context, c *client.Client) error {
				tree, name, err := a.treeOf(ctx, c, args[0])
				if err != nil {
					return err
				}
				info, err := tree.Stat(ctx, name)
				if err != nil {
					return err
				}
				fields := append([]field{{"path", name}}, a.entryFields(&info)...)
				if raw := unlessUTF8(info.Target); raw != nil && asJSON {
					fields = append(fields, field{"target_base64", raw})
				}
				return printFields(a.stdout, asJSON, fields)
			})
		},
	}
	a.atFlag(cmd)
	cmd.Flags().BoolVar(&asJSON, "json", false, "print one JSON object")
	return cmd
}

func newMkdir(a *app) *cobra.Command {
	var parents bool
	cmd := &cobra.Command{
		Use:               "mkdir [-p] PATH",
		Short:             "Make a directory",
		Example:           "  forkguard mkdir -p /builds/2027/01",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: a.complete(remoteArg),
		RunE: func(cmd *cobra.Command, args []string) error {
			name := remote(args[0])
			if !parents {
				return a.apply(cmd, client.Mkdir(name, client.Attr{}))
			}
			return a.withTransfer(cmd, func(ctx context.Context, c *client.Client, p *progress) error {
				return transfer.ApplyWithParents(ctx, c, name, client.EnsureDir(name, client.Attr{}), p)
			})
		},
	}
	cmd.Flags().BoolVarP(&parents, "parents", "p", false, "make missing parents, and accept a directory that exists")
	return cmd
}

func newMv(a *app) *cobra.Command {
	var keep bool
	cmd := &cobra.Command{
		Use:               "mv FROM TO",
		Short:             "Rename a file or a directory, atomically",
		Long:              "Rename FROM to TO, replacing a file there. If TO ends in a slash, FROM moves into that directory.",
		Example:           "  forkguard mv /www.new/index.html /www/index.html\n  forkguard mv /draft.txt /docs/",
		Args:              cobra.ExactArgs(2),
		ValidArgsFunction: a.complete(remoteArg),
		RunE: func(cmd *cobra.Command, args []string) error {
			from, to := remote(args[0]), remote(args[1])
			if namesDirectory(args[1]) {
				to = remote(to + "/" + path.Base(from))
			}
			if keep {
				return a.applyRemoval(cmd, args[:1], client.RenameNoReplace(from, to))
			}
			return a.applyRemoval(cmd, args[:1], client.Rename(from, to))
		},
	}
	cmd.Flags().BoolVarP(&keep, "no-clobber", "n", false, "fail if TO exists")
	return cmd
}

func newRm(a *app) *cobra.Command {
	var recursive bool
	cmd := &cobra.Command{
		Use:               "rm [-r] PATH...",
		Short:             "Remove files or directories, all of them or none",
		Long:              "Remove files or directories, all of them or none. Only a removal that is too much work for one update,\nsuch as that of thousands of paths or hard links, is made in several.",
		Example:           "  forkguard rm /old.txt\n  forkguard rm -r /builds/2026",
		Args:              cobra.MinimumNArgs(1),
		ValidArgsFunction: a.complete(remoteArg),
		RunE: func(cmd *cobra.Command, args []string) error {
			var changes []client.Change
			for _, arg := range args {
				if name := remote(arg); recursive {
					changes = append(changes, client.RemoveAll(name))
				} else {
					changes = append(changes, client.Remove(name))
				}
			}
			return a.applyRemoval(cmd, args, changes...)
		},
	}
	cmd.Flags().BoolVarP(&recursive, "recursive", "r", false, "remove directories with all that they hold")
	return cmd
}

func (a *app) apply(cmd *cobra.Command, changes ...client.Change) error {
	return a.withClient(cmd, func(ctx context.Context, c *client.Client) error {
		return c.ApplyInParts(ctx, changes...)
	})
}

// applyRemoval is apply for changes that take a name away. They may rest on copies that a mount has deferred.
func (a *app) applyRemoval(cmd *cobra.Command, removed []string, changes ...client.Change) error {
	return a.withClient(cmd, func(ctx context.Context, c *client.Client) error {
		if err := checkSlashes(ctx, c, removed...); err != nil {
			return err
		}
		if err := a.checkNoLoss(ctx, c); err != nil {
			return err
		}
		return c.ApplyInParts(ctx, changes...)
	})
}

// checkNoLoss comes before any command that removes, since what it removes may be the original of a copy that a mount has lost.
func (a *app) checkNoLoss(ctx context.Context, c *client.Client) error {
	if host := a.mounted.Load(); host != nil {
		if err := (*host).CheckEarlier(ctx); err != nil {
			return fmt.Errorf("nothing is removed or moved, as the mount could not save earlier changes (%v): "+
				"see forkguard status, and then run sync on the mounted folder", err)
		}
	} else if err := writeback.Unreported(c, a.home); err != nil {
		return fmt.Errorf("nothing is removed or moved, as a mount could not save earlier changes (%v): "+
			"deal with what is kept there, and then remove that folder", err)
	}
	return nil
}
