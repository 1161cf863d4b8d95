package cli

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"forkguard.dev/forkguard/client"
)

func init() { register(groupHistory, newWatch) }

func newWatch(a *app) *cobra.Command {
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "watch PATH",
		Short: "Print changes as they happen",
		Long: `Print a line for each change at or below PATH, until signalled: its epoch, its
time by the writer's clock, the writer, what was done and the path. A rename has
two paths. Each change is verified, as a read is. Other commands keep working.`,
		Example:           "  forkguard watch /docs",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: a.complete(remoteArg),
		RunE: func(cmd *cobra.Command, args []string) error {
			return a.stayAndMove(cmd, func(ctx context.Context, c *client.Client) error {
				err := a.printChanges(ctx, c, args[0], asJSON)
				if ctx.Err() != nil {
					return nil // A signal is the usual way to end.
				}
				return err
			})
		},
	}
	cmd.Flags().BoolVar(&asJSON, "json", false, "print a JSON object a line")
	return cmd
}

type watchRow struct {
	Epoch  uint64    `json:"epoch"`
	Time   time.Time `json:"time"`
	Writer string    `json:"writer"`
	Action string    `json:"action"`
	jsonPath
	To    string `json:"to,omitempty"`
	RawTo []byte `json:"to_base64,omitempty"`
}

func printChange(out io.Writer, c client.RecentChange, asJSON bool) error {
	if asJSON {
		return printJSONLine(out, watchRow{c.Epoch, c.Time, c.User, c.Action, pathInJSON(c.Path), c.To, unlessUTF8(c.To)})
	}
	_, err := fmt.Fprintln(out, changeLine(c))
	return err
}

// startWatching goes on from the bookmark, if the command has moved.
func (a *app) startWatching(ctx context.Context, c *client.Client, arg string) (*client.Watcher, error) {
	path := remote(arg)
	if a.move.bookmark != "" {
		return c.WatchFrom(ctx, path, a.move.bookmark)
	}
	starting, cancel := context.WithTimeout(ctx, a.timeout)
	defer cancel()
	if err := checkSlashes(starting, c, arg); err != nil {
		return nil, err
	}
	watcher, err := c.Watch(starting, path)
	if err == nil {
		a.say("forkguard: watching %s", path)
	}
	return watcher, err
}

func (a *app) printChanges(ctx context.Context, c *client.Client, arg string, asJSON bool) error {
	watcher, err := a.startWatching(ctx, c, arg)
	if err != nil {
		return err
	}
	var lines bytes.Buffer
	for {
		if err := a.mark(watcher.Bookmark(), lines.Bytes()); err != nil {
			return err
		}
		lines.Reset()
		changes, err := watcher.Next(ctx)
		if err != nil {
			_ = a.mark(watcher.Bookmark(), nil) // An earlier one would repeat no line either.
			return err
		}
		for _, change := range changes {
			change.Time = a.zone.Local(change.Time)
			if err := printChange(&lines, change, asJSON); err != nil {
				return err
			}
		}
	}
}

func changeLine(c client.RecentChange) string {
	fields := []string{strconv.FormatUint(c.Epoch, 10), c.Time.Format(time.RFC3339), c.User, c.Action, c.Path}
	if c.To != "" {
		fields = append(fields, c.To)
	}
	for i, field := range fields {
		fields[i] = printable(field)
		if strings.Contains(field, "\t") { // it would pass for two fields
			fields[i] = strconv.Quote(field)
		}
	}
	return strings.Join(fields, "\t")
}
