package main

import (
	"os/exec"
	"strings"
	"testing"

	"forkguard.dev/forkguard/internal/lab/skip"
)

func TestARetentionInMonthsOrMinutesIsRefusedAndAShorterOneSaysWhatExpires(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	s.ok("forkguard dev up c --nodes 1")
	for _, period := range []string{"6m", "6M", "1.5m"} {
		s.exits(2, "alice retention "+period, "months or minutes")
	}
	s.prints("alice retention | head -1; alice retention 180d 2>&1; alice retention 180d 2>&1; alice retention forever 2>&1", "period:  30d\n")
	s.exits(0, "alice retention 90d", "was forever, and is now 90d", "will expire for good", "forkguard retention forever")
	s.ok(`before=$(date -d '7 days ago' +%F); alice retention 7d 2>said; grep -qE "before ($before|$(date -d '7 days ago' +%F))" said`)
	s.prints("alice retention 6min; alice retention 6m0s; alice retention | head -1", "period:  6m0s\n")
}

func TestWhoeverIsTakenOutOfTheReadersIsNoWriter(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	s.ok(`forkguard dev up c --nodes 1; alice group add staff bob carol; alice group add one bob
		for d in named group all outer wider; do alice mkdir /$d; done
		alice rule set /named --readers alice,bob,carol --protected; alice rule set /named --readers alice,bob --protected
		alice rule set /group --readers @staff --writers @staff,alice; alice rule set /group --readers bob
		alice rule set /all --readers everyone; alice rule set /all --readers @one
		alice rule set /outer --readers @staff --writers alice; alice mkdir /outer/inner
		alice rule set /outer/inner --writers @one,carol; alice rule set /outer --readers @one
		alice rule set /wider --readers bob; alice rule set /wider --readers bob,carol`)
	s.prints("alice rule list | awk 'NR > 2 {print $1, $2}'",
		"/all @one\n/group alice,bob\n/named alice,bob\n/outer alice\n/outer/inner @one\n/wider bob\n")
	s.prints("echo kept | bob put - /named/f; alice cat /named/f", "kept\n")
}

func TestInvitationsRequestsAndNotesAreReadFromMails(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	s.ok(newcomer + `forkguard dev up c --nodes 1; alice invite >invitation
		mail() { echo 'Hello,'; echo; fold -w 60 | sed 's/^/> /; s/$/\r/'; printf '\n-- \nDave\n'; }
		dave join --user dave "$(mail <invitation)" >request 2>said
		mail <invitation >mailed; dave join mailed | cmp - request; dave join - <mailed | cmp - request
		phone join --user eve invitation | sed 's/^/# /' >struck
		(mail <request; cat mailed struck request) | iconv -t UTF-16 >thread
		heard said | iconv -t UTF-16 >prints; bob note | mail | iconv -t UTF-16 >note`)
	s.prints("alice approve --fingerprints prints thread | cut -d/ -f1; alice compare note", "dave\nconsistent\n")
	s.exits(1, "alice approve mailed", "there is no request")
	s.exits(1, "bob join no-such-thing", "is no file, and nothing in it starts with")
}

func TestErrorsHaveNoEscapedLineBreaksOfOurOwn(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	s.exits(2, "forkguard stauts", "did you mean stat or status?")
	s.exits(2, "forkguard rule lst", "did you mean list")
	for _, command := range []string{"dx", "restore --at 1 --version 2 /f", "node backup"} {
		if said := s.exits(2, "forkguard "+command+" 2>&1"); strings.Contains(said, `\n`) {
			t.Error(said)
		}
	}
}

// This holds where there is no pwsh to run the script.
func TestThePowerShellScriptHasNothingThatEvaluates(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	s.ok(`forkguard completion powershell >tab.ps1; grep -q '^Register-ArgumentCompleter -Native -CommandName forkguard' tab.ps1`)
	s.ok(`grep -qF '& $Program __complete @Arguments' tab.ps1; test $(grep -c '&' tab.ps1) = 1`)
	s.exits(1, `grep -iE 'Invoke|\biex\b|ScriptBlock\]|ExpandString|SafeGetValue|Start-Process' tab.ps1`)
	// The script drops the last line, and splits the others at a tab.
	s.prints(`forkguard __complete rm --recur 2>/dev/null | sed '$d' | cut -f1`, "--recursive\n")
}

func TestPowerShellCompletesAndEvaluatesNothing(t *testing.T) {
	skip.Slow(t)
	if _, err := exec.LookPath("pwsh"); err != nil {
		skip.Loudly(t, "completion in PowerShell", "that takes the program pwsh")
	}
	s := newShell(t)
	s.ok(`forkguard dev up c --nodes 1; echo x | bob put - /plain/report; echo x | bob put - '/plain/r$(touch ran)'
		cat >tab.ps1 <<'END'
forkguard completion powershell | Out-String | Invoke-Expression
function tab($line) { (TabExpansion2 $line $line.Length).CompletionMatches.CompletionText -join ' ' }
tab 'forkguard rm --recur'
tab 'forkguard completion '
# Completion gives up on servers that take a second, as they can on a busy machine.
1..20 | ForEach-Object { tab "forkguard --home 'c/users/alice' cat /plain/r" } | Where-Object { $_ } | Select-Object -First 1
foreach ($word in '$(touch ran)', '"$(touch ran)"', '(touch ran)', "'a;touch ran;'") { tab "forkguard put $word /plain/" >$null }
END`)
	s.prints("POWERSHELL_TELEMETRY_OPTOUT=1 POWERSHELL_UPDATECHECK=Off HOME=$PWD pwsh -NoProfile -File tab.ps1; test ! -e ran",
		"--recursive\nbash zsh fish powershell\n/plain/report\n")
}

func TestComparingOnesOwnNoteIsNoAssurance(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	s.ok("forkguard dev up c --nodes 1; alice ls /; bob ls /; alice note >hers; bob note >his")
	s.exits(0, "alice compare hers", "own key")
	s.prints("alice compare his 2>&1", "consistent\n")
}
