package consumers

import (
	"fmt"
	"slices"
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/lab/knownbug"
)

func TestALongListOfDoubtsHasNoConfirmedReading(t *testing.T) {
	const period = 6 // of which the last reading is in doubt
	s := newShard()
	s.readings = 1 << 20
	holder := s.Register("c").Holder
	s.Claim(&control.Claim{Name: "c", Holder: holder, Stream: 1})
	var sent uint64
	for range api.SpansKeptApart - 1 { // commands would take seconds, since each answer has the whole list
		sent += period
		c := s.consumer("c")
		c.confirmed, c.sent = sent, sent
		s.doubt(c, span{sent - 1, sent})
	}
	doubtOneMore := func() error {
		sent += period
		s.Advance(&control.Advance{Name: "c", Holder: holder, Stream: 1, To: sent})
		s.Confirm(&control.Position{Name: "c", Offset: sent - 1})
		s.Doubt(&control.Doubt{Name: "c", Holder: holder, To: sent})
		spans := s.Get("c").InDoubt
		if at := slices.IndexFunc(spans, func(sp *api.Span) bool { return sp.To-sp.From > 1 }); at >= 0 {
			return fmt.Errorf("offsets %d to %d are listed for a replay, though all but the first and last were confirmed", spans[at].From, spans[at].To-1)
		}
		return nil
	}
	if err := doubtOneMore(); err != nil {
		t.Fatalf("within the limit, %v", err)
	}
	knownbug.Expect(t, "joined-doubts-list-delivered-readings", doubtOneMore)
}
