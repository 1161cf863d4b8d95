#!/bin/bash
# No command follows a local symlink that this device has fetched. A `sync` that runs in another process, such as a mount's or a gateway's, and that names the
# home by a relative path, records its symlinks in a new folder below that process's working directory. A later `put` follows a colleague's link, and publishes a local secret.
. "$(dirname "$0")/lib.bash"
cluster
echo bobs-own-secret >secret
must as alice mkdir /team
must as carol ln -s "$T/secret" /team/report.txt
mkdir elsewhere folder
cd elsewhere && start bob gateway /team && cd "$T" || broken gateway
home=c/users/bob
control && home=$T/$home
must "$FG" --home $home sync folder /team
[ -L folder/report.txt ] || broken "the symlink was not fetched"
"$FG" --home $home put folder/report.txt /published
as carol cat /published 2>/dev/null | grep -q bobs-own-secret && fault "put followed the colleague's symlink, and she reads bobs-own-secret; the sync has made $(find elsewhere -mindepth 3 -maxdepth 3)"
exit 0
