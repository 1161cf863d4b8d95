package main

import "testing"

func TestDatesAndTheLogOfATree(t *testing.T) {
	s := newShell(t)
	const zone = "export TZ=Asia/Kolkata; "
	s.ok(zone + `forkguard dev up c --nodes 1; echo one | alice put - /docs/plan; alice snapshot add first
		alice rule set /docs --writers everyone; date '+%F %T' >then; date -u +%FT%TZ >utc; sleep 1.1; date '+%F %T' >later
		echo two | bob put - /docs/plan; echo x | carol put - /docs/sub/brief; carol rm -r /docs/sub; echo x | bob put - /other`)
	s.prints(zone+`bob cat --at "$(<then)" /docs/plan; bob cat --at "$(<utc)" /docs/plan; bob diff --from "$(<then)" /docs`, "one\none\nM /docs/plan\n")
	s.prints(`bob cat --at "$(bob log -n 1 /docs/plan | grep -oP '\d{4}-\S+ \S+')" /docs/plan`, "two\n")
	s.exits(0, `bob cat --at "1s ago" /docs/plan`, "is epoch", "by the writers' clocks")
	s.exits(1, "bob cat --at 2001-01-01 /docs/plan", "no history is kept")
	s.exits(2, "bob cat --at 2999-01-01 /docs/plan", "has not come yet")
	s.exits(2, "bob cat --at 10/01/2027 /docs/plan", "is no moment")
	s.exits(2, "bob cat --at 3m /docs/plan", "months or minutes")

	const later = "carol\tremove\t/docs/sub\ncarol\twrite\t/docs/sub/brief\ncarol\tmkdir\t/docs/sub\nbob\twrite\t/docs/plan\n"
	s.prints(zone+`alice log -r /docs --since "$(<later)" | cut -f3-`, later)
	s.prints(`alice log -r /docs --since first | cut -f3-`, later)
	s.prints(`alice log -r /docs --since 7d | cut -f3-`, later+"alice\twrite\t/docs/plan\nalice\tmkdir\t/docs\n")
	s.prints(`alice log -r / -n 1 | cut -f3-; alice log /docs/plan --since first | wc -l; alice snapshot add last >/dev/null; alice log -r /docs --since last`, "bob\twrite\t/other\n1\n")
	s.exits(1, "alice log -r /docs --since 20270110", "epochs go from")
	s.exits(1, "alice log -r /nothing --since 7d", "no such file")
	s.prints(`export FORKGUARD_TOKEN=$(alice token create --shared-keys /docs); echo three | forkguard put - /docs/plan
		forkguard log -r /docs --since 7d | cut -f3-; sleep 1; forkguard cat --at 1s /docs/plan`, "alice\twrite\t/docs/plan\nthree\n")
	s.prints(zone+`bob restore --at "$(<then)" /docs; bob cat /docs/plan`, "one\n")
}
