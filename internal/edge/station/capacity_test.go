package station

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/edge/station/spool"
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

func TestTheClusterIsToldOfReportsThatDamageHasCost(t *testing.T) {
	b := newBench(t, 1<<20)
	b.pass(t, time.Minute, 0)
	files, _ := filepath.Glob(filepath.Join(b.dir, "*.spool2"))
	b.spool.Close(b.now)
	b.now = b.now.Add(time.Minute)
	data, err := os.ReadFile(files[0])
	clear(data[32<<10:][:64<<10])
	if err := errors.Join(err, os.WriteFile(files[0], data, 0o600)); err != nil {
		t.Fatal(err)
	}
	b.begin(t, func(now time.Time) (*spool.Spool, error) { return spool.Open(b.dir, 1<<20, now) })
	b.pass(t, time.Minute, time.Hour)
	if lost, told := len(b.heard)-len(b.acked), int(b.link.spool.LostReports); lost == 0 || told < lost*9/10 || told > lost*11/10 {
		t.Errorf("%d are lost, and the cluster is told of %d", lost, told)
	}
}

func TestTheClusterIsToldOfFramesThatTheNetworkServerWillNeverGet(t *testing.T) {
	b := newBench(t, 1<<20)
	b.capacity.missed = &missedRoom{counts: new(resendCounters)}
	b.capacity.missed.counts.turnedAway.Add(7)
	if b.pass(t, 2*measureEvery, time.Second); b.link.spool.LostReports != 7 {
		t.Errorf("it is told %v", b.link.spool)
	}
}

func TestMissedFramesBorrowRoomAndShortenTheHoursOnlyIfNoForwarderWouldSendThem(t *testing.T) {
	const room = 1 << 20
	b, missed := newBench(t, room), new(resendCounters)
	b.capacity.missed = &missedRoom{counts: missed}
	if b.pass(t, 2*rateKnownAfter, time.Second); b.link.spool.LimitBytes != room || b.link.spool.GetHoldsS() <= 125 || missed.spoolLimit.Load() != room/missedShare {
		t.Errorf("with a forwarder, it is told %v, and missed frames may take %d bytes", b.link.spool, missed.spoolLimit.Load())
	}
	missed.unaidedBytes.Add(room / missedShare)
	missed.spoolBytes.Store(room / 8)
	if b.pass(t, tellEvery, time.Second); b.link.spool.LimitBytes != room-room/8 || b.link.spool.GetHoldsS() > 125 {
		t.Errorf("after two minutes whose frames would fill their room, it is told %v", b.link.spool)
	}
	if b.capacity.missed.divide(room, room-100); missed.spoolLimit.Load() != 100 {
		t.Errorf("beside a spool that is nearly full, they may take %d bytes", missed.spoolLimit.Load())
	}
}

func TestTheClusterIsToldOfASilentPacketForwarderAndOfItsReturn(t *testing.T) {
	b := newBench(t, 1<<20)
	for _, step := range []struct {
		heard  bool
		wait   time.Duration
		silent bool
	}{{false, forwarderSilence - 5*time.Second, false}, {false, 10 * time.Second, true}, {true, 2 * time.Second, false}, {false, forwarderSilence, true}} {
		if step.heard {
			b.counts.heardUnix.Store(b.now.Unix())
		}
		if b.pass(t, step.wait, time.Hour); b.link.spool.ForwarderSilent != step.silent {
			t.Fatalf("at %+v the cluster is told %v", step, b.link.spool)
		}
	}
}

func TestASpoolThatCannotBeWrittenHoldsNoHours(t *testing.T) {
	b := newBench(t, 64<<20)
	for _, failing := range []bool{true, false} {
		err := os.RemoveAll(b.dir)
		if failing {
			err = errors.Join(err, os.WriteFile(b.dir, nil, 0o600))
		}
		b.pass(t, 2*tellEvery, 0)
		if err != nil || (b.link.spool.GetHoldsS() == 0) != failing || b.counts.noSpool.Load() != failing {
			t.Errorf("it is failing: %t. The cluster is told %v: %v", failing, b.link.spool, err)
		}
	}
}
