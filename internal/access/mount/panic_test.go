//go:build linux

package mount

import (
	"log/slog"
	"testing"
)

func TestAPanicInARequestIsNotSwallowed(t *testing.T) {
	handler := forKernel(Options{Logger: slog.Default()}).PanicHandler
	if handler == nil {
		t.Fatal("go-fuse would answer EIO, and go on")
	}
	defer func() {
		if cause := recover(); cause != "a bug" {
			t.Errorf("the process would end with %v", cause)
		}
	}()
	handler("a bug")
}
