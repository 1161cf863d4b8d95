package main

import (
	"encoding/json"
	"strings"
	"testing"

	"forkguard.dev/forkguard/internal/lab/skip"
)

func TestTheFlagsOfASync(t *testing.T) {
	skip.Slow(t)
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
	skip.Slow(t)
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

func TestAListOfExclusionsIsReadAsPeopleSaveIt(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	s.ok(`forkguard dev up c --nodes 1; mkdir src; touch src/.env src/a.o src/keep.o "src/$(printf 'cafe\314\201')"
		echo photo | alice put - /t/uploads/photo; alice put -r --exclude '*' src /t
		printf '.env\n\n# built\n+ keep.o\n*.o\ncaf\303\251\nuploads/' >plain
		sed 's/$/\r/' plain >crlf; tr '\n' '\r' <plain >cr; sed 's/^/  /; s/$/\xc2\xa0\t /' plain >spaces
		{ printf '\357\273\277'; cat crlf; } >bom; cat bom bom | sed 's/\r\xef/\r\n\xef/' >joined; iconv -f UTF-8 -t UTF-16 crlf >utf16
		iconv -f UTF-8 -t LATIN1 plain >latin1; iconv -f UTF-8 -t UTF-16LE plain >unmarked`)
	const plan = "alice put -rn --delete src /t "
	check := func(flags ...string) {
		for _, flag := range flags {
			s.prints(plan+flag, "create     keep.o\n")
		}
	}
	for _, list := range []string{"plain", "crlf", "cr", "spaces", "bom", "joined", "utf16"} {
		check("--exclude-from " + list)
	}
	for flags, reason := range map[string]string{
		"--exclude-from latin1":                       "latin1, line 6: it is not text",
		"--exclude-from unmarked":                     "unmarked, line 1: it is not text",
		`--exclude "$(head -1 crlf)"`:                 "--exclude-from",
		"--exclude --dry-run":                         "like a flag",
		"--exclude src/.env":                          `as "/.env" would`,
		"--exclude '*.o' --exclude-from plain":        "plain, line 4: bad pattern",
		"--exclude a --exclude-from - <<</t/uploads/": "-, line 1: bad pattern",
	} {
		s.exits(2, "alice put -r --delete src /t "+flags+" 2>said")
		if said := s.ok("cat said"); !strings.Contains(said, reason) {
			t.Errorf("%s: it says %s", flags, said)
		}
	}
	s.exits(1, "alice put -r --delete src /t --exclude-from missing")
	s.exits(2, "alice get -r --delete /t src --exclude $PWD/src/.env")
	s.prints("alice ls /t; ls -A src | wc -l", "uploads\n4\n")

	// Another process holds the home, and runs the command.
	s.background("exec forkguard --home c/users/alice listen 127.0.0.1:0 2>alice.log")
	s.ok("until test -s alice.log; do sleep 0.05; done")
	check("--exclude-from utf16", "--exclude-from <(head -4 plain) --exclude-from - < <(tail -3 plain)")
}
