package client_test

import (
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/device/home"
	"forkguard.dev/forkguard/internal/lab/faketime"
)

func TestAFinishedJobLeavesNoTokenInItsFolder(t *testing.T) {
	faketime.Test(t, testAFinishedJobLeavesNoTokenInItsFolder)
}

func testAFinishedJobLeavesNoTokenInItsFolder(t *testing.T) {
	_, _, bob, token := startForJobs(t, 1)
	dir := t.TempDir()
	job := bob.jobIn(dir, token)
	job.lists("/build/out")
	signer := must(device.ParseNote(must(job.Note(job.ctx)))).Author
	job.ok(job.Close(job.ctx))
	folder := home.Dir(must(client.NewJob(dir, token, "")))
	if must(folder.Settings()).Token != "" {
		t.Error("a later job under the same account can take the token")
	}
	if must(folder.Key(nil)).Public() == signer {
		t.Error("the folder holds the key that the token has certified")
	}
}

func TestAJobsFolderThatHoldsItsTokenKeepsItsKey(t *testing.T) {
	faketime.Test(t, testAJobsFolderThatHoldsItsTokenKeepsItsKey)
}

func testAJobsFolderThatHoldsItsTokenKeepsItsKey(t *testing.T) {
	_, _, bob, token := startForJobs(t, 1)
	dir := t.TempDir()
	folder := home.Dir(must(client.NewJob(dir, token, "")))
	settings := must(folder.Settings())
	settings.Grant = nil
	settings.Token = token
	bob.ok(folder.SetSettings(settings))
	job := bob.jobIn(dir, token)
	job.apply(job.file("/build/out/f", "built"))
	if must(device.ParseNote(must(job.Note(job.ctx)))).Author != must(folder.Key(nil)).Public() {
		t.Error("what the job has pending is signed by another key than it has now")
	}
}
