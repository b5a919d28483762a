package netserver

import (
	"errors"
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/edge/forward"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/knownbug"
)

func relayed(p *forward.Item, relay api.Relay) *forward.Item {
	straightItem(p).Reading.Receptions[0].Report.SetRelay(relay)
	return p
}

func TestAPlainReadingIsConfirmedOnlyOnceTheServerHasAnsweredSomebody(t *testing.T) {
	t.Parallel()
	s, mock := startWary(t)
	mock.SetDeaf(true)
	answered, owed, unmarked := relayed(freshItem(1), api.Relay_RELAY_ANSWERED), relayed(freshItem(2), api.Relay_RELAY_OWED), straightItem(freshItem(3))
	send(t, s, ofSeparateMeters([]*forward.Item{answered, owed, unmarked})...)
	await.Until(t, "some tries", func() bool { return mock.Record().Unheard >= 8 })
	if answered.Fate() != forward.Delivered || owed.Fate() == forward.Delivered || unmarked.Fate() == forward.Delivered {
		t.Fatalf("with a deaf server the fates are %v, %v and %v", answered.Fate(), owed.Fate(), unmarked.Fate())
	}
	mock.SetDeaf(false)
	awaitFate(t, forward.Delivered, owed, unmarked)
	var got []uint32
	for _, u := range mock.Record().Uplinks {
		got = append(got, u.Tmst)
	}
	if slices.Sort(got); !slices.Equal(slices.Compact(got), []uint32{2, 3}) {
		t.Errorf("the server got %v", got)
	}
}

// One gateway's frame comes after another gateway has passed on the same meter's next, which the forwarder need not have seen.
func TestAnAnswerToAnOvertakenFrameProvesNothing(t *testing.T) {
	t.Parallel()
	answered := func(fcnt uint32, ago time.Duration) *forward.Item {
		return relayed(item(time.Now().Add(-ago), reception(1, fcnt, 1, 0)), api.Relay_RELAY_ANSWERED)
	}
	outOfTurn := func(p *forward.Item) *forward.Item {
		p.Reading.OutOfTurn = true
		return p
	}
	byGateway := func(p *forward.Item, heldFor time.Duration) *forward.Item {
		heard := time.UnixMilli(p.Reading.TimeUnixMs).Add(-heldFor)
		p.Reading.Receptions[0].Report.Radio, _ = (&api.Radio{Time: uint64(heard.UnixMicro()), Relay: api.Relay_RELAY_ANSWERED}).MarshalVT()
		return p
	}
	other := answered(9, 0)
	other.Reading.DevEui++
	for name, c := range map[string]struct {
		before, reading *forward.Item
		want            forward.Fate
	}{
		"the next has just come":          {answered(2, 0), answered(1, 0), forward.Unsure},
		"the next is long past":           {other, outOfTurn(answered(1, 0)), forward.Unsure},
		"the forwarder sends it":          {other, outOfTurn(freshItem(1)), forward.Unsure},
		"its agent kept just the report":  {other, outOfTurn(byGateway(answered(1, time.Minute), 0)), forward.Delivered},
		"its gateway had kept it as well": {other, outOfTurn(byGateway(answered(1, time.Minute), time.Hour)), forward.Unsure},
	} {
		s, _ := startWary(t)
		s.consider(&api.VerdictBatch{Verdicts: []*api.Verdict{verdict(1, answered(1, 0).Reading.Receptions[0], time.Now(), false)}})
		send(t, s, &forward.Item{Reading: c.before.Reading}, c.reading)
		if awaitEnd(t, c.reading); c.reading.Fate() != c.want {
			t.Errorf("%s: its fate is %v", name, c.reading.Fate())
		}
	}
}

// The forwarder knows only its own way to the server.
func TestAnEarlierAgentsFrameIsNotConfirmedUnlessTheServerHasIt(t *testing.T) {
	t.Parallel()
	s, mock := startWary(t)
	probe := relayed(freshItem(1), api.Relay_RELAY_OWED)
	send(t, s, probe)
	awaitFate(t, forward.Delivered, probe)
	knownbug.Expect(t, "earlier-agent-cut-off", func() error {
		for fcnt := range uint32(20) { // a stall of the machine makes it send the frame
			had, unpassed := len(mock.Record().Uplinks), straightItem(freshItem(2+fcnt))
			send(t, s, unpassed)
			if awaitFate(t, forward.Delivered, unpassed); len(mock.Record().Uplinks) == had {
				return errors.New("it counts as delivered, and nobody has sent it")
			}
		}
		return nil
	})
}

func TestAnEarlierAgentsFrameIsVouchedForOnlyIfTheServerAnsweredThroughout(t *testing.T) {
	began := time.UnixMilli(1e12)
	at := func(ms int) time.Time { return began.Add(time.Duration(ms) * time.Millisecond) }
	for name, c := range map[string]struct {
		heard, came      int
		downFrom, downTo int
		vouched          bool
	}{
		"the server is up":             {heard: 20_000, came: 20_100, vouched: true},
		"it came late":                 {heard: 5_000, came: 20_100},
		"the forwarder was not there":  {heard: -100, came: 100},
		"the server is down":           {heard: 20_000, came: 20_100, downFrom: 19_000, downTo: 35_000},
		"it has just gone down":        {heard: 20_000, came: 20_100, downFrom: 19_990, downTo: 35_000},
		"it was back before the frame": {heard: 20_000, came: 20_100, downFrom: 5_000, downTo: 19_000, vouched: true},
		"it was back only afterwards":  {heard: 20_000, came: 20_400, downFrom: 5_000, downTo: 20_100},
	} {
		var w watch
		var answeredAt time.Time
		var sent []*forward.Item
		p := straightItem(item(at(c.heard), reception(1, 1, 1, 0)))
		for ms := 0; ms < 40_000; ms += 10 {
			if ms%200 == 0 && (ms < c.downFrom || ms >= c.downTo) {
				answeredAt = at(ms)
			}
			if ms == c.came {
				w.waiting = append(w.waiting, unvouched{p, at(ms)})
			}
			w.hear(answeredAt, resendAfter)
			sent = append(sent, w.judge(at(ms))...)
		}
		if (p.Fate() == forward.Delivered) != c.vouched || (len(sent) == 0) != c.vouched {
			t.Errorf("%s: its fate is %v, and it is sent %d times", name, p.Fate(), len(sent))
		}
	}
}

func TestAnotherGatewaysAnswerEndsTheWaitForAnIgnoredOne(t *testing.T) {
	t.Parallel()
	s, mock := startWary(t)
	mock.Ignore(1)
	answer := func(fcnt uint32) {
		heard := relayed(item(time.Now(), reception(2, fcnt, 1, 0)), api.Relay_RELAY_ANSWERED).Reading.Receptions[0]
		s.consider(&api.VerdictBatch{Verdicts: []*api.Verdict{verdict(fcnt, heard, time.Now(), false)}})
	}
	before, after := relayed(freshItem(1), api.Relay_RELAY_OWED), relayed(freshItem(2), api.Relay_RELAY_OWED)
	send(t, s, before)
	await.Until(t, "a try", func() bool { return mock.Record().Unheard > 0 })
	answer(1)
	answer(2)
	send(t, s, after)
	awaitFate(t, forward.Delivered, before, after)
}

func TestAnOwedFrameOfAnUnknownDeviceIsPassedOn(t *testing.T) {
	t.Parallel()
	s, mock := start(t)
	if !s.answers(t.Context()) {
		t.Fatal("the server does not answer")
	}
	var verdicts []*api.Verdict
	for tmst, relay := range []api.Relay{api.Relay_RELAY_UNSPECIFIED, api.Relay_RELAY_ANSWERED, api.Relay_RELAY_OWED} {
		report := relayed(freshItem(uint32(tmst)), relay).Reading.Receptions[0].Report
		report.Frame = []byte{0x40, 7}
		verdicts = append(verdicts, &api.Verdict{Station: 1, Report: report, Outcome: api.Outcome_OUTCOME_UNRECOVERABLE, TimeUnixMs: time.Now().UnixMilli()})
	}
	s.consider(&api.VerdictBatch{Verdicts: verdicts})
	await.Until(t, "the frame", func() bool { return len(mock.Record().Uplinks) > 0 })
	if got := mock.Record().Uplinks[0]; got.Tmst != 2 || !slices.Equal(got.Data, []byte{0x40, 7}) {
		t.Errorf("the server got %+v", got)
	}
}

func TestAnotherGatewaysAnswerDoesNotEndTheWaitOfAnOvertakenReading(t *testing.T) {
	t.Parallel()
	s, mock := startWary(t)
	mock.Ignore(1)
	waiting := relayed(freshItem(1), api.Relay_RELAY_OWED)
	send(t, s, waiting)
	await.Until(t, "a try", func() bool { return mock.Record().Unheard > 0 })
	send(t, s, relayed(freshItem(2), api.Relay_RELAY_ANSWERED))
	s.fates.Lock()
	s.passages.young = map[meter]passage{} // as time does
	s.fates.Unlock()
	held := relayed(item(time.Now(), reception(2, 1, 1, 0)), api.Relay_RELAY_ANSWERED).Reading.Receptions[0]
	if s.consider(&api.VerdictBatch{Verdicts: []*api.Verdict{verdict(1, held, time.Now(), false)}}); waiting.Fate() == forward.Delivered {
		t.Error("it counts as delivered")
	}
}
