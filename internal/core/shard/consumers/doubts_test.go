package consumers

import (
	"slices"
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/control"
)

func TestAFullListOfDoubtsHasNoConfirmedReadingAndItsHolderWaits(t *testing.T) {
	s := newShard()
	s.readings = 1 << 20
	holder := s.Register("c").Holder
	// stumble has a new stream confirm one reading and fail on the next. It returns how many it was sent.
	stumble := func(stream uint64) uint64 {
		began := s.Claim(&control.Claim{Name: "c", Holder: holder, Stream: stream}).Sent
		sent := s.Advance(&control.Advance{Name: "c", Holder: holder, Stream: stream, Began: began, To: began + 2}).Sent
		s.Confirm(&control.Position{Name: "c", Offset: min(sent, began+1)})
		return sent - began
	}
	for stream := range uint64(waitsAtSpans + 9) {
		if sent := stumble(stream + 1); (sent == 0) != (stream >= waitsAtSpans) {
			t.Fatalf("stream %d was sent %d readings", stream, sent)
		}
	}
	if lag := s.Lags()[0]; lag.InDoubt != waitsAtSpans || !lag.AwaitsSettling {
		t.Fatalf("it stands at %v", lag)
	}
	if r := s.Settle(&control.Settle{Name: "c", Spans: []*api.Span{{From: 1, To: 2}}}); r.Code != 0 || s.Lags()[0].AwaitsSettling || stumble(1) != 2 {
		t.Errorf("a settlement did not let it go on: code %d", r.Code)
	}
}

func TestATrickleOfDoubtsNeverStopsItsHolderAndNoneIsForgotten(t *testing.T) {
	const doubts, joined = waitsAtSpans + 100, waitsAtSpans + 100 - api.SpansKeptApart
	s := newShard()
	s.readings = 1 << 20
	holder := s.Register("c").Holder
	s.Claim(&control.Claim{Name: "c", Holder: holder, Stream: 1})
	var sent uint64
	var doubted []uint64
	for n := range doubts {
		delivered := uint64(5)
		if n%10 == 9 {
			delivered = 1
		}
		sent += delivered + 1
		doubted = append(doubted, sent-1)
		if c := s.consumer("c"); n < api.SpansKeptApart-10 { // commands would take seconds, since each answer has the whole list
			c.confirmed, c.sent = sent, sent
			s.doubt(c, span{sent - 1, sent})
			continue
		}
		if s.Advance(&control.Advance{Name: "c", Holder: holder, Stream: 1, To: sent}).Sent != sent {
			t.Fatalf("it was sent nothing after %d doubts", n)
		}
		s.Confirm(&control.Position{Name: "c", Offset: sent - 1})
		s.Doubt(&control.Doubt{Name: "c", Holder: holder, To: sent})
	}
	spans := s.Get("c").InDoubt
	if listed := s.Lags()[0].InDoubt; len(spans) != api.SpansKeptApart || listed != doubts+joined {
		t.Errorf("%d spans have %d readings", len(spans), listed)
	}
	for _, offset := range doubted {
		if !slices.ContainsFunc(spans, func(sp *api.Span) bool { return sp.From <= offset && offset < sp.To }) {
			t.Fatalf("%d is no longer in doubt", offset)
		}
	}
}
