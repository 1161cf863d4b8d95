package demo

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"strings"

	"forkguard.dev/forkguard/internal/lab/cluster"
)

func poisonedCache(s *stage) {
	s.tell("\nCI fills a build cache. Bob can read it, but cannot poison it.")
	s.up(cluster.Options{Hostile: true, Users: []string{"alice", "ci", "bob", "carol"}})
	s.run("alice", "", "cache create /cache --writers ci", done)
	s.askCache("ci", http.MethodPut, "a clean binary", http.StatusOK)
	s.askCache("bob", http.MethodPut, "a binary with a back door", http.StatusForbidden)
	s.askCache("bob", http.MethodGet, "a clean binary", http.StatusOK)

	s.tell("\nThe servers poison that entry. Carol's build tool is never given it.")
	s.attack("corrupt")
	s.askCache("carol", http.MethodGet, "", http.StatusBadGateway)
}

// askCache sends one request for the entry "app" to a user's 'cache serve'. entry is
// what a PUT sends, or what a GET that succeeds must bring.
func (s *stage) askCache(user, method, entry string, wantStatus int) {
	sent := ""
	if method == http.MethodPut {
		sent = entry
		s.tell("  %s$ curl -X PUT -d %q $CACHE/app", user, entry)
	} else {
		s.tell("  %s$ curl $CACHE/app", user)
	}
	s.do(func() error {
		url, stop, err := s.serveCache(user)
		if err != nil {
			return err
		}
		defer stop()
		status, body, err := s.request(method, url+"/app", sent)
		if err != nil {
			return err
		}
		isHit := method == http.MethodGet && status == http.StatusOK
		if status != wantStatus || isHit && body != entry {
			return fmt.Errorf("%s's %s was answered with %d %q, instead of %d", user, method, status, body, wantStatus)
		}
		s.tell("    %s", strings.TrimSpace(fmt.Sprint(status, " ", body)))
		return nil
	})
}

func (s *stage) serveCache(user string) (url string, stop func(), err error) {
	cmd := exec.CommandContext(s.ctx, s.binary, "--home", s.cluster.Home(user), "--timeout", "20s", "cache", "serve", "/cache")
	out, err := cmd.StdoutPipe()
	if err != nil {
		return "", nil, err
	}
	if err := cmd.Start(); err != nil {
		return "", nil, err
	}
	fmt.Fscan(out, &url) // if it prints none, the request fails
	return url, func() {
		cmd.Process.Signal(os.Interrupt)
		cmd.Wait()
	}, nil
}

func (s *stage) request(method, url, sent string) (status int, body string, err error) {
	r, err := http.NewRequestWithContext(s.ctx, method, url, strings.NewReader(sent))
	if err != nil {
		return 0, "", err
	}
	response, err := http.DefaultClient.Do(r)
	if err != nil {
		return 0, "", err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	return response.StatusCode, string(text), err
}
