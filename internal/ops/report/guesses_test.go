package report

import (
	"testing"

	"fernmoor.example/reweave/api"
)

func TestAGuessedTimeShowsNoSilence(t *testing.T) {
	const stepMs, start = 900_000, 20_000 * api.DayMs
	h := NewHistory(&api.MeterHistoryRequest{}, &api.MeterHistory{
		Complete: true, Meter: &api.MeterInfo{Sessions: []*api.SessionInfo{{Session: 1, IntervalS: stepMs / 1000, NextFcnt: 3}}},
		Readings: []*api.Reading{
			{Session: 1, TimeUnixMs: start},
			{Session: 1, Fcnt: 1, TimeUnixMs: start + stepMs - api.DayMs, TimeUncertain: true},
			{Session: 1, Fcnt: 2, TimeUnixMs: start + 2*stepMs, Pause: &api.Pause{IntervalS: stepMs / 1000}},
		},
	})
	if h.Missing != 0 || !h.AtLeast {
		t.Errorf("every reading came, and the history is %+v", h)
	}
}
