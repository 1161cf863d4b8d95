#!/usr/bin/env bash
# A killed --writeback mount's change is overtaken, and no fsync has reported that. With no mount, and on a default one,
# removals and moves must fail until one has.
. "$(dirname "$0")/lib.bash"; . "$(dirname "$0")/killed.bash"
fail() { echo "$*"; exit 1; }
ALICE=${PIDS##* }; umount $A && rmdir $A || exit 2
while kill -0 $ALICE 2>/dev/null; do sleep .05; done
as alice rm /src/work && fail "with no mount, rm succeeded"
as alice mv /src/work /src/done && fail "with no mount, mv succeeded"
mount_as alice
rm $A/src/work && fail "on a default mount, rm succeeded"
sync $A && fail "on a default mount, sync reported no loss"
sync $A && as alice rm /src/work || fail "the loss was reported, and still holds removals back"
