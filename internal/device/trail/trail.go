// Package trail keeps the hashes of the epochs that a device has passed, by which its note can show a fork to a colleague who is behind.
package trail

import (
	"os"
	"path/filepath"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/verify"
)

// A device keeps its trail in two files of cells, each a level and a hash. A cell with the level runStart begins
// a run: first the peaks of a history, whose levels have peakBit set, and then the subtrees that follow.
//
// The files are never synced, and package verify believes nothing in them that does not hash to the device's head.
// A write that fails, or that a power cut undoes, costs the trail up to there, and nothing else.
const (
	File    = "trail"
	oldFile = "trail.old"

	cellSize = 1 + len(format.Hash{})
	runStart = 0xff
	peakBit  = 0x80

	runCells  = 1 << 10 // so that a note need not hash a whole file
	fileCells = 1 << 17
)

// A process may have thousands of devices, and few descriptors. So only this many trails keep their files
// open. The others open them for each write, which adds about 1% to the CPU that an operation takes.
const maxOpenTrails = 1024

var openTrails = make(chan struct{}, maxOpenTrails)

// A Writer adds to the files in a folder. It is not safe for concurrent use.
type Writer struct {
	Dir   string
	file  *os.File       // if it is kept open
	path  string         // of the file, once the next two are known
	cells int            // in the file
	last  verify.Subtree // its last cell
}

// Add appends the parts that follow a head.
func (w *Writer) Add(head *format.Checkpoint, parts []verify.Subtree) error {
	if len(parts) == 0 {
		return nil
	}
	if err := w.makeRoom(); err != nil {
		return err
	}
	data := make([]byte, 0, len(parts)*cellSize)
	endsAtHead := w.last == verify.Subtree{Root: head.Header.Leaf()}
	if !endsAtHead || w.cells%runCells+len(parts) >= runCells {
		data = appendRunStart(data, head.Frontier())
	}
	for _, part := range parts {
		data = appendCell(data, part)
	}
	if err := w.writeAt(data, int64(w.cells*cellSize)); err != nil {
		if os.IsNotExist(err) {
			w.path = ""
		}
		return err
	}
	w.cells += len(data) / cellSize
	w.last = parts[len(parts)-1]
	return nil
}

func (w *Writer) writeAt(data []byte, offset int64) error {
	if w.file != nil {
		_, err := w.file.WriteAt(data, offset)
		return err
	}
	return writeFileAt(w.path, data, offset)
}

// makeRoom leaves a file that is not full.
func (w *Writer) makeRoom() error {
	if w.path == "" {
		if err := w.findEnd(); err != nil {
			return err
		}
	}
	if w.cells < fileCells {
		return nil
	}
	w.Close()
	if err := os.Rename(filepath.Join(w.Dir, File), filepath.Join(w.Dir, oldFile)); err != nil {
		return err
	}
	return w.findEnd()
}

// findEnd creates the file if there is none.
func (w *Writer) findEnd() error {
	file, err := os.OpenFile(filepath.Join(w.Dir, File), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	info, err := file.Stat()
	if err != nil {
		file.Close()
		return err
	}
	*w = Writer{Dir: w.Dir, path: file.Name(), cells: int(info.Size()) / cellSize}
	last := make([]byte, cellSize)
	if _, err := file.ReadAt(last, int64((w.cells-1)*cellSize)); err == nil {
		w.last = cellAt(last)
	}
	select {
	case openTrails <- struct{}{}:
		w.file = file
		return nil
	default:
		return file.Close()
	}
}

// Close leaves w ready for more.
func (w *Writer) Close() {
	if w.file != nil {
		w.file.Close()
		<-openTrails
	}
	*w = Writer{Dir: w.Dir}
}

func appendCell(data []byte, s verify.Subtree) []byte {
	return append(append(data, s.Level), s.Root[:]...)
}

func cellAt(data []byte) verify.Subtree {
	return verify.Subtree{Level: data[0], Root: format.Hash(data[1:cellSize])}
}

func appendRunStart(data []byte, history format.Frontier) []byte {
	data = appendCell(data, verify.Subtree{Level: runStart})
	for _, peak := range verify.AppendSpan(nil, 0, history.Size, history.Peaks) {
		peak.Level |= peakBit
		data = appendCell(data, peak)
	}
	return data
}

// parseRun is given the cells that follow a runStart.
func parseRun(data []byte) (run verify.Trail, ok bool) {
	for ; len(data) > 0; data = data[cellSize:] {
		cell := cellAt(data)
		if cell.Level&peakBit == 0 {
			run.Parts = append(run.Parts, cell)
			continue
		}
		size := run.Before.Size + 1<<(cell.Level&^peakBit)
		if _, fits := run.Before.Extend(min(size, format.MaxHistory), []format.Hash{cell.Root}); !fits {
			return run, false
		}
	}
	return run, true
}

// Read yields the runs in a folder, newest first. A Writer may be at work there.
func Read(dir string, yield func(verify.Trail) bool) {
	for _, name := range []string{File, oldFile} {
		data, _ := os.ReadFile(filepath.Join(dir, name)) // what cannot be read shows nothing
		end := len(data) - len(data)%cellSize
		for at := end - cellSize; at >= 0; at -= cellSize {
			if data[at] != runStart {
				continue
			}
			if run, ok := parseRun(data[at+cellSize : end]); ok && !yield(run) {
				return
			}
			end = at
		}
	}
}
