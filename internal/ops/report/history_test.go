package report

import (
	"strings"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
)

func TestAHistoryCountsAReadingForTheDayThatItWasDue(t *testing.T) {
	const hourMs, firstDay = 3_600_000, 20_000
	at := func(hours int64) int64 { return firstDay*api.DayMs + hourMs/2 + hours*hourMs }
	hourly := &api.SessionInfo{Session: 1, NextFcnt: 73, IntervalS: 3600, Silence: &api.Silence{SinceUnixMs: at(72)}}
	for day, want := range [][2]uint64{{22, 0}, {24, 0}, {24, 0}, {0, 23}, {0, 5}} {
		asked := &api.MeterHistoryRequest{SinceUnixMs: int64(firstDay+day) * api.DayMs, UntilUnixMs: int64(firstDay+day+1)*api.DayMs - 1}
		found := &api.MeterHistory{Meter: &api.MeterInfo{Sessions: []*api.SessionInfo{hourly}}, Complete: true, AsOfUnixMs: at(101)}
		for _, fcnt := range []uint32{0, 1, 72} {
			if r := (&api.Reading{Session: 1, Fcnt: fcnt, TimeUnixMs: at(int64(fcnt))}); r.TimeUnixMs > asked.UntilUnixMs {
				found.Later = append(found.Later, r)
			} else {
				found.Readings = append(found.Readings, r)
			}
		}
		if h := NewHistory(asked, found); [2]uint64{h.Lost, h.Overdue} != want {
			t.Errorf("on day %d, want %v lost and overdue in\n%s", day, want, h)
		}
	}
}

func TestAHistoryMustNotEndBeforeItStarts(t *testing.T) {
	noon := time.Date(2030, 1, 1, 12, 0, 0, 0, time.UTC)
	if _, err := HistoryRequest(1, Period{Since: noon, Until: noon.Add(-time.Hour)}); err == nil {
		t.Error("it was not refused")
	}
}

func TestNoShareIsGivenOfNoExpectedReadings(t *testing.T) {
	if said := (Figures{}).Collection(); strings.Contains(said, "%") {
		t.Errorf("it says %q", said)
	}
}

func TestAHistoryThatWasCutShortSaysAtLeast(t *testing.T) {
	for complete, want := range map[bool]string{true: ": 3 delivered", false: ": at least 2 delivered"} {
		found := &api.MeterHistory{Complete: complete, Readings: []*api.Reading{{Fcnt: 1, TimeUnixMs: 1000}, {Fcnt: 2, TimeUnixMs: 2000}, {Fcnt: 3, TimeUnixMs: 3000}}}
		if said := NewHistory(&api.MeterHistoryRequest{}, found).String(); !strings.Contains(said, want) {
			t.Errorf("want %q in\n%s", want, said)
		}
	}
}

func TestABacklogLeavesTheRestOfAPauseOverdue(t *testing.T) {
	const hourMs = 3_600_000
	found := &api.MeterHistory{Complete: true, Readings: []*api.Reading{
		{Fcnt: 0, TimeUnixMs: 1 * hourMs}, // it had no interval yet
		{Fcnt: 1, TimeUnixMs: 100 * hourMs},
		{Fcnt: 2, TimeUnixMs: 109 * hourMs},
		{Fcnt: 3, TimeUnixMs: 110 * hourMs, Pause: &api.Pause{SinceUnix: 100 * 3600, IntervalS: 3600}},
	}}
	if h := NewHistory(&api.MeterHistoryRequest{}, found); h.Overdue != 8 {
		t.Errorf("want 8 overdue in\n%s", h)
	}
}

func TestCopiesThatGaveAReadingLaterHaveNotFailed(t *testing.T) {
	var id uint64
	copyOf := func(station uint64, data string, reason api.Reason) *api.Verdict {
		id++
		return &api.Verdict{TimeUnixMs: 1000, Station: station, Report: &api.Report{Id: id, Frame: []byte(data)}, Reason: reason}
	}
	verdicts := []*api.Verdict{
		copyOf(1, "kept", api.Reason_REASON_UNKNOWN_METER), copyOf(2, "kept", api.Reason_REASON_UNKNOWN_METER), copyOf(1, "kept", api.Reason_REASON_COUNTER_USED),
		copyOf(1, "m?nded", api.Reason_REASON_NOISE), copyOf(3, "mended", api.Reason_REASON_BAD_TAG), copyOf(1, "other", api.Reason_REASON_BAD_TAG),
	}
	h := NewHistory(&api.MeterHistoryRequest{}, &api.MeterHistory{Complete: true, Failures: verdicts, Readings: []*api.Reading{
		{TimeUnixMs: 1000, Receptions: []*api.Reception{{Station: 1, Report: &api.Report{Id: 1}}}},
		{TimeUnixMs: 1000, Fcnt: 1, RebuiltFrame: []byte("mended"), Receptions: []*api.Reception{{Station: 1, Report: verdicts[3].Report}}},
	}})
	if h.FailedCopies != 2 || h.Events[2].Outcome != "counter_used" || len(h.Events[0].Heard) != 2 || len(h.Events[1].Heard) != 2 {
		t.Errorf("only the replay and the other frame have failed, and two stations heard each reading:\n%v", h)
	}
}
