# Sourced in place of nodes.bash, for nodes with an object store. Needs python3.
. "$(dirname "$0")/nodes.bash"
export AWS_ACCESS_KEY_ID=a AWS_SECRET_ACCESS_KEY=b
s3() { local port=$1 key=$2; shift 2; curl -sfm 10 --noproxy '*' "$@" "http://127.0.0.1:$port/bucket/$key"; }
# objects PORT PREFIX
objects() { s3 $1 "?prefix=$2" | grep -oP '(?<=<Key>)[^<]+'; }
store() { python3 "$(dirname "$0")/store.py" $1 2>/dev/null & STORE=$!; PIDS="$PIDS $!"; await "the store answers" s3 $1 "" -o /dev/null; }
# use_store N PORT PREFIX [CACHE-BYTES]
use_store() {
  sed -i '/^\[s3\]/,$d' $T/n$1/node.toml
  printf '[s3]\nendpoint = "http://127.0.0.1:%s"\nregion = "here"\nbucket = "bucket"\nprefix = "%s"\n%s\n' $2 $3 "${4:+cache_bytes = $4}" >>$T/n$1/node.toml
}
uploaded() { local n; for n; do await "node $n uploads its blocks" has $n node_blocks -eq 0; done; }
small_files() { mkdir $T/files; for i in $(seq $1); do head -c 3000 /dev/urandom >$T/files/$i; done; }
# unreadable prints how many of those cannot be read from the nodes.
unreadable() {
  rm -rf $C/users/ada/cache $T/got; ada get -r /files $T/got 2>$T/errors
  for file in $T/files/*; do cmp -s $file $T/got/${file##*/} || echo; done | wc -l
}
