#!/usr/bin/env bash
# Three exports call somebody a leaver: a user whose name has a capital, one under a heading that says "disabled" in other words,
# and one in the second of two columns of status. Each run must revoke just that person, or fail.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 --users alice,Bob,carol,dave >/dev/null 2>&1 || exit 2
revokes() {
  local plan; plan=$(printf "$2" | as alice user sync - --dry-run "${@:3}" 2>/dev/null) || return 0
  [ "$plan" = "revoke $1" ] || { echo "the plan is \"$plan\", and not to revoke $1"; wrong=1; }
}
revokes Bob 'user,status\nBob,inactive\ncarol,active\n'
revokes dave 'user,AccountDisabled\ncarol,False\ndave,True\n' --status-column AccountDisabled
revokes dave 'user,status,suspended\ncarol,active,false\ndave,active,true\n'
[ -z "$wrong" ]
