package consumers

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/commandpb"
)

func reloaded(t rapid.TB, s *Registry) *Registry {
	loaded := New(s.end)
	loaded.needed, loaded.holders = s.needed, s.holders
	loaded.ReadHead(&codec.Cursor{Data: s.AppendHead(nil)})
	if head := (&codec.Cursor{Data: s.Withheld.AppendHead(nil)}); len(head.Data) > 0 {
		if loaded.Withheld.ReadHead(head); head.Short || len(head.Data) > 0 {
			t.Fatal("the head does not read back")
		}
	}
	return loaded
}

func TestAWithheldReadingStaysListedUntilASparseSpanSettlesIt(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var end, streams uint64
		var owed []uint64
		s := New(func() uint64 { return end })
		s.Register("c")
		claim := func(*rapid.T) {
			streams++
			s.Claim(&commandpb.Claim{Name: "c", Holder: streams, Stream: streams})
		}
		claim(t)
		upTo := func(most uint64) uint64 { return most - rapid.Uint64Range(0, most).Draw(t, "back") }
		t.Repeat(map[string]func(*rapid.T){
			"live": func(t *rapid.T) { end += rapid.SampledFrom([]uint64{1, 50, stretchSlack + 1}).Draw(t, "readings") },
			"withheld": func(*rapid.T) {
				owed, end = append(owed, end), end+1
				s.Withheld.AddLast()
			},
			"claim": claim,
			"advance": func(*rapid.T) {
				s.Advance(&commandpb.Advance{Name: "c", Holder: streams, Stream: streams, To: end, Began: s.consumer("c").began})
			},
			"confirm":             func(*rapid.T) { s.Confirm(&commandpb.Position{Name: "c", Offset: upTo(end)}) },
			"release":             func(*rapid.T) { s.Release(&commandpb.Release{Name: "c", Holder: streams, From: upTo(end)}) },
			"settle all the rest": func(*rapid.T) { s.Settle(&commandpb.Settle{Name: "c", Spans: []*api.Span{{To: end}}}) },
			"replay": func(t *rapid.T) {
				listed := s.Withheld.sparseSpans(s.consumer("c"))
				if len(listed) == 0 {
					t.Skip()
				}
				done := rapid.SampledFrom(listed).Draw(t, "span")
				done.From += upTo(done.To - done.From)
				s.Settle(&commandpb.Settle{Name: "c", Spans: []*api.Span{done}})
				owed = slices.DeleteFunc(owed, func(at uint64) bool { return done.From <= at && at < done.To })
			},
			"reload": func(t *rapid.T) { s = reloaded(t, s) },
			"": func(t *rapid.T) {
				c, passed := s.Get("c"), uint64(0)
				for _, at := range owed {
					listed := slices.ContainsFunc(c.InDoubt, func(sp *api.Span) bool { return sp.Sparse && sp.From <= at && at < sp.To })
					if at < s.Needed() || at < c.Confirmed && !listed {
						t.Fatalf("reading %d is lost: %v", at, c)
					} else if listed {
						passed++
					}
				}
				if err := s.Check(); err != nil || s.Lags()[0].InDoubt < passed {
					t.Fatalf("%d count as in doubt, of %d: %v", s.Lags()[0].InDoubt, passed, err)
				}
			},
		})
	})
}

func TestASubscriptionThatKeepsUpHasOneSparseSpanWithItsCount(t *testing.T) {
	var end uint64
	s := New(func() uint64 { return end })
	s.Register("by cursors")
	s.Register("c")
	s.Claim(&commandpb.Claim{Name: "c", Holder: 1, Stream: 1})
	for range 5000 {
		end++
		s.Withheld.AddLast()
		end += 99
		s.Confirm(&commandpb.Position{Name: "c", Offset: end})
		s.Confirm(&commandpb.Position{Name: "by cursors", Offset: end})
	}
	listed := s.Get("c").InDoubt
	if len(listed) != 1 || listed[0].To-listed[0].From-listed[0].Gap != 5000 || len(s.Get("by cursors").InDoubt) > 0 {
		t.Fatalf("the subscription has %v", listed)
	}
	s.Settle(&commandpb.Settle{Name: "c", Spans: listed})
	if s.Needed() != end || len(s.Withheld.AppendHead(nil)) > 0 {
		t.Errorf("readings are still needed from %d", s.Needed())
	}
}
