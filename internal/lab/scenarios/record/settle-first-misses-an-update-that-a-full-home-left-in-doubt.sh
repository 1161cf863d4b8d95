#!/bin/bash
# A read under SettleFirst waits until a doubtful update has applied or never will, and shows which.
# A home's disk has no room for a second update while a first is in flight, so the first ends with ErrMayApply. Once there is room,
# a read under SettleFirst says that its file does not exist. The update is applied afterwards, so a caller who repeats it makes it twice.
# CONTROL=1 leaves the disk empty, and the first update ends with ErrMayApply by a timeout.
. "$(dirname "$0")/lib.bash"
build; up
mv $C/users/alice $T/home; mkdir $C/users/alice
mount -t tmpfs -o size=8m,mode=700 none $C/users/alice || exit 2
trap 'umount -l $C/users/alice; cleanup' EXIT
cp -a $T/home/. $C/users/alice
program
