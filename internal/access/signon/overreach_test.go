package signon

import (
	"errors"
	"strings"
	"testing"

	"forkguard.dev/forkguard/client"
)

// "user sync" takes bob@example.com and bob for one person, and so must a sign-on.
func TestALeaverWhoseNameIsAWholeAddressStaysOut(t *testing.T) {
	c := withPeople(t)
	request, _ := c.newRequest("bob@example.com", "laptop", c.alice.Invitation())
	must(t, c.alice.Enrol(t.Context(), request))
	must(t, c.alice.Revoke(t.Context(), "bob@example.com"))
	if _, err := c.login(bob, "phone"); err == nil {
		t.Errorf("he has enrolled a device")
	} else if !errors.Is(err, ErrRefused) {
		t.Fatal(err)
	}
}

func TestALentTokenDoesNotOpenALaterPrivateDirectory(t *testing.T) {
	c := withJobs(t)
	loan, err := c.trade("test", nil)
	must(t, err)
	c.makeZone("/out/keys", "alice")
	_, err = c.alice.WriteFile(t.Context(), "/out/keys/release", []byte("secret"))
	must(t, err)

	dir, err := client.NewJob(t.TempDir(), loan.Token, "job")
	must(t, err)
	job, err := client.Open(t.Context(), client.Options{Home: dir})
	must(t, err)
	defer job.Close(t.Context())
	if text, _, err := job.ReadFile(t.Context(), "/out/keys/release"); err == nil {
		t.Errorf("a job has read %q, which is for alice alone", text)
	}
}

// The service's user must be a reader of the directory that one rule names. The other rule's jobs are not to read it.
func TestARuleDoesNotOpenAnotherRulesPrivateDirectory(t *testing.T) {
	c := withJobs(t)
	c.makeZone("/out/keys", "builds")
	_, err := c.lab.Client("builds").WriteFile(t.Context(), "/out/keys/release", []byte("secret"))
	must(t, err)
	var loan Loan
	if err = c.start(strings.Replace(forJobs, `["/out"]`, `["/out", "/out/keys"]`, 1)); err == nil {
		loan, err = c.trade("test", claims{"ref": "refs/pull/1/merge"})
	}
	if err != nil && strings.Contains(err.Error(), "/out/keys") {
		return
	}
	must(t, err)

	dir, err := client.NewJob(t.TempDir(), loan.Token, "job")
	must(t, err)
	job, err := client.Open(t.Context(), client.Options{Home: dir})
	must(t, err)
	defer job.Close(t.Context())
	if text, _, err := job.ReadFile(t.Context(), "/out/keys/release"); err == nil {
		t.Errorf("a pull request's job has read %q, which is for releases", text)
	}
}

// The directory is made for a rule that is yet to be written, while another rule's job is running.
func TestALentTokenDoesNotOpenALaterDirectoryOfItsMakers(t *testing.T) {
	c := withJobs(t)
	loan, err := c.trade("test", nil)
	must(t, err)
	c.makeZone("/out/keys", "builds")
	_, err = c.lab.Client("builds").WriteFile(t.Context(), "/out/keys/release", []byte("secret"))
	must(t, err)

	dir, err := client.NewJob(t.TempDir(), loan.Token, "job")
	must(t, err)
	job, err := client.Open(t.Context(), client.Options{Home: dir})
	must(t, err)
	defer job.Close(t.Context())
	if text, _, err := job.ReadFile(t.Context(), "/out/keys/release"); !errors.Is(err, client.ErrPermission) {
		t.Errorf("a job has read %q: %v", text, err)
	}
}
