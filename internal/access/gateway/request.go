package gateway

import (
	"bytes"
	"cmp"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"path"
	"strings"
)

// maxXML bounds the body of any request but a PUT.
const maxXML = 1 << 20

// readRequest reads all but the body of a PUT.
func (x *exchange) readRequest(w http.ResponseWriter) (err error) {
	r := x.request
	if r.Method != "PUT" {
		x.patience.Local(1)
		x.body, err = io.ReadAll(http.MaxBytesReader(w, r.Body, maxXML))
		x.patience.Local(-1)
		if err = cmp.Or(err, checkNamespaces(x.body)); err != nil {
			return refusal{http.StatusBadRequest, err.Error()}
		}
	}
	x.lists, x.tokens, err = parseIf(strings.Join(r.Header.Values("If"), " "))
	return err
}

// checkNamespaces refuses a prefix that stands for nothing, which XML forbids. Other faults are for package webdav to find.
func checkNamespaces(body []byte) error {
	for decoder := xml.NewDecoder(bytes.NewReader(body)); ; {
		token, err := decoder.RawToken()
		if err != nil {
			return nil
		}
		start, _ := token.(xml.StartElement)
		for _, attr := range start.Attr {
			if attr.Name.Space == "xmlns" && attr.Value == "" {
				return fmt.Errorf("the XML prefix %q has an empty namespace", attr.Name.Local)
			}
		}
	}
}

// name returns the path that a URL's stands for. It may have symlinks, but no "..".
func (x *exchange) name(urlPath string) string {
	return x.inside(strings.TrimPrefix(urlPath, x.prefix))
}

func (x *exchange) inside(relative string) string { return path.Join(x.top, path.Clean("/"+relative)) }

// nameOfURL is name for a URL in a header.
func (x *exchange) nameOfURL(text string) (string, error) {
	u, err := url.Parse(text)
	switch {
	case err != nil || u.Path == "" && u.Host == "":
		return "", refusal{http.StatusBadRequest, fmt.Sprintf("%q is no URL of a file", text)}
	case u.Host != "" && !strings.EqualFold(u.Host, x.request.Host), x.prefix != "" && !strings.HasPrefix(u.Path+"/", x.prefix+"/"):
		return "", refusal{http.StatusBadGateway, "the destination is not at this gateway"}
	}
	return x.name(u.Path), nil
}

// choice reads a header that is yes or no, in letters of any case. If it is absent, it is yes.
func (x *exchange) choice(header, yes, no string) (bool, error) {
	switch value := strings.Join(x.request.Header.Values(header), ","); {
	case value == "" || strings.EqualFold(value, yes):
		return true, nil
	case strings.EqualFold(value, no):
		return false, nil
	}
	return false, refusal{http.StatusBadRequest, fmt.Sprintf("%s must be %s or %s", header, yes, no)}
}

func (x *exchange) mayOverwrite() (bool, error) { return x.choice("Overwrite", "T", "F") }
func (x *exchange) isDeep() (bool, error)       { return x.choice("Depth", "infinity", "0") }
