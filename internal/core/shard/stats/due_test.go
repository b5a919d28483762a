package stats

import "testing"

func TestOnlyAMeterWithAnIntervalOwesReadings(t *testing.T) {
	for intervalMs, want := range map[int64]uint64{0: 0, 1000: 9, 7000: 0} {
		if got := dueIn(10_000, intervalMs); got != want {
			t.Errorf("at an interval of %d ms, %d readings are due in 10 s, want %d", intervalMs, got, want)
		}
	}
}
