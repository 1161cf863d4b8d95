#!/usr/bin/env bash
# Three nodes' folders and further disks, the homes, the tokens, a write-back log and a synced folder, as 250a4590 left them, open whole and go on.
. "$(dirname "$0")/frozen.bash"
thaw 250a4590
start 0 1 2
ready 0 1 2

cluster_goes_on

# Unpacked, the folder is a copy, which may be old or incomplete. So its deletion counts for nothing, and no edit may be lost.
echo synced >$T/folder/dropped
as carol sync $T/folder /synced || bug "the folder cannot be synced"
ada get -r /synced $T/synced && diff -r -x .forkguard-sync $T/folder $T/synced || bug "the folder and its directory differ"
holds bob /synced/theirs edited
holds bob /synced/dir/same synced
grep -qx edited $T/synced/mine* || bug "an edit that was not synced is lost"
# Only the record says that "theirs" had not been edited here.
[ "$(ls $T/synced | grep -c theirs)" = 1 ] || bug "the folder's record was not read"

# A replaced disk is refilled from the old ones.
stop 0
empty 0
rm -r $T/disks/a/* && "$FG" node init-disk $T/n0 $T/disks/a || bug "a disk cannot be labelled anew"
start 0
ready 0
all_is_there
