package main

import "testing"

func TestLogDiffAndRestore(t *testing.T) {
	s := newShell(t)
	s.ok(`forkguard dev up c --nodes 1; echo one | alice put - /d/f; echo two | bob put - /d/f
		alice snapshot add before; echo three | carol put - /d/f; echo new | bob put - /d/g`)
	s.prints(`bob log /d/f | awk '{print $4, $5, $6}'`, "carol write 6\nbob write 4\nalice write 4\n")
	s.prints(`bob cat --at $(bob log /d/f | awk 'END {print $1}') /d/f; bob cat --at before /d/f; bob ls --at before /d`, "one\ntwo\nf\n")
	s.prints(`bob get -r --at before /d old; cat old/*; bob stat --at before /d/f | grep -c bob`, "two\n1\n")
	s.prints(`carol diff --from before; carol snapshot list | awk '{print $4}'`, "M /d/f\n+ /d/g\nbefore\n")
	s.prints(`carol restore --at before /d; carol diff --from before; alice cat /d/f`, "two\n")
	s.prints(`bob restore --version $(bob log /d/g | awk 'END {print $NF}') /d/g; alice cat /d/g; bob log -n 2 /d/g | awk '{print $4, $5}'`,
		"new\nbob write\ncarol remove\n")
	s.exits(1, "bob log /never", "no such file")
	s.exits(1, "bob cat --at nothing /d/f", "no snapshot")
	s.exits(2, "bob restore /d/f")
}
