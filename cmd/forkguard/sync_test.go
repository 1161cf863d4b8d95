package main

import (
	"encoding/json"
	"strings"
	"testing"
)

func TestTheFlagsOfASync(t *testing.T) {
	s := newShell(t)
	s.ok(`forkguard dev up c --nodes 1; mkdir -p src/d; echo 1 >src/a; echo 2 >src/d/b; echo 3 >src/x,y.o
		alice put -r src /t; bob get -r /t out; touch -r src stamp; rm -r src/d src/x,y.o; echo 4 >src/a; echo 5 >'src/new
line'; touch -r stamp src`)
	const changes = "replace    a\ndelete     d/\ndelete     d/b\ncreate     \"new\\nline\"\n"
	s.prints("alice put -rn --delete --exclude 'x,*' src /t; alice cat /t/a", changes+"1\n")
	s.prints("alice put -r --delete --exclude 'x,*' src /t; bob get -r --dry-run --delete /t out; cat out/a", changes+"1\n")
	s.prints("bob get -rv --delete /t out; cat out/a out/x,y.o", changes+"4\n3\n")
	s.prints("echo 6 >out/a; touch -d tomorrow out/a; bob get -ru --json /t out | tr -d ' \\n'", `{"dry_run":false,"complete":true,"changes":[]}`)

	for _, wrong := range []string{"put --delete src /t", "put -r --dry-run - /t/a </dev/null", "get --dry-run /t/a out/a", "get -rn /t -", "put -r --exclude '[a' src /t", "put -r --delete src ."} {
		s.exits(2, "alice "+wrong)
	}
	for _, wrong := range []string{"put -rn out/a /t/a", "get -rn /t/a out/a", "put -r --delete missing /t", "get -r --delete /missing out"} {
		s.exits(1, "alice "+wrong)
	}
	s.prints("alice cat /t/a; cat out/a", "4\n6\n")
}

func TestEveryListHasAFormInJSON(t *testing.T) {
	s := newShell(t)
	s.ok(`forkguard dev up c --nodes 1; alice mkdir /empty; alice snapshot add s; alice group add none; alice cache create /cache --writers bob
		alice mkdir /d; echo text | alice put - /d/$(printf 'a"\377')`)
	s.background("exec forkguard --home c/users/bob watch --json /w >watched 2>watch.log")
	s.ok("until grep -qs watching watch.log; do sleep 0.05; done; alice mkdir /w; until test -s watched; do sleep 0.05; done")
	for command, want := range map[string]string{
		"alice ls --json /d":                 `"name_base64":"YSL/","size":5,`,
		"alice ls --json /empty":             `[]`,
		"alice user list --json":             `"admin":true`,
		"alice group list --json":            `[{"group":"none","members":[]}]`,
		"alice rule list --json":             `"readers":["everyone"],"scratch":true,"writers":["bob"]`,
		"alice node list --json":             `"state":"active"`,
		"alice listener list --json":         `[]`,
		"alice root list --json":             `"threshold":1`,
		"alice snapshot list --json":         `"name":"s"`,
		"alice diff --json --from s /d":      `{"change":"added","path":"/d","type":"directory"}`,
		"alice check --json /d":              `"bad":[]`,
		"alice cache status --json /cache":   `"entries":0`,
		"alice settings --json":              `"seal":"auto"`,
		"forkguard dev attack --list --json": `"fork"`,
		"cat watched":                        `"path":"/w"`,
	} {
		var value any
		printed := s.ok(command)
		err := json.Unmarshal([]byte(printed), &value)
		if compact, _ := json.Marshal(value); err != nil || !strings.Contains(string(compact), want) {
			t.Errorf("%s printed %s, without %s: %v", command, printed, want, err)
		}
	}
	s.prints("alice cluster lost --json", "")
}
