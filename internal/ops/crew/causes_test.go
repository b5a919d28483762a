package crew

import (
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/ops/health"
)

func TestAMetersLikelyCause(t *testing.T) {
	const dead, damaging, sound = 1, 2, 3
	now := time.Date(2030, 1, 10, 0, 0, 0, 0, time.UTC)
	known := faults{dead: {Fault: health.StationDown, LastReport: now.Add(-5 * time.Hour)}, damaging: {Fault: health.StationDamaging, LastReport: now}}
	silent := func(hours time.Duration, station uint64) suspect {
		return suspectOf(&api.ListedSession{Info: &api.SessionInfo{IntervalS: 3600}, LastReadingUnixMs: now.Add(-hours * time.Hour).UnixMilli(), LastStation: station}, true)
	}
	heardBy := func(stations ...uint64) (readings []*api.Reading) {
		for _, s := range stations {
			readings = append(readings, &api.Reading{TimeUnixMs: now.Add(-6 * time.Hour).UnixMilli(), Receptions: []*api.Reception{{Station: s}}})
		}
		return readings
	}
	failed := func(hours time.Duration, reason api.Reason) []*api.Verdict {
		return []*api.Verdict{{TimeUnixMs: now.Add(-hours * time.Hour).UnixMilli(), Reason: reason}}
	}
	for name, c := range map[string]struct {
		suspect
		history *api.MeterHistory
		want    Cause
		gateway uint64
	}{
		"it fell silent with its gateway":  {silent(6, dead), &api.MeterHistory{}, BehindGateway, dead},
		"it fell silent days before":       {silent(72, dead), &api.MeterHistory{}, Stopped, dead},
		"the dead one seldom heard it":     {silent(6, dead), &api.MeterHistory{Readings: heardBy(sound, sound, dead)}, Stopped, sound},
		"it has no interval":               {suspectOf(&api.ListedSession{LastDay: api.DayOf(now.UnixMilli()) - 2}, true), &api.MeterHistory{Readings: heardBy(dead)}, BehindGateway, dead},
		"only damaged copies come":         {silent(6, sound), &api.MeterHistory{Failures: failed(1, api.Reason_REASON_TOO_DAMAGED)}, PoorSignal, sound},
		"they came before its last":        {silent(6, sound), &api.MeterHistory{Readings: heardBy(sound), Failures: failed(7, api.Reason_REASON_TOO_DAMAGED)}, Stopped, sound},
		"its keys are wrong":               {silent(6, dead), &api.MeterHistory{Failures: failed(1, api.Reason_REASON_BAD_TAG)}, Misregistered, dead},
		"it has never been heard":          {suspectOf(&api.ListedSession{}, true), &api.MeterHistory{}, NeverHeard, 0},
		"its gateway damages its frames":   {suspectOf(&api.ListedSession{}, false), &api.MeterHistory{Readings: heardBy(damaging)}, BehindGateway, damaging},
		"it loses readings at a sound one": {suspectOf(&api.ListedSession{}, false), &api.MeterHistory{Readings: heardBy(sound)}, PoorSignal, sound},
	} {
		if m := c.describe(known, evidenceOf(c.history)); m.Cause != c.want || uint64(m.Gateway) != c.gateway {
			t.Errorf("%s: %+v", name, m)
		}
	}
}
