package main

import (
	"bytes"
	"encoding/pem"
	"io"
	"io/fs"
	"os"

	"github.com/google/go-containerregistry/pkg/name"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"golang.org/x/crypto/x509roots/fallback/bundle"
)

// nobody is the account that the container runs as.
const nobody = 65534

// writeImage writes a container image in the form that "docker load" and "podman load" read.
// It has no base image, so building it needs no registry.
func (r *release) writeImage(t target, binary string) error {
	layer, err := r.layer(binary)
	if err != nil {
		return err
	}
	image, err := mutate.ConfigFile(empty.Image, &v1.ConfigFile{
		OS:           t.system,
		Architecture: t.arch,
		Created:      v1.Time{Time: r.date},
		RootFS:       v1.RootFS{Type: "layers"},
		Config: v1.Config{
			Entrypoint:   []string{"/usr/bin/forkguard"},
			Env:          []string{"FORKGUARD_HOME=/data/home", "TMPDIR=/tmp"},
			User:         "65534:65534",
			WorkingDir:   "/data",
			Volumes:      map[string]struct{}{"/data": {}},
			ExposedPorts: map[string]struct{}{"7400/tcp": {}},
		},
	})
	if err != nil {
		return err
	}
	image, err = mutate.AppendLayers(image, layer)
	if err != nil {
		return err
	}
	tag, err := name.NewTag("forkguard:" + r.version)
	if err != nil {
		return err
	}
	return tarball.WriteToFile(r.path(t, ".image.tar"), tag, image)
}

func (r *release) layer(binary string) (v1.Layer, error) {
	program, err := os.ReadFile(binary)
	if err != nil {
		return nil, err
	}
	notices, err := os.ReadFile(r.noticesPath())
	if err != nil {
		return nil, err
	}
	members := []member{
		{name: "data/", mode: fs.ModeDir | 0o700, owner: nobody},
		{name: "tmp/", mode: fs.ModeDir | 0o777, owner: nobody},
	}
	for _, dir := range []string{"etc/", "etc/ssl/", "etc/ssl/certs/", "usr/", "usr/bin/"} {
		members = append(members, member{name: dir, mode: fs.ModeDir | 0o755})
	}
	archive, err := r.tarGzip(append(members,
		member{name: "etc/ssl/certs/ca-certificates.crt", mode: 0o644, data: rootCertificates()},
		member{name: "usr/bin/forkguard", mode: 0o755, data: program},
		member{name: "THIRD-PARTY-NOTICES.txt", mode: 0o644, data: notices},
	))
	if err != nil {
		return nil, err
	}
	return tarball.LayerFromOpener(func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(archive)), nil })
}

// rootCertificates returns Mozilla's, for S3. Those that it trusts
// only in part are left out, since a PEM file cannot say so.
func rootCertificates() []byte {
	var text bytes.Buffer
	for root := range bundle.Roots() {
		if root.Constraint == nil {
			pem.Encode(&text, &pem.Block{Type: "CERTIFICATE", Bytes: root.Certificate})
		}
	}
	return text.Bytes()
}
