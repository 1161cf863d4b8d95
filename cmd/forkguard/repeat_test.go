package main

import (
	"testing"

	"forkguard.dev/forkguard/internal/lab/skip"
)

func TestRepeatingAnAdministrativeCommandChangesNothing(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	s.ok("forkguard dev up c --nodes 1; alice mkdir /docs")
	const policy = "alice user list; alice rule list"
	for _, command := range []string{
		"group add release alice bob",
		"rule set /docs --writers bob",
		"user admin carol yes",
		"revoke bob",
	} {
		want := s.ok("alice " + command + " >&2; " + policy)
		s.prints("alice "+command+" >&2; "+policy, want)
	}
	want := s.ok("alice rule remove /docs >&2; " + policy)
	s.exits(1, "alice rule remove /docs", "no rule of its own")
	s.prints(policy, want)
}
