#!/usr/bin/env bash
# /keys has files, and mounts have some of them open, one under a lock. The command that makes it private is killed
# several times, and repeated. Nobody's writes may fail or be lost, and a newcomer must get none of its past.
. "$(dirname "$0")/lib.bash"
bug() { echo "$*"; exit 1; }
"$FG" dev up $C --nodes 1 --users alice,bob,carol,dave >/dev/null 2>&1 || exit 2
mkdir -p $T/files/{keys,public}/many && (cd $T/files && for i in $(seq 1500); do echo $i >keys/many/$i; echo $i >public/many/$i; done)
echo SECRET >$T/files/keys/release.key
as alice put -r $T/files / >/dev/null && as alice snapshot add old >/dev/null || exit 2
epoch=$(as alice log /keys/release.key | awk '{print $1; exit}')
mount_as bob; mount_as carol --writeback; mount_as dave
mkdir $T/carol/keys/hers && echo 0 >$T/carol/keys/hers/log && sync $T/carol/keys/hers/log && echo 0 >$T/bob/keys/log || exit 2
exec 7>>$T/bob/keys/log 8>>$T/carol/keys/hers/log 9>$T/dave/public/open
flock 7 && echo 1 >&7 && echo 1 >&8 && echo 1 >&9 && cat $T/dave/keys/release.key >/dev/null || exit 2
inode=$(stat -c %i $T/bob/keys/log)

for patience in 0.1 0.3 1 2.2 2.4; do
  timeout -s KILL $patience "$FG" --home $C/users/alice rule set /keys --readers alice,bob,carol 7>&- 8>&- 9>&- 2>>$T/said
done
as alice rule set /keys --readers alice,bob,carol 7>&- 8>&- 9>&- 2>>$T/said || bug "the repeated command fails: $(cat $T/said)"

[ "$(stat -c %i $T/bob/keys/log)" = $inode ] || bug "an open file has another inode"
flock -n $T/carol/keys/log true 7>&- && bug "the lock is gone"
echo 2 >&7 && echo 2 >&8 && echo 2 >&9 && sync /dev/fd/7 /dev/fd/8 /dev/fd/9 || bug "a write through an open file fails"
exec 7>&- 8>&- 9>&-
for log in /keys/log /keys/hers/log; do [ "$(as alice cat $log | xargs)" = "0 1 2" ] || bug "$log has $(as alice cat $log | xargs)"; done
[ "$(as alice cat /public/open | xargs)" = "1 2" ] || bug "a public file has lost a write"
diff -r $T/files/keys/many $T/bob/keys/many || bug "a reader's mount shows other files"
cat $T/dave/keys/release.key 2>/dev/null && bug "a mount still shows the directory to one who is no reader"

as alice invite >$T/invitation && as eve join --user eve $T/invitation >$T/request 2>$T/joined || exit 2
as alice approve --fingerprint $(grep -Eo '([0-9a-f]{4}-){7}[0-9a-f]{4}' $T/joined) $T/request >/dev/null || bug "nobody can be enrolled"
as eve get -r /public/many $T/hers >/dev/null && diff -r $T/files/public/many $T/hers || bug "the newcomer cannot read what is public"
for past in $epoch old; do
  as eve cat --at $past /keys/release.key && bug "the newcomer reads the file at $past"
  as eve ls --at $past /keys && bug "the newcomer lists the directory at $past"
  [ "$(as bob cat --at $past /keys/release.key)" = SECRET ] || bug "a reader has lost the file at $past"
done
as eve audit && as bob audit || bug "the audit fails"
