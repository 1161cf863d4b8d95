#!/usr/bin/env bash
# A restored folder catches up once it holds every file that its record names.
# A backup copies Bob's files, and reaches the record while a sync is saving his next edit. The folder is lost, and restored
# whole from that backup, with no sync running. The next sync saves the old bytes over the edit, for everybody.
# CONTROL=1: the backup reads the record before the sync. VARIANT=new: he makes a new file, which is then deleted.
. "$(dirname "$0")/lib.bash"; up
F=$T/folder; R=.forkguard-sync/record
mkdir $F && echo old >$F/plan && as bob sync $F /team && sleep 1 && as bob sync $F /team && cp -a $F $T/backup || exit 2
name=plan; [ "${VARIANT:-}" != new ] || name=thesis
echo edited >$F/$name
exec 8<$F/$R # The backup has opened the record, and reads it a moment later.
as bob sync -v $F /team 8<&- || exit 2
[ -n "$CONTROL" ] || cat <&8 >$T/backup/$R || exit 2
exec 8<&-
rm -r $F && cp -a $T/backup $F || exit 2
echo "after the restore:"; as bob sync -v $F /team; code=$?
got=$(as alice cat /team/$name 2>/dev/null || echo nothing)
[ "$got" = edited ] || wrong "the sync exited with $code, and in /team/$name Alice now reads: $got"
