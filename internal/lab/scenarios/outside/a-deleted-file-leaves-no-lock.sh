#!/bin/bash
# RFC 4918 9.6 ends a lock with the DELETE of its file, so a client sends no UNLOCK afterwards. Here the lock stays on the empty name, and nobody can make
# that file again until it times out. A lock that asked for no Timeout lasts until the gateway stops.
. "$(dirname "$0")/lib.bash"
cluster
gateway
save /team/plan.txt old
lock /plan.txt
is_success "$(ask DELETE /plan.txt -H "If: ($TOKEN)")" || broken "the holder's DELETE"
control && ask UNLOCK /plan.txt -H "Lock-Token: $TOKEN" >/dev/null
status=$(ask PUT /plan.txt -d new)
is_success "$status" || fault "a PUT of a name whose locked file was deleted got $status"
