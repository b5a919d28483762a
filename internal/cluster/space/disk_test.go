package space

import "testing"

func TestHistoryTakesWhatTheDiskCanSpare(t *testing.T) {
	const gib = 1 << 30
	for name, c := range map[string]struct{ available, total, readings, verdicts, want uint64 }{
		"an empty disk":                {1000, 1000, 0, 0, 750},
		"one that history has filled":  {250, 1000, 375, 375, 750},
		"something else takes a part":  {200, 1000, 300, 400, 650},
		"readings wait for a consumer": {250, 1000, 600, 150, 300},
		"they take all":                {100, 1000, 890, 10, 16},
		"a disk that others have used": {60, 1000, 0, 0, 16},
		"a small one":                  {16, 16, 0, 0, 8},
	} {
		if got := roomForRetention(c.available*gib, c.total*gib, c.readings*gib, c.verdicts*gib); got != c.want*gib {
			t.Errorf("%s: %d GiB, want %d", name, got/gib, c.want)
		}
	}
}

func TestAFullDiskIsSparedUntilItHasRoomAgain(t *testing.T) {
	d := new(Disk)
	for _, step := range []struct {
		availableMB     uint64
		full, exhausted bool
	}{{500, false, false}, {100, true, false}, {64, true, true}, {100, true, true}, {130, false, false}, {100, true, false}} {
		d = d.Next(step.availableMB<<20, 1<<30)
		if d.Full != step.full || d.Exhausted != step.exhausted {
			t.Errorf("%+v gave %+v", step, d)
		}
	}
}
