#!/usr/bin/env bash
# A container binds a private file over a shared one, in its own mount namespace. Bob edits the shared file while the
# host has it open, or renames its directory. The container's next write must stay private, as it does with ON_DISK=1.
[ -n "$FG_NS" ] || FG_NS=1 exec unshare -m bash "$0" "$@"
. "$(dirname "$0")/lib.bash"
if [ -n "$ON_DISK" ]; then
  mkdir $T/alice && ln -s alice $T/bob || exit 2
else
  "$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
  mount_as alice; mount_as bob
fi
cd $T && mkdir volume && mkfifo ready go || exit 2
exec 4<>ready 5<>go
leaked=0
for app in edited renamed; do
  mkdir bob/$app && echo shared >bob/$app/.env && echo mine >private || exit 2
  unshare -m bash -ec "mount --bind alice/$app volume; mount --bind private volume/.env; echo >&4; read -t 60 <&5; echo secret >volume/.env" &
  read -t 60 <&4 || exit 2
  grep -q volume/.env /proc/$!/mountinfo || exit 2 # So the mount could know of it.
  exec 3<alice/$app/.env
  if [ $app = edited ]; then echo edited >bob/$app/.env; else mv bob/$app bob/moved; fi || exit 2
  cat alice/$app/.env
  echo >&5; wait $!
  exec 3<&-
  echo "$app: Bob reads $(cat bob/*/.env | xargs), and the private file holds $(cat private)"
  [ "$(cat private)" = secret ] || leaked=1
done
exit $leaked
