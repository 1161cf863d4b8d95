package gateway

import (
	"cmp"
	"context"
	"encoding/json"
	"encoding/xml"
	"errors"
	"io"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"path"
	"slices"
	"time"

	"golang.org/x/net/webdav"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/links"
	"forkguard.dev/forkguard/internal/access/transfer"
)

// files is what package webdav sees of one exchange. It saves nothing, but adds to the exchange's changes.
type files struct{ *exchange }

// note keeps an error for the answer. Package webdav would call it "not found" or "not allowed", or leave an entry out of a listing.
func (f files) note(err error) error {
	f.failure = cmp.Or(f.failure, err)
	return err
}

// Stat shows a symlink itself to a request that may remove or replace it.
func (f files) Stat(_ context.Context, relative string) (fs.FileInfo, error) {
	name := f.inside(relative)
	var found entry
	var err error
	if method := f.request.Method; method == "DELETE" || method == "MOVE" || method == "COPY" {
		if found.path, err = f.place(name); err == nil {
			found.Info, err = f.client.Stat(f.ctx, found.path)
		}
	} else {
		found, err = f.find(name)
	}
	return fileInfo{found}, f.unlessAbsent(err)
}

func (f files) unlessAbsent(err error) error {
	if errors.Is(err, client.ErrNotExist) || errors.Is(err, client.ErrNotDir) {
		return fs.ErrNotExist // which os.IsNotExist knows
	}
	return f.note(err)
}

func (f files) OpenFile(_ context.Context, relative string, flag int, _ fs.FileMode) (webdav.File, error) {
	name := f.inside(relative)
	creates := flag&os.O_CREATE != 0
	if creates && f.request.Method == "COPY" {
		return &file{files: f}, f.note(f.copyTo(name))
	}
	found, err := f.find(name)
	switch {
	case !creates:
		return &file{files: f, entry: found}, f.unlessAbsent(err)
	case err == nil && found.IsDir():
		return nil, f.note(client.ErrIsDir)
	case err != nil && (found.path == "" || !errors.Is(err, client.ErrNotExist)):
		return nil, f.note(err)
	case f.request.Method == "LOCK":
		f.changes = append(f.changes, client.Write(found.path, nil, client.Attr{}).IfAbsent())
	}
	return &file{files: f, entry: found}, nil
}

func (f files) Mkdir(_ context.Context, relative string, _ fs.FileMode) error {
	if f.request.Method == "COPY" {
		return f.note(f.copyTo(f.inside(relative)))
	}
	return f.change(relative, func(at string) client.Change { return client.Mkdir(at, client.Attr{}) })
}

func (f files) RemoveAll(_ context.Context, relative string) error {
	f.isOneStep = f.isOneStep || f.request.Method != "DELETE" // What is to take its place may yet be refused.
	return f.change(relative, client.RemoveAll)
}

func (f files) Rename(_ context.Context, from, to string) error {
	source, err := f.place(f.inside(from))
	if err == nil {
		_, err = f.client.Stat(f.ctx, source)
	}
	if isAbsence(err) {
		err = refusal{http.StatusNotFound, err.Error()}
	}
	if err != nil {
		return f.note(err)
	}
	at, err := f.place(f.inside(to))
	if err != nil {
		return f.note(err)
	}
	if target, err := f.find(f.inside(from)); links.IsWithin(source, at) || err == nil && links.IsWithin(target.path, at) {
		return f.note(refusal{http.StatusForbidden, "the move would replace its own source"})
	}
	f.changes = append(f.changes, client.RenameNoReplace(source, at))
	return nil
}

func (f files) change(relative string, of func(at string) client.Change) error {
	at, err := f.place(f.inside(relative))
	if err == nil && at == f.top && f.request.Method != "MKCOL" {
		err = client.ErrPinned
	}
	if err == nil {
		f.changes = append(f.changes, of(at))
	}
	return f.note(err)
}

// copyTo copies the request's whole source when package webdav begins to. That is then shown no bytes and no entries.
func (f files) copyTo(name string) error {
	source, err := f.find(f.name(f.request.URL.Path))
	if err != nil {
		return err
	}
	at, err := f.place(name)
	if err != nil {
		return err
	}
	if links.IsWithin(source.path, at) {
		return refusal{http.StatusForbidden, "the copy would replace its own source"}
	}
	changes := []client.Change{client.Recreate(at, source.Info)}
	if source.IsDir() && f.request.Header.Get("Depth") != "0" {
		if changes, err = transfer.Copy(f.ctx, f.client, source.path, at, f.patience); err != nil {
			return err
		}
	}
	changes[0] = changes[0].IfAbsent()
	f.changes = append(f.changes, changes...)
	return nil
}

// A file gives package webdav no bytes, since it does not answer GET.
type file struct {
	files files
	entry entry
}

func (*file) Close() error                   { return nil }
func (*file) Read([]byte) (int, error)       { return 0, io.EOF }
func (*file) Seek(int64, int) (int64, error) { return 0, errors.ErrUnsupported }
func (f *file) Stat() (fs.FileInfo, error)   { return fileInfo{f.entry}, nil }

// Write is not called, since io.Copy prefers ReadFrom, which learns whether the body was whole.
func (f *file) Write([]byte) (int, error) { return 0, f.files.note(errors.ErrUnsupported) }

func (f *file) ReadFrom(body io.Reader) (int64, error) {
	x := f.files
	if x.request.Method != "PUT" {
		return 0, nil
	}
	if err := x.client.MayWrite(x.ctx, f.entry.path); err != nil { // or it would be uploaded for nothing
		return 0, x.note(err)
	}
	content, err := transfer.Upload(x.ctx, x.client, f.entry.path, "the body", body, x.patience)
	if err != nil {
		return 0, x.note(err)
	}
	x.changes = append(x.changes, client.Write(f.entry.path, content, client.Attr{}))
	x.written = new(f.entry.WithContent(content))
	return content.Size(), nil
}

// A strictBody keeps a body that was cut short from passing for a short one. It also hides the WriteTo of an empty body,
// which io.Copy would prefer to [file.ReadFrom].
type strictBody struct{ io.ReadCloser }

func (b strictBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if err != nil && err != io.EOF {
		err = refusal{http.StatusBadRequest, "the body is not whole: " + err.Error()}
	}
	return n, err
}

func (f *file) Readdir(int) (infos []fs.FileInfo, err error) {
	if f.files.request.Method == "COPY" {
		return nil, nil
	}
	entries, err := f.files.list(f.entry)
	for _, e := range entries {
		infos = append(infos, fileInfo{e})
	}
	return infos, f.files.note(err)
}

// propertiesXattr holds, as JSON, the properties that WebDAV's clients have given an entry.
const propertiesXattr = "user.webdav"

// DeadProps passes over any that are not well formed. A colleague may have written them, and they go into answers as they are.
func (f *file) DeadProps() (map[xml.Name]webdav.Property, error) {
	var stored []webdav.Property
	json.Unmarshal(f.entry.Xattrs[propertiesXattr], &stored)
	properties := map[xml.Name]webdav.Property{}
	for _, p := range stored {
		if isWellFormed(p) {
			properties[p.XMLName] = p
		}
	}
	return properties, nil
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
	if f.files.request.Method != "PROPPATCH" { // A copy has them already.
		return nil, nil
	}
	properties, _ := f.DeadProps()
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
	xattrs := map[string][]byte{}
	maps.Copy(xattrs, f.entry.Xattrs)
	xattrs[propertiesXattr], _ = json.Marshal(slices.Collect(maps.Values(properties)))
	if len(properties) == 0 {
		delete(xattrs, propertiesXattr)
	}
	if done.Status == http.StatusOK {
		f.files.changes = append(f.files.changes, client.SetAttr(f.entry.path, client.Attr{Xattrs: xattrs}).IfVersion(f.entry.Version))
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
