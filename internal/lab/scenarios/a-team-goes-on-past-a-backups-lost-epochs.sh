#!/usr/bin/env bash
# A restored backup has lost the epochs that hold everybody's last saves. No device may take the present state on trust or blame
# the servers, until an administrator accepts it. Then colleagues recover and save, and a newcomer joins. CONTROL=1: no rot.
. "$(dirname "$0")/runbook.bash"
found 0; start 0; ready 0; enrol bob; enrol carol
as carol settings vouches no >/dev/null || exit 2
save precious
for u in bob carol ada bob; do echo $u | as $u put - /$u || exit 2; done
"$FG" node backup $T/n0 $T/whole >/dev/null || exit 2
echo late | as bob put - /late || exit 2
crash 0
loses_epochs() {
  rm -rf $T/backup; cp -a $T/whole $T/backup; empty 0
  [ -n "$CONTROL" ] || printf 'ROT!' | dd of=$T/backup/ledger/$1 conv=notrunc status=none
  "$FG" node restore $T/n0 $T/backup >$T/restored 2>&1 && { [ -n "$CONTROL" ] || grep -q 'epochs [0-9]' $T/restored; }
}
for table in $(cd $T/whole/ledger; ls -S *.sst) none; do [ $table != none ] || exit 2; loses_epochs $table && break; done
start 0; ready 0
# fails_with TEXT USER ARGUMENT...: exit code 1 is neither "no answer" nor "tampering".
fails_with() {
  local text=$1 user=$2; shift 2
  as $user --timeout 60s "$@" >$T/out 2>&1
  [ $? = 1 ] && grep -q -e "$text" $T/out || { cat $T/out; bug "$user's $* did not fail with: $text"; }
}
[ -n "$CONTROL" ] || fails_with 'forkguard resume' carol cat /precious
head=$(ada resume) || bug "the administrator gets no head"
if [ -z "$CONTROL" ]; then
  fails_with --accept-unaudited ada resume $head
  fails_with 'not on the servers' ada resume --accept-unaudited ${head%%:*}:$(printf %064d 1)
  fails_with 'no administrator has chosen' carol recover
fi
ada resume --accept-unaudited $head || bug "the administrator cannot resume"
[ -n "$CONTROL" ] || fails_with 'forkguard recover' carol cat /precious
enrol dave; as dave settings vouches no >/dev/null || exit 2
for u in carol bob dave; do
  as $u --timeout 60s recover --save-again || bug "$u cannot recover"
  as $u --timeout 60s cat /precious | cmp - $T/saved/precious || bug "$u cannot read"
  echo again | as $u --timeout 60s put - /$u || bug "$u cannot save"
done
[ "$(ada cat /late /carol /dave | xargs)" = "late again again" ] || bug "a save is missing"
as carol note | as bob compare - || bug "their notes differ"
