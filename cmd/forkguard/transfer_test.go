package main

import (
	"strings"
	"testing"
)

// withKeys has a user's folder "pat" with Alice's home, another device's, a node's folder and two loose keys.
const withKeys = `forkguard dev up c --nodes 1; mkdir -p pat/notes pat/share; echo plan >pat/notes/plan; echo door >pat/notes/key
	mv c/users/alice pat/share/home; ln -s $PWD/pat/share/home c/users/alice
	FORKGUARD_NEW_PASSPHRASE=sesame forkguard --home pat/phone init --user pat --passphrase
	forkguard node init pat/node --addr 127.0.0.1:1 >/dev/null; ln pat/share/home/key pat/notes/copy
	sed s/private/root/ c/users/bob/key >pat/root.key; ln -s share/home/state pat/way
`

func TestPutSavesNoKeyAndNoHome(t *testing.T) {
	s := newShell(t)
	s.ok(withKeys)
	s.exits(1, "alice put -r pat /b", "share/home is a device's home", "phone is a device's home", "node is a node's folder",
		"root.key holds a private key", "copy holds a private key", "left out 5")
	for _, args := range []string{
		"pat/share/home/key /k", "pat/phone/key /k", "pat/node/key /k", "pat/root.key /k", "pat/way/../settings.json /k", "-r pat/way /k",
		"-r pat/phone /k", "-r c/users/alice/ /k", "- /k <pat/node/key", "/dev/stdin /k <pat/phone/key", "<(cat pat/root.key) /k",
	} {
		s.exits(1, "alice put "+args, "never touch")
	}
	s.prints("bob get -r / out; cd out; find . | sort | xargs", ". ./b ./b/notes ./b/notes/key ./b/notes/plan ./b/share ./b/way\n")
	s.prints("mkdir -p pat/share/home/unsaved/1; echo mine >pat/share/home/unsaved/1/f; alice put -r pat/share/home/unsaved/1 /u; bob cat /u/f", "mine\n")
}

func TestGetWritesInNoHomeAndOverNoKey(t *testing.T) {
	s := newShell(t)
	const private = "cat pat/{share/home,phone}/{key,settings.json} pat/node/* pat/root.key pat/notes/copy | cksum; readlink c/users/alice; find pat c/users/ -name new"
	s.ok(withKeys + `for f in share/home/settings.json share/home/state/new phone/key node/node.toml root.key notes/copy/new notes/plan; do
		echo bob | bob put - /p/$f; done; echo bob | bob put - /users/alice/new`)
	before := s.ok(private)
	s.exits(1, "alice get -r /p pat", "left out 5")
	for _, args := range []string{
		"/p/root.key pat", "/p/phone/key pat/phone", "/p/root.key pat/share/home/new", "/p/root.key pat/way/new", "/p/root.key pat/node/key",
		"-r /p/notes pat/share/home/new/deeper", "-r /p/notes pat/none/../phone", "-r /users c/users", "/p/root.key pat/share/home/unsaved/../new",
	} {
		s.exits(1, "alice get "+args, "forkguard: ")
	}
	s.prints(private, before)
	s.prints("cat pat/notes/plan", "bob\n")
}

func TestGetKeepsHoles(t *testing.T) {
	s := newShell(t)
	s.ok(`forkguard dev up c --nodes 1; mkdir src; echo head >src/middle; truncate -s 30000001 src/middle; echo tail >>src/middle
		truncate -s 20M src/all; head -c 5000 /dev/urandom >src/end; truncate -s 9000000 src/end; head -c 5 /dev/zero >src/tiny
		alice put -r src /src; bob get -r /src out; bob get /src/middle one; diff -r src out; cmp one src/middle`)
	s.ok("test $(du -kc out one | tail -1 | cut -f1) -lt 200")
}

func TestASlashAtTheEndNamesADirectory(t *testing.T) {
	s := newShell(t)
	s.ok(`forkguard dev up c --nodes 1; mkdir -p rel/v1/bin; echo hi >rel/v1/bin/f; cd rel
		ln -s v1 latest; ln -s ../rel/latest chain; ln -s loop loop; ln -s /etc absolute; ln -s ../.. above; ln -s ../keys keys; ln -s .. root
		cd ..; bob put -r rel /rel; alice mkdir /keys; alice rule set /keys --readers alice; echo secret | alice put - /keys/k`)
	s.prints("alice get -r /rel/latest/ a; alice get -r /rel/chain/bin/ b; cat a/bin/f b/f; alice get -r /rel/latest l; readlink l", "hi\nhi\nv1\n")
	s.prints("alice ls /rel/latest/; alice ls /rel/latest; alice stat /rel/chain/ | head -1 | tr -s ' '; alice check /rel/latest/ | cut -d: -f2",
		"bin\nlatest\npath: /rel/v1\n 1 file and 3 bytes are good, 0 bad\n")
	for link, why := range map[string]string{
		"loop": "too many", "absolute": "leads out", "above": "leads out", "keys": "readers of its own", "root": "readers of its own", "v1/bin/f": "not a directory",
	} {
		s.exits(1, "alice get -r /rel/"+link+"/ none", why)
	}
	for _, command := range []string{"rm -r %", "mv % /x", "log %", "diff --from 1 %", "restore --at 2 %", "watch %", "put -r rel %"} {
		s.exits(1, "alice "+strings.Replace(command, "%", "/rel/latest/", 1), "not a directory")
	}
	s.prints("test ! -e none; alice ls /rel/latest/", "bin\n")
}

func TestGetFetchesTheOtherFilesWhenABlockIsLost(t *testing.T) {
	s := newShell(t)
	s.ok(`forkguard dev up c --nodes 1; head -c 1M /dev/urandom | alice put - /d/lost; forkguard dev down c
		rm c/nodes/0/data/blocks/*.pack1; forkguard dev up c; mkdir src; for i in $(seq 500); do echo $i >src/$i; done; alice put -r src /d`)
	s.exits(4, "bob get -r /d out", "out/lost", "left out 1", "TAMPERING")
	s.ok("diff -r src out")
}

func TestStatusSaysThatAForkWouldNotHaveBeenSeen(t *testing.T) {
	s := newShell(t)
	const never = "no colleague's note has been found consistent, so a fork would not have been seen"
	s.ok(`forkguard dev up c --nodes 1; alice mkdir /d; alice note | alice compare -; alice status >said; grep "` + never + `" said`)
	s.prints("alice status --json | grep notes_compared", `  "notes_compared": null,`+"\n")
	s.ok(`bob ls /; bob note | alice compare -; alice status >said; grep "consistent with bob on dev" said; grep "^notes compared: *20" said`)
}
