#!/bin/bash
# A snapshot of a directory with its own readers must stay readable to the administrator after that directory has been
# deleted, which takes removing its rule, and she has moved to a new laptop.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
for d in keys other; do
  as alice mkdir /$d && as alice rule set /$d --readers alice && echo "$d 1.0" | as alice put - /$d/release.key || exit 2
done
as alice snapshot add release-1.0 >/dev/null || exit 2
as alice rm /keys/release.key && as alice rule remove /keys && as alice rm /keys || exit 2
[ "$(as alice cat --at release-1.0 /keys/release.key)" = "keys 1.0" ] || exit 2

as new join --user alice --device new "$(as alice invite)" >$T/join 2>&1 || exit 2
request=$(grep -o 'forkguard-request-1:.*' $T/join); fingerprint=$(grep -oE '[0-9a-f]{4}(-[0-9a-f]{4}){7}' $T/join | head -1)
old=$(as alice status --json | sed -n 's/.*"device": "\(.*\)".*/\1/p'); old=${old#alice/}
as alice approve --add-device --fingerprint $fingerprint $request >/dev/null && as new revoke --appointees keep alice/$old || exit 2

[ "$(as new cat --at release-1.0 /other/release.key)" = "other 1.0" ] || exit 2 # the control: its rule still stands
got=$(as new cat --at release-1.0 /keys/release.key 2>&1); rc=$?
echo "the only administrator's only device reads the snapshot's file: exit $rc, '$got'"
[ $rc = 0 ] && [ "$got" = "keys 1.0" ]
