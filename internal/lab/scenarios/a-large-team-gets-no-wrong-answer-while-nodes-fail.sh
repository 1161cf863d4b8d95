#!/bin/bash
# The team's recorder, with over 64 devices so that reads go unsigned, and with epochs large enough for lanes (../promises/README.md).
# Runs alone: it loads the whole machine.
. "$(dirname "$0")/lib.bash"
team=$(dirname "$0")/../promises/team
go build -C $team -o $T/team . || exit 2
# A slow machine gets more time, so that it proves as much.
for seconds in 25 60 120; do
  rm -rf $T/run
  FOR=$seconds unshare --net bash -c 'ip link set lo up && exec "$@"' - $team/stage "$FG" $T/team $T/run 3 kill,pause,cut -devices 80 -time ${seconds}s
  status=$?
  [ $status = 3 ] || exit $status
done
exit 2
