package report

import "testing"

func TestOnlyTheWholeIsAHundredPercent(t *testing.T) {
	for share, want := range map[float64]string{1: "100.00%", 1 - 1e-7: "99.99%", 0.99984: "99.98%", 0: "0.00%"} {
		if got := percent(share); got != want {
			t.Errorf("%v is %s", share, got)
		}
	}
}
