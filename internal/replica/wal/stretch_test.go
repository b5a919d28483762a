package wal

import "testing"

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
