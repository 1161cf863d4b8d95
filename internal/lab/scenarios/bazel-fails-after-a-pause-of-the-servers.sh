#!/usr/bin/env bash
# Bazel gets an action hit, and fetches its output only when a later action needs it. The nodes pause for six seconds just then.
# "cache serve" waits for them, and the build succeeds. CONTROL=1 pauses nothing.
. "$(dirname "$0")/lib.bash"
command -v bazel >/dev/null || exit 2
"$FG" dev up $C --users admin,ci >/dev/null 2>&1 && as admin cache create /t --writers ci >/dev/null || exit 2
nodes=$(for p in /proc/[0-9]*; do [ $p/exe -ef "$FG" ] && ours ${p#/proc/} && echo ${p#/proc/}; done); [ -n "$nodes" ] || exit 2
"$FG" --home $C/users/ci cache serve /t >$T/url 2>$T/log & PIDS=$!; disown
for _ in $(seq 100); do [ -s $T/url ] && break; sleep .1; done
mkdir $T/w; cd $T/w; mkdir stub; touch stub/WORKSPACE stub/BUILD
echo 'workspace(name = "w")' >WORKSPACE
cat >r.bzl <<'BZL'
def _step(ctx):
    out = ctx.actions.declare_file(ctx.label.name + ".out")
    ctx.actions.run_shell(inputs = ctx.files.srcs, outputs = [out], command = "(%s) >%s" % (ctx.attr.cmd, out.path))
    return [DefaultInfo(files = depset([out]))]
step = rule(_step, attrs = {"srcs": attr.label_list(), "cmd": attr.string()})
BZL
cat >BUILD <<BZL
load(":r.bzl", "step")
platform(name = "here")
step(name = "lib", cmd = "/usr/bin/seq 100000")
step(name = "slow", cmd = "/bin/sleep 1; : >$T/began; until [ -e $T/go ]; do /bin/sleep .1; done")
step(name = "app", srcs = [":lib", ":slow"], cmd = "echo app")
BZL
build() { timeout 100 bazel --batch --output_user_root=$T/root --output_base=$T/$1 build $2 --jobs=2 --spawn_strategy=local --platforms=//:here --host_platform=//:here \
  --experimental_repository_disable_download --remote_download_minimal --remote_cache=$(head -1 $T/url) >$T/$1.log 2>&1; }
build one :lib || { tail $T/one.log; exit 2; }
kill $PIDS; rm $T/url; "$FG" --home $C/users/admin cache serve /t >$T/url 2>$T/log & PIDS="$PIDS $!"; disown
for _ in $(seq 100); do [ -s $T/url ] && break; sleep .1; done
build two :app & b=$!
until [ -e $T/began ]; do [ -e /proc/$b ] || exit 2; sleep .1; done
[ -n "$CONTROL" ] || kill -STOP $nodes; touch $T/go; sleep 6; kill -CONT $nodes
wait $b && { grep -q 'remote cache hit' $T/two.log && exit 0; exit 2; }
echo "a pause of six seconds failed the build: $(grep -m1 ERROR $T/two.log | cut -d' ' -f3-)"; exit 1
