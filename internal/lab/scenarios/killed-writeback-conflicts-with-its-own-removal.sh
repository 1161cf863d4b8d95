#!/usr/bin/env bash
# Alice's --writeback mount removes a lock file, defers a further file, and is killed just as the removal is applied. Bob takes the free name.
# He has overtaken nothing, so her next mount must save the further file. CONTROL=1: Bob creates another name.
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
