package device

import (
	"cmp"
	"os"
)

func writeFileAt(path string, data []byte, offset int64) error {
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = f.WriteAt(data, offset)
	return cmp.Or(err, f.Close())
}

// letGo closes the journal's file, since Windows replaces none that is open. Nothing is added until it has been rewritten.
func (j *journal) letGo() {
	j.sync() // so that nobody who waits for the disk needs the file any more
	j.mu.Lock()
	defer j.mu.Unlock()
	for j.syncing {
		j.syncEnded.Wait()
	}
	if j.file != nil {
		j.file.Close()
		j.file = nil
	}
}
