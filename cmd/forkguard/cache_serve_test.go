package main

import (
	"strings"
	"testing"

	"forkguard.dev/forkguard/internal/lab/skip"
)

// serveCache returns the address of a user's 'cache serve'.
func (s shell) serveCache(user, flags string) string {
	s.background("exec forkguard --home c/users/" + user + " --timeout 1m cache serve /cache " + flags + " >" + user + ".url")
	return strings.TrimSpace(s.ok("until test -s " + user + ".url; do sleep 0.05; done; cat " + user + ".url"))
}

func TestCacheServeAdmitsOnlyItsOwn(t *testing.T) {
	skip.Slow(t)
	s := newCacheShell(t, "--nodes 1", "curl")
	s.ok("echo 0123456789abcdef >secret")
	url := s.serveCache("bob", "--listen 127.0.0.1:0 --secret-file secret")
	curl := "curl -s --noproxy '*' -o /dev/null -w '%{http_code} ' "
	s.prints(curl+"-T secret "+url+"/a; "+curl+url+"/0123456789abcdef/a; "+curl+"-H 'Origin: http://example.com' "+url+"/a", "200 200 403 ")
}

// Bob builds, and Carol then gets his results, changes something, and hears no complaint.
func TestCacheServeWithRealTools(t *testing.T) {
	skip.Slow(t)
	for _, tool := range []struct{ name, probe, setup, build, change, hit string }{
		{
			name:   "ccache",
			setup:  "echo 'int a;' >a.c; echo 'int b;' >b.c",
			build:  `export CCACHE_DIR=$(mktemp -dp $PWD) CCACHE_REMOTE_STORAGE="$url|operation-timeout=60000|connect-timeout=60000"; ccache gcc -c a.c; ccache gcc -c b.c; ccache --print-stats | grep -v '\s0$'`,
			change: "echo 'int c;' >b.c",
			hit:    `remote_storage_hit\s1`,
		},
		{
			name:   "bazel",
			probe:  bazelIsOffline,
			setup:  `touch WORKSPACE; echo a >a; echo b >b; echo '[genrule(name=n+"_", srcs=[n], outs=[n+".out"], cmd="cp $< $@") for n in ["a", "b"]]' >BUILD`,
			build:  `bazel --batch --output_user_root=$PWD/../bazel --output_base=$(mktemp -dp $PWD/..) build --experimental_repository_disable_download --spawn_strategy=local --remote_cache=$url //:all`,
			change: "echo c >b",
			hit:    "1 remote cache hit",
		},
		{
			name:  "sccache",
			probe: "sccache --help | grep -i 'webdav: *true'", // Debian 12 builds it without
			setup: "echo 'int a;' >a.c; echo 'int b;' >b.c",
			build: `export SCCACHE_CONF=/dev/null SCCACHE_DIR=$(mktemp -dp $PWD) SCCACHE_SERVER_UDS=$(mktemp -u) SCCACHE_WEBDAV_ENDPOINT=$url
trap 'sccache --stop-server >/dev/null; rm -f $SCCACHE_SERVER_UDS' EXIT
sccache --start-server; sccache gcc -c a.c; sccache gcc -c b.c; sccache --show-stats`,
			change: "echo 'int c;' >b.c",
			hit:    `Cache hits +1\n`,
		},
	} {
		t.Run(tool.name, func(t *testing.T) {
			s := newCacheShell(t, "--nodes 1", tool.name)
			s.skipUnless(tool.name, tool.probe)
			build := func(user, before string) string {
				return s.ok("export no_proxy=127.0.0.1 url=" + s.serveCache(user, "") + "; mkdir -p project; cd project; " + before + "; { " + tool.build + "; } 2>&1")
			}
			build("bob", tool.setup)
			said := build("carol", tool.change)
			s.holds(said, tool.hit)
			for _, complaint := range []string{"remote_storage_error", "WARNING", "Could not", "disabled"} {
				if strings.Contains(said, complaint) {
					t.Errorf("a reader's build complained:\n%s", said)
				}
			}
		})
	}
}

// Bazel leaves a directory in the cache, and needs it only after everything has been evicted.
func TestBazelFetchesLateWhatWasEvicted(t *testing.T) {
	skip.Slow(t)
	s := newCacheShell(t, "--nodes 1", "bazel")
	s.skipUnless("bazel", bazelIsOffline)
	s.ok(`mkdir project; cd project; touch WORKSPACE
cat >tree.bzl <<'END'
def _tree(ctx):
    d = ctx.actions.declare_directory("d")
    ctx.actions.run_shell(outputs = [d], command = "cd %s; mkdir sub; echo one >a; echo two >sub/b" % d.path)
    return DefaultInfo(files = depset([d]))
tree = rule(_tree)
END
cat >BUILD <<'END'
load(":tree.bzl", "tree")
tree(name = "tree")
genrule(name = "file", outs = ["f"], cmd = "echo three >$@")
genrule(name = "first", srcs = [":tree", "f"], outs = ["e"], cmd = "touch $@")
genrule(name = "use", srcs = [":tree", "f"], outs = ["u"], cmd = "cat $(location :tree)/{a,sub/b} $(location f) >$@")
END`)
	build := func(user, url, target string) string {
		return "bazel --max_idle_secs=60 --output_user_root=$PWD/../bazel --output_base=$PWD/../" + user +
			" build --experimental_repository_disable_download --spawn_strategy=local --remote_download_toplevel --remote_cache=" + url + " " + target + " 2>&1\n"
	}
	enter := func(user string) string {
		return "cd project; trap 'bazel --output_user_root=$PWD/../bazel --output_base=$PWD/../" + user + " shutdown' EXIT\n"
	}
	s.ok(enter("bob") + build("bob", s.serveCache("bob", ""), ":first"))
	carol := s.serveCache("carol", "")
	said := s.ok(enter("carol") + build("carol", carol, ":first") + `test ! -e bazel-bin/f
(cd ..; bob rm -r /cache/cache-entries)
` + build("carol", carol, ":use") + "cat bazel-bin/u")
	s.holds(said, "3 remote cache hit", `1 internal, 1 local`, "one\ntwo\nthree\n$")
}

// bazelIsOffline fails for Bazel 6 and later, which download their rules.
const bazelIsOffline = `bazel --version | grep -E '^bazel (no_version|[45][.])'`

func (s shell) skipUnless(tool, probe string) {
	if err := s.command(s.Context(), probe).Run(); err != nil {
		skip.Loudly(s, "the build cache with "+tool, "this build of it has no remote storage, or needs the Internet")
	}
}
