package audit

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
)

// TestMain keeps the evidence for the tests' own violations out of the machine's temporary files.
func TestMain(m *testing.M) {
	dir, err := os.MkdirTemp("", "audit")
	if err == nil {
		defer os.RemoveAll(dir)
		err = os.Setenv("TMPDIR", dir)
	}
	if err != nil {
		panic(err)
	}
	m.Run()
}

func requireEvidence(t *testing.T, r Result, wanted ...string) {
	t.Helper()
	saved, err := os.ReadFile(r.EvidenceFile)
	if err != nil || r.EvidenceError != "" || !strings.Contains(r.Err().Error(), r.EvidenceFile) {
		t.Fatalf("the evidence is not saved, or not named: %v, %v", err, r.Err())
	}
	for _, text := range wanted {
		if !strings.Contains(string(saved), text) {
			t.Errorf("the evidence lacks %q:\n%s", text, saved)
		}
	}
}

// The violation shows only after everything about it has left the memory.
func TestAWrongReadingIsSavedWithAllThatLedToIt(t *testing.T) {
	for name, dir := range map[string]string{"in a file": t.TempDir(), "with no disk for the diary": filepath.Join(t.TempDir(), "later")} {
		t.Run(name, func(t *testing.T) {
			s := newScript(Config{Dir: dir, shrink: 5})
			s.Connected(s.now, gateway, "node 2")
			s.ackDamaged(1, 1)
			offered := s.now.UTC().Format(time.TimeOnly)
			playHonestly(s.Auditor, 7, 150_000)
			if inFile := s.archive.end.Load() > 0; inFile != (name == "in a file") {
				t.Fatalf("the diary is in a file: %t", inFile)
			}
			s.ackClean(2, 1)
			s.resolve(s.belongs(1, 1, recovered))
			s.resolve(s.belongs(2, 1, clean))
			wrong := s.reading(1, 1, true)
			wrong.Payload = []byte("garbage")
			s.reader.ServedBy(0, "node 3")
			s.deliver(wrong)
			if err := os.MkdirAll(dir, 0o700); err != nil {
				t.Fatal(err)
			}
			r, sent := s.Finish(), transmission(1)
			if r.Wrong != 1 || r.Count(Mislabelled, HistoryInvalid) > 0 {
				t.Fatal(r.Err())
			}
			requireEvidence(t, r, offered,
				fmt.Sprintf("was sent as frame %x, with payload %x", sent.Frame, sent.Payload),
				fmt.Sprintf("offered report 1 to node 2, a damaged copy of meter 0000000000000101 counter 1: frame %x", "fr?me 1"),
				fmt.Sprintf("offered report 2 to node 2, an exact copy of meter 0000000000000101 counter 1: frame %x", sent.Frame),
				"had report 1 acknowledged by node 2",
				"got shard 0 verdict 1: station 00000000000000a1 report 2 is OUTCOME_CLEAN",
				fmt.Sprintf("reader r, from node 3, got shard 0 offset 0: meter 0000000000000101 counter 1 of session 0000000000005e55, payload %x", "garbage"))
		})
	}
}

func TestBothSightsOfAReadingOrAnOffsetAreSaved(t *testing.T) {
	s := newScript(Config{})
	s.serve(1)
	s.deliver(s.reading(1, 1, false))
	requireEvidence(t, s.Finish(), "got shard 0 offset 0: meter 0000000000000101 counter 1", "got shard 0 offset 1: meter 0000000000000101 counter 1")

	s = newScript(Config{})
	s.serve(1)
	s.ackClean(2, 2)
	s.resolve(s.belongs(2, 2, clean))
	s.Reader("other").Readings(s.now, &api.ReadingBatch{Readings: []*api.Reading{s.reading(2, 2, false)}, NextOffset: 1})
	requireEvidence(t, s.Finish(), "reader r got shard 0 offset 0: meter 0000000000000101", "reader other got shard 0 offset 0: meter 0000000000000102",
		fmt.Sprintf("frame %x", transmission(1).Frame), fmt.Sprintf("frame %x", transmission(2).Frame))
}

func TestNoiseThatIsLostIsSavedWithItsBytes(t *testing.T) {
	s := newScript(Config{})
	s.offer(1, []byte("hiss"), Noise)
	s.Acked(s.now, gateway, 1)
	requireEvidence(t, s.Finish(), fmt.Sprintf("noise: frame %x", "hiss"))
}

func TestAnHonestRunLeavesNoFile(t *testing.T) {
	dir := t.TempDir()
	a := New(Config{Dir: dir, shrink: 5})
	playHonestly(a, 0, 50_000)
	if left, _ := os.ReadDir(dir); a.Finish().Err() != nil || a.archive.end.Load() == 0 || len(left) > 0 {
		t.Errorf("%v, and %v is left", a.Finish().Err(), left)
	}
}
