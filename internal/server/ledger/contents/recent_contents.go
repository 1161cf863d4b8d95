package contents

// WarmCheckpoint returns the last checkpoint at or before a size, if that is warm and has not expired.
func (l *Lister) WarmCheckpoint(size uint64) (checkpoint uint64, ok bool) {
	limits := l.history.Limits()
	checkpoint, _, err := l.db.VectorBefore(size)
	return checkpoint, err == nil && checkpoint >= limits.ServedWarmFrom()
}

// ContentsSince visits the files, scratch ones too, of every state from a WarmCheckpoint to the last checkpoint. It may not run beside Prune.
func (l *Lister) ContentsSince(checkpoint uint64, pace func() error, visit ContentFunc) error {
	visit = l.unlessPurged(visit)
	if err := l.visitFiles([]uint64{checkpoint, l.history.Saved()}, checkpoint, pace, visit); err != nil {
		return err
	}
	return l.written(func(size uint64) bool { return size > checkpoint }, checkpoint, pace, visit)
}
