package main

import (
	"testing"

	"forkguard.dev/forkguard/internal/lab/skip"
)

func TestQuotas(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	s.ok(`forkguard dev up c --nodes 1
		head -c 600 /dev/urandom >600
		alice snapshot add empty
		bob put 600 /q/old; carol put 600 /q/sub/old; bob put 600 /elsewhere`)
	s.prints("bob du | tr -s ' '", "BYTES FILES OF\n1.2 KiB 3 /q\n1.8 KiB 5 /\n")
	s.prints("bob du --by-user q | tr -s ' '", "BYTES FILES OF\n600 B 1 bob\n600 B 2 carol\n1.2 KiB 3 /q\n")
	s.prints("bob du --json --at empty; bob quota list --json", `{"bytes":0,"files":0,"users":{},"directories":{}}`+"\n[]\n")
	s.exits(1, "bob du /missing", "no such")
	s.exits(1, "bob quota set --bytes 1GB bob", "only an administrator")
	s.exits(1, "alice quota set --bytes 1GB /missing", "no such")
	s.exits(1, "alice quota set --bytes 1GB q", "begins with a slash")
	s.exits(2, "alice quota set --bytes much /q", "no size")
	s.exits(2, "alice quota set /q", "give --bytes")

	s.ok("alice quota set --bytes 2kB /q; alice quota set --files 4 bob /q")
	s.ok("carol put 600 /q/third")
	s.exits(1, "carol put 600 /q/fourth", "quota exceeded")
	s.ok("bob put 600 /more")
	s.exits(1, "bob mkdir /dir", "quota exceeded")
	s.prints("bob quota list | tr -s ' '", "SUBJECT BYTES LIMIT FILES LIMIT\n/q 1.8 KiB 2.0 KiB 4 4\nbob 1.8 KiB - 4 4\n")
	s.prints("carol quota list --json /q/sub", `[{"subject":"/q","limit":{"bytes":2000,"files":4},"used":{"bytes":1800,"files":4}}]`+"\n")

	s.ok("carol rm -r /q/sub; carol put 600 /q/fourth; alice quota remove bob; bob mkdir /dir")
	s.prints("bob ls /q; bob ls --at empty /; bob log /q/fourth | wc -l", "fourth\nold\nthird\n1\n")
	s.ok("carol audit")
}
