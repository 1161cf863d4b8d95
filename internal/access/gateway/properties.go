package gateway

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"encoding/xml"
	"errors"
	"io"
	"io/fs"
	"maps"
	"net/http"
	"path"
	"slices"
	"time"

	"golang.org/x/net/webdav"

	"forkguard.dev/forkguard/client"
)

// describe answers OPTIONS and PROPFIND.
func (x *exchange) describe(w http.ResponseWriter, name string) error {
	if depth := x.request.Header.Get("Depth"); x.request.Method == "PROPFIND" && depth != "0" && depth != "1" {
		if found, err := x.find(name); err == nil && found.IsDir() { // Symlinks could make it endless.
			return refusal{http.StatusForbidden, "a directory is listed only with Depth: 0 or Depth: 1"}
		}
	}
	u, err := x.askWebdav(x.locks.all())
	if err == nil {
		u.answer.send(w)
	}
	return err
}

// askWebdav is the plan of a request about properties. Package webdav reads and writes their XML, and sees no lock or condition.
func (x *exchange) askWebdav(held []lock) (update, error) {
	r := x.request.Clone(x.ctx)
	r.Header.Del("If")
	r.Body = io.NopCloser(bytes.NewReader(x.body))
	f := &files{exchange: x, held: held, update: update{answer: newAnswer(0)}}
	(&webdav.Handler{Prefix: x.prefix, FileSystem: f, LockSystem: webdav.NewMemLS()}).ServeHTTP(f.update.answer, r)
	return f.update, f.failure
}

// files is what package webdav sees of one exchange. It saves nothing.
type files struct {
	*exchange
	held    []lock
	update  update
	failure error // the first that package webdav may have hidden
}

// note keeps an error for the answer. Package webdav would call it "not found" or "not allowed", or leave an entry out of a listing.
func (f *files) note(err error) error {
	if isAny(err, client.ErrNotExist, client.ErrNotDir) {
		return fs.ErrNotExist // which os.IsNotExist knows
	}
	f.failure = cmp.Or(f.failure, err)
	return err
}

func (f *files) Stat(_ context.Context, relative string) (fs.FileInfo, error) {
	found, err := f.find(f.inside(relative))
	return fileInfo{found}, f.note(err)
}

func (f *files) OpenFile(_ context.Context, relative string, _ int, _ fs.FileMode) (webdav.File, error) {
	found, err := f.find(f.inside(relative))
	return &file{files: f, entry: found}, f.note(err)
}

func (*files) Mkdir(context.Context, string, fs.FileMode) error { return errors.ErrUnsupported }
func (*files) RemoveAll(context.Context, string) error          { return errors.ErrUnsupported }
func (*files) Rename(context.Context, string, string) error     { return errors.ErrUnsupported }

// A file gives package webdav no bytes, and takes none.
type file struct {
	files *files
	entry entry
}

func (*file) Close() error                   { return nil }
func (*file) Read([]byte) (int, error)       { return 0, errors.ErrUnsupported }
func (*file) Write([]byte) (int, error)      { return 0, errors.ErrUnsupported }
func (*file) Seek(int64, int) (int64, error) { return 0, errors.ErrUnsupported }
func (f *file) Stat() (fs.FileInfo, error)   { return fileInfo{f.entry}, nil }

func (f *file) Readdir(int) (infos []fs.FileInfo, err error) {
	entries, err := f.files.list(f.entry)
	for _, e := range entries {
		infos = append(infos, fileInfo{e})
	}
	f.files.failure = cmp.Or(f.files.failure, err)
	return infos, err
}

// propertiesXattr holds, as JSON, the properties that WebDAV's clients have given an entry.
const propertiesXattr = "user.webdav"

// DeadProps adds the locks, which package webdav cannot list.
func (f *file) DeadProps() (map[xml.Name]webdav.Property, error) {
	discovery := webdav.Property{XMLName: xml.Name{Space: "DAV:", Local: "lockdiscovery"}}
	for _, l := range f.files.held {
		if l.covers(f.entry.path) {
			discovery.InnerXML = []byte(l.describe())
		}
	}
	properties := f.stored()
	properties[discovery.XMLName] = discovery
	return properties, nil
}

// stored passes over any that are not well formed. A colleague may have written them, and they go into answers as they are.
func (f *file) stored() map[xml.Name]webdav.Property {
	var stored []webdav.Property
	json.Unmarshal(f.entry.Xattrs[propertiesXattr], &stored)
	properties := map[xml.Name]webdav.Property{}
	for _, p := range stored {
		if isWellFormed(p) {
			properties[p.XMLName] = p
		}
	}
	return properties
}

// isWellFormed also refuses WebDAV's own names, which would stand for the size or the kind.
func isWellFormed(p webdav.Property) bool {
	var parsed struct {
		XMLName xml.Name
		Inner   []byte `xml:",innerxml"`
	}
	text := "<" + p.XMLName.Local + ">" + string(p.InnerXML) + "</" + p.XMLName.Local + ">"
	err := xml.Unmarshal([]byte(text), &parsed)
	return err == nil && p.XMLName.Space != "DAV:" && parsed.XMLName == xml.Name{Local: p.XMLName.Local} && string(parsed.Inner) == string(p.InnerXML)
}

func (f *file) Patch(patches []webdav.Proppatch) ([]webdav.Propstat, error) {
	properties := f.stored()
	done := webdav.Propstat{Status: http.StatusOK}
	for _, patch := range patches {
		for _, p := range patch.Props {
			done.Props = append(done.Props, webdav.Property{XMLName: p.XMLName})
			if properties[p.XMLName] = p; patch.Remove {
				delete(properties, p.XMLName)
			} else if !isWellFormed(p) {
				done.Status = http.StatusForbidden
			}
		}
	}
	f.files.update.touches = []touch{{entry: f.entry}}
	xattrs := map[string][]byte{}
	maps.Copy(xattrs, f.entry.Xattrs)
	xattrs[propertiesXattr], _ = json.Marshal(slices.Collect(maps.Values(properties)))
	if len(properties) == 0 {
		delete(xattrs, propertiesXattr)
	}
	if done.Status == http.StatusOK {
		f.files.update.changes = []client.Change{client.SetAttr(f.entry.path, client.Attr{Xattrs: xattrs}).IfVersion(f.entry.Version)}
	}
	return []webdav.Propstat{done}, nil
}

type fileInfo struct{ entry entry }

func (i fileInfo) Name() string       { return path.Base(i.entry.name) }
func (i fileInfo) Size() int64        { return i.entry.Size }
func (i fileInfo) Mode() fs.FileMode  { return i.entry.Mode }
func (i fileInfo) ModTime() time.Time { return i.entry.ModTime }
func (i fileInfo) IsDir() bool        { return i.entry.IsDir() }
func (i fileInfo) Sys() any           { return nil }

func (i fileInfo) ETag(context.Context) (string, error)        { return i.entry.etag(), nil }
func (i fileInfo) ContentType(context.Context) (string, error) { return i.entry.contentType(), nil }
