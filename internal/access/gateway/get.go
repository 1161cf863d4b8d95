package gateway

import (
	"bytes"
	"cmp"
	"html/template"
	"io"
	"net/http"
	"net/url"
	"path"
	"strings"
	"sync/atomic"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/sys/bufpool"
)

func (x *exchange) get(w http.ResponseWriter, name string) error {
	r := x.request
	found, err := x.find(name)
	switch hasSlash := strings.HasSuffix(r.URL.Path, "/"); {
	case err != nil:
		return err
	case !found.IsDir() && hasSlash:
		return client.ErrNotDir
	case found.IsDir() && !hasSlash: // or its relative links would miss
		w.Header().Set("Location", "./"+url.PathEscape(path.Base(r.URL.Path))+"/")
		w.WriteHeader(http.StatusFound)
		return nil
	case found.IsDir():
		index, err := x.find(path.Join(name, "index.html"))
		if isAbsence(err) || err == nil && index.IsDir() {
			return x.getListing(w, found)
		} else if err != nil {
			return err
		}
		found = index
	}
	// A date shows nothing: builds give all files one, and a symlink may be turned back to an older release.
	r.Header.Del("If-Modified-Since")
	if condition := r.Header.Get("If-Range"); condition != "" && condition != found.etag() {
		r.Header.Del("Range")
	}
	w.Header().Set("ETag", found.etag())
	w.Header().Set("Content-Type", found.contentType())
	body := &download{ResponseWriter: w, exchange: x, file: x.client.OpenInfo(found.Info)}
	http.ServeContent(body, r, "", found.Info.ModTime, io.NewSectionReader(body, 0, found.Info.Size))
	failure := body.failure.Load()
	switch {
	case failure == nil:
		body.begin()
		return nil
	case !body.hasBegun && !strings.HasPrefix(w.Header().Get("Content-Type"), "multipart/"):
		return *failure
	}
	x.warn(*failure)
	panic(http.ErrAbortHandler) // which breaks the connection, short of the length that was announced
}

// A download reads a file for http.ServeContent, and holds the status back until the first bytes have been verified.
type download struct {
	http.ResponseWriter
	exchange *exchange
	file     *client.File
	status   int
	hasBegun bool
	failure  atomic.Pointer[error] // Several ranges are read by another goroutine.
}

func (d *download) ReadAt(p []byte, offset int64) (int, error) {
	n, err := d.file.ReadAt(d.exchange.ctx, p, offset)
	if err != nil && err != io.EOF {
		d.failure.Store(&err)
		return 0, err
	}
	return n, err
}

// largestRead is about a leaf.
const largestRead = 1 << 20

// ReadFrom asks for all of a short range at once. Each of io.Copy's reads of 32 KB would take a round trip.
func (d *download) ReadFrom(r io.Reader) (int64, error) {
	size := int64(largestRead)
	if limited, ok := r.(*io.LimitedReader); ok {
		size = max(1, min(size, limited.N))
	}
	var loan bufpool.Buffers
	defer loan.Release()
	return io.CopyBuffer(struct{ io.Writer }{d}, r, loan.Get(int(size)))
}

func (d *download) WriteHeader(status int) { d.status = status }

func (d *download) begin() {
	if !d.hasBegun {
		d.hasBegun = true
		d.ResponseWriter.WriteHeader(cmp.Or(d.status, http.StatusOK))
	}
}

func (d *download) Write(p []byte) (int, error) {
	d.exchange.patience.Local(1)
	defer d.exchange.patience.Local(-1)
	d.begin()
	return d.ResponseWriter.Write(p)
}

// listing is also an index for pip.
var listing = template.Must(template.New("").Parse(`<!DOCTYPE html>
<meta charset="utf-8">
<title>Index</title>
<pre>
{{range .}}<a href="./{{.Link}}">{{.Text}}</a>
{{end}}</pre>
`))

func (x *exchange) getListing(w http.ResponseWriter, dir entry) error {
	entries, err := x.list(dir)
	if err != nil {
		return err
	}
	type row struct {
		Link template.URL
		Text string
	}
	var rows []row
	for _, e := range entries {
		name, slash := path.Base(e.name), ""
		if e.IsDir() {
			slash = "/"
		}
		rows = append(rows, row{template.URL(url.PathEscape(name) + slash), name + slash})
	}
	var page bytes.Buffer
	if err := listing.Execute(&page, rows); err != nil {
		return err
	}
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	// This page has no script, and keeps its origin so that a browser does not take its links for another site's.
	w.Header().Set("Content-Security-Policy", "sandbox allow-same-origin; default-src 'none'; frame-ancestors 'none'")
	x.request.Header.Del("Range") // Parts of two listings would look like one.
	http.ServeContent(w, x.request, "", time.Time{}, bytes.NewReader(page.Bytes()))
	return nil
}
