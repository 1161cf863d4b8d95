package isolate_test

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"

	"forkguard.dev/forkguard/internal/lab/isolate"
)

// endVariable tells TestSpecimenTwo how to end.
const endVariable = "FORKGUARD_TEST_SPECIMEN"

func TestMain(m *testing.M) {
	if os.Getenv(endVariable) != "" {
		os.Exit(isolate.Run(m, 2))
	}
	m.Run()
}

func specimen(t *testing.T) {
	if os.Getenv(endVariable) == "" {
		t.Skip("the other tests run it")
	}
	t.Parallel()
	fmt.Println("process", os.Getpid())
}

func TestSpecimenOne(t *testing.T) { specimen(t) }

func TestSpecimenTwo(t *testing.T) {
	specimen(t)
	switch os.Getenv(endVariable) {
	case "fail":
		t.Fail()
	case "exit":
		os.Exit(3)
	}
}

func runSpecimens(end string, flags ...string) (string, error) {
	cmd := exec.Command(os.Args[0], append(flags, "-test.run=Specimen")...)
	cmd.Env = append(os.Environ(), endVariable+"="+end)
	output, err := cmd.CombinedOutput()
	return string(output), err
}

func TestNoTwoTestsShareAProcess(t *testing.T) {
	if testing.CoverMode() != "" {
		t.Skip("coverage is measured in one process")
	}
	output, err := runSpecimens("pass", "-test.count=2")
	processes := regexp.MustCompile(`process \d+`).FindAllString(output, -1)
	slices.Sort(processes)
	if err != nil || len(slices.Compact(processes)) != 4 || strings.Count(output, "PASS") != 1 {
		t.Fatalf("%v:\n%s", err, output)
	}
}

func TestOneFailureFailsTheRun(t *testing.T) {
	for _, end := range []string{"fail", "exit"} {
		if output, err := runSpecimens(end); err == nil || strings.Contains(output, "PASS") {
			t.Errorf("%s: %v:\n%s", end, err, output)
		}
	}
}
