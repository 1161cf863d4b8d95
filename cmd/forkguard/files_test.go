package main

import (
	"strings"
	"testing"
)

func TestUsage(t *testing.T) {
	s := newShell(t)
	for _, args := range []string{
		"", "frobnicate", "dev", "dev frobnicate", "put one", "ls --frobnicate", "ls --timeout soon", "ls --timeout 0s",
		"put -r --exclusive a b", "cat --offset -1 /a", "dev up c --nodes 0", "dev fault c melt 0", "dev fault c kill all", "node init n",
	} {
		if out := s.exits(2, "forkguard "+args); out != "" {
			t.Errorf("forkguard %s printed %q as data", args, out)
		}
	}
	s.ok("forkguard --help | grep compare; forkguard put --help | grep Examples; forkguard completion bash >completion; bash -n completion")
	s.exits(1, "forkguard ls /", "--home")
	s.exits(1, "forkguard dev down nowhere", "no cluster")
}

func TestFiles(t *testing.T) {
	s := newShell(t)
	s.ok("forkguard dev up c --nodes 1")
	s.prints("echo hello | alice put - /a/b/c; bob cat /a/b/c", "hello\n")
	s.prints("FORKGUARD_HOME=c/users/bob forkguard cat --offset 1 --length 3 a//b/c", "ell")
	s.prints("bob cat --offset 99 /a/b/c", "")
	s.prints("alice put /dev/null /a/Z; alice put <(echo x) /a/x; alice mkdir /a/d; alice mkdir -p /a/d/e/f; bob ls /a/", "Z\nb\nd\nx\n")
	s.prints("bob stat /a/x | grep -E '^(size|writer)' | tr -s ' '", "size: 2\nwriter: alice\n")
	s.prints("bob mv /a/x /a/d/; bob get /a/d/x .; cat x; bob get /a/d/x /dev/stdout", "x\nx\n")
	s.prints("forkguard __complete --home c/users/bob cat /a/d/ 2>/dev/null | sort", "/a/d/e/\n/a/d/x\n:4\n")
	s.prints(`alice put x $'/odd/two\nlines'; bob ls /odd`, `"two\nlines"`+"\n")

	s.exits(1, "alice put --exclusive x /a/Z", "exists")
	s.ok(`v=$(bob stat /a/Z | awk '/^version/ {print $2}'); echo $v >v; bob put --if-version $v x /a/Z`)
	s.exits(1, `alice put --if-version $(cat v) x /a/Z`, "changed")

	for _, args := range []string{
		"cat /none", "cat /a", "stat /none", "ls /none", "ls ''", "get /a out", "get /none out", "get /a/Z no/where", "put none /n",
		"put c /n", "put x /a", "put x /a/Z/under", "put x /a/../b", "put x /" + strings.Repeat("n", 300),
		"mkdir /a", "mkdir /no/parent", "mv /none /n", "mv /a /a/d/in", "rm /a", "rm /none", "rm -r /none", "rm -r /", "compare x", "compare none",
	} {
		s.exits(1, "alice "+args, "forkguard: ")
	}
	s.prints("test ! -e out; alice rm /a/Z; alice rm -r /a /odd; bob ls /", "")
	s.ok(`alice status --json | grep '"user": "alice"'`)
}

const makeTree = `
mkdir -p src/empty src/deep/er/still src/many src/locked
head -c 9000000 /dev/urandom >src/deep/big; touch src/nothing "src/with space"
for i in $(seq 1500); do echo $i >src/many/$i; done
echo run >src/deep/er/still/tool; chmod 750 src/deep/er/still/tool; touch -d 1999-01-02 src/deep/er/still/tool src/deep
ln -s ../nowhere src/deep/dangling; ln -s deep src/link; echo kept >src/locked/in; chmod 555 src/locked
`

// sameTrees compares symlinks' times to the microsecond, since a fetched one is told from its original by the rest.
const sameTrees = `
describe() { (cd $1; find . -printf '%p %y %m %T@ %l\n' | sed -E '/ l 777 /s/(\.[0-9]{6})[0-9]{4} /\1 /' | sort); }
diff <(describe src) <(describe out); diff -r --no-dereference src out
`

func TestTrees(t *testing.T) {
	s := newShell(t)
	s.ok("forkguard dev up c" + makeTree + "alice put -r src /t/src; bob get -r /t/src out" + sameTrees)

	versions := "bob stat /t/src; bob stat /t/src/deep; bob stat /t/src/link; bob stat /t/src/deep/big; bob stat /t/src/many/7"
	before := s.ok(versions)
	s.prints("alice put -r src /t/src; bob put -r out /t/src;"+versions, before)

	// The first change keeps both the size and the time.
	s.ok(`echo 8 >new; touch -r src/many/7 new; mv new src/many/7
		rm src/link src/nothing; mkdir src/link; echo in >src/link/f; ln -s many src/nothing; chmod 600 src/many/9
		alice put -r src /t/src; bob get -r /t/src out` + sameTrees)
}

func TestGetStaysInside(t *testing.T) {
	s := newShell(t)
	s.ok(`forkguard dev up c --nodes 1
		mkdir -p src/dir out elsewhere; echo new >src/dir/f; echo new >src/f; chmod 4755 src/f; alice put -r src /src
		echo old >elsewhere/f; ln -s ../elsewhere out/dir; ln -s ../elsewhere/f out/f; bob get -r /src out`)
	s.prints("cat elsewhere/f out/f out/dir/f; stat -c %a out/f", "old\nnew\nnew\n755\n")
}

func TestFailedGetLeavesNothing(t *testing.T) {
	s := newShell(t)
	s.ok("forkguard dev up c --nodes 1; head -c 20000000 /dev/urandom | alice put - /big; mkdir out; echo old >out/big")
	s.exits(1, "ulimit -f 5000; bob get /big out/big", "out/big", "too large")
	s.prints("ls -A out; cat out/big", "big\nold\n")
}

func TestOneHome(t *testing.T) {
	s := newShell(t)
	s.ok("forkguard dev up c --nodes 1; head -c 5000000 /dev/urandom >big; alice put big /big")
	s.ok("for i in $(seq 12); do echo $i | alice put - /many/$i & pids+=($!); done; for p in ${pids[@]}; do wait $p; done")
	s.prints("bob ls /many | wc -l", "12\n")
	s.prints("alice note | alice compare -", "consistent\n")

	// Whichever end of a pipe gets the home first, the other gets its turn.
	s.ok("alice cat /big | (sleep 0.5; alice put - /1); bob cat /1 | cmp - big")
	s.ok("(sleep 0.5; alice cat /big) | alice put - /2; bob cat /2 | cmp - big")
	s.ok("(alice cat /big; alice cat /big) | (sleep 0.5; alice put - /3); bob cat /3 | cmp - <(cat big big)")
	s.ok("cmp <(alice cat /big) <(alice cat /1)")
	s.prints("alice cat /big | (head -c 1 >/dev/null; alice cat /many/5; alice cat /none 2>/dev/null || echo $?; cat >/dev/null)", "5\n1\n")

	// Neither a slow pipe nor the wait for the home counts against the timeout.
	s.ok("(sleep 4; echo late) | alice --timeout 3s put - /late & sleep 0.5; echo later | alice --timeout 3s put - /later; wait $!")
}

func TestInterruptedPutSavesNothing(t *testing.T) {
	s := newShell(t)
	s.ok("forkguard dev up c --nodes 1; mkfifo pipe")
	s.exits(1, `forkguard --home c/users/alice put - /half <pipe & exec 3>pipe
		head -c 1000000 /dev/zero >&3; kill $!; wait $!`, "interrupted")
	s.prints("alice ls /", "")
}

func TestStandardInputIsSavedNoMoreOpenlyThanItCame(t *testing.T) {
	s := newShell(t)
	s.ok(`forkguard dev up c --nodes 1; umask 022; echo key >key; chmod 640 key
		alice mkdir /keys; alice rule set /keys --readers alice`)
	const put = `umask 022; echo x | alice put - $d/open; alice put - $d/redirected <key; echo x | alice put - /keys$d/private
		chmod 755 key; alice put key $d/replaced; chmod 640 key; (umask 077; echo x | alice put - $d/masked; echo x | alice put - $d/replaced)
		alice get -r $d out$d; alice get /keys$d/private out$d; cd out$d; stat -c %a open redirected private masked replaced`
	const want = "644\n640\n600\n600\n755\n"
	s.prints("d=/alone; "+put, want)

	s.background("umask 0; exec forkguard --home c/users/alice listen 127.0.0.1:0 2>alice.log")
	s.ok("until test -S c/users/alice/socket; do sleep 0.05; done")
	s.prints("d=/guest; "+put, want)
}

func TestGetFollowsNoSymlinkThatItMayHaveFetched(t *testing.T) {
	s := newShell(t)
	s.ok(`forkguard dev up c --nodes 1; mkdir -p src private; ln -s ../private src/docs; ln -s ../private src/key
		bob put -r src /p; alice get -r /p out; alice get /p/docs out/other; alice get /p/docs out/other
		bob rm /p/docs /p/key; for f in key docs/key docs/sub/key; do echo bob | bob put - /p/$f; done`)
	for _, args := range []string{
		"-r /p/docs out/docs", "-r /p/docs out/docs/", "-r /p/docs out/other", "-r /p/docs/sub out/docs/sub", "-r /p/docs/sub out//docs//sub/",
		"/p/key out/key", "-r /p/key out/key", "/p/docs/key out/docs", "/p/docs/key out/docs/", "/p/docs/key out/docs/key",
	} {
		s.exits(1, "alice get "+args, "is a symlink")
	}
	s.prints("ls -A private", "")

	// The user's own links still lead somewhere.
	s.prints(`mkdir real; ln -s real mine; ln -s real docs; alice get -r /p/docs/sub mine/; alice get -r /p/docs/sub mine/sub
		cd docs; forkguard --home ../c/users/alice get /p/docs/key key; cat key sub/key`, "bob\nbob\n")
}

func TestAGuestsFoldersFollowItsOwnUmask(t *testing.T) {
	s := newShell(t)
	s.ok("forkguard dev up c --nodes 1; echo x | alice put - /f")
	s.background("umask 0; exec forkguard --home c/users/alice listen 127.0.0.1:0 2>alice.log")
	s.ok("until test -S c/users/alice/socket; do sleep 0.05; done")
	s.prints("umask 077; alice get -r / a/b; stat -c %a a a/b", "700\n700\n")
}
