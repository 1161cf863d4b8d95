package client_test

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/faketime"
)

func TestACallThatWaitsOutAnOutageIsLoggedOnce(t *testing.T) {
	faketime.Test(t, testACallThatWaitsOutAnOutageIsLoggedOnce)
}

func testACallThatWaitsOutAnOutageIsLoggedOnce(t *testing.T) {
	cluster, alice, _ := start(t, 1)
	alice.apply(alice.file("/f", "text"))
	log := must(os.Create(filepath.Join(t.TempDir(), "log")))
	defer log.Close()
	logged := func(words string) int { return strings.Count(string(must(os.ReadFile(log.Name()))), words) }
	cluster.CloseClient("bob")
	bob := must(client.Open(alice.ctx, client.Options{Home: cluster.Home("bob"), Logger: slog.New(slog.NewTextHandler(log, nil))}))
	defer bob.Close(alice.ctx)
	must(bob.Stat(alice.ctx, "/f"))

	cluster.Stop(0)
	done := make(chan error, 1)
	go func() { _, err := bob.Stat(alice.ctx, "/f"); done <- err }()
	for logged("no node answers") == 0 {
		if alice.ctx.Err() != nil {
			t.Fatalf("the log has only %q", must(os.ReadFile(log.Name())))
		}
		time.Sleep(time.Second)
	}
	time.Sleep(time.Second)
	cluster.Restart(0)
	alice.ok(<-done)
	if began, ended := logged("no node answers"), logged("answer again"); began != 1 || ended != 1 {
		t.Errorf("the log tells of %d outages, and of %d ends", began, ended)
	}
}
