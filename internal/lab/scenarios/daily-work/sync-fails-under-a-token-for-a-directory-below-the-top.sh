#!/bin/bash
# docs/tokens.md: "Inside the token's directories, a job may do whatever the token's maker may do", and sync is
# not among the exceptions.
# With that page's own token, for /build/out, every sync fails with "stat /build/_: permission denied", in both
# directions. The first one has made its directory on the servers by then.
# Cause: internal/access/synced/private.go:30-40 asks of each directory above PATH whether it is private, and
# takes the token's refusal to say for an error.
# CONTROL=1: the token's directory is /out, which has no parent but the root.
# Open bug: expected to fail.
. "$(dirname "$0")/lib.bash"
team ci
dir=/build/out; [ -z "$CONTROL" ] || dir=/out
must as ada mkdir -p $dir
must as ada rule set $dir --readers everyone --writers ci
token=$(as ci token create --unattended $dir 2>/dev/null) || broken "token create"
job() { FORKGUARD_TOKEN=$token as job "$@"; }
mkdir bin; echo built >bin/tool
must job put -r bin $dir/put
job sync bin $dir/bin 2>sync.log || bug "a job cannot sync inside its token's directory: $(tail -1 sync.log)"
[ "$(as ada cat $dir/bin/tool)" = built ] || bug "sync succeeded, but the file is not saved"
echo "the job has synced"
