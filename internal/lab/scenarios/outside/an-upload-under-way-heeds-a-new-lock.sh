#!/bin/bash
# A lock holds among the clients of one gateway (docs/gateway.md; RFC 4918 7). One client's PUT is under way when another locks the file and saves it.
# The first then replaces the file, with no token, while the lock is still held. Both are told of success, and the holder's work is gone.
. "$(dirname "$0")/lib.bash"
cluster
gateway
save /team/plan.txt old
slow_put /plan.txt stranger
control && finish_put
try_lock /plan.txt || exit 0 # Making the lock wait is sound too.
is_success "$(ask PUT /plan.txt -H "If: ($TOKEN)" -d holder)" || broken "the holder's PUT"
control || finish_put
now=$(as alice cat /team/plan.txt)
[ "$now" = holder ] || fault "a PUT with no token got $STATUS while the file was locked, which now holds '$now' in place of the holder's work"
