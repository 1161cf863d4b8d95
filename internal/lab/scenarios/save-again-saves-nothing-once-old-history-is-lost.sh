#!/usr/bin/env bash
# B59, B64. A backup with a rotten block of cold history is restored. "recover --save-again" must still save a new small file.
# CONTROL=1: no rot.
. "$(dirname "$0")/rotten-history.bash"
echo "a day's work" | as bob put - /report || exit 2
ada ls / >/dev/null || exit 2
rot_and_restore
ada resume --accept-unaudited "$(ada resume 2>/dev/null)" >/dev/null 2>&1 && ada check >/dev/null || exit 2
as bob recover --save-again || as bob recover --save-again
[ "$(ada cat /report)" = "a day's work" ] || { echo "a small new file cannot be saved again"; exit 1; }
