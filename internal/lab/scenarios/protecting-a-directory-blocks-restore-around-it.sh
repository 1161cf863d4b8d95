#!/usr/bin/env bash
# A subdirectory is emptied and protected after a snapshot. "diff" and "restore" of a tree around it leave out only that directory. B45 and A31.
# CONTROL=1 gives the subdirectory a rule with no protection.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C >/dev/null 2>&1 || exit 2
echo key | as alice put - /proj/keys/release && echo code | as alice put - /proj/app/main.go && as alice snapshot add v1 >/dev/null || exit 2
as alice rm /proj/keys/release && as alice rule set /proj/keys --writers alice $([ -n "${CONTROL:-}" ] || echo --protected) || exit 2
as bob rm /proj/app/main.go || exit 2
as alice diff --from v1 | tee $T/diff
as alice restore --at v1 /proj
grep -q main.go $T/diff && [ "$(as bob cat /proj/app/main.go)" = code ] && exit 0
echo "diff and restore miss an ordinary file, because another directory has become protected since the snapshot"; exit 1
