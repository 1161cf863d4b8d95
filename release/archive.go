package main

import (
	"archive/tar"
	"archive/zip"
	"bytes"
	"cmp"
	"compress/gzip"
	"io/fs"
	"os"
	"path/filepath"
)

// A member is a file or a folder in an archive.
type member struct {
	name  string
	mode  fs.FileMode
	owner int
	data  []byte
}

// A document is a file that goes beside the program.
type document struct {
	path string // on this machine
	name string // in an archive
}

// documents returns the notices, and the pages for users under the names that their links expect.
func (r *release) documents() []document {
	documents := []document{{r.noticesPath(), filepath.Base(r.noticesPath())}}
	for _, name := range r.find("README.md", "CHANGELOG.md", "SECURITY.md", "docs/*.md", "docs/*.svg", "docs/*.png", "spec/*.md") {
		documents = append(documents, document{filepath.Join(r.source, name), name})
	}
	return documents
}

// find returns the names of the repository's files that match the patterns.
func (r *release) find(patterns ...string) (names []string) {
	for _, pattern := range patterns {
		matches, _ := fs.Glob(os.DirFS(r.source), pattern) // only a malformed pattern fails
		names = append(names, matches...)
	}
	return names
}

// writeArchive writes the program and its documents as a tar file, or for Windows as a zip file.
func (r *release) writeArchive(t target, binary string) error {
	program, err := os.ReadFile(binary)
	if err != nil {
		return err
	}
	members := []member{{name: "forkguard", mode: 0o755, data: program}}
	for _, d := range r.documents() {
		data, err := os.ReadFile(d.path)
		if err != nil {
			return err
		}
		members = append(members, member{name: d.name, mode: 0o644, data: data})
	}
	pack, suffix := r.tarGzip, ".tar.gz"
	if t.system == "windows" {
		pack, suffix = r.zip, ".zip"
		members[0].name += ".exe"
	}
	archive, err := pack(members)
	if err != nil {
		return err
	}
	return os.WriteFile(r.path(t, suffix), archive, 0o644)
}

func (r *release) zip(members []member) ([]byte, error) {
	var archive bytes.Buffer
	w := zip.NewWriter(&archive)
	for _, m := range members {
		file, err := w.CreateHeader(&zip.FileHeader{Name: m.name, Method: zip.Deflate, Modified: r.date})
		if err != nil {
			return nil, err
		}
		if _, err := file.Write(m.data); err != nil {
			return nil, err
		}
	}
	err := w.Close()
	return archive.Bytes(), err
}

func (r *release) tarGzip(members []member) ([]byte, error) {
	var archive bytes.Buffer
	compressor := gzip.NewWriter(&archive)
	w := tar.NewWriter(compressor)
	for _, m := range members {
		header := tar.Header{Name: m.name, Mode: int64(m.mode.Perm()), Uid: m.owner, Gid: m.owner, Size: int64(len(m.data)), ModTime: r.date}
		if m.mode.IsDir() {
			header.Typeflag = tar.TypeDir
		}
		if err := w.WriteHeader(&header); err != nil {
			return nil, err
		}
		if _, err := w.Write(m.data); err != nil {
			return nil, err
		}
	}
	err := cmp.Or(w.Close(), compressor.Close())
	return archive.Bytes(), err
}
