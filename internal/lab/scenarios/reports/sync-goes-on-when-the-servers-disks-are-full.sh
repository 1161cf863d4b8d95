#!/usr/bin/env bash
# docs/sync.md: "If an entry cannot be synced, the command names it and goes on", and docs/storage.md: with full disks, reads and
# removals go on. But one new file that the servers have no room for ends every run. Nothing is fetched any more, and the
# deletions by which the user tries to make room are never sent.
# Cause: ErrNoSpace is not among the refusals of one entry (internal/access/transfer/walk.go:73), and sending comes before
# fetching and deleting (internal/access/synced/round.go:92 to 98).
# CONTROL=1: the disk is as full, but the folder has no new file.
# Open bug: expected to fail.
. "$(dirname "$0")/lib.bash"
sole_node; small_disk node/data 200m; start_node || broken "the node does not serve"
mkdir folder && head -c 20M /dev/urandom >folder/obsolete && as ada sync folder /team && echo news | as ada put - /team/news || broken "first sync"
head -c $(($(df --output=avail -B1 node/data | tail -n 1) - 28000000)) /dev/zero >node/data/filler || broken "no filler"
rm folder/obsolete
control || head -c 20M /dev/urandom >folder/video
for _ in 1 2 3; do as ada sync -v folder /team; done
listing=$(as ada ls /team) || broken "the node does not answer"
control || ! grep -q video <<<"$listing" || broken "the disk was not full"
wrong=
[ -f folder/news ] || wrong="fetched nothing"
! grep -q obsolete <<<"$listing" || wrong="${wrong:+$wrong and }sent no deletion"
[ -z "$wrong" ] || bug "with one file that does not fit on the servers, three syncs $wrong"
fine "the other entries were synced"
