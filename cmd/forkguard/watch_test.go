package main

import (
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/lab/skip"
)

func (s shell) get(url string) (int, string) {
	s.Helper()
	response, err := http.Get(url)
	if err != nil {
		s.Fatal(err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		s.Fatal(err)
	}
	return response.StatusCode, string(body)
}

func (s shell) holds(text string, patterns ...string) {
	s.Helper()
	for _, pattern := range patterns {
		if !regexp.MustCompile(pattern).MatchString(text) {
			s.Fatalf("no %s in:\n%s", pattern, text)
		}
	}
}

// web starts a user's page, and returns its address.
func (s shell) web(user, flags string) string {
	s.background("exec forkguard --home c/users/" + user + " web " + flags + " >" + user + ".url")
	return strings.TrimSpace(s.ok("until test -s " + user + ".url; do sleep 0.05; done; cat " + user + ".url"))
}

// browse returns the page as Chromium sees it, or else as it was sent. With
// FORKGUARD_SCREENSHOTS set to a folder, it leaves a picture there.
func (s shell) browse(url, name string) string {
	s.Helper()
	if _, err := exec.LookPath("chromium"); err != nil || testing.Short() {
		skip.Say(s, "the page in a browser", "that takes chromium, and no -short")
		_, page := s.get(url)
		return page
	}
	chromium := "HOME=$PWD chromium --headless --no-sandbox --disable-gpu --disable-background-networking --user-data-dir=browser "
	if dir := os.Getenv("FORKGUARD_SCREENSHOTS"); dir != "" {
		s.ok(chromium + "--window-size=1060,860 --screenshot=" + filepath.Join(dir, name+".png") + " " + url)
	}
	return s.ok(chromium + "--dump-dom " + url)
}

func TestWebPage(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	s.ok(`forkguard dev up c; echo 1 | bob put - /docs/plan.txt; echo 2 | carol put - '/<img src=x>'; bob note | alice compare -
		forkguard dev down c; cp -a c other; forkguard dev up c`)
	url := s.web("alice", "")
	for start := time.Now(); time.Since(start) < time.Minute; time.Sleep(100 * time.Millisecond) { // restarted nodes check their blocks
		if _, page := s.get(url); !strings.Contains(page, "needs attention") {
			break
		}
	}
	page := s.browse(url, "well")
	s.holds(page, "All is well", "3 of 3 nodes", "leader", "/docs/plan.txt", "&lt;img", `bob on dev.{0,9}<td class="consistent"`)
	if strings.Contains(page, "<img") {
		t.Error("a file's name became part of the page")
	}
	if code, _ := s.get(url[:strings.LastIndex(url, "/")+1]); code != http.StatusNotFound {
		t.Error("the page can be had without its secret address")
	}

	s.ok("forkguard dev fault c kill 2")
	s.holds(s.browse(url, "attention"), "<h1>Something needs attention", "2 of 3 nodes")

	// These run in the process that serves the page.
	s.ok("echo 3 | alice put - /hidden; carol cat /hidden; alice note >a; forkguard dev down c")
	s.holds(s.browse(url, "silent"), "No answer from the servers", "down")
	s.ok(`forkguard dev up other; forkguard --home other/users/bob ls /; forkguard dev down other; forkguard --home other/users/bob note >b`)
	s.exits(4, "alice compare b", "ALARM")
	s.exits(4, "carol note | alice compare -", "shows no fork")
	s.holds(s.browse(url, "fork"), "caught tampering", "<svg", ">this device, carol on dev</text>", ">bob on dev</text>")
}

func TestGuestsOfAProcessThatStays(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	s.ok("forkguard dev up c --nodes 1; mkdir -p sub/tree; head -c 3000000 /dev/urandom >sub/tree/big")
	host := s.background("exec forkguard --home c/users/alice web >host.url")
	s.ok("until test -s host.url; do sleep 0.05; done")
	s.ok("cd sub; export FORKGUARD_HOME=../c/users/alice; forkguard put -r tree /t; forkguard get -r /t out; diff -r tree out")
	s.ok("alice cat /t/big | alice put - /copy; alice cat /copy | cmp - sub/tree/big")
	s.prints("alice put <(echo x) /x; printf '1\n2\n' | while read n; do alice cat /x; done", "x\nx\n")
	s.exits(1, "alice cat /none", "no such file")
	_, page := s.get(s.web("alice", ""))
	s.holds(page, "A fork would not have been seen", "passed every check")

	// A guest that dies has not reached the end of its input.
	s.ok("mkfifo pipe; forkguard --home c/users/alice put - /half <pipe & exec 3>pipe; head -c 1000000 /dev/zero >&3; kill -9 $!")
	host.Process.Signal(syscall.SIGTERM)
	if err := host.Wait(); err != nil {
		t.Fatal(err)
	}
	s.prints("alice ls /", "copy\nt\nx\n")
}

// awaitRefill waits until a node knows that it lacks no block. It serves before that, but fails /readyz.
func (s *shell) awaitRefill(monitor string) {
	for start := time.Now(); time.Since(start) < time.Minute; time.Sleep(20 * time.Millisecond) {
		if _, metrics := s.get(monitor + "/metrics"); strings.Contains(metrics, "\nforkguard_node_refilling 0") {
			return
		}
	}
}

func TestMetricsAndHealth(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	s.ok("forkguard dev up c --nodes 1; echo x | bob put - /f")
	s.holds(s.ok("bob cluster status"), `0 +127[.\d]+:\d+ +ready +leader`)
	node, device := "http://"+strings.TrimSpace(s.ok("cat c/nodes/0/pprof")), freeAddr(t)
	s.web("alice", "--monitor "+device)
	s.awaitRefill(node)
	var metrics string
	for _, base := range []string{node, "http://" + device} {
		for _, path := range []string{"/healthz", "/readyz", "/metrics"} {
			code, body := s.get(base + path)
			if metrics += body; code != http.StatusOK {
				t.Fatalf("%s%s gave %d", base, path, code)
			}
		}
	}
	s.holds(metrics, `\nforkguard_node_leader 1`, `\nforkguard_node_saves_total [1-9]`, `\nforkguard_client_alarm 0`)
	for _, counter := range []string{"log_syncs", "signatures_made", "signatures_checked"} {
		s.holds(metrics, `\nforkguard_node_`+counter+`_total [1-9]`)
	}
	for _, stage := range []string{"read", "read_order", "save", "save_answer", "reply", "apply", "log_sync"} {
		s.holds(metrics, `\nforkguard_node_stage_seconds_bucket\{stage="`+stage+`",le="10"\} [1-9]`)
	}

	// Every alert rests on metrics that exist, and has a runbook.
	rules, _ := os.ReadFile("../../deploy/alerts.yml")
	guide, _ := os.ReadFile("../../docs/operating.md")
	s.holds(string(rules), "alert: ")
	for _, name := range regexp.MustCompile(`forkguard_\w+`).FindAllString(string(rules), -1) {
		s.holds(metrics, "\n"+name+" ")
	}
	for _, name := range regexp.MustCompile(`Forkguard[A-Z]\w+`).FindAllString(string(rules), -1) {
		s.holds(string(guide), "### "+name+"\n")
	}

	s.ok("forkguard dev down c")
	s.exits(3, "bob cluster status", "no node is ready")
	if code, _ := s.get("http://" + device + "/readyz"); code != http.StatusServiceUnavailable {
		t.Errorf("a client with no servers says %d", code)
	}
}
