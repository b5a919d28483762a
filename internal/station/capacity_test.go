package station

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/station/semtech"
	"fernmoor.example/reweave/internal/station/semtech/semtechtest"
	"fernmoor.example/reweave/internal/station/spool"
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

func TestTheHoursAreThoseOfTheSpoolThatFillsFirst(t *testing.T) {
	const serverLimit, perSecond = 1 << 20, 50
	b, counts := newBench(t, 3*serverLimit), new(counters)
	b.capacity.beside = &serverLoad{counts: counts}
	counts.server.spoolLimit.Store(serverLimit)
	forServer, err := spool.Open(t.TempDir(), serverLimit, b.now)
	if err != nil {
		t.Fatal(err)
	}
	defer forServer.Close(b.now)
	body, _ := json.Marshal(map[string]any{"rxpk": []semtechtest.Packet{confirmed(t, 1)}})
	push, err := semtech.ParsePush(body)
	var lasted uint32
	for id := uint64(1); err == nil && forServer.GivenUp() == 0; lasted++ {
		for range perSecond {
			report := toResend(eui, push.Uplinks[0])
			report.Id, id = id, id+1
			binary.BigEndian.PutUint64(report.Frame[4:], id) // or they would be repeats
			_, err = forServer.Append(report, b.now)
			counts.passedBytes.Add(bytesToResend(push.Uplinks))
		}
		b.pass(t, time.Second, time.Second)
	}
	if told := b.link.spool.GetHoldsS(); told > lasted*21/20 || told < lasted*9/10 {
		t.Errorf("the network server's spool lasted %d s, and the cluster is told %d", lasted, told)
	}
	counts.server.turnedAway.Add(7)
	if b.pass(t, 2*measureEvery, time.Second); b.link.spool.LostReports != 7 {
		t.Errorf("after that spool's loss it is told %v", b.link.spool)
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
