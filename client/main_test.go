package client_test

import (
	"flag"
	"testing"
)

// TestMain runs 16 tests at a time, unless -parallel says otherwise. Most of their time is
// spent waiting, so one for each core would take a small machine over ten minutes. On a large
// machine that is busy, that many clusters would leave each other too little CPU to keep a lock.
func TestMain(m *testing.M) {
	flag.Set("test.parallel", "16")
	m.Run()
}
