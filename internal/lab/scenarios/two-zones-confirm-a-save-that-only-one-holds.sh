#!/bin/bash
# Three nodes in two zones. While the smaller zone is down, no save may be confirmed, since it would be lost with the other.
# Reads go on. Saves do once that zone is back, or once the administrator has dropped the zones, whatever she has tried before.
. "$(dirname "$0")/zones.bash"
two_zones a a b; enrol bob; save first
stop 0 1 2; start 0 1 2; ready 0 1 2; save second

crash 2
! as bob --timeout 3s mkdir /waits || bug "a colleague's save is confirmed while only zone a runs"
await "the nodes say why" status_says "zone b is silent.*node zone ="
ada ls / >/dev/null || bug "reads stop"
start 2
as bob --timeout 120s mkdir /later && has_dirs waits || bug "saves do not go on with zone b"
ready 2; catch_up 2 0 1

crash 2
! as ada --timeout 30s mkdir /precious 2>$T/said || bug "a save is confirmed while only zone a runs"
said "two zones"
! echo small | ada put - /small || bug "a small file is confirmed while only zone a runs"
! ada snapshot add now 2>$T/said || bug "a change of the policy is confirmed while only zone a runs"
said "two zones"
as bob --timeout 120s mkdir /patient & patient=$!
ada node zone =0,1,2 || bug "the zones cannot be dropped"
wait $patient || bug "a save that waited is not confirmed once the zones are dropped"
save third; all_is_there
