package consumers

import (
	"math/rand/v2"
	"slices"
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/commandpb"
)

func TestAFullListOfDoubtsHasNoConfirmedReadingAndItsHolderWaits(t *testing.T) {
	s := newShard()
	s.readings = 1 << 20
	holder := s.Register("c").Holder
	// stumble has a new stream confirm one reading and fail on the next. It returns how many it was sent.
	stumble := func(stream uint64) uint64 {
		began := s.Claim(&commandpb.Claim{Name: "c", Holder: holder, Stream: stream}).Sent
		sent := s.Advance(&commandpb.Advance{Name: "c", Holder: holder, Stream: stream, Began: began, To: began + 2}).Sent
		s.Confirm(&commandpb.Position{Name: "c", Offset: min(sent, began+1)})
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
	if r := s.Settle(&commandpb.Settle{Name: "c", Spans: []*api.Span{{From: 1, To: 2}}}); r.Code != 0 || s.Lags()[0].AwaitsSettling || stumble(1) != 2 {
		t.Errorf("a settlement did not let it go on: code %d", r.Code)
	}
}

func TestATrickleOfDoubtsNeverStopsItsHolderAndNoneIsForgotten(t *testing.T) {
	const doubts, joined = waitsAtSpans + 100, waitsAtSpans + 100 - api.SpansKeptApart
	s := newShard()
	s.readings = 1 << 20
	holder := s.Register("c").Holder
	s.Claim(&commandpb.Claim{Name: "c", Holder: holder, Stream: 1})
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
		if s.Advance(&commandpb.Advance{Name: "c", Holder: holder, Stream: 1, To: sent}).Sent != sent {
			t.Fatalf("it was sent nothing after %d doubts", n)
		}
		s.Confirm(&commandpb.Position{Name: "c", Offset: sent - 1})
		s.Doubt(&commandpb.Doubt{Name: "c", Holder: holder, To: sent})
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

// The list is compared with a flag for each reading.
func TestALongListOfDoubtsHasNoConfirmedReading(t *testing.T) {
	const readings = 200_000
	random, s, inDoubt := rand.New(rand.NewPCG(1, 2)), newShard(), make([]bool, readings)
	s.Exact.Begin()
	s.readings = readings
	holder := s.Register("c").Holder
	s.Claim(&commandpb.Claim{Name: "c", Holder: holder, Stream: 1})
	for from := uint64(0); from < readings-40; {
		c, to := s.consumer("c"), from+1+random.Uint64N(20)
		c.inDoubt, c.confirmed, c.sent = c.inDoubt.add(span{from, to}).shortened(true), to, to // commands would take seconds, since each answer has the whole list
		for ; from < to; from++ {
			inDoubt[from] = true
		}
		from += 1 + random.Uint64N(20)
	}
	for range 20 {
		settle := &commandpb.Settle{Name: "c"}
		for range 100 {
			from := random.Uint64N(readings - 30)
			to := from + random.Uint64N(30)
			clear(inDoubt[from:to])
			settle.Spans = append(settle.Spans, &api.Span{From: from, To: to})
		}
		if r := s.Settle(settle); r.Code != 0 || len(r.InDoubt) > api.SpansKeptApart {
			t.Fatalf("a settlement has the code %d, and leaves %d spans", r.Code, len(r.InDoubt))
		}
	}
	saved := codec.Cursor{Data: s.Exact.AppendHead(nil)}
	s.restart()
	s.Exact.Begin()
	s.Exact.ReadHead(&saved)

	listed, parts, count := make([]bool, readings), 0, uint64(0)
	for rest := (&api.Span{To: readings}); ; {
		page := s.Exact.Separate("c", rest)
		if len(page) == 0 {
			break
		}
		for _, sp := range page {
			for offset := sp.From; offset < sp.To; offset++ {
				listed[offset] = true
			}
			parts, count, rest.From = parts+1, count+sp.To-sp.From, sp.To
		}
	}
	if !slices.Equal(listed, inDoubt) || parts < 2*api.SpansKeptApart || s.Lags()[0].InDoubt != count || s.Check() != nil {
		t.Errorf("%d parts have %d readings, of %d that are counted: %v", parts, count, s.Lags()[0].InDoubt, s.Check())
	}
}

func TestAReleaseTakesBackOnlyTheLastPartOfAJoinedSpan(t *testing.T) {
	list, end := doubts{joined([]span{{1, 3}, {5, 7}, {9, 12}})}.takeBack(6)
	if end != 9 || !slices.Equal(list[0].parts(), []span{{1, 3}, {5, 7}}) {
		t.Errorf("it goes back to %d, and leaves %v", end, list)
	}
}

func TestTheNextHolderLearnsHowFarTheDoubtsWereTried(t *testing.T) {
	s := newShard()
	s.readings = 100
	holder := s.Register("c").Holder
	s.Claim(&commandpb.Claim{Name: "c", Holder: holder, Stream: 1})
	s.Advance(&commandpb.Advance{Name: "c", Holder: holder, Stream: 1, To: 10})
	if r := s.Doubt(&commandpb.Doubt{Name: "c", Holder: holder, To: 10, Tried: 5}); r.Tried != nil || len(s.Exact.AppendHead(nil)) > 0 {
		t.Errorf("the sixth level has %v", r)
	}
	s.Exact.Begin()
	s.Advance(&commandpb.Advance{Name: "c", Holder: holder, Stream: 1, To: 90})
	for _, step := range []struct{ tried, want uint64 }{{0, 10}, {30, 30}, {20, 30}, {80, 50}} {
		if r := s.Doubt(&commandpb.Doubt{Name: "c", Holder: holder, To: 50, Tried: step.tried}); r.GetTried() != step.want {
			t.Errorf("told %d, it has %d", step.tried, r.GetTried())
		}
	}
	if r := s.Claim(&commandpb.Claim{Name: "c", Holder: holder + 1, Stream: 2}); r.GetTried() != 50 {
		t.Errorf("the next holder gets %v", r)
	}
	if s.AssumeAllSent(); s.Get("c").GetTried() != 100 {
		t.Error("a restore's doubts would be sent unasked")
	}
}

// No frozen log is long enough to have joined spans.
func TestTheJointsOfASpanAreStoredAsLevelSevenFrozeThem(t *testing.T) {
	const stored = "\x05\x01\xac\x02\x80\x01"
	parts := []span{{10, 15}, {16, 316}, {444, 445}}
	if d := joined(parts); d.joints != stored || !slices.Equal(doubt{span: span{10, 445}, joints: stored}.parts(), parts) {
		t.Errorf("the joints are %x", d.joints)
	}
}
