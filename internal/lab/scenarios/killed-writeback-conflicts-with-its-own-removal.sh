#!/usr/bin/env bash
# A149. Alice's --writeback mount removes a lock file, defers a further file, and is killed just as the removal is applied. Bob takes the free name.
# He has overtaken nothing, but the next mount takes her applied removal for a conflict, and does not save the further file (a copy is in unsaved/).
# A chmod by Bob of a directory that she has just made does the same.
# Cause: wasApplied in internal/access/mount/replay.go judges a removal by whether the name is free now. CONTROL=1: Bob creates another name.
# Open bug: expected to fail.
. "$(dirname "$0")/two.bash"
mount_as alice --writeback; ALICE=${PIDS##* }; mount_as bob
py $ALICE $(cat $C/nodes/*/pid) <<'PY' || exit 2
os.mkdir(A + "/d"); save(A + "/d/lock", b"alice")
kill_before_the_reply(lambda: os.unlink(A + "/d/lock"), lambda: save(A + "/d/work", b"work"))
assert not os.path.exists(B + "/d/lock"), "the removal was not applied"
save(B + ("/d/other" if CONTROL else "/d/lock"), b"bob", "xb")
PY
umount -l $T/alice; rmdir $T/alice; mount_as alice --writeback
[ -e $T/bob/d/work ] || { echo "a deferred file that nobody had overtaken was not saved"; exit 1; }
