package node

import (
	"log/slog"
	"os"
	"testing"

	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

// They name entries of that log. In the next, each would excuse any block of its name from being uploaded.
func TestTheReceiptsOfUploadsGoWithTheirLog(t *testing.T) {
	dir := t.TempDir()
	n := &Node{config: Config{DataDir: dir}, shelf: shelf{dir: dir, logger: slog.New(slog.DiscardHandler)}}
	for _, name := range []string{"log", "blocks/uploaded"} {
		fx.Must(0, os.MkdirAll(n.path(name), 0o700))
	}
	if fx.Must(0, n.setDataAside("log")); n.has("blocks/uploaded") {
		t.Error("they stay")
	}
}
