#!/usr/bin/env bash
# /team is emptied and given its own readers, and later a new /team/keys is protected. What a snapshot has in /team/docs stays readable. B41 and B42.
# CONTROL=1 gives /team/keys a rule with no protection.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C >/dev/null 2>&1 || exit 2
echo plan | as alice put - /team/docs/plan && as alice snapshot add v1 >/dev/null && as alice rm -r /team/docs || exit 2
as alice rule set /team --readers alice,bob && as alice mkdir /team/keys && [ "$(as bob cat --at v1 /team/docs/plan)" = plan ] || exit 2
as alice rule set /team/keys --writers alice $([ -n "${CONTROL:-}" ] || echo --protected) || exit 2
[ "$(as alice cat --at v1 /team/docs/plan)" = plan ] && exit 0
echo "a snapshot's /team/docs/plan cannot be read, because /team/keys has become protected"; exit 1
