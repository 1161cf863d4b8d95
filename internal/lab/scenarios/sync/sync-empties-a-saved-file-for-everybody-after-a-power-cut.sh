#!/usr/bin/env bash
# "No edit is lost" in docs/sync.md, and the brief's promise that a saved update survives.
# Bob writes a new file and edits another, and his sync saves both. Alice gets them. Bob's machine then loses power, before the kernel has
# written their bytes, which takes it up to 30 s. His next sync sends the empty or shortened files that ext4 has left, as edits, with exit code 0 and
# no conflict. They replace the saved work on the servers and in Alice's folder.
# CONTROL=1: the disk is flushed before the power goes.
. "$(dirname "$0")/disk.bash"; up; new_disk 256M
mv $C/users/bob $D/home && ln -s $D/home $C/users/bob && mkdir $D/folder && echo "first draft" >$D/folder/plan || exit 2
as bob sync $D/folder /team && sync -f $D || exit 2
echo "a day's work" >$D/folder/thesis; echo "and more" >>$D/folder/plan
as bob sync -v $D/folder /team && as alice sync $T/hers /team && grep -q work $T/hers/thesis && grep -q more $T/hers/plan || exit 2
[ -z "$CONTROL" ] || sync -f $D
lose_power
echo "after the power cut:"; as bob sync -v $D/folder /team; code=$?
as alice sync -v $T/hers /team || exit 2
grep -q work $T/hers/thesis* && grep -q more $T/hers/plan* ||
  wrong "the sync exited with $code; the saved thesis now has $(as alice cat /team/thesis | wc -c) bytes, as in Alice's folder, and her plan is: $(tr -d '\0' <$T/hers/plan | xargs)"
