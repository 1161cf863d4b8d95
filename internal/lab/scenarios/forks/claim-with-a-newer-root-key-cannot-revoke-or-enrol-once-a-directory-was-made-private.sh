#!/usr/bin/env bash
# A directory with files is made private. Later both root keys are replaced, as docs/root-keys.md advises, and later still
# the only administrator's laptop is stolen. The steps of "When no administrator is left" then fail on the new device: "root claim --alone" takes
# office and exits with 3, and "revoke", "approve" and "rekey" all fail with "this device lacks key 0 ... or the servers withhold it". So the stolen
# laptop stays enrolled and reads what is saved from then on, and the new administrator can read no snapshot from before the private directory.
# CONTROL=1: no directory is made private.
. "$(dirname "$0")/lib.bash"
up
as alice mkdir /keys && echo old | as bob put - /keys/old || exit 2
echo v1 | as bob put - /release && as alice snapshot add r1 >/dev/null && echo v2 | as bob put - /release || exit 2
[ -n "$CONTROL" ] || as alice rule set /keys --readers alice,bob 2>/dev/null || exit 2
as alice root replace root $T/new-root --root-key $C/recovery-key >/dev/null 2>&1 || exit 2
as alice root replace recovery $T/new-recovery --root-key $T/new-root >/dev/null 2>&1 || exit 2
rm $C/root-key $C/recovery-key
as new join --user alice --device new "$(as bob invite 2>/dev/null)" >/dev/null 2>&1 || exit 2
wrong=
as new root claim --alone --root-key $T/new-recovery || as new root claim --alone --root-key $T/new-root || wrong="root claim fails; "
as new revoke alice/dev --appointees keep || wrong="${wrong}the stolen laptop cannot be revoked; "
echo SECRET | as bob put - /later || exit 2
[ "$(as alice --timeout 5s cat /later)" != SECRET ] || wrong="${wrong}it reads what is saved afterwards; "
as eve join --user eve "$(as new invite 2>/dev/null)" >$T/request 2>$T/joined || exit 2
as new approve --fingerprint $(grep -Eo '([0-9a-f]{4}-){7}[0-9a-f]{4}' $T/joined) $T/request || wrong="${wrong}nobody can be enrolled; "
[ "$(as new cat --at r1 /release)" = v1 ] || wrong="${wrong}the administrator cannot read a snapshot; "
[ -n "$wrong" ] || exit 0
shows "${wrong%; }"
