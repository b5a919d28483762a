package commands_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/ops/health"
)

const strongHeader = " --profile strong --fport 2 --confirmed"

func listOf(meters ...meter) string {
	list := "dev_eui,dev_addr,nwk_s_key,app_s_key,next_fcnt\n"
	for _, m := range meters {
		list += fmt.Sprintf("%016x,%s,%x,%x,0\n", m.eui, m.Addr, m.NwkSKey[:], m.AppSKey[:])
	}
	return list
}

// verdicts waits until there are count verdicts, and returns them.
func (s *site) verdicts(count int) (all []line) {
	s.Helper()
	await.Until(s, fmt.Sprint(count, " verdicts"), func() bool {
		all = s.lines("tail --audit --no-follow")
		return len(all) >= count
	})
	return all
}

func TestAMistypedEUIIsCorrectedWithoutASecondDelivery(t *testing.T) {
	s := newSite(t)
	station := s.station(s.credential("station:"+gateway), client.StationOptions{})
	right, other := newMeter(1, 0), newMeter(2, 0)
	typo := right
	typo.eui += 0x100
	s.write("both.csv", listOf(typo, other, right))
	s.write("typo.csv", listOf(typo))
	s.write("right.csv", listOf(right, other))

	s.refused("meters import both.csv"+strongHeader, "same address and network key")
	s.refused(fmt.Sprintf("meters show %016x", other.eui), "regist")
	s.run("meters import typo.csv" + strongHeader)
	s.transmit(station, 0, right)
	s.run("meters import typo.csv --dry-run")
	s.run("meters import right.csv --dry-run REWEAVE_CREDENTIAL=", "not compared")
	s.refused("meters import right.csv --dry-run", fmt.Sprintf("%016x: the cluster's meter %016x", right.eui, typo.eui))
	said := s.refused("meters import right.csv"+strongHeader, fmt.Sprintf("%016x", typo.eui))
	if !strings.Contains(said, "Added 1,") || !strings.Contains(said, "all was imported but for 1 session") {
		t.Errorf("the other meter was not imported: %s", said)
	}
	s.refused(fmt.Sprintf("meters show %016x", right.eui), "regist")

	s.run(fmt.Sprintf("meters remove %016x", typo.eui))
	s.run("meters import right.csv"+strongHeader, "Added 1,")
	s.Node(1).Kill()
	s.transmit(station, 0, right)
	s.transmit(station, 1, right)
	s.verdicts(3)
	for i, l := range s.delivered(2) {
		if want := []meter{typo, right}[i]; l.DevEUI != fmt.Sprintf("%016x", want.eui) || l.FCnt != uint32(i) {
			t.Errorf("reading %d is %+v", i, l)
		}
	}
}

func TestABacklogIsDeliveredAfterTheLiveFrames(t *testing.T) {
	const frames = 3 * 96
	s := newSite(t)
	fleet := s.register(5)
	station := s.station(s.credential("station:"+gateway), client.StationOptions{})
	for fcnt := frames - 1; fcnt >= 0; fcnt-- {
		for _, m := range fleet {
			s.check(station.Offer(m.report(uint32(fcnt)), time.Time{}))
		}
		if fcnt == frames/2 {
			s.check(station.Flush(s.ctx))
			s.Node(1).Kill()
		}
	}
	s.check(station.Flush(s.ctx))
	s.delivered(frames * len(fleet))
}

func TestAMeterThatRestartsFromASavedCounterIsNotCalledClean(t *testing.T) {
	s := newSite(t)
	m := s.register(1)[0]
	station := s.station(s.credential("station:"+gateway), client.StationOptions{})
	for fcnt := uint32(88); fcnt <= 92; fcnt++ {
		s.transmit(station, fcnt, m)
	}
	for _, fcnt := range []uint32{90, 91, 92} {
		report, reading := m.report(fcnt), m.payload(fcnt)
		reading[3]++
		air, _, err := frame.Default().Encode(nil, &m.Session, frame.Uplink{FCnt: fcnt, Header: m.Usual, Payload: reading})
		report.Frame = must(air, err)
		if fcnt == 91 {
			report.Frame[30] ^= 0x10
		}
		s.check(station.Offer(report, time.Time{}))
	}
	s.check(station.Flush(s.ctx))
	for _, v := range s.verdicts(8)[5:] {
		if v.Outcome != "unrecoverable" || v.Reason != "counter_reset" {
			t.Errorf("got %+v", v)
		}
	}
	s.delivered(5)
	s.run(fmt.Sprintf("meters show %016x", m.eui), "counter was reset")
	await.Until(s, "a status that names the meter", func() bool {
		named := health.Assess(must(s.admin.GetStatus(s.ctx, &api.StatusRequest{})), time.Now()).TroubledMeters
		return len(named) == 1 && named[0].Reason == "counter_reset"
	})
}

func TestExplainKeepsToOneSession(t *testing.T) {
	s := newSite(t)
	old, fresh := s.register(1)[0], newMeter(0, 1)
	station := s.station(s.credential("station:"+gateway), client.StationOptions{})
	s.transmit(station, 0, old)
	s.run("meters rekey " + fresh.arguments())
	s.transmit(station, 1, fresh)
	s.delivered(2)
	ask := fmt.Sprintf("explain %016x 0", old.eui)
	if said := s.run(ask, "No reading", fresh.session(), "--session "+old.session()); strings.Contains(said, "Delivered") {
		t.Errorf("the new session's counter 0 was never heard:\n%s", said)
	}
	s.run(ask+" --session "+old.session(), "Delivered", fmt.Sprintf("%x", old.payload(0)))
	s.refused(ask+" --session 0000000000000001", "no session")
}

func TestOneConsumerCannotTakeEveryName(t *testing.T) {
	s := newSite(t)
	pilot := s.client(s.credential("consumer:pilot"))
	var errs []error
	for i := range 257 {
		_, err := pilot.Register(s.ctx, fmt.Sprint("pilot/", i))
		errs = append(errs, err)
	}
	if at := slices.IndexFunc(errs, func(err error) bool { return err != nil }); at != 256 || status.Code(errs[at]) != codes.ResourceExhausted {
		t.Errorf("name %d was the first to be refused", at)
	}
	s.run("consumers register billing")
}
