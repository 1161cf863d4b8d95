package cli

import (
	"bufio"
	"context"
	"encoding/json"
	"io"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"forkguard.dev/forkguard/client"
)

// With --json, a command that has its whole list before it prints gives one document.
// One that prints as it goes gives an object a line. An empty list is [], and never null.

// A lister is the body of a command that lists.
type lister func(ctx context.Context, c *client.Client, asJSON bool) error

func (a *app) listerCommand(parent, short string, list lister) *cobra.Command {
	var asJSON bool
	cmd := a.policyCommand("list", short, parent+" list", cobra.NoArgs,
		func(ctx context.Context, c *client.Client, _ []string) error { return list(ctx, c, asJSON) })
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}

func orEmpty[T any](list []T) []T {
	if list == nil {
		return []T{}
	}
	return list
}

func printJSONLine(w io.Writer, v any) error { return json.NewEncoder(w).Encode(v) }

// printEncodedList prints a long list whose elements are encoded already.
func printEncodedList(w io.Writer, length int, element func(i int) string) error {
	out := bufio.NewWriterSize(w, 64<<10)
	out.WriteString("[")
	for i := range length {
		out.WriteString(when(i > 0, ",") + "\n  " + element(i))
	}
	out.WriteString(when(length > 0, "\n") + "]\n")
	return out.Flush()
}

// A jsonPath has a path's bytes too, if a JSON string cannot hold them.
type jsonPath struct {
	Path    string `json:"path"`
	RawPath []byte `json:"path_base64,omitempty"`
}

func pathInJSON(path string) jsonPath { return jsonPath{path, unlessUTF8(path)} }

func unlessUTF8(text string) []byte {
	if utf8.ValidString(text) {
		return nil
	}
	return []byte(text)
}
