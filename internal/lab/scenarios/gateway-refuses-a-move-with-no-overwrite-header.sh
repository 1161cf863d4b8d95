#!/usr/bin/env bash
# WebDAV takes a MOVE with no Overwrite header for one that may replace, and lets a PUT pass whose If header has the file's ETag.
. "$(dirname "$0")/two.bash"
for name in new old other; do echo $name | as alice put - /d/$name || exit 2; done
mkfifo $T/url; "$FG" --home $C/users/alice gateway --write /d >$T/url & PIDS="$PIDS $!"; disown
read -r url <$T/url || exit 2
ask() { curl -fsS --noproxy '*' "$@"; }
etag=$(ask -I $url/other | grep -ioP '^etag: \K".*"') || exit 2
ask -X MOVE -H "Destination: $url/old" $url/new || wrong="$wrong MOVE"
ask -X PUT -d changed -H "If: ([$etag])" $url/other || wrong="$wrong PUT"
[ -z "$wrong" ] || { echo "refused:$wrong"; exit 1; }
