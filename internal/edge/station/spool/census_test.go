package spool

import (
	"errors"
	"os"
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/lab/knownbug"
)

func zero(from, to int64) func(path string) error {
	return func(path string) error {
		data, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		clear(data[from:to])
		return os.WriteFile(path, data, 0o600)
	}
}

func TestReportsThatTheDiskDestroysAreCountedOnce(t *testing.T) {
	const reports = 900
	for name, harm := range map[string]func(path string) error{
		"nothing":             func(string) error { return nil },
		"a few bytes":         zero(5000, 5300),
		"a page":              zero(pageBytes, 2*pageBytes),
		"a chunk's last page": zero(chunkBytes-pageBytes, chunkBytes),
		"two chunks":          zero(chunkBytes, 3*chunkBytes),
		"the file":            os.Remove,
	} {
		for _, restart := range []bool{false, true} {
			dir := t.TempDir()
			s := open(t, dir, 1<<20, start)
			park(t, s, 0, reports, numbered)
			if restart {
				crash(s)
				s = open(t, dir, 1<<20, start)
			}
			if err := harm(segmentFiles(dir)[0]); err != nil {
				t.Fatal(err)
			}
			s.countEarlier(start)
			entries, _ := drain(s)
			for _, e := range entries {
				s.Park(e.Handle)
			}
			entries, _ = drain(s)
			crash(s)
			if lost, counted := reports-len(entries), int(s.Destroyed()); counted < lost*3/4 || counted > lost*5/4 || (lost == 0) != (name == "nothing") {
				t.Errorf("with %s lost, and a restart %t, it counts %d of %d reports", name, restart, counted, lost)
			}
		}
	}
}

func TestDamageToEveryAnchorOfAShortFileSparesItsOtherRecords(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir, 1<<20, start)
	defer crash(s)
	park(t, s, 0, 5, func(n uint32) *api.Report { return &api.Report{Frame: make([]byte, 60), Tmst: n} })
	if err := zero(0, 150)(segmentFiles(dir)[0]); err != nil { // the first record, and the anchor on each side of it
		t.Fatal(err)
	}
	entries, _ := drain(s)
	if counted := s.Destroyed(); counted == 0 {
		t.Errorf("%d reports are left, and it counts %d as lost", len(entries), counted)
	}
	knownbug.Expect(t, "short-spool-file-loses-its-anchors", func() error {
		if len(entries) == 0 {
			return errors.New("the records that the damage did not touch are lost too")
		}
		return nil
	})
}
