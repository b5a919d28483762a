package shard

import (
	"slices"
	"testing"

	"google.golang.org/grpc/codes"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/control"
)

func TestReleasedReadingsGoToTheNextHolder(t *testing.T) {
	stopping := func(s *State, holder uint64) {
		s.claim(&control.Claim{Name: "c", Holder: holder, Stream: 2, Handled: new(uint64(10))})
	}
	for name, test := range map[string]struct {
		before  func(s *State, holder uint64)
		from    uint64
		code    codes.Code
		next    uint64
		inDoubt []span
	}{
		"all that is unconfirmed":  {func(*State, uint64) {}, 10, codes.OK, 10, nil},
		"behind some that it used": {func(*State, uint64) {}, 30, codes.OK, 30, []span{{10, 30}}},
		"listed by its own stop":   {stopping, 30, codes.OK, 30, []span{{10, 30}}},
		"never what it confirmed":  {stopping, 0, codes.OK, 10, nil},
		"never past the end":       {stopping, 500, codes.OK, 100, []span{{10, 100}}},
		"never what was settled": {func(s *State, holder uint64) {
			stopping(s, holder)
			s.settle(&control.Settle{Name: "c", Spans: []*api.Span{{From: 40, To: 50}}})
		}, 30, codes.OK, 50, []span{{10, 40}}},
		"not once it is fenced": {func(s *State, holder uint64) {
			s.claim(&control.Claim{Name: "c", Holder: holder + 1, Stream: 3})
		}, 30, codes.Aborted, 100, []span{{10, 100}}},
		"not during an upgrade": {func(s *State, _ uint64) { s.raised = false }, 30, codes.Unimplemented, 100, []span{{10, 100}}},
	} {
		s := commandState()
		s.totals.clean, s.raised = 100, true
		holder := s.register("c").Holder
		s.claim(&control.Claim{Name: "c", Holder: holder, Stream: 1})
		advance := &control.Advance{Name: "c", Holder: holder, Stream: 1, To: 100}
		s.advance(advance)
		s.confirm(&control.Position{Name: "c", Offset: 10})
		test.before(s, holder)
		for range 2 { // a command may be applied twice
			if r := s.takeBack(&control.Release{Name: "c", Holder: holder, From: test.from}); r.Code != uint32(test.code) {
				t.Errorf("%s: %v", name, r)
			}
		}
		s.advance(advance) // held up on its way
		if r := s.claim(&control.Claim{Name: "c", Holder: holder + 2, Stream: 4}); r.Sent != test.next || !slices.Equal(s.consumer("c").inDoubt, test.inDoubt) {
			t.Errorf("%s: the next holder got %v", name, r)
		}
	}
}
