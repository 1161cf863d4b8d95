#!/usr/bin/env bash
# A112. A file has moved into a directory of its own name, and cannot be fetched. "get -r --delete" must keep the local copy.
# CONTROL=1: the directory has another name.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
mkdir $T/source; head -c 3M /dev/urandom >$T/source/model
as alice put -r $T/source /t && cp -a $T/source $T/local || exit 2
dir=model; [ -z "$CONTROL" ] || dir=models
as alice mv /t/model /t/moving && as alice mkdir /t/$dir && as alice mv /t/moving /t/$dir/weights || exit 2
"$FG" dev down $C >/dev/null 2>&1
find $C/nodes/0/data/blocks -type f -size +1M -delete
"$FG" dev up $C >/dev/null 2>&1 || exit 2
as bob --timeout 10s get -r --delete /t $T/local && exit 2
cmp -s $T/source/model $T/local/model || { echo "the transfer failed, and has deleted the only good copy"; exit 1; }
