#!/usr/bin/env bash
# One administrator takes carol out of a directory's readers while another changes only its writers.
# Both succeed, so carol must not read what is saved next.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C >/dev/null 2>&1 || exit 2
admin() { local user=$1; shift; as $user --timeout 120s "$@"; }
admin alice user admin bob yes && admin alice mkdir /keys && admin bob ls / >/dev/null || exit 2
for i in 1 2 3 4 5 6; do
  admin alice rule set /keys --readers alice,bob,carol --writers alice || exit 2
  admin alice rule set /keys --readers alice,bob & removal=$!
  admin bob rule set /keys --writers alice,bob && wait $removal || exit 2
  echo secret | admin alice put - /keys/$i || exit 2
  if as carol cat /keys/$i 2>/dev/null; then echo "BUG: carol read a file that was saved after her removal"; exit 1; fi
done
