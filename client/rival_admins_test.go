package client_test

import (
	"errors"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/faketime"
)

func TestAChangeOfWritersBringsBackNoReaderWhoIsRemovedMeanwhile(t *testing.T) {
	faketime.Test(t, testAChangeOfWritersBringsBackNoReaderWhoIsRemovedMeanwhile)
}

func testAChangeOfWritersBringsBackNoReaderWhoIsRemovedMeanwhile(t *testing.T) {
	_, alice, bob := start(t, 1)
	ctx := t.Context()
	alice.ok(alice.SetAdmin(ctx, "bob", true))
	alice.apply(client.Mkdir("/keys", client.Attr{}))
	alice.ok(alice.SetRule(ctx, client.Rule{Path: "/keys", Readers: []string{client.Everyone}, Writers: []string{"alice"}}))
	removeReaders := sync.OnceFunc(func() {
		alice.ok(alice.SetRule(ctx, client.Rule{Path: "/keys", Readers: []string{"alice", "bob"}, Writers: []string{"alice"}}))
	})
	bob.ok(bob.ChangeRule(ctx, "/keys", func(rule *client.Rule, _ bool) error {
		removeReaders()
		rule.Writers = []string{"bob"}
		return nil
	}))
	rules, err := alice.Rules(ctx)
	alice.ok(err)
	if got := rules[len(rules)-1]; !slices.Equal(got.Readers, []string{"alice", "bob"}) || !slices.Equal(got.Writers, []string{"bob"}) {
		t.Errorf("the rule is %+v", got)
	}
}

func TestAnEnrolmentIsCheckedAgainAfterAnotherAdministratorsAmendment(t *testing.T) {
	faketime.Test(t, testAnEnrolmentIsCheckedAgainAfterAnotherAdministratorsAmendment)
}

func testAnEnrolmentIsCheckedAgainAfterAnotherAdministratorsAmendment(t *testing.T) {
	_, alice, bob := start(t, 1)
	ctx := t.Context()
	alice.ok(alice.SetAdmin(ctx, "bob", true))
	request := func(device string) client.Request {
		r, err := client.NewDevice(filepath.Join(t.TempDir(), "home"), "dave", device, nil)
		alice.ok(err)
		return r
	}
	genuine, impostor := request("laptop"), request("other")
	enrolDave := sync.OnceFunc(func() { alice.ok(alice.Enrol(ctx, genuine)) })
	errTaken := errors.New("there is a dave already")
	bob.is(bob.EnrolIf(ctx, func(p *client.Policy) error {
		enrolDave()
		if slices.ContainsFunc(p.Users, func(u client.User) bool { return u.Name == "dave" }) {
			return errTaken
		}
		return nil
	}, impostor), errTaken)
}
