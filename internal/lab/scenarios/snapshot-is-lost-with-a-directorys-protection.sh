#!/usr/bin/env bash
# What was saved in a protected directory stays readable once its protection is removed. B41, B42, B43 and B45.
# CONTROL=1 leaves the protection on.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C >/dev/null 2>&1 || exit 2
as alice mkdir -p /proj/keys && as alice rule set /proj/keys --writers alice --protected || exit 2
echo first | as alice put - /proj/keys/release && as alice snapshot add v1 >/dev/null && as alice rm /proj/keys/release || exit 2
[ "$(as bob cat --at v1 /proj/keys/release)" = first ] || exit 2
[ -n "${CONTROL:-}" ] || as alice rule remove /proj/keys || exit 0 # a refusal would keep the snapshot
[ "$(as alice cat --at v1 /proj/keys/release)" = first ] && exit 0
as alice restore --at v1 /proj
as alice log /proj/keys/release
as alice purge /proj/keys/release
as alice rule set /proj/keys --writers alice --protected
as alice cat --at v1 /proj/keys/release
echo "a snapshot's file can never be read again, because its directory's protection was removed"; exit 1
