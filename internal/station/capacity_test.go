package station

import (
	"testing"
	"time"
)

func TestTheDefaultSpoolHoldsADayOfTheBusiestStationAndLeavesAReserve(t *testing.T) {
	const day = 170 * 24 * 3600 * 75
	if room := spoolRoom(1.5e9+mostReserve, 0); room/4*3 < day || spoolRoom(1.5e9+mostReserve-day, day) != room {
		t.Errorf("with 1.5 GB beyond the reserve, the spools get %d bytes", room)
	}
	if small, large := spoolRoom(16<<20, 0), spoolRoom(1<<40, 0); small != 12<<20 || large != mostSpoolBytes {
		t.Errorf("they get %d bytes of a small disk, and %d of a large one", small, large)
	}
}

func TestASpoolFollowsTheFreeSpaceAndHoldsForAsLongAsItSays(t *testing.T) {
	b, room := newBench(t, 256<<20), int64(8<<20)
	b.capacity.measure = func() (int64, error) { return room, nil }
	b.pass(t, rateKnownAfter/2, time.Second)
	if told := b.link.spool; told.LimitBytes != 8<<20 || told.HoldsS != nil {
		t.Fatalf("at first the cluster is told %v", told)
	}
	room = 512 << 10
	b.pass(t, tellEvery, time.Second)
	holds := time.Duration(b.link.spool.GetHoldsS()) * time.Second
	if b.pass(t, holds*9/10, 0); b.link.spool.LostReports > 0 {
		t.Errorf("within the %v that it was to hold, the cluster is told %v", holds, b.link.spool)
	}
	if b.pass(t, holds/5+liveFor, 0); b.link.spool.LostReports == 0 || b.spool.Used() > room {
		t.Errorf("after the %v that it was to hold, the cluster is told %v", holds, b.link.spool)
	}
}
