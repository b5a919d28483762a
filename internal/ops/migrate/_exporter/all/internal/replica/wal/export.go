package wal

// FileOf returns the path of the file that has a position.
func (l *Log) FileOf(at uint64) (path string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, s := range l.segments {
		if s.start <= at {
			path = s.file.Name()
		}
	}
	return path
}
