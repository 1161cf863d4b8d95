// Release builds all that a release consists of, into one folder:
//
//	go run -C release .
//
// That is an archive for each system, a Debian package and a container image for each
// kind of Linux machine, the notices of the dependencies, and checksums. The same commit
// and the same version of Go give the same bytes on any machine.
package main

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"time"
)

// A target is a system and a kind of processor, in Go's names.
type target struct{ system, arch string }

const allTargets = "linux/amd64,linux/arm64,darwin/amd64,darwin/arm64,windows/amd64,windows/arm64"

// A release is one run of this program.
type release struct {
	source  string // the root of the repository
	out     string
	version string
	date    time.Time // of every file in every archive
}

func main() {
	log.SetFlags(0)
	out := flag.String("out", "../dist", "the `folder` to fill, which must be empty or missing")
	targets := flag.String("targets", allTargets, "the systems to build for")
	flag.Parse()
	r, err := newRelease("..", *out)
	if err == nil {
		err = r.build(strings.Split(*targets, ","))
	}
	if err != nil {
		log.Fatal("release: ", err)
	}
	fmt.Println(r.out)
}

func newRelease(source, out string) (*release, error) {
	out, err := filepath.Abs(out)
	if err != nil {
		return nil, err
	}
	if old, _ := os.ReadDir(out); len(old) > 0 {
		return nil, fmt.Errorf("%s is not empty", out)
	}
	version, err := os.ReadFile(filepath.Join(source, "VERSION"))
	if err != nil {
		return nil, err
	}
	r := &release{source: source, out: out, version: strings.TrimSpace(string(version))}
	r.date, err = r.sourceDate()
	if err != nil {
		return nil, err
	}
	return r, os.MkdirAll(out, 0o755)
}

// sourceDate returns SOURCE_DATE_EPOCH, or else the time of the commit.
func (r *release) sourceDate() (time.Time, error) {
	text := os.Getenv("SOURCE_DATE_EPOCH")
	if text == "" {
		out, err := r.command("git", "log", "-1", "--format=%ct").Output()
		if err != nil {
			return time.Time{}, fmt.Errorf("outside a Git repository, set SOURCE_DATE_EPOCH: %w", err)
		}
		text = strings.TrimSpace(string(out))
	}
	seconds, err := strconv.ParseInt(text, 10, 64)
	return time.Unix(seconds, 0).UTC(), err
}

func (r *release) command(name string, args ...string) *exec.Cmd {
	cmd := exec.Command(name, args...)
	cmd.Dir = r.source
	cmd.Stderr = os.Stderr
	return cmd
}

func (r *release) build(targets []string) error {
	scratch, err := os.MkdirTemp("", "forkguard-release")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	binaries := map[target]string{}
	for _, name := range targets {
		var t target
		t.system, t.arch, _ = strings.Cut(name, "/")
		binaries[t] = filepath.Join(scratch, t.system+"-"+t.arch)
		log.Println("building for", name)
		if err := r.compile(t, binaries[t]); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	if err := r.writeNotices(binaries); err != nil {
		return err
	}
	for t, binary := range binaries {
		if err := r.pack(t, binary); err != nil {
			return fmt.Errorf("packing %s/%s: %w", t.system, t.arch, err)
		}
	}
	return r.writeChecksums()
}

// compile leaves out the lab, and all that depends on where or by whom it is built.
func (r *release) compile(t target, binary string) error {
	linker := "-s -w -buildid= -X forkguard.dev/forkguard/internal/sys/release.version=" + r.version
	cmd := r.command("go", "build", "-tags=release", "-trimpath", "-buildvcs=false", "-ldflags="+linker, "-o", binary, "./cmd/forkguard")
	cmd.Env = append(os.Environ(), "CGO_ENABLED=0", "GOOS="+t.system, "GOARCH="+t.arch,
		"GOFLAGS=-mod=readonly", "GOAMD64=v1", "GOARM64=v8.0", "GOEXPERIMENT=")
	return cmd.Run()
}

func (r *release) pack(t target, binary string) error {
	if err := r.writeArchive(t, binary); err != nil || t.system != "linux" {
		return err
	}
	if err := r.writePackage(t, binary); err != nil {
		return err
	}
	return r.writeImage(t, binary)
}

// path returns where one of a target's files goes.
func (r *release) path(t target, suffix string) string {
	return filepath.Join(r.out, fmt.Sprintf("forkguard_%s_%s_%s%s", r.version, t.system, t.arch, suffix))
}

// writeChecksums writes what "sha256sum --check" reads.
func (r *release) writeChecksums() error {
	files, err := os.ReadDir(r.out)
	if err != nil {
		return err
	}
	var sums []byte
	for _, file := range files {
		data, err := os.ReadFile(filepath.Join(r.out, file.Name()))
		if err != nil {
			return err
		}
		sums = fmt.Appendf(sums, "%x  %s\n", sha256.Sum256(data), file.Name())
	}
	return os.WriteFile(filepath.Join(r.out, "SHA256SUMS"), sums, 0o644)
}
