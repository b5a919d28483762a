package spool

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"fernmoor.example/reweave/api"
)

var start = time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC)

func numbered(n uint32) *api.Report {
	return &api.Report{Frame: binary.BigEndian.AppendUint32(make([]byte, 200), n), Tmst: n}
}

func open(t rapid.TB, dir string, limit int64, now time.Time) *Spool {
	s, err := Open(dir, limit, now)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

var lastID uint64

// appendAll numbers reports, with a gap now and then, and stores them.
func appendAll(s *Spool, reports []*api.Report, now time.Time) (entries []Entry, err error) {
	for _, report := range reports {
		lastID++
		if report.Tmst%997 == 996 {
			lastID += idSpan
		}
		report.Id = lastID
		handle, failed := s.Append(report, now)
		entries, err = append(entries, Entry{report, now, false, handle}), errors.Join(err, failed)
	}
	return entries, err
}

// crash does to a spool what the death of its process would.
func crash(s *Spool) {
	s.seal()
	s.lock.Close()
}

func drain(s *Spool) (entries []Entry, err error) {
	for range 64 * len(s.segments) { // of chunks
		more, failed := s.Backlog(start)
		entries, err = append(entries, more...), errors.Join(err, failed)
	}
	return entries, err
}

func segmentFiles(dir string) []string {
	paths, _ := filepath.Glob(filepath.Join(dir, "*"+segmentSuffix))
	return paths
}

func TestEveryStoredReportIsSettledOrComesBack(t *testing.T) {
	base := t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		dir, _ := os.MkdirTemp(base, "")
		defer os.RemoveAll(dir)
		const limit = 3 * leastSegmentBytes
		now := start
		s := open(t, dir, limit, now)
		defer func() { crash(s) }()
		owed := map[uint32]bool{}
		var live, backlog []Entry
		var next uint32
		settle := func(entries []Entry) {
			for _, e := range entries {
				delete(owed, e.Report.Tmst)
				s.Settle(e.Handle)
			}
		}
		some := func(t *rapid.T, from *[]Entry) []Entry {
			n := rapid.IntRange(0, len(*from)).Draw(t, "kept")
			taken := (*from)[n:]
			*from = (*from)[:n]
			return taken
		}
		t.Repeat(map[string]func(*rapid.T){
			"append": func(t *rapid.T) {
				var reports []*api.Report
				for range rapid.SampledFrom([]int{1, 3, 255, 900}).Draw(t, "reports") {
					reports, next = append(reports, numbered(next)), next+1
				}
				entries, err := appendAll(s, reports, now)
				if err != nil && !errors.Is(err, ErrFull) {
					t.Fatal(err)
				}
				for _, e := range entries {
					live = append(live, e)
					if e.Handle != (Handle{}) {
						owed[e.Report.Tmst] = true
					}
				}
			},
			"settle live":    func(t *rapid.T) { settle(some(t, &live)) },
			"settle backlog": func(t *rapid.T) { settle(some(t, &backlog)) },
			"park": func(t *rapid.T) {
				for _, e := range some(t, &live) {
					if s.Park(e.Handle) != owed[e.Report.Tmst] {
						t.Fatalf("Park is wrong about whether report %d is on disk", e.Report.Tmst)
					}
				}
			},
			"defer": func(t *rapid.T) {
				for _, e := range some(t, &backlog) {
					s.Defer(e.Handle, now)
				}
			},
			"load": func(t *rapid.T) {
				entries, err := s.Backlog(now)
				backlog = append(backlog, entries...)
				if err != nil {
					t.Fatal(err)
				}
			},
			"tidy": func(t *rapid.T) {
				now = now.Add(8 * time.Second)
				if _, err := s.Tidy(now); err != nil {
					t.Fatal(err)
				}
			},
			"crash": func(t *rapid.T) {
				crash(s)
				s, live, backlog = open(t, dir, limit, now), nil, nil
			},
			"": func(t *rapid.T) {
				var used int64
				for _, path := range segmentFiles(dir) {
					info, _ := os.Stat(path)
					used += onDisk(info.Size())
				}
				if used != s.Used() || used > limit {
					t.Fatalf("%d bytes on disk, %d counted", used, s.Used())
				}
			},
		})
		rest, _ := drain(s)
		settle(append(append(rest, live...), backlog...))
		if _, err := s.Tidy(now.Add(segmentLife)); err != nil || len(owed) > 0 || len(segmentFiles(dir)) > 0 {
			t.Fatalf("%d reports lost, files %v left, error %v", len(owed), segmentFiles(dir), err)
		}
	})
}

func TestTornTailIsReportedAndNeverAppendedTo(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir, 1<<20, start)
	if _, err := appendAll(s, []*api.Report{numbered(1), numbered(2)}, start); err != nil {
		t.Fatal(err)
	}
	crash(s)
	if err := os.Truncate(segmentFiles(dir)[0], 400); err != nil {
		t.Fatal(err)
	}
	s = open(t, dir, 1<<20, start)
	defer crash(s)
	entries, _ := appendAll(s, []*api.Report{numbered(3)}, start)
	s.Park(entries[0].Handle)
	got, err := drain(s)
	if err == nil || len(got) != 2 || got[0].Report.Tmst != 1 || got[1].Report.Tmst != 3 {
		t.Fatalf("got %v, %v", got, err)
	}
}

func TestNoWallClockMakesAnInheritedReportLive(t *testing.T) {
	const least = (api.BacklogAfterMs + 1) * time.Millisecond
	for step, want := range map[time.Duration]time.Duration{
		3 * time.Hour: 3 * time.Hour, time.Second: least, -time.Hour: least, 57 * 8760 * time.Hour: least,
	} {
		dir := t.TempDir()
		s := open(t, dir, 1<<20, start)
		if _, err := appendAll(s, []*api.Report{numbered(1)}, start); err != nil {
			t.Fatal(err)
		}
		crash(s)
		s = open(t, dir, 1<<20, start.Add(step))
		if got, _ := drain(s); len(got) != 1 || start.Add(step).Sub(got[0].Heard) != want {
			t.Errorf("clock moved by %v: got %v, want an age of %v", step, got, want)
		}
		crash(s)
	}
}

func TestOnlyLingeringReportsAreSynced(t *testing.T) {
	s := open(t, t.TempDir(), 1<<20, start)
	defer crash(s)
	syncs := func(from int, answer func(Handle)) (n int) {
		for second := from; second < from+60; second++ {
			now := start.Add(time.Duration(second) * time.Second)
			entries, _ := appendAll(s, []*api.Report{numbered(1)}, now)
			if paths, _ := s.Tidy(now); len(paths) > 0 {
				n++
			}
			answer(entries[0].Handle)
		}
		return n
	}
	if n := syncs(0, s.Settle); n != 0 || s.Used() > 2*pageBytes {
		t.Errorf("with an uplink: %d syncs a minute, %d bytes kept", n, s.Used())
	}
	if n := syncs(60, func(e Handle) { s.Park(e) }); n < 9 || n > 13 {
		t.Errorf("with no uplink: %d syncs a minute", n)
	}
}

func TestOpenRefuses(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir, 1<<20, start)
	if _, err := Open(dir, 1<<20, start); err == nil {
		t.Error("two agents share a spool")
	}
	crash(s)
	if err := os.WriteFile(filepath.Join(dir, "0000000000000000.spool3"), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := Open(dir, 1<<20, start); err == nil {
		t.Error("a later format is ignored")
	}
}

func TestAFailedReadIsTriedAgainAndHoldsUpNoOtherSegment(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir, 1<<20, start)
	defer crash(s)
	for n := range uint32(2) {
		entries, _ := appendAll(s, []*api.Report{numbered(n)}, start)
		s.Park(entries[0].Handle)
		s.seal()
	}
	first := segmentFiles(dir)[0]
	if err := errors.Join(os.Rename(first, first+".away"), os.Mkdir(first, 0o700)); err != nil { // a directory opens, and fails each read
		t.Fatal(err)
	}
	var got []Entry
	for range 10 {
		entries, _ := s.Backlog(start)
		got = append(got, entries...)
	}
	if len(got) != 1 || got[0].Report.Tmst != 1 || !s.HasBacklog() {
		t.Fatalf("while a file fails: got %v, and backlog is left: %t", got, s.HasBacklog())
	}
	if err := errors.Join(os.Remove(first), os.Rename(first+".away", first)); err != nil {
		t.Fatal(err)
	}
	if got, err := s.Backlog(start.Add(time.Minute)); err != nil || len(got) != 1 || got[0].Report.Tmst != 0 {
		t.Errorf("afterwards: got %v, %v", got, err)
	}
}

func TestBacklogInTheCallersHandsIsSynced(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir, 1<<20, start)
	defer crash(s)
	entries, _ := appendAll(s, []*api.Report{numbered(1)}, start)
	s.Park(entries[0].Handle)
	if _, err := drain(s); err != nil {
		t.Fatal(err)
	}
	if paths, _ := s.Tidy(start.Add(lingering)); len(paths) == 0 || paths[0] != segmentFiles(dir)[0] {
		t.Errorf("it syncs %v", paths)
	}
}

func TestAcknowledgedReportsKeepNoRoomFromAFewThatWait(t *testing.T) {
	const reports, oneIn = 20_000, 50 // of which the spool could hold a quarter
	dir := t.TempDir()
	s := open(t, dir, 1<<20, start)
	for n := range uint32(reports) {
		entries, err := appendAll(s, []*api.Report{numbered(n)}, start)
		if err != nil {
			t.Fatalf("with %d reports waiting: %v", n/oneIn, err)
		}
		if n%oneIn > 0 {
			s.Settle(entries[0].Handle)
		} else if n%(2*oneIn) == 0 { // the others stay in the caller's hands
			s.Park(entries[0].Handle)
		}
		if _, err := s.Tidy(start); err != nil {
			t.Fatal(err)
		}
	}
	if parked, err := drain(s); err != nil || len(parked) != reports/oneIn/2 {
		t.Errorf("%d parked reports came back: %v", len(parked), err)
	}
	crash(s)
	s = open(t, dir, 1<<20, start)
	defer crash(s)
	all, err := drain(s)
	if waiting := slices.DeleteFunc(all, func(e Entry) bool { return e.Report.Tmst%oneIn > 0 }); err != nil || len(waiting) != reports/oneIn {
		t.Errorf("%d waiting reports outlived a crash: %v", len(waiting), err)
	}
}

func TestACompactionThatFailsIsTriedAgain(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir, 8*pageBytes, start)
	defer crash(s)
	for n := range uint32(100) {
		if entries, _ := appendAll(s, []*api.Report{numbered(n)}, start); n > 0 {
			s.Settle(entries[0].Handle)
		}
	}
	s.seal()
	if err := os.Mkdir(filepath.Join(dir, "draft"), 0o700); err != nil { // which the failure clears away
		t.Fatal(err)
	}
	if _, err := s.Tidy(start); err == nil {
		t.Fatal("the first try did not fail")
	}
	if _, err := s.Tidy(start.Add(time.Minute)); err != nil || s.Used() != pageBytes {
		t.Errorf("one report takes %d bytes: %v", s.Used(), err)
	}
}
