package audit

import (
	"testing"
	"time"

	"fernmoor.example/reweave/api"
)

func TestWhatAnAgentRelayedIsOwedOnce(t *testing.T) {
	for deliveries, want := range []int64{1, 0, 1} {
		s := newScript(Config{Agent: func(station uint64) bool { return station == gateway }})
		s.Relayed(s.now, s.Sent(transmission(1)))
		s.wait(time.Hour)
		for range deliveries {
			s.deliver(s.reading(1, 1, false))
			s.resolve(s.relayedVerdict(1))
		}
		if got := s.Finish(); got.CleanMissed+got.Duplicates != want || len(got.Violations) != int(want) {
			t.Errorf("delivered %d times: %v", deliveries, got.Err())
		}
	}
}

func (s *script) relayedVerdict(n uint32) *api.Verdict {
	v := s.belongs(1, n, clean)
	v.Report = &api.Report{Id: 1, Frame: transmission(n).Frame}
	return v
}

func TestTheVerdictOfWhatAnAgentRelayedMustBeTrue(t *testing.T) {
	for name, c := range map[string]struct {
		spoil func(*api.Verdict)
		want  Kind
	}{
		"another meter":   {func(v *api.Verdict) { v.DevEui += 99 }, VerdictWrongMeter},
		"another counter": {func(v *api.Verdict) { v.Fcnt++ }, VerdictWrongMeter},
		"another frame":   {func(v *api.Verdict) { v.Report.Frame = []byte("other") }, VerdictWrongMeter},
		"recovered":       {func(v *api.Verdict) { v.Outcome = api.Outcome_OUTCOME_RECOVERED }, Mislabelled},
		"no reason":       {func(v *api.Verdict) { v.Outcome = api.Outcome_OUTCOME_UNRECOVERABLE }, Mislabelled},
	} {
		s := newScript(Config{Agent: func(station uint64) bool { return station == gateway }})
		s.Relayed(s.now, s.Sent(transmission(1)))
		s.deliver(s.reading(1, 1, false))
		v := s.relayedVerdict(1)
		c.spoil(v)
		if s.resolve(v); s.Progress().Count(c.want) != 1 {
			t.Errorf("%s: %v", name, s.Progress().Err())
		}
	}
}

func TestAVerdictsReasonAndNameMustBeTrue(t *testing.T) {
	const right = 0xbeef
	for name, c := range map[string]struct {
		outcome api.Outcome
		reason  api.Reason
		eui     uint64
		want    int
	}{
		"turned away in the corrected name": {api.Outcome_OUTCOME_UNRECOVERABLE, api.Reason_REASON_COUNTER_USED, right, 0},
		"turned away in another name":       {api.Outcome_OUTCOME_UNRECOVERABLE, api.Reason_REASON_COUNTER_USED, right + 1, 1},
		"credited to the corrected name":    {clean, 0, right, 1},
		"a reset that never was":            {api.Outcome_OUTCOME_UNRECOVERABLE, api.Reason_REASON_COUNTER_RESET, transmission(1).DevEUI, 1},
	} {
		s := newScript(Config{})
		s.serve(1)
		s.Corrected(transmission(1).DevEUI, right)
		s.ackClean(2, 1)
		v := s.belongs(2, 1, c.outcome)
		v.Reason, v.DevEui = c.reason, c.eui
		s.resolve(v)
		if len(s.Finish().Violations) != c.want {
			t.Errorf("%s: %v", name, s.Progress().Err())
		}
	}
}
