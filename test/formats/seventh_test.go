package formats

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/localcluster"
	"fernmoor.example/reweave/internal/lab/localcluster/clustertest"
	"fernmoor.example/reweave/internal/lab/long"
)

func atLevel7(golden string) bool { return slices.Index(versions, golden) >= 8 }

// From v9 on, seventh-cluster.zip has one shard with what each rule of level 7 stores: that of round 0
// in checkpoints, and that of round 1 only in the log. What leave does is as frozen as it is.
type storedRule struct {
	leave, want func(s *site, round int)
	// elsewhere says what holds a rule that so small a cluster never comes to.
	elsewhere string
}

var seventhRules = map[string]storedRule{
	"StampedRemovals":   {leave: leaveRemoval, want: wantRemoval},
	"RetiredLengths":    {leave: leaveRetiredLengths, want: wantRetiredLengths},
	"ExactDoubts":       {leave: leaveTried, want: wantTried},
	"MeterTags":         {leave: leaveTags, want: wantTags},
	"MarkedLateCopies":  {leave: leaveLateCopy, want: wantLateCopy},
	"RescuesInRow":      {leave: leaveRescues, want: wantRescues},
	"ShortImports":      {leave: leaveImport, want: wantImport},
	"EarlyFrames":       {leave: leaveEarly, want: wantEarly},
	"AlarmSettings":     {leave: leaveAlarms, want: wantAlarms},
	"ConformantFrames":  {leave: leaveConformant, want: wantConformant},
	"ReadingsOutOfTurn": {leave: leaveOutOfTurn, want: wantOutOfTurn},

	"RenewalsHeedErasures": {elsewhere: "the shard's frozen logs"},
	"WidePulse":            {elsewhere: "nothing, since it stores nothing"},
	"RoomForLookalikes":    {elsewhere: "the shard's frozen logs"},
	"WeighedWork":          {elsewhere: "messages.jsonl, since it stores only a field of the topology"},
}

func TestEveryRuleOfLevelSevenHasItsGoldenData(t *testing.T) {
	source, manual := must(os.ReadFile("../../internal/cluster/levels/seventh.go")), must(os.ReadFile("../../docs/formats.md"))
	var names []string
	for _, match := range regexp.MustCompile(`(?m)^\t(\w+) +Rule\b`).FindAllSubmatch(source, -1) {
		if names = append(names, string(match[1])); !bytes.Contains(manual, fmt.Appendf(nil, "`%s`", match[1])) {
			t.Errorf("docs/formats.md does not say what %s stores", match[1])
		}
	}
	if have := slices.Sorted(maps.Keys(seventhRules)); !slices.Equal(slices.Sorted(slices.Values(names)), have) {
		t.Errorf("the level has %v, and seventhRules has %v", names, have)
	}
}

func TestWhatLevelSevenStoresIsStillThere(t *testing.T) {
	inEachVersion(t, func(t *testing.T, golden string) {
		if !atLevel7(golden) {
			t.Skip("that release had no level 7")
		}
		t.Parallel()
		wantSeventh(t, onFreePorts(t, unpack(t, filepath.Join(golden, "seventh-cluster.zip"))))
	})
}

func TestWhatLevelSevenStoresOutlastsACrash(t *testing.T) {
	long.Skip(t)
	t.Parallel()
	s := leaveSeventh(start(t, localcluster.Config{Dir: t.TempDir(), Shards: 1}), func(*site) {})
	s.Close()
	wantSeventh(t, string(s.Dir))
}

func freezeSeventh(t *testing.T, path string) {
	s := leaveSeventh(startOnSmallDisk(t, 1, 80), spillCold)
	if len(must(filepath.Glob(s.path("node1/data/cold/0/*")))) == 0 {
		t.Fatal("there is no cold file")
	}
	s.archive(path)
}

var fleetKey = frame.FleetKey{Key: frame.Key([]byte("TEST KEY: fleet."))}

func startWithFleetKey(t *testing.T, dir string) *site {
	flags := []string{longHistory, "--fleet-key=" + filepath.Join(dir, "fleet.key")}
	return siteOf(t, clustertest.Start(t, localcluster.Config{Dir: dir, ServeFlags: func(uint32) []string { return flags }}))
}

// leaveSeventh takes a new cluster, and returns it with its nodes killed.
func leaveSeventh(s *site, beforeCheckpoint func(*site)) *site {
	s.check(os.WriteFile(s.path("fleet.key"), fmt.Appendf(nil, "%x\n", fleetKey.Key[:]), 0o600))
	if _, err := os.Stat(s.path("station.pem")); err != nil {
		s.issueForCenturies()
	}
	s.Close()
	s = startWithFleetKey(s.T, string(s.Dir))
	for round := range 2 {
		for _, name := range slices.Sorted(maps.Keys(seventhRules)) {
			if rule := seventhRules[name]; rule.leave != nil {
				rule.leave(s, round)
			}
		}
		if round == 0 {
			beforeCheckpoint(s)
			s.checkpoint(s.Nodes()...)
		}
	}
	s.check(os.WriteFile(s.path("readings.jsonl"), []byte(strings.Join(s.allReadings(0), "")), 0o600))
	for _, n := range s.Nodes() {
		n.Kill()
	}
	return s
}

// spillCold has the next checkpoint write the cold records to files.
func spillCold(s *site) {
	s.hastily(func() { time.Sleep(5 * time.Second) })
	for _, n := range s.Nodes() {
		s.check(n.Start())
	}
	s.check(s.WaitReady(s.ctx))
}

func wantSeventh(t *testing.T, dir string) {
	s := startWithFleetKey(t, dir)
	s.wantStoredReadings()
	for round := range 2 {
		for _, name := range slices.Sorted(maps.Keys(seventhRules)) {
			if rule := seventhRules[name]; rule.want != nil {
				rule.want(s, round)
			}
		}
	}
	s.wantNoDamageLogged()
}

// These number the rules' meters.
const (
	neverHad = iota
	tagged
	lateCopied
	rescued
	early
	conformant
	doubted
	overtaken
	ofOddLength // these two begin runs of them
	imported    = ofOddLength + topology.MaxLengths
)

func seventhMeter(round, number int, profile frame.Profile) session {
	one := newSession(70+10*round, number, 0)
	one.Profile, one.Version = profile, 2
	return one
}

// awaitOnce waits for the readings of some of a session's counters, and requires one of each.
func (s *site) awaitOnce(one session, counters ...uint32) {
	for _, fcnt := range counters {
		var count int
		await.Until(s, fmt.Sprintf("%q", one.payload(fcnt)), func() bool {
			count = strings.Count(strings.Join(s.allReadings(0), ""), fmt.Sprintf(`"payload":"%x"`, one.payload(fcnt)))
			return count > 0
		})
		if count > 1 {
			s.Errorf("%q was delivered %d times", one.payload(fcnt), count)
		}
	}
}

func leaveRemoval(s *site, round int) {
	must(s.admin.RemoveMeters(s.ctx, seventhMeter(round, neverHad, frame.Lean).eui))
}

func wantRemoval(s *site, round int) {
	m := seventhMeter(round, neverHad, frame.Lean).meter()
	m.UnlessErasedAfter = new(uint64(0))
	if got := must(s.admin.PutMeters(s.ctx, m)); !slices.Equal(got.RemovedDevEuis, []uint64{m.DevEui}) || got.LastErasures[m.DevEui] == 0 {
		s.Errorf("a put of a meter that was removed gave %v", got)
	}
}

func oddLength(round int) uint32 { return uint32(41 + round*topology.MaxLengths) }

// leaveRetiredLengths takes all the room with meters that are then removed, and puts one more.
func leaveRetiredLengths(s *site, round int) {
	var meters []*api.Meter
	var euis []uint64
	for i := range topology.MaxLengths {
		m := seventhMeter(round, ofOddLength+i, frame.Lean).meter()
		m.ReadingBytes = oddLength(round) + uint32(i)
		meters, euis = append(meters, m), append(euis, m.DevEui)
	}
	for _, some := range [][]*api.Meter{meters[1:], meters[:1]} {
		must(s.admin.PutMeters(s.ctx, some...))
		must(s.admin.RemoveMeters(s.ctx, euis...))
	}
}

func wantRetiredLengths(s *site, round int) {
	if top := must(s.admin.Topology(s.ctx)); !slices.Contains(top.RetiredReadingBytes, oddLength(round)+1) {
		s.Errorf("the retired lengths are %v", top.RetiredReadingBytes)
	}
}

// holdOnce has a new holder of a round's consumer get batches until it is done, and then crash.
func (s *site) holdOnce(round int, isDone func(*client.Subscription, *api.ReadingBatch) bool) {
	ctx, crash := context.WithCancel(s.ctx)
	defer crash()
	holder := s.admin.NewSubscription(consumerOf(round), client.SubscribeOptions{ManualConfirm: true})
	if err := holder.Run(ctx, func(b *api.ReadingBatch) error {
		if ctx.Err() == nil && isDone(holder, b) {
			crash()
		}
		return nil
	}); !errors.Is(err, context.Canceled) {
		s.Fatal(err)
	}
}

// allButLast returns the offset of the last reading that a holder's first batch has in doubt.
func allButLast(first *api.ReadingBatch) uint64 { return first.InDoubt[len(first.InDoubt)-1].To - 1 }

// leaveTried leaves no joined span, which takes 4,000 of them. Package consumers pins those.
func leaveTried(s *site, round int) {
	one := seventhMeter(round, doubted, frame.Lean)
	s.put(one)
	must(s.admin.Register(s.ctx, consumerOf(round)))
	s.send(0, 2, one)
	s.awaitOnce(one, 0, 1)
	s.holdOnce(round, func(_ *client.Subscription, b *api.ReadingBatch) bool { return b.NextOffset >= b.EndOffset })
	s.holdOnce(round, func(holder *client.Subscription, b *api.ReadingBatch) bool {
		s.check(holder.Tried(s.ctx, 0, allButLast(b)))
		s.check(os.WriteFile(s.path(fmt.Sprint("tried-", round)), fmt.Append(nil, allButLast(b)), 0o600))
		return true
	})
}

func wantTried(s *site, round int) {
	s.holdOnce(round, func(_ *client.Subscription, b *api.ReadingBatch) bool {
		if want := string(must(os.ReadFile(s.path(fmt.Sprint("tried-", round))))); fmt.Sprint(b.GetTried()) != want {
			s.Errorf("the readings before %s have been tried, and a holder is told %d", want, b.GetTried())
		}
		return true
	})
}

func leaveTags(s *site, round int) {
	one := seventhMeter(round, tagged, frame.Lean)
	m := one.meter()
	m.ExternalId, m.Tags = new(externalID(one)), []*api.Tag{{Name: "district", Value: "Süd"}}
	must(s.admin.PutMeters(s.ctx, m))
}

func wantTags(s *site, round int) {
	one := seventhMeter(round, tagged, frame.Lean)
	if got := must(s.admin.GetMeter(s.ctx, one.eui)); got.ExternalId != externalID(one) || len(got.Tags) != 1 || got.Tags[0].Value != "Süd" {
		s.Errorf("the tagged meter is now %v", got)
	}
}

// rescue has a session's first counters rebuilt.
func (s *site) rescue(one session, count uint32) {
	s.put(one)
	for fcnt := range count {
		s.offer(one.damaged(fcnt, 2))
		s.awaitOnce(one, fcnt)
	}
}

// offerLate offers clean copies of some counters.
func (s *site) offerLate(one session, counters ...uint32) {
	for _, fcnt := range counters {
		r := one.report(fcnt)
		r.Id += 1 << 15
		s.offer(r)
	}
}

// awaitMarked waits until just some of a meter's counters have a verdict that took a rescue back.
func (s *site) awaitMarked(one session, want ...uint32) {
	await.Until(s, fmt.Sprint("late clean copies of ", want), func() bool {
		var got []uint32
		ctx, done := context.WithCancel(s.ctx)
		defer done()
		_ = s.admin.ReadVerdicts(ctx, client.ReadOptions{Cursors: client.Cursors{0: 0}}, func(b *api.VerdictBatch) error {
			for _, v := range b.Verdicts {
				if v.LateCleanCopy && v.DevEui == one.eui {
					got = append(got, v.Fcnt)
				}
			}
			if b.NextOffset >= b.EndOffset {
				done()
			}
			return nil
		})
		return slices.Equal(got, want)
	})
}

func leaveLateCopy(s *site, round int) {
	one := seventhMeter(round, lateCopied, frame.Strong)
	s.rescue(one, 2)
	s.offerLate(one, 0)
	s.awaitMarked(one, 0)
}

func wantLateCopy(s *site, round int) {
	one := seventhMeter(round, lateCopied, frame.Strong)
	s.offerLate(one, 0, 1)
	s.awaitMarked(one, 0, 1)
}

// rescues are more than a session's row holds, so that its ledger has the first.
const rescues = 10

func leaveRescues(s *site, round int) { s.rescue(seventhMeter(round, rescued, frame.Strong), rescues) }

func wantRescues(s *site, round int) {
	one := seventhMeter(round, rescued, frame.Strong)
	for _, want := range []uint32{rescues, rescues - 2} {
		await.Until(s, fmt.Sprint("a meter with ", want, " rescues"), func() bool {
			return slices.ContainsFunc(must(s.admin.GetStatus(s.ctx, &api.StatusRequest{Detail: true})).Nodes, func(n *api.NodeStatus) bool {
				return slices.ContainsFunc(n.WorstMeters, func(m *api.MeterTrouble) bool { return m.DevEui == one.eui && m.Recovered == want })
			})
		})
		s.offerLate(one, 0, rescues-1)
	}
}

func importedFleet(round int) (all []session) {
	for number := range 200 {
		all = append(all, seventhMeter(round, imported+number, frame.Profile(number%3)))
	}
	return all
}

func leaveImport(s *site, round int) { s.put(importedFleet(round)...) }

func wantImport(s *site, round int) {
	before, fleet := len(s.allReadings(0)), importedFleet(round)
	s.send(0, 1, fleet...)
	got := strings.Join(s.allReadings(before+len(fleet)), "")
	for _, one := range fleet {
		if !strings.Contains(got, fmt.Sprintf(`"payload":"%x"`, one.payload(0))) {
			s.Errorf("%q was not delivered", one.payload(0))
		}
	}
}

func earlyMeter(round int) session {
	one := seventhMeter(round, early, frame.Full)
	one.Version = frame.EarlyVersion
	return one
}

func leaveEarly(s *site, round int) {
	one := earlyMeter(round)
	s.put(one)
	s.send(0, 2, one)
	s.awaitOnce(one, 0, 1)
}

func wantEarly(s *site, round int) {
	one := earlyMeter(round)
	if got := must(s.admin.GetMeter(s.ctx, one.eui)); got.Sessions[0].FrameVersion != frame.EarlyVersion {
		s.Errorf("the meter of version 3 is now %v", got)
	}
	s.send(0, 3, one)
	s.awaitOnce(one, 2, 1, 0)
}

func leaveAlarms(s *site, round int) {
	must(s.admin.ChangeTopology(s.ctx, &api.TopologyChange{Change: &api.TopologyChange_Alarms{Alarms: &api.AlarmChange{
		Set:         []*api.Threshold{{Kind: fmt.Sprint("kind-", round), Value: 90}},
		Acknowledge: []*api.Acknowledgement{{Kind: fmt.Sprint("kind-", round), Subject: "billing", Note: "known"}},
	}}}))
}

func wantAlarms(s *site, round int) {
	got, kind := must(s.admin.Topology(s.ctx)).GetAlarms(), fmt.Sprint("kind-", round)
	if !slices.ContainsFunc(got.GetThresholds(), func(t *api.Threshold) bool { return t.Kind == kind && t.Value == 90 }) ||
		!slices.ContainsFunc(got.GetAcknowledgements(), func(a *api.Acknowledgement) bool { return a.Kind == kind && a.Note == "known" }) {
		s.Errorf("the alarms are now %v", got)
	}
}

// sendTagged sends the counters below some as a conformant meter does, and waits for their readings, which have no tags.
func (s *site) sendTagged(one session, below uint32) {
	key := fleetKey.TagKey(frame.EUI64(one.eui))
	for fcnt := range below {
		u, r := frame.Uplink{FCnt: fcnt, Header: one.Usual}, one.report(fcnt)
		u.Payload = key.AppendPayload(nil, u.Header, u.KnownFCtrl(), one.payload(fcnt))
		r.Frame = must(frame.AppendPHYPayload(nil, &one.Session, u))
		s.offer(r)
	}
	for back := range below {
		s.awaitOnce(one, below-1-back)
	}
}

func leaveConformant(s *site, round int) {
	one := seventhMeter(round, conformant, frame.Plain)
	m := one.meter()
	m.Profile = api.Profile_PROFILE_CONFORMANT
	must(s.admin.PutMeters(s.ctx, m))
	s.sendTagged(one, 2)
}

func wantConformant(s *site, round int) {
	s.sendTagged(seventhMeter(round, conformant, frame.Plain), 3)
}

func leaveOutOfTurn(s *site, round int) {
	one := seventhMeter(round, overtaken, frame.Lean)
	s.put(one)
	for _, fcnt := range []uint32{1, 0} {
		s.send(fcnt, fcnt+1, one)
		s.awaitOnce(one, fcnt)
	}
}

func wantOutOfTurn(s *site, round int) {
	one, got := seventhMeter(round, overtaken, frame.Lean), map[uint32]bool{}
	for _, r := range must(s.admin.GetMeterHistory(s.ctx, &api.MeterHistoryRequest{DevEui: one.eui})).Readings {
		got[r.Fcnt] = r.OutOfTurn && r.Profile == api.Profile_PROFILE_LEAN
	}
	if !maps.Equal(got, map[uint32]bool{0: true, 1: false}) {
		s.Errorf("by their counters, the readings out of turn are %v", got)
	}
}
