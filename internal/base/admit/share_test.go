package admit

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"
)

func TestGreedyStationsGetEqualPartsAndLeaveOne(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		q := Quota[int]{Limit: rapid.IntRange(1000, 5000).Draw(t, "limit")}
		own := make([]int, rapid.IntRange(1, 30).Draw(t, "stations"))
		for range q.Limit {
			for i := range own {
				if q.Allows(own[i]) {
					own[i]++
					q.Used++
				}
			}
		}
		part := q.Limit / (len(own) + 1)
		if slices.Min(own) < part || slices.Max(own) > part+1 || !q.Allows(0) {
			t.Fatalf("they have %v of %d", own, q.Limit)
		}
	})
}

func TestRoomIsWhatOneAtATimeWouldGive(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		q := Quota[int]{Limit: rapid.IntRange(0, 200).Draw(t, "limit"), Used: rapid.IntRange(0, 200).Draw(t, "used")}
		own := rapid.IntRange(0, q.Used).Draw(t, "own")
		room, took := q.Room(own), 0
		for ; q.Allows(own + took); took++ {
			q.Used++
		}
		if took < room || took > room+1 {
			t.Fatalf("it had room for %d, and took %d", room, took)
		}
	})
}

func TestAChargeLastsForTheWindowAndLeavesNothingBehind(t *testing.T) {
	const length = 4 * time.Second
	w := NewWindow(0, length)
	w.Age(sliceTime - 1)
	w.Charge(1)
	w.Age(sliceTime - 1 + length)
	if w.Allows(1, 2) || !w.Allows(2, 2) {
		t.Errorf("the charge has ended early, or is another's: %v", w)
	}
	w.Age(sliceTime + length)
	if w.Used() != 0 || len(w.byStation) != 0 {
		t.Errorf("counts were left behind: %v", w)
	}
}

func TestAWindowAgreesWithAListOfItsCharges(t *testing.T) {
	type charge struct {
		station uint64
		ends    time.Duration
	}
	rapid.Check(t, func(t *rapid.T) {
		const length = 2 * sliceTime
		w, now, limit := NewWindow(0, length), time.Duration(0), rapid.IntRange(1, 30).Draw(t, "limit")
		var charges []charge
		for range 200 {
			now += rapid.SampledFrom([]time.Duration{0, 0, 0, 0, 0, 0, sliceTime}).Draw(t, "wait")
			w.Age(now)
			charges = slices.DeleteFunc(charges, func(c charge) bool { return c.ends <= now })
			station := rapid.Uint64Range(0, 3).Draw(t, "station")
			own := slices.DeleteFunc(slices.Clone(charges), func(c charge) bool { return c.station != station })
			want := Quota[int]{Limit: limit, Used: len(charges)}.Allows(len(own))
			if w.Allows(station, limit) != want {
				t.Fatalf("station %d with %v: want %t", station, charges, want)
			}
			if want {
				w.Charge(station)
				charges = append(charges, charge{station, now + length + sliceTime})
			}
		}
	})
}
