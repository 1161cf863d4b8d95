#!/bin/bash
# With --write, WebDAV's clients can lock, save and move files (docs/gateway.md). Office on Windows saves by locking a new file and moving that over
# the old one, with the token. RFC 4918 7.5 asks a token only for what is locked. The gateway answers 412, so the save fails.
. "$(dirname "$0")/lib.bash"
cluster
gateway
save /team/plan.xlsx old
save /team/new.tmp new
proof=()
control || { lock /new.tmp; proof=(-H "If: ($TOKEN)"); }
status=$(ask MOVE /new.tmp -H "Destination: $URL/plan.xlsx" -H 'Overwrite: T' "${proof[@]}")
is_success "$status" && [ "$(as alice cat /team/plan.xlsx)" = new ] || fault "the holder's MOVE, with its token, got $status"
