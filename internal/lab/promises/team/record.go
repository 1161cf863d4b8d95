//go:build linux

package main

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"forkguard.dev/forkguard/client"
)

// A Ch is one change, with paths relative to its arena.
type Ch struct {
	Op    string
	P     string
	To    string `json:",omitempty"`
	Val   string `json:",omitempty"`
	Size  int64  `json:",omitempty"`
	Mode  uint32 `json:",omitempty"`
	If    string `json:",omitempty"`
	Stamp uint64 `json:",omitempty"`
	Tree  string `json:",omitempty"`
	At    int64  `json:",omitempty"`
}

// An E is an entry as a read showed it.
type E struct {
	Name    string
	Kind    byte
	ID, Ver uint64
	Size    int64
	Mode    uint32
	Links   int
	Ctime   int64
	Val     string `json:",omitempty"`
	Tree    string `json:",omitempty"`
}

// A Rec is one call.
type Rec struct {
	Dev    string
	K      string
	A      int
	T0, T1 int64
	P      string   `json:",omitempty"`
	Chs    []Ch     `json:",omitempty"`
	Err    string   `json:",omitempty"`
	Text   string   `json:",omitempty"`
	At     int      `json:",omitempty"` // the refused change
	Place  uint64   `json:",omitempty"`
	Epoch  uint64   `json:",omitempty"`
	First  uint64   `json:",omitempty"`
	Self   *E       `json:",omitempty"`
	Dir    *E       `json:",omitempty"`
	Kids   []E      `json:",omitempty"`
	Leased bool     `json:",omitempty"`
	Sub    int64    `json:",omitempty"` // when Submit returned
	Under  bool     `json:",omitempty"`
	N      []uint64 `json:",omitempty"`
	Events []string `json:",omitempty"`
}

type out struct {
	mu sync.Mutex
	f  *os.File
	w  *bufio.Writer
}

func newOut(name string) *out {
	os.MkdirAll(filepath.Join(*dir, "record"), 0o755)
	f := must(os.Create(filepath.Join(*dir, "record", name+".json")))
	return &out{f: f, w: bufio.NewWriterSize(f, 1<<20)}
}
func (o *out) add(r *Rec) {
	b := append(must(json.Marshal(r)), '\n')
	o.mu.Lock()
	defer o.mu.Unlock()
	o.w.Write(b)
}
func (o *out) close() { o.mu.Lock(); o.w.Flush(); o.f.Close() } // later records wait for ever

var errNames = []struct {
	err  error
	name string
}{{client.ErrTampering, "TAMPERING"}, {client.ErrMayApply, "MAYAPPLY"}, {client.ErrOverloaded, "overloaded"}, {client.ErrNoAnswer, "NOANSWER"},
	{client.ErrNotSaved, "NOTSAVED"}, {client.ErrNotExist, "notexist"}, {client.ErrExist, "exist"}, {client.ErrNotDir, "notdir"}, {client.ErrIsDir, "isdir"},
	{client.ErrNotEmpty, "notempty"}, {client.ErrConflict, "conflict"}, {client.ErrInvalid, "invalid"}, {client.ErrOverQuota, "quota"},
	{client.ErrLockLost, "locklost"}, {client.ErrLocked, "locked"}, {client.ErrExpired, "expired"}, {client.ErrUntraced, "untraced"}}

func (r *Rec) fail(err error) {
	if err == nil {
		return
	}
	r.Err = "OTHER"
	for _, e := range errNames {
		if errors.Is(err, e.err) {
			r.Err = e.name
			break
		}
	}
	if r.Err == strings.ToUpper(r.Err) || r.Err == "invalid" {
		r.Text = err.Error()
	}
	var e *client.Error
	if errors.As(err, &e) {
		r.At = e.Change
	}
}

func entry(i client.Info) *E {
	e := &E{Name: i.Name, Kind: 'f', ID: i.ID, Ver: i.Version, Size: i.Size, Mode: uint32(i.Mode.Perm()), Links: i.Links, Ctime: i.ChangeTime.UnixNano()}
	if i.IsDir() {
		e.Kind, e.Tree = 'd', fmt.Sprintf("%x", i.Tree[:8])
	} else if i.Mode&fs.ModeSymlink != 0 {
		e.Kind, e.Val = 'l', i.Target
	}
	return e
}

func bytesOf(val string, size int64) []byte {
	return bytes.Repeat([]byte(val+"|"), int(size)/(len(val)+1)+1)[:size]
}
func valueOf(data []byte) string {
	val, _, _ := strings.Cut(string(data[:min(len(data), 100)]), "|")
	if !bytes.Equal(data, bytesOf(val, int64(len(data)))) {
		return "GARBLED " + val
	}
	return val
}
