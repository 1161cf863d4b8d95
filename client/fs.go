package client

import (
	"context"
	"io"
	"io/fs"
	"path"
	"strings"
	"time"
)

// FS returns the file system for the standard library's io/fs. Every call is
// fresh and ends with ctx. As io/fs expects, it follows symlinks; an absolute
// target starts at this file system's root.
func (c *Client) FS(ctx context.Context) fs.FS { return c.fresh().FS(ctx) }

func (v *View) FS(ctx context.Context) fs.FS { return &ioFS{ctx, v} }

type ioFS struct {
	ctx  context.Context
	view *View
}

const maxSymlinks = 40

// resolve returns the path, free of symlinks, that name leads to.
func (f *ioFS) resolve(op, name string, followLast bool) (string, Info, error) {
	if !fs.ValidPath(name) {
		return "", Info{}, &fs.PathError{Op: op, Path: name, Err: ErrInvalid}
	}
	symlinksLeft := maxSymlinks
	at, info, err := f.walk("/"+name, followLast, &symlinksLeft)
	if err != nil {
		return "", Info{}, &fs.PathError{Op: op, Path: name, Err: err}
	}
	info.Name = path.Base(name)
	return at, info, nil
}

// walk is resolve for an absolute path that may hold "..", which leads above wherever the part before it leads.
func (f *ioFS) walk(at string, followLast bool, symlinksLeft *int) (string, Info, error) {
	for {
		if before, after, found := strings.Cut(at+"/", "/../"); found {
			dir, info, err := f.walk("/"+before, true, symlinksLeft)
			if err != nil {
				return "", Info{}, err
			}
			if !info.IsDir() {
				return "", Info{}, ErrNotDir
			}
			at = path.Dir(dir) + "/" + after
			continue
		}
		at = path.Clean(at)
		// A symlink on the way shows as something that is not a directory.
		link, rest := at, ""
		info, err := f.view.Stat(f.ctx, at)
		for kindOf(err) == ErrNotDir {
			link, rest = path.Dir(link), path.Join(path.Base(link), rest)
			if info, err = f.view.Stat(f.ctx, link); err == nil && info.Target == "" {
				return "", Info{}, ErrNotDir
			}
		}
		if kindOf(err) == ErrNotExist {
			err = ErrNotExist // os.IsNotExist looks no deeper
		}
		if err != nil {
			return "", Info{}, err
		}
		if info.Target == "" || (rest == "" && !followLast) {
			return at, info, nil
		}
		*symlinksLeft--
		if *symlinksLeft <= 0 {
			return "", Info{}, because(ErrInvalid, "too many symlinks")
		}
		at = info.Target + "/" + rest
		if !path.IsAbs(at) {
			at = path.Dir(link) + "/" + at
		}
	}
}

func kindOf(err error) error {
	if e, ok := err.(*Error); ok {
		return e.Kind
	}
	return nil
}

func (f *ioFS) Open(name string) (fs.File, error) {
	at, info, err := f.resolve("open", name, true)
	if err != nil {
		return nil, err
	}
	if info.IsDir() {
		return &ioDir{ioEntry: ioEntry{info}, fs: f, path: at}, nil
	}
	reader := boundReader{f.ctx, f.view.client.OpenInfo(info)}
	return &ioFile{ioEntry{info}, io.NewSectionReader(reader, 0, info.Size)}, nil
}

func (f *ioFS) Stat(name string) (fs.FileInfo, error)  { return f.stat("stat", name, true) }
func (f *ioFS) Lstat(name string) (fs.FileInfo, error) { return f.stat("lstat", name, false) }

func (f *ioFS) stat(op, name string, follow bool) (fs.FileInfo, error) {
	_, info, err := f.resolve(op, name, follow)
	if err != nil {
		return nil, err
	}
	return fileInfo{info}, nil
}

func (f *ioFS) ReadLink(name string) (string, error) {
	_, info, err := f.resolve("readlink", name, false)
	if err == nil && info.Target == "" {
		err = &fs.PathError{Op: "readlink", Path: name, Err: ErrInvalid}
	}
	return info.Target, err
}

type fileInfo struct{ info Info }

func (i fileInfo) Name() string       { return i.info.Name }
func (i fileInfo) Size() int64        { return i.info.Size }
func (i fileInfo) Mode() fs.FileMode  { return i.info.Mode }
func (i fileInfo) ModTime() time.Time { return i.info.ModTime }
func (i fileInfo) IsDir() bool        { return i.info.IsDir() }
func (i fileInfo) Sys() any           { return i.info }

type ioEntry struct{ info Info }

func (e *ioEntry) Stat() (fs.FileInfo, error) { return fileInfo{e.info}, nil }
func (e *ioEntry) Close() error               { return nil }

type ioFile struct {
	ioEntry
	*io.SectionReader
}

type boundReader struct {
	ctx  context.Context
	file *File
}

func (r boundReader) ReadAt(p []byte, off int64) (int, error) { return r.file.ReadAt(r.ctx, p, off) }

type ioDir struct {
	ioEntry
	fs     *ioFS
	path   string
	listed bool
	unread []Info
}

func (d *ioDir) Read([]byte) (int, error) { return 0, fail("read", d.path, ErrIsDir) }

func (d *ioDir) ReadDir(n int) (entries []fs.DirEntry, err error) {
	if !d.listed {
		if _, d.unread, err = d.fs.view.ReadDir(d.fs.ctx, d.path); err != nil {
			return nil, err
		}
		d.listed = true
	}
	if n > 0 && len(d.unread) == 0 {
		return nil, io.EOF
	}
	for ; len(d.unread) > 0 && (n <= 0 || len(entries) < n); d.unread = d.unread[1:] {
		entries = append(entries, fs.FileInfoToDirEntry(fileInfo{d.unread[0]}))
	}
	return entries, nil
}
