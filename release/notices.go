package main

import (
	"bytes"
	"debug/buildinfo"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

var licenceFile = regexp.MustCompile(`(?i)^((un)?licen[cs]e|copying|notice|patents)`)

func (r *release) noticesPath() string { return filepath.Join(r.out, "THIRD-PARTY-NOTICES.txt") }

// writeNotices gathers the licences of Go and of each module that is in one of the binaries.
func (r *release) writeNotices(binaries map[target]string) error {
	versions := map[string]string{}
	for _, binary := range binaries {
		info, err := buildinfo.ReadFile(binary)
		if err != nil {
			return err
		}
		for _, module := range info.Deps {
			versions[module.Path] = module.Version
		}
	}
	text := bytes.NewBufferString("Forkguard's programs include the following works of others.\n")
	if err := r.appendLicences(text, "Go", "env", "GOROOT"); err != nil {
		return err
	}
	for _, module := range slices.Sorted(maps.Keys(versions)) {
		if err := r.appendLicences(text, module+" "+versions[module], "list", "-m", "-f={{.Dir}}", module); err != nil {
			return err
		}
	}
	return os.WriteFile(r.noticesPath(), text.Bytes(), 0o644)
}

// appendLicences adds those in the folder that the go command prints when given args.
func (r *release) appendLicences(text *bytes.Buffer, work string, args ...string) error {
	out, err := r.command("go", args...).Output()
	if err != nil {
		return err
	}
	dir := strings.TrimSpace(string(out))
	files, err := os.ReadDir(dir)
	if err != nil {
		return err
	}
	before := text.Len()
	for _, file := range files {
		if file.IsDir() || !licenceFile.MatchString(file.Name()) {
			continue
		}
		licence, err := os.ReadFile(filepath.Join(dir, file.Name()))
		if err != nil {
			return err
		}
		fmt.Fprintf(text, "\n==== %s: %s ====\n\n%s\n", work, file.Name(), bytes.TrimSpace(licence))
	}
	if text.Len() == before {
		return fmt.Errorf("%s has no licence file", work)
	}
	return nil
}
