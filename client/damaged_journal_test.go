package client_test

import (
	"os"
	"path/filepath"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/device/home"
	"forkguard.dev/forkguard/internal/lab/faketime"
)

func TestADamagedJournalIsABrokenHome(t *testing.T) {
	faketime.Test(t, testADamagedJournalIsABrokenHome)
}

func testADamagedJournalIsABrokenHome(t *testing.T) {
	cluster, _, bob := start(t, 1)
	bob.lists("/")
	cluster.CloseClient("bob")
	bob.ok(os.WriteFile(filepath.Join(home.Dir(cluster.Home("bob")).State(), "journal"), []byte("this is no journal at all"), 0o600))
	_, err := client.Open(bob.ctx, client.Options{Home: cluster.Home("bob")})
	bob.is(err, client.ErrBrokenHome)
}
