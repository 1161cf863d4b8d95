package device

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
