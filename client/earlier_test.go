package client_test

import (
	"bytes"
	"fmt"
	"log/slog"
	"strings"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/faketime"
)

func TestTheUpdatesOfAnEarlierRunAreToldOfOnce(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		cluster, _, _ := start(t, 1)
		alice, cable := onCable(t, cluster, "alice")
		alice.apply(alice.file("/first", ""))
		cable.cut(true)
		for i := range 20 {
			must(alice.Submit(alice.ctx, client.Mkdir(fmt.Sprint("/", i), client.Attr{})))
		}
		alice.Close(alice.briefly())
		var log bytes.Buffer
		alice = reopen(t, cluster, "alice", client.Options{Logger: slog.New(slog.NewTextHandler(&log, nil))})
		alice.stat("/19")
		alice.ok(alice.Close(alice.ctx))
		if strings.Count(log.String(), "earlier run") != 1 || !strings.Contains(log.String(), "=19") {
			t.Errorf("the log says:\n%s", &log)
		}
	})
}
