package meterlist

import (
	"strings"
	"testing"

	"fernmoor.example/reweave/api"
)

func TestIntervals(t *testing.T) {
	for text, want := range map[string]uint32{"15m": 900, "1H": 3600, "1h 30m": 5400, "15\u00a0m": 900, "2s": 2, "0": 0, "None": 0, "2400h": api.MaxIntervalS} {
		if got, err := ParseInterval(text); err != nil || *got != want {
			t.Errorf("%q gave %v, %v", text, got, err)
		}
	}
	for _, text := range []string{"15", "-1h", "1.5s", "500ms", "2401h", "00:15:00", "hourly"} {
		if got, err := ParseInterval(text); err == nil {
			t.Errorf("%q gave %d s", text, *got)
		}
	}
	rules, err := ReadRules(strings.NewReader("type,profile,interval\nwater,lean,1h\ngas,lean,\n"), Defaults{})
	if err != nil || *rules["water"].IntervalS != 3600 || rules["gas"].IntervalS != nil {
		t.Errorf("the rules are %v: %v", rules, err)
	}
}

func FuzzInterval(f *testing.F) {
	f.Add("1h30m")
	f.Fuzz(func(t *testing.T, text string) {
		if seconds, err := ParseInterval(text); err == nil && *seconds > 0 {
			if again, err := ParseInterval(Interval(&api.SessionInfo{IntervalS: *seconds})); err != nil || *again != *seconds {
				t.Fatalf("%q is %d s, which comes back as %v, %v", text, *seconds, again, err)
			}
		}
	})
}
