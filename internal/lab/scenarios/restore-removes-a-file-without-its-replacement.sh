#!/usr/bin/env bash
# A restore of two files, one hard-linked and one in a protected directory, is refused by a quota. It has removed neither. B68 and B45.
# CONTROL=1 gives the second directory a rule with no protection.
. "$(dirname "$0")/lib.bash"
go build -o $T/helper "$(dirname "$0")/programs/link/main.go" && "$FG" dev up $C >/dev/null 2>&1 && as alice mkdir -p /proj/keys || exit 2
as alice rule set /proj/keys --writers alice $([ -n "${CONTROL:-}" ] || echo --protected) || exit 2
head -c 50000 /dev/urandom | as alice put - /proj/data && echo 1 | as alice put - /proj/keys/k && as alice snapshot add v1 >/dev/null || exit 2
echo present | as alice put - /proj/data && echo 2 | as alice put - /proj/keys/k && $T/helper $C/users/alice /proj/data /other || exit 2
as alice quota set --bytes 10KB /proj >/dev/null 2>&1 || exit 2
as alice restore --at v1 /proj && exit 2
[ "$(as bob cat /proj/data)" = present ] && exit 0
echo "a restore that a quota refused has removed /proj/data, and put nothing in its place"; exit 1
