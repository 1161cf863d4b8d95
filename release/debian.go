package main

import (
	"cmp"
	"os"
	"path/filepath"

	"github.com/goreleaser/nfpm/v2"
	"github.com/goreleaser/nfpm/v2/deb"
	"github.com/goreleaser/nfpm/v2/files"
)

const description = `shared file system for servers that may lie
Clients encrypt what they save, sign every operation and verify every answer.
This package has the one program, which is both client and server, and systemd
units for a node and for a user's mount. It starts neither.`

// writePackage writes the Debian package.
func (r *release) writePackage(t target, binary string) error {
	deploy := filepath.Join(r.source, "deploy")
	contents := files.Contents{
		r.content(binary, "/usr/bin/forkguard", 0o755),
		r.content(filepath.Join(deploy, "forkguard-node.service"), "/lib/systemd/system/forkguard-node.service", 0o644),
		r.content(filepath.Join(deploy, "forkguard-mount.service"), "/usr/lib/systemd/user/forkguard-mount.service", 0o644),
		r.content(filepath.Join(deploy, "alerts.yml"), "/usr/share/forkguard/alerts.yml", 0o644),
	}
	for _, d := range r.documents() {
		contents = append(contents, r.content(d.path, "/usr/share/doc/forkguard/"+d.name, 0o644))
	}
	info := nfpm.WithDefaults(&nfpm.Info{
		Name:        "forkguard",
		Arch:        t.arch,
		Version:     r.version,
		Section:     "net",
		Priority:    "optional",
		Maintainer:  "Forkguard maintainers",
		Description: description,
		MTime:       r.date,
		Overridables: nfpm.Overridables{
			Contents:   contents,
			Depends:    []string{"adduser"},
			Recommends: []string{"fuse3", "ca-certificates"},
			Scripts: nfpm.Scripts{
				PostInstall: filepath.Join(deploy, "debian", "postinst"),
				PreRemove:   filepath.Join(deploy, "debian", "prerm"),
				PostRemove:  filepath.Join(deploy, "debian", "postrm"),
			},
		},
	})
	out, err := os.Create(r.path(t, ".deb"))
	if err != nil {
		return err
	}
	return cmp.Or(deb.Default.Package(info, out), out.Close())
}

func (r *release) content(source, destination string, mode os.FileMode) *files.Content {
	return &files.Content{Source: source, Destination: destination, FileInfo: &files.ContentFileInfo{Mode: mode, MTime: r.date}}
}
