package cli

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

func TestEachCommandThatListsTakesJSON(t *testing.T) {
	var visit func(*cobra.Command)
	visit = func(cmd *cobra.Command) {
		lists := cmd.Name() == "list" || strings.HasPrefix(cmd.Short, "List ")
		if lists && !cmd.HasSubCommands() && cmd.Flags().Lookup("json") == nil {
			t.Errorf("%s lacks --json: see listerCommand", cmd.CommandPath())
		}
		for _, sub := range cmd.Commands() {
			visit(sub)
		}
	}
	visit(new(app).newRoot())
}
