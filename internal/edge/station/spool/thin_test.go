package spool

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"os"
	"path/filepath"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
)

// ofWorth gives reports of each worth in turn.
func ofWorth(n uint32) *api.Report {
	r := numbered(n)
	r.DataRate, r.SnrQuarterDb = 7, [worths]int32{30, -25, -5, 30}[n%uint32(worths)]
	if n%uint32(worths) == 0 {
		r.Crc = api.RadioCRC_RADIO_CRC_BAD
	}
	return r
}

// park stores some reports, and returns how many were given up or turned away meanwhile.
func park(t *testing.T, s *Spool, from, to uint32, report func(uint32) *api.Report) (lost int) {
	for n := from; n < to; n++ {
		entries, err := appendAll(s, []*api.Report{report(n)}, start.Add(time.Duration(n)*time.Second))
		if err != nil && !errors.Is(err, ErrFull) || s.Used() > s.Limit() {
			t.Fatalf("with %d bytes used: %v", s.Used(), err)
		}
		if !s.Park(entries[0].Handle) {
			lost++
		}
	}
	return lost + int(s.GivenUp())
}

func TestAFullSpoolGivesUpTheLeastWorthyReportsAndCountsThem(t *testing.T) {
	const holds = 4600 // about
	for _, c := range []struct {
		heard uint32
		whole worth // and all above it
	}{{holds * 9 / 10, doubtful}, {holds * 12 / 10, faint}, {holds * 17 / 10, fair}, {holds * 3, strong}, {holds * 5, worths}} {
		for _, restart := range []bool{false, true} {
			dir := t.TempDir()
			s := open(t, dir, 1<<20, start)
			lost := park(t, s, 0, holds/2, ofWorth)
			if restart {
				crash(s)
				s = open(t, dir, 1<<20, start)
			}
			lost += park(t, s, holds/2, c.heard, ofWorth)
			entries, err := drain(s)
			crash(s)
			var kept census
			for _, e := range entries {
				kept[worthOf(e.Report)]++
			}
			want := int(c.heard) / int(worths) * int(worths-c.whole)
			if err != nil || kept.all()-kept.below(c.whole) != want || kept.all()+lost != int(c.heard) || kept.all() < holds*8/10 {
				t.Errorf("of %d reports it kept %v and counted %d as lost: %v", c.heard, kept, lost, err)
			}
		}
	}
}

func TestAFullSpoolKeepsWhatTheCallerHoldsAndOneOfEachRepeat(t *testing.T) {
	s := open(t, t.TempDir(), 64<<10, start)
	defer crash(s)
	held, _ := appendAll(s, []*api.Report{ofWorth(0)}, start)
	park(t, s, 1, 400, func(n uint32) *api.Report { return ofWorth(4 + n/2) })
	s.Park(held[0].Handle)
	entries, _ := drain(s)
	copies := map[uint32]int{}
	for _, e := range entries {
		copies[e.Report.Tmst]++
	}
	if copies[0] != 1 || copies[4] != 0 || copies[7] != 1 {
		t.Errorf("it kept %d of a held report, %d of a worthless one and %d of a repeated one", copies[0], copies[4], copies[7])
	}
}

func TestALowerLimitGivesUpNothing(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir, 1<<20, start)
	park(t, s, 0, 2000, ofWorth)
	crash(s)
	s = open(t, dir, 64<<10, start)
	defer crash(s)
	if _, err := s.Tidy(start); err != nil {
		t.Fatal(err)
	}
	if entries, _ := drain(s); len(entries) != 2000 {
		t.Errorf("%d reports are left", len(entries))
	}
}

func TestAFullSpoolOfTheFirstVersionMakesRoom(t *testing.T) {
	dir := t.TempDir()
	var file bytes.Buffer
	for n := range uint32(400) {
		r := ofWorth(n)
		r.Id = uint64(n + 1)
		body, _ := r.MarshalVT()
		rest := append(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint16(nil, uint16(len(body))), uint64(start.UnixMilli())), body...)
		file.Write(append(binary.LittleEndian.AppendUint32(nil, crc32.Checksum(rest, castagnoli)), rest...))
	}
	if err := os.WriteFile(filepath.Join(dir, "0000000000000000"+firstSuffix), file.Bytes(), 0o600); err != nil {
		t.Fatal(err)
	}
	s := open(t, dir, int64(file.Len()), start.Add(time.Hour))
	lost := park(t, s, 400, 410, numbered)
	crash(s)
	s = open(t, dir, 1<<20, start.Add(time.Hour))
	defer crash(s)
	if entries, err := drain(s); err != nil || lost != 100 || len(entries) != 310 || !entries[0].Heard.Equal(start) {
		t.Errorf("%d reports are lost, and %d left: %v", lost, len(entries), err)
	}
}

// The agent sets the limit each second, and another program may have taken the disk's free space.
func TestRoomThatReportsWereGivenUpForIsKeptForNewOnes(t *testing.T) {
	s := open(t, t.TempDir(), 1<<20, start)
	defer crash(s)
	park(t, s, 0, 4000, ofWorth)
	before, lost := s.Used(), 0
	for n := uint32(4000); n < 4200; n++ {
		s.SetLimit(64 << 10)
		lost += park(t, s, n, n+1, ofWorth)
	}
	if s.Used() < before-leastSegmentBytes/2 {
		t.Errorf("for 200 new reports it gave up %d, and shrank from %d bytes to %d", lost, before, s.Used())
	}
	entries, _ := drain(s)
	for _, e := range entries {
		s.Settle(e.Handle)
	}
	if _, err := s.Tidy(start.Add(2 * time.Hour)); err != nil {
		t.Fatal(err)
	}
	if s.SetLimit(64 << 10); s.Limit() != 64<<10 {
		t.Errorf("with no backlog left, its limit is %d", s.Limit())
	}
}

func TestARestartDoesNotChangeWhatAFullSpoolKeeps(t *testing.T) {
	const heard = 5500 // a fifth more than it holds
	for _, restartAt := range []uint32{2000, 4400, 5000} {
		dir := t.TempDir()
		s := open(t, dir, 1<<20, start)
		lost := park(t, s, 0, restartAt, ofWorth)
		crash(s)
		s = open(t, dir, 1<<20, start)
		lost += park(t, s, restartAt, heard, ofWorth)
		entries, err := drain(s)
		crash(s)
		var kept census
		for _, e := range entries {
			kept[worthOf(e.Report)]++
		}
		if clean := kept.all() - kept.below(faint); err != nil || clean != heard/4*3 || lost == 0 || kept.all()+lost != heard {
			t.Errorf("with a restart after %d reports, it kept %v and counted %d as lost: %v", restartAt, kept, lost, err)
		}
	}
}
