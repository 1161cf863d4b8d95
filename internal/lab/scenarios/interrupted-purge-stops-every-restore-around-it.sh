#!/usr/bin/env bash
# A purge gets SIGINT while its bar is being made. A restore of the directory still brings back the other files. CONTROL=1: the purges finish.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
mkdir $T/d; echo 1 >$T/d/other; for i in $(seq 25); do echo $i >$T/d/leak$i; done
as alice put -r $T/d /d && as alice snapshot add old >/dev/null && as alice rm -r /d || exit 2
"$FG" dev fault $C slow 0 >/dev/null || exit 2
early=0 late=4000 # ms; a search for the moment between the two amendments
for i in $(seq 25); do
  ms=$((CONTROL ? 60000 : (early + late) / 2))
  timeout -s INT ${ms}e-3 "$FG" --home $C/users/alice purge --yes /d/leak$i >$T/said 2>&1
  [ -n "$CONTROL" ] && break
  case $(as bob restore --at old /d/leak$i 2>&1) in
    *begun*) cat $T/said; break ;;
    *purged*) late=$ms early=$((early > 50 ? early - 50 : 0)) ;;
    *) early=$ms late=$((late + 50)) ;;
  esac
  [ $SECONDS -lt 40 ] || break
done
as bob restore --at old /d
as bob cat /d/other >/dev/null || exit 1
