# Sourced, in place of lib.bash, by the scripts that restore a backup in which one block of cold history has rotted.
. "$(dirname "$0")/runbook.bash"
found 0; run 0 --warm-history 1s; ready 0; enrol bob; enrol carol
mkdir $T/many; for i in $(seq 900); do : >$T/many/$(printf %0220d $i); done
echo early | as bob put - /early && as carol put -r $T/many /many || exit 2
is_cold() { for u in ada carol; do as $u ls / >/dev/null; done; has 0 node_pruned_epochs -gt 1; }
await "the history becomes cold" is_cold
"$FG" node backup $T/n0 $T/backup >/dev/null || exit 2
rot_and_restore() {
  local pack=$(ls -S $T/backup/blocks/*.pack1 | head -1)
  [ -n "$CONTROL" ] || printf 'ROT!' | dd of=$pack bs=1 seek=$(($(stat -c %s $pack) / 2)) conv=notrunc status=none
  crash 0; empty 0
  "$FG" node restore $T/n0 $T/backup >/dev/null
  start 0; ready 0
}
