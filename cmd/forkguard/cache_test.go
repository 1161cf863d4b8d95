package main

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"forkguard.dev/forkguard/internal/lab/skip"
)

// newCacheShell has a cluster with /cache, which Bob may write and Carol may read.
func newCacheShell(t *testing.T, flags string, tools ...string) shell {
	for _, tool := range tools {
		if _, err := exec.LookPath(tool); err != nil || testing.Short() {
			skip.Loudly(t, "the build cache with "+tool, "that takes the tool, and no -short")
		}
	}
	s := newShell(t)
	s.ok("forkguard dev up c " + flags + "; alice cache create /cache --writers bob")
	return s
}

// goModule has twelve packages that import nothing, so that they compile at once.
const goModule = `mkdir m; printf 'module m\ngo 1.24\n' >m/go.mod
for i in $(seq 12); do mkdir m/p$i; echo "package p; const N = $i" >m/p$i/p.go; done
`

// goBuild defines build USER [PACKAGE [TIMEOUT]], which prints how many packages were compiled.
const goBuild = `build() {
	local log=$(mktemp -p .) code=0
	GOCACHE=$PWD/unused GOFLAGS= GOCACHEPROG="forkguard --home $PWD/c/users/$1 --timeout ${3:-1m} cache go /cache" \
		go build -C m -x "${2:-./...}" 2>$log || code=$?
	grep -E '^(forkguard|go):' $log >&2 || true
	grep -c '/compile ' $log || true
	return $code
}
`

func TestGoCache(t *testing.T) {
	skip.Slow(t)
	s := newCacheShell(t, "--hostile --users alice,bob,carol,dave")
	s.prints(goModule+goBuild+"build bob 2>&1", "12\n")
	s.prints(goBuild+"build carol 2>&1", "0\n")

	// A reader compiles what is new, keeps it for herself, and says nothing.
	entries := s.ok("bob cache status /cache")
	s.prints(goBuild+"echo 'const M = 1' >>m/p1/p.go; build carol 2>&1; build carol 2>&1", "1\n0\n")
	s.prints("bob cache status /cache", entries)

	s.ok("forkguard dev attack c corrupt")
	if got := s.exits(1, goBuild+"build dave ./... 3s", "TAMPERING", "go: "); got != "12\n" {
		t.Errorf("under attack, %q packages were compiled", got)
	}
}

func TestNoRuleStaysInsideANewCache(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	s.ok(`forkguard dev up c --nodes 1; carol mkdir /cache; carol mkdir /cache/cache-entries
		alice rule set /cache/cache-entries --writers everyone`)
	s.exits(1, "alice cache create /cache --writers bob", "has a rule of its own")
	s.ok("alice rule remove /cache/cache-entries; alice cache create /cache --writers bob")
	s.exits(1, "echo poison | carol put - /cache/cache-entries/go-0", "permission denied")
}

func TestACacheKeepsItsDirectorysReadersAndProtection(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	s.ok(`forkguard dev up c --nodes 1; alice mkdir /cache; alice rule set /cache --readers bob,carol --protected
		alice cache create /cache --writers bob`)
	s.prints("alice rule list | tail -1 | tr -s ' '", "/cache bob bob,carol yes yes\n")
	s.prints(goModule+goBuild+"build bob ./p1 2>&1; build carol ./p1 2>&1", "1\n0\n")
}

func TestSlipsMakeNoOpenCacheUnnoticed(t *testing.T) {
	skip.Slow(t)
	s := newCacheShell(t, "--nodes 1")
	s.exits(2, "alice cache create / --writers bob", "below the root")
	s.exits(2, "alice cache create /other --writers ''", "must name somebody")
	s.exits(1, "alice cache create /other --writers bbo", "no user")
	s.exits(0, goModule+strings.Replace(goBuild, "/cache", "/other", 1)+"build carol ./p1", "/other: 'forkguard cache create' did not make it")
}

func TestTheTenCommands(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	page, err := os.ReadFile("../../docs/caches.md")
	if err != nil {
		t.Fatal(err)
	}
	_, block, _ := strings.Cut(string(page), "```sh\n")
	block, _, _ = strings.Cut(block, "\n```")
	commands := strings.Split(block, "\n")
	if len(commands) != 10 {
		t.Fatalf("the page has %d commands", len(commands))
	}
	script := "export GOCACHE=$PWD/unused GOFLAGS=\n"
	for i, command := range commands {
		script += fmt.Sprintf("{ %s; } >said%d 2>&1 || { cat said%[2]d; exit 1; }\n", command, i+1)
	}
	s.ok(script)
	s.holds(s.ok("cat said5"), "(?m)^container/list$", "(?m)^unicode$")
	s.prints("cat said7; tail -1 said8", "refused\n")
	s.holds(s.ok("cat said6"), "^[1-9][0-9]* entries")
}

// A CI machine that keeps its home has only local hits.
func TestGoUploadsAgainWhatWasEvicted(t *testing.T) {
	skip.Slow(t)
	s := newCacheShell(t, "--nodes 1")
	s.prints(goModule+goBuild+`build bob; bob rm -r /cache/cache-entries
touch -d '2 hours ago' c/users/bob/go-cache/*/*; build bob; build carol`, "12\n0\n0\n")
}

func TestGoDoesNotPutBackWhatItOnlyFetched(t *testing.T) {
	skip.Slow(t)
	s := newCacheShell(t, "--nodes 1")
	s.prints(goModule+goBuild+`alice rule set /cache --writers alice,bob; build alice; build bob; bob rm -r /cache/cache-entries
touch -d '2 hours ago' c/users/bob/go-cache/*/*; build bob; build carol; build bob`, "12\n0\n0\n12\n12\n")
}

func TestGoUsesNoLocalEntryOnceItsDeviceIsRevoked(t *testing.T) {
	skip.Slow(t)
	s := newCacheShell(t, "--nodes 1")
	s.prints(goModule+goBuild+"build bob; build carol; alice revoke carol >&2", "12\n0\n")
	if got := s.exits(1, goBuild+"build carol", "revoked"); got != "12\n" {
		t.Errorf("%q packages were compiled", got)
	}
}

func TestGoGoesOnWithoutServers(t *testing.T) {
	skip.Slow(t)
	s := newCacheShell(t, "--nodes 1")
	s.ok(goModule + "forkguard dev fault c pause 0")
	s.prints(goBuild+"build bob ./... 1s 2>said; grep -c 'going on with misses' said", "12\n1\n")
	s.ok("forkguard dev fault c heal; bob ls /cache")
}

// Each command's cache is run by whichever holds the home, and that one often ends first.
func TestGoCommandsShareAHome(t *testing.T) {
	skip.Slow(t)
	s := newCacheShell(t, "--nodes 1")
	const together = `for i in $(seq 12); do build %s ./p$i >out$i 2>&1 & jobs+=($!); done
for job in ${jobs[@]}; do wait $job; done; cat out* | sort | uniq -c | tr -s ' '`
	s.prints(goModule+goBuild+fmt.Sprintf(together, "bob"), " 12 1\n")
	s.prints(goBuild+fmt.Sprintf(together, "carol"), " 12 0\n")
}

func TestGoOutlivesTheHomesHolder(t *testing.T) {
	skip.Slow(t)
	s := newCacheShell(t, "--nodes 1")
	s.ok(goModule + goBuild + "build bob")
	// A holder that is stopped costs misses. One that is killed costs nothing.
	s.prints(goBuild+`forkguard --home c/users/carol cache serve /cache >url & holder=$!
until test -s url; do sleep 0.05; done
build carol ./p1
kill -STOP $holder; build carol ./p2 1s 2>said; grep -c 'does not answer' said; kill -CONT $holder
ask() { echo '{"ID":'$1',"Command":"get","ActionID":"'$(bob ls /cache/cache-entries | sed -n "$1s/^go-//p" | tr a-f A-F | basenc -d --base16 | base64)'"}'; }
rm -r c/users/carol/go-cache
{ ask 1; until grep -q '"ID":1' answers; do sleep 0.05; done; kill -KILL $holder; ask 2; echo '{"ID":3,"Command":"close"}'; } |
	carol cache go /cache --timeout 1m >answers
grep -c DiskPath answers`, "0\n1\n1\n2\n")
}

// A go command that never rests would otherwise keep a server from starting.
func TestGoGivesTheHomeToACommandThatStays(t *testing.T) {
	skip.Slow(t)
	s := newCacheShell(t, "--nodes 1")
	get := `{"ID":1,"Command":"get","ActionID":"` + strings.Repeat("A", 43) + `="}`
	s.ok(`touch answers
{ until test -s url; do echo '` + get + `'; sleep 0.05; done; echo '` + get + `'; } | bob cache go /cache --timeout 1m >answers & build=$!
until grep -q Miss answers; do sleep 0.05; done
forkguard --home c/users/bob cache serve /cache >url & server=$!
wait $build; kill $server; wait $server`)
}

func TestGoCacheRefusesMalformedRequests(t *testing.T) {
	skip.Slow(t)
	s := newCacheShell(t, "--nodes 1")
	put := `{"ID":1,"Command":"put","BodySize":6,"ActionID":"` + strings.Repeat("A", 43) + `="}`
	s.exits(1, "echo nonsense | bob cache go /cache", "malformed request")
	s.exits(1, `echo '{"ID":1,"Command":"get","ActionID":"AAAA"}' | bob cache go /cache`, "malformed request")
	s.exits(1, `printf '`+put+`\n"AAAA' | bob cache go /cache`, "does not have 6 bytes")
	s.exits(1, `printf '`+strings.Replace(put, "}", `,"OutputID":"AAAA"}`, 1)+`\n"AAAAAAAA"' | bob cache go /cache`, "SHA-256")
	s.prints("bob ls /cache/cache-entries; find c/users/bob/go-cache -type f -size +0", "")
	s.exits(1, "bob put - /cache/cache-entries/a </dev/null; alice cache create /cache --writers alice", "is not empty")
}

func TestGoCommandsShareAJob(t *testing.T) {
	skip.Slow(t)
	s := newCacheShell(t, "--nodes 1")
	const together = `export FORKGUARD_TOKEN=$(bob token create %s /cache)
for i in $(seq 12); do build empty ./p$i >out$i 2>&1 & jobs+=($!); done
for job in ${jobs[@]}; do wait $job; done; cat out* | sort | uniq -c | tr -s ' '`
	s.prints(goModule+goBuild+fmt.Sprintf(together, ""), " 12 1\n")
	s.prints(goBuild+"echo 'const M = 1' >>m/p1/p.go\n"+fmt.Sprintf(together, "--read-only"), " 11 0\n 1 1\n")
}
