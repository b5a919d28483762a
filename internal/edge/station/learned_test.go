package station

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/await"
)

func toldOf(lengths ...int) *Learned {
	l := new(Learned)
	l.told.Store(new(func() frame.Lengths { return lengths }))
	return l
}

// keeps reports whether an agent with the default flags takes a frame with such a reading and a damaged header.
func keeps(l *Learned, readingBytes int) bool {
	r := &api.Report{Frame: make([]byte, 13+readingBytes), Crc: api.RadioCRC_RADIO_CRC_BAD}
	return Triage{Lengths: frame.Lengths{frame.DefaultReadingLen}, Learned: l}.ours(r)
}

func TestARestartWithNoUplinkKeepsTheSameDamagedFrames(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	start(t, Config{SpoolDir: dir, Triage: Triage{Learned: toldOf(24, 70)}}).stop()
	next := toldOf()
	start(t, Config{SpoolDir: dir, Triage: Triage{Learned: next}})
	await.Until(t, "the stored lengths", func() bool { return !next.awaited() })
	if !keeps(next, 24) || !keeps(next, 70) || keeps(next, 50) {
		t.Errorf("it goes by %v", next.lengths())
	}
}

func TestNoLengthIsNoiseUntilTheClustersAreKnown(t *testing.T) {
	for _, file := range []string{"", "[24", "[]", "[0]", "[9999]", "\x00\x00\x00\x00"} {
		dir, l := t.TempDir(), toldOf()
		if file != "" {
			if err := os.WriteFile(filepath.Join(dir, lengthsFile), []byte(file), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		if err := l.load(dir); (err != nil) != (file != "") {
			t.Errorf("with %q stored: %v", file, err)
		}
		if !keeps(l, 1) || !keeps(l, 24) || !keeps(l, frame.MaxReadingLen) || keeps(l, -1) {
			t.Errorf("with %q stored, it goes by %v", file, l.lengths())
		}
	}
}

func TestStoredLengthsGiveWayOnlyToNewOnes(t *testing.T) {
	for _, c := range []struct{ told, want frame.Lengths }{
		{frame.Lengths{24}, frame.Lengths{24, 70}}, {frame.Lengths{24, 70, 8}, frame.Lengths{24, 70, 8}}, {frame.Lengths{8}, frame.Lengths{8}},
	} {
		dir, l, next := t.TempDir(), toldOf(c.told...), new(Learned)
		for _, err := range []error{os.WriteFile(filepath.Join(dir, lengthsFile), []byte("[24,70]"), 0o600), l.load(dir), l.save(time.Now()), next.load(dir)} {
			if err != nil {
				t.Fatal(err)
			}
		}
		if !slices.Equal(l.lengths(), c.want) || !slices.Equal(next.lengths(), c.want) {
			t.Errorf("told of %v, it goes by %v, and the next run by %v", c.told, l.lengths(), next.lengths())
		}
	}
}
