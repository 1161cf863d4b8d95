//go:build linux

package main

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"forkguard.dev/forkguard/client"
)

// An image is a large file that is only ever edited in place, so that its versions share segments.
type image struct {
	*conductor
	path    string
	rng     *rand.Rand
	data    []byte // what it must hold
	version uint64
	past    []pastImage
}

type pastImage struct {
	epoch uint64
	began time.Time // of the save that made it
	hash  [sha256.Size]byte
}

// editImage has two users take turns at an image, for long enough that old versions' blocks are collected.
// The keys change once, and a quota comes and goes, since each changes how an edit is stored.
func (c *conductor) editImage() {
	editors, leave := c.newcomers("editor", 2)
	defer leave()
	c.underCrashes(func(rng *rand.Rand) {
		dir := fmt.Sprint("/image-", c.record.lastID.Add(idStep))
		m := &image{conductor: c, path: dir + "/disk", rng: rng, data: extend(nil, rng.Uint64(), 1<<20+rng.IntN(15<<20))}
		try := func(what string, step func(context.Context, *client.Client) error) bool {
			return c.demand(ruleImages, what+" "+m.path, patiently(func(ctx context.Context) error { return step(ctx, pick(rng, editors)) }))
		}
		if !c.administer("mkdir", dir) || !try("create", m.create) {
			return
		}
		interludes := [][]string{{"rekey"}, {"quota", "set", dir, "--bytes", "1GB"}, {"quota", "remove", dir}}
		for stage := range len(interludes) + 1 {
			for end := time.Now().Add(7 * time.Second); time.Now().Before(end); time.Sleep(between(rng, 0, 100*ms)) {
				read := pickUneven(rng, []func(context.Context, *client.Client) error{m.readPart, m.readPart, m.readPast, m.readAll})
				if !try("edit", m.edit) || !try("read", read) {
					return
				}
			}
			if stage < len(interludes) {
				c.administer(interludes[stage]...)
			}
		}
		try("last read", m.readAll)
	})
}

func (m *image) create(ctx context.Context, device *client.Client) error {
	return m.save(ctx, device, m.data, func() (*client.Content, error) { return device.Upload(ctx, m.path, bytes.NewReader(m.data)) })
}

// save repeats an upload that a round of collection may have taken, as docs/history.md allows.
func (m *image) save(ctx context.Context, device *client.Client, next []byte, upload func() (*client.Content, error)) error {
	began := time.Now()
	content, err := upload()
	if err != nil {
		return err
	}
	write := client.Write(m.path, content, client.Attr{})
	if m.version != 0 {
		write = write.IfVersion(m.version)
	}
	saved, err := device.Apply(ctx, write)
	if errors.Is(err, client.ErrNotSaved) && m.profile.retention > 0 && time.Since(began) > m.profile.retention/2 {
		return m.save(ctx, device, next, upload)
	}
	m.data, m.version = next, saved.Version(0)
	m.past = append(m.past, pastImage{saved.Epoch, began, sha256.Sum256(next)})
	return err
}

// edit writes a few stretches. Sometimes it first cuts the file, and sometimes it lengthens it by a hole.
func (m *image) edit(ctx context.Context, device *client.Client) error {
	kept, size := len(m.data), len(m.data)
	if m.rng.IntN(10) == 0 {
		kept -= m.rng.IntN(kept / 4)
		size = kept + pick(m.rng, []int{0, 1, m.rng.IntN(2 << 20)})
	}
	next := make([]byte, size)
	copy(next, m.data[:kept])
	edit := client.Edit{Size: int64(size), Kept: int64(kept), Bytes: bytes.NewReader(next)}
	for at := m.rng.IntN(size); at < size && len(edit.Written) < 4; at += 1 + m.rng.IntN(size) {
		length := copy(next[at:], extend(nil, m.rng.Uint64(), anySize(m.rng)))
		edit.Written = append(edit.Written, client.Extent{Start: int64(at), End: int64(at + length)})
		at += length
	}
	old, err := device.OpenFile(ctx, m.path)
	if err != nil {
		return err
	}
	return m.save(ctx, device, next, func() (*client.Content, error) { return old.Rewrite(ctx, m.path, edit) })
}

func (m *image) readPart(ctx context.Context, device *client.Client) error {
	file, err := device.OpenFile(ctx, m.path)
	if err != nil {
		return err
	}
	start := m.rng.IntN(len(m.data))
	part := make([]byte, min(anySize(m.rng), len(m.data)-start))
	if n, err := file.ReadAt(ctx, part, int64(start)); n < len(part) {
		return err
	}
	if !bytes.HasPrefix(m.data[start:], part) {
		return fmt.Errorf("the %d bytes at %d are not those that were saved", len(part), start)
	}
	return nil
}

// readAll takes every block from the servers.
func (m *image) readAll(ctx context.Context, device *client.Client) error {
	file, err := device.OpenFile(ctx, m.path)
	if err != nil {
		return err
	}
	return holds(ctx, file, sha256.Sum256(m.data))
}

func (m *image) readPast(ctx context.Context, device *client.Client) error {
	old := m.past[max(0, len(m.past)-1-m.rng.IntN(100))]
	view, err := device.ViewAt(ctx, old.epoch)
	var file *client.File
	if err == nil {
		file, err = view.OpenFile(ctx, m.path)
	}
	if err == nil {
		err = holds(ctx, file, old.hash)
	}
	if errors.Is(err, client.ErrExpired) && m.profile.retention > 0 && time.Since(old.began) > m.profile.retention {
		return nil
	}
	return err
}

func holds(ctx context.Context, file *client.File, want [sha256.Size]byte) error {
	hash := sha256.New()
	if err := file.Verify(ctx, hash); err != nil {
		return err
	}
	if !bytes.Equal(hash.Sum(nil), want[:]) {
		return fmt.Errorf("version %d does not have the bytes that were saved", file.Info().Version)
	}
	return nil
}
