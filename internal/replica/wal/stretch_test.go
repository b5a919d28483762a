package wal

import (
	"os"
	"testing"
)

func TestStretchingKeepsTheSparesUntilTheLogIsHurried(t *testing.T) {
	l, _ := open(t, t.TempDir())
	defer func() { check(t, l.Close()) }()
	write := func(records int) {
		for range records {
			add(l, make([]byte, 100))
			check(t, l.Wait(t.Context()))
		}
	}
	want := func(segments, spares int) {
		t.Helper()
		l.mu.Lock()
		defer l.mu.Unlock()
		if len(l.segments) != segments || len(l.spares) != spares {
			t.Fatalf("%d segments and %d spares, want %d and %d", len(l.segments), len(l.spares), segments, spares)
		}
	}
	write(1)
	for range minSpares {
		f, err := l.newFile()
		check(t, err)
		l.spares = append(l.spares, f)
	}
	l.Stretch(true)
	l.Hurry() // most of this segment is left
	write(50)
	want(1, minSpares)
	write(50)
	want(2, minSpares)
	l.Hurry()
	write(1)
	want(3, minSpares-1)
}

// A node takes entries until UnsyncedBytes would fill its disk, so they must need little more than that.
func TestAStretchedBacklogTakesNoMoreRoomThanItForetold(t *testing.T) {
	l, _ := open(t, t.TempDir())
	defer func() { check(t, l.Close()) }()
	l.Stretch(true)
	for range 1000 {
		l.Append(nil, func(b []byte) []byte { return append(b, make([]byte, 100)...) })
	}
	foretold := int64(l.Stats().UnsyncedBytes)
	check(t, l.Wait(t.Context()))
	files, err := os.ReadDir(l.dir)
	check(t, err)
	var taken int64
	for _, f := range files {
		info, err := f.Info()
		check(t, err)
		taken += info.Size()
	}
	if taken > foretold+(stretchBy+1)*l.opts.SegmentSize {
		t.Errorf("%d unsynced bytes took %d", foretold, taken)
	}
}
