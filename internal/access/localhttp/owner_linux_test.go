package localhttp

import (
	"net"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"forkguard.dev/forkguard/internal/lab/skip"
)

func TestOnlyThisAccountIsAnswered(t *testing.T) {
	if _, err := exec.LookPath("curl"); err != nil {
		skip.Loudly(t, "refusing other accounts", err)
	}
	for _, addr := range []string{"127.0.0.1:0", "[::1]:0"} {
		t.Run(addr, func(t *testing.T) {
			s := serve(t, addr, "")
			url := s.SecretURL()
			if got := statusFor(t, nil, strings.TrimSuffix(url, s.secret)); got != "200" {
				t.Errorf("this account got %s", got)
			}
			if os.Geteuid() != 0 {
				t.Skip("only root can act as another account")
			}
			if got := statusFor(t, &syscall.Credential{Uid: 1234, Gid: 1234}, url); got != "403" {
				t.Errorf("another account got %s", got)
			}
		})
	}
}

func statusFor(t *testing.T, user *syscall.Credential, url string) string {
	curl := exec.Command("curl", "-s", "--noproxy", "*", "-o", os.DevNull, "-w", "%{http_code}", url)
	curl.SysProcAttr = &syscall.SysProcAttr{Credential: user}
	curl.Dir = "/"
	out, err := curl.Output()
	if err != nil {
		t.Fatal(err)
	}
	return string(out)
}

// Another account could otherwise send a PUT, close its socket, and pass for root.
func TestAClosedSocketHasNoOwner(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	sender, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	sender.Close()
	c, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	if got := accountOf(c); got != unknownAccount {
		t.Errorf("got account %d", got)
	}
}
