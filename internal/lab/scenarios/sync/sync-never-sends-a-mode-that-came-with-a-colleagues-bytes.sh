#!/usr/bin/env bash
# Permissions that were changed on one side are so on the other after a sync.
# Alice and Bob apply the same patch to a file, and Bob also makes it private with chmod 600. No sync ever sends his mode, or says so.
# CONTROL=1: Alice does not apply the patch.
. "$(dirname "$0")/lib.bash"; up
mkdir $T/his && echo old >$T/his/config && as bob sync $T/his /team && as alice sync $T/hers /team || exit 2
[ -n "$CONTROL" ] || { echo patched >$T/hers/config && as alice sync $T/hers /team; } || exit 2
echo patched >$T/his/config && chmod 600 $T/his/config
for _ in 1 2 3; do as bob sync -v $T/his /team && as alice sync -v $T/hers /team || exit 2; done
modes=$(stat -c %a $T/his/config $T/hers/config | xargs)
[ "$modes" = "600 600" ] || wrong "after three syncs each, Bob's and Alice's modes are $modes"
