#!/usr/bin/env bash
# Alice covers a shared file that is open, and then gives its directory to a container. Bob edits the file, replaces
# it and renames the directory, and the host looks each time. The container's next write must stay private.
[ -n "$FG_NS" ] || FG_NS=1 exec unshare -m bash "$0" "$@"
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
mount_as alice; mount_as bob
cd $T && mkdir bob/app volume && mkfifo ready go && echo shared >bob/app/.env && echo mine >private || exit 2
exec 3<alice/app/.env 4<>ready 5<>go
mount --bind private alice/app/.env || exit 2
unshare -m bash -ec 'mount --rbind alice/app volume; echo >&4; read -t 60 <&5; echo secret >volume/.env' &
read -t 60 <&4 || exit 2
for change in 'echo edited >app/.env' 'echo new >g; mv g app/.env' 'mv app moved'; do
  (cd bob && sh -ec "$change") || exit 2
  cat alice/app/.env
done
echo >&5; wait $!
echo "Bob reads $(cat bob/moved/.env), and the private file holds $(cat private)"
[ "$(cat bob/moved/.env private | xargs)" = "new secret" ]
