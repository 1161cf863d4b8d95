package client_test

import (
	"path/filepath"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/device/home"
	"forkguard.dev/forkguard/internal/lab/openbug"
)

func TestAFinishedJobLeavesNoTokenInItsFolder(t *testing.T) {
	openbug.Expect(t)
	_, alice, bob := start(t, 1)
	alice.mkzone("/out", everybody...)
	token := bob.token(client.TokenSpec{Dirs: []string{"/out"}, TTL: time.Hour})
	dir := t.TempDir()
	job := bob.jobIn(dir, token)
	job.lists("/out")
	job.ok(job.Close(job.ctx))
	folders := must(filepath.Glob(filepath.Join(dir, "jobs", "*")))
	for _, folder := range folders {
		if must(home.Dir(folder).Settings()).Token != "" {
			openbug.Shown(t, "a later job under the same account can take the token")
		}
	}
}
