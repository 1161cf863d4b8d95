package device

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"forkguard.dev/forkguard/internal/core/verify"
	"forkguard.dev/forkguard/internal/sys/durable"
)

// A device that cannot use a colleague's note leaves it to her to find a fork, since she would believe
// its own. Over the network it has sent that already. By hand it may write it days later, and the
// servers may have made it unbelievable by then. So the device keeps her note, and judges it again
// whenever it writes one that lacks certificates. The verdict is then the same as if it had written first.
const (
	deferredDir = "deferred-notes" // has a file for each author
	maxDeferred = 64
)

// CompareByHand is Compare for a note that the device may have yet to answer.
func (d *Device) CompareByHand(ctx context.Context, text string) (verify.Verdict, error) {
	theirs, err := ParseNote(text)
	if err != nil {
		return verify.Unproven, err
	}
	verdict, err := d.Compare(ctx, text)
	if err == nil {
		os.Remove(d.deferredPath(theirs)) // if that fails, the older note is only judged again
	}
	if !errors.Is(err, verify.ErrStaleNote) && !errors.Is(err, verify.ErrUnknownNode) {
		return verdict, err
	}
	if keepErr := d.keepDeferred(theirs); keepErr != nil {
		return verdict, fmt.Errorf("%w; it could not be kept, so compare with it again after writing a note: %w", err, keepErr)
	}
	return verdict, err
}

// NoteByHand is Note for one that may answer a note which CompareByHand could not use. It can raise the alarm.
func (d *Device) NoteByHand(ctx context.Context) string {
	text, isCertified := d.wholeNote(ctx)
	if isCertified {
		return text
	}
	files, _ := d.deferredFiles()
	for _, file := range files {
		data, _ := os.ReadFile(filepath.Join(d.config.Dir, deferredDir, file.Name()))
		theirs, err := ParseNote(string(data))
		if err != nil {
			d.config.Logger.Warn("a colleague's note was kept and cannot be read; if she refuses this one, compare with hers again", "file", file.Name())
			continue
		}
		if _, err := d.compare(ctx, theirs); err == nil { // any alarm stays with the device
			os.Remove(d.deferredPath(theirs))
		}
	}
	return text
}

func (d *Device) deferredPath(n *verify.Note) string {
	return filepath.Join(d.config.Dir, deferredDir, n.Author.String())
}

// keepDeferred replaces the note that is kept of the same author, or else the oldest if there are too many.
func (d *Device) keepDeferred(theirs *verify.Note) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.fatal != nil {
		return nil
	}
	dir := filepath.Join(d.config.Dir, deferredDir)
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	if err := durable.WriteFile(d.deferredPath(theirs), []byte(FormatNote(theirs))); err != nil {
		return err
	}
	files, err := d.deferredFiles()
	for _, file := range files[min(len(files), maxDeferred):] {
		os.Remove(filepath.Join(dir, file.Name()))
	}
	return errors.Join(err, durable.SyncDir(d.config.Dir))
}

// deferredFiles returns those of the kept notes, newest first.
func (d *Device) deferredFiles() (files []fs.FileInfo, err error) {
	entries, err := os.ReadDir(filepath.Join(d.config.Dir, deferredDir))
	for _, entry := range entries {
		info, err := entry.Info()
		if err == nil && filepath.Ext(entry.Name()) == "" { // any other is still being written, or was cut short by a crash
			files = append(files, info)
		}
	}
	slices.SortFunc(files, func(a, b fs.FileInfo) int { return b.ModTime().Compare(a.ModTime()) })
	return files, err
}
