#!/usr/bin/env bash
# A backup has one rotten block of cold history. An administrator with "settings vouches no" must still be able to resume with
# --accept-unaudited, and such a colleague to recover. CONTROL=1: nothing rots.
. "$(dirname "$0")/rotten-history.bash"
ada settings vouches no >/dev/null && as carol settings vouches no >/dev/null || exit 2
save late; as carol ls / >/dev/null || exit 2
rot_and_restore
head=$(as ada --timeout 20s resume) && ada resume --accept-unaudited $head || { echo "the administrator cannot resume"; exit 1; }
as carol --timeout 20s recover || { echo "Carol cannot recover"; exit 1; }
