package main

import (
	"regexp"
	"strings"
	"testing"

	"forkguard.dev/forkguard/internal/lab/skip"
)

// gateway runs a command, and returns the shell's lines that set $url to its address and keep every tool from a proxy.
func (s shell) gateway(command string) string {
	s.background("exec env " + command + " >url 2>said")
	url := s.ok("until test -s url; do sleep 0.05; done; cat url")
	return "export no_proxy='*' NO_PROXY='*'; url=" + url
}

func (s shell) needs(tool string) {
	if s.command(s.Context(), "command -v "+tool).Run() != nil {
		skip.Loudly(s, "the test with "+tool, "it is not installed")
	}
}

func TestPublishingARelease(t *testing.T) {
	s := newShell(t)
	s.needs("curl")
	s.ok(`forkguard dev up c --nodes 1; mkdir dist; echo one >dist/tool; echo notes >dist/notes
		alice put -r dist /releases/v1; alice ln -s v1 /releases/latest`)
	at := s.gateway("forkguard --home c/users/bob gateway /releases")
	s.prints(at+"curl -fsS $url/latest/tool", "one\n")
	s.exits(1, "alice ln -s v2 /releases/latest", "-f replaces")
	s.exits(1, "alice cp /releases/v1 /releases/v2", "use cp -r")
	s.ok("alice cp -r /releases/latest/ /releases/v2; echo two | alice put - /builds/tool; alice cp /builds/tool /releases/v2/; alice ln -sfn v2 /releases/latest")
	s.prints(at+"curl -fsS $url/latest/tool $url/latest/notes $url/v1/tool; bob cat /releases/latest/tool; bob get /releases/latest/notes .; cat notes", "two\nnotes\none\ntwo\nnotes\n")
	s.exits(1, "alice cp -r /releases/v1 /releases/v2", "exists")
	s.exits(1, "alice ln -sf v1 /releases/v2", "directory")
	s.exits(0, "alice ln -s /releases/v1 /releases/old", "write v1")
	s.exits(1, "alice mkdir /releases/v1/keys; alice rule set /releases/v1/keys --readers alice; echo k | alice put - /releases/v1/keys/k; alice cp -r /releases/v1 /copy", "readers of its own")

	status := "curl -s -o /dev/null -w '%{http_code} ' "
	s.prints(at+status+"-T notes $url/new; "+status+"-H 'Origin: http://example.com' $url/v1/tool; "+status+"-H 'Host: example.com' $url/v1/tool", "405 403 403 ")
	s.exits(1, "carol gateway /nothing", "no such file")
}

func TestAJobsGatewayPassesOnNoFalseByte(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	s.needs("curl")
	s.ok(`forkguard dev up c --hostile; alice mkdir /out; alice rule set /out --readers everyone --writers everyone
		head -c 3M /dev/urandom >large; alice put large /out/large; alice token create --unattended /out >token`)
	at := s.gateway("FORKGUARD_TOKEN=$(cat token) forkguard --home job --timeout 10s gateway /out --write")
	s.prints(at+"echo built | curl -fsS -o /dev/null -T - $url/result; alice cat /out/result", "built\n")
	s.prints(at+"forkguard dev attack c alter-block >/dev/null; curl -s -o /dev/null -w '%{http_code}' $url/large", "502")
}

func TestTheGatewayWithRealTools(t *testing.T) {
	skip.Slow(t)
	for _, tool := range []struct{ name, setup, use, prints string }{
		{"pip", `mkdir -p pub/simple/tool w/tool-1.0.dist-info; cd w; echo 'print("hello")' >tool.py
			printf 'Metadata-Version: 2.1\nName: tool\nVersion: 1.0\n' >tool-1.0.dist-info/METADATA
			printf 'Wheel-Version: 1.0\nRoot-Is-Purelib: true\nTag: py3-none-any\n' >tool-1.0.dist-info/WHEEL; touch tool-1.0.dist-info/RECORD
			python3 -m zipfile -c ../pub/simple/tool/tool-1.0-py3-none-any.whl *; cd ..`,
			"PIP_CONFIG_FILE=/dev/null pip --isolated -q --disable-pip-version-check install --index-url $url/latest/simple --target site tool; python3 site/tool.py", "hello\n"},
		{"npm", `mkdir pub package; echo '{"name": "tool", "version": "1.0.0"}' >package/package.json; echo hello >package/text; tar czf pub/tool.tgz package`,
			"mkdir app; npm --prefix app --cache npm --registry $url --no-audit --no-fund --no-update-notifier install $url/latest/tool.tgz >&2; cat app/node_modules/tool/text", "hello\n"},
		{"dpkg-scanpackages", `mkdir -p pub p/DEBIAN; chmod 755 p/DEBIAN; echo hello >p/text
			printf 'Package: tool\nVersion: 1.0+a~b\nArchitecture: all\nMaintainer: nobody\nDescription: none\n' >p/DEBIAN/control
			dpkg-deb -b p pub; (cd pub; dpkg-scanpackages . >Packages)`,
			`mkdir -p apt/lists/partial; echo "deb [trusted=yes] $url/latest ./" >apt/list; touch apt/status
			printf 'Dir::Etc::parts "/dev/null"; Dir::Etc::main "/dev/null"; Dir::Etc::sourceparts "/dev/null"; Dir::Etc::sourcelist "%s/list"; Dir::State "%s";
				Dir::State::status "%s/status"; Dir::Cache "%s"; APT::Sandbox::User "%s"; Acquire::http::Proxy "DIRECT";' $PWD/apt{,,,} $(id -un) >apt/conf
			export APT_CONFIG=$PWD/apt/conf; apt-get update >&2; apt-get download tool >&2; dpkg-deb -x tool_*.deb x; cat x/text`, "hello\n"},
		{"rclone", `mkdir -p pub src/d; head -c 3M /dev/urandom >src/d/large; echo hello >'src/a b#é%.txt'; touch src/empty pub/extra`,
			`dav="--config /dev/null --webdav-url $url"; rclone $dav sync src :webdav:v1; rclone $dav copy :webdav:v1 :webdav:copy; rclone $dav moveto :webdav:copy :webdav:moved
			rclone $dav copy :webdav:moved back; rclone --config /dev/null --http-url $url copy :http:latest plain; alice get -r /pub/v1 saved
			diff -r src back; diff -r src plain; diff -r src saved; alice ls /pub`, "latest\nmoved\nv1\n"},
	} {
		t.Run(tool.name, func(t *testing.T) {
			s := newShell(t)
			s.needs(tool.name)
			s.ok("forkguard dev up c --nodes 1\n" + tool.setup + "\nalice put -r pub /pub/v1; alice ln -s v1 /pub/latest")
			s.prints(s.gateway("forkguard --home c/users/bob gateway /pub --write")+tool.use, tool.prints)
		})
	}
}

func TestTheGatewayUnderLitmus(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	s.needs("litmus")
	s.ok("forkguard dev up c --nodes 1; alice mkdir /dav")
	report := s.ok(s.gateway("forkguard --home c/users/bob gateway /dav --write") + "litmus -k $url/ || true")
	var failed []string
	for _, match := range regexp.MustCompile(`(\w+)\.* FAIL`).FindAllStringSubmatch(report, -1) {
		failed = append(failed, match[1])
	}
	// Package webdav has no shared locks: see journal/a-gateway.md.
	if strings.Count(report, "summary for") != 5 || strings.Join(failed, " ") != "lock_shared" {
		t.Errorf("%q have failed:\n%s", failed, report)
	}
}
