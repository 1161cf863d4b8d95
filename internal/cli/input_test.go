package cli

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAnInputThatTheDiskHasSpoiltDoesNotEndWell(t *testing.T) {
	s := &spool{in: strings.NewReader("the input"), dir: t.TempDir()}
	drained := s.drain()
	descriptors, _ := filepath.Glob("/proc/self/fd/*")
	spoilt := false
	for _, fd := range descriptors {
		if name, _ := os.Readlink(fd); strings.Contains(name, t.Name()) && strings.Contains(name, "/spool") {
			spoilt = os.WriteFile(fd, make([]byte, len("the input")), 0) == nil
		}
	}
	if !spoilt {
		t.Skip("the spool's file cannot be reached")
	}
	if got, err := io.ReadAll(drained); err == nil {
		t.Fatalf("the input was read as %q", got)
	}
}
