package consumers

import (
	"fmt"
	"slices"
	"testing"

	"google.golang.org/grpc/codes"
	"pgregory.net/rapid"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/commandpb"
)

// shard is a registry with a feed of some length.
type shard struct {
	*Registry
	readings uint64
}

func newShard() *shard {
	s := new(shard)
	s.Registry = New(func() uint64 { return s.readings })
	return s
}

func (s *Registry) spansOf(name string) (spans []span) {
	for _, d := range s.consumer(name).inDoubt {
		spans = append(spans, d.span)
	}
	return spans
}

// restart goes through an image.
func (s *shard) restart() {
	head := codec.Cursor{Data: s.AppendHead(codec.AppendFields(nil, s.Fields()...))}
	s.Registry = New(s.end)
	head.Words(s.Fields()...)
	s.ReadHead(&head)
}

func (s *shard) execute(command *commandpb.Command) *commandpb.Result {
	switch op := command.Op.(type) {
	case *commandpb.Command_Claim:
		return s.Claim(op.Claim)
	case *commandpb.Command_Advance:
		return s.Advance(op.Advance)
	case *commandpb.Command_Confirm:
		return s.Confirm(op.Confirm)
	case *commandpb.Command_Doubt:
		return s.Doubt(op.Doubt)
	case *commandpb.Command_Settle:
		return s.Settle(op.Settle)
	}
	return s.Register(command.GetRegister())
}

func TestALateTakeCannotFenceALaterHolder(t *testing.T) {
	s := newShard()
	first := s.Register("c").Holder
	s.Unregister("c")
	if r := s.Claim(&commandpb.Claim{Name: "c", Holder: first, Stream: 1}); r.Code != uint32(codes.NotFound) {
		t.Errorf("a take brought a removed consumer back: %v", r)
	}
	second := s.Register("c").Holder
	s.Claim(&commandpb.Claim{Name: "c", Holder: second, Stream: 2})
	if r := s.Claim(&commandpb.Claim{Name: "c", Holder: first, Stream: 1}); r.Code != uint32(codes.Aborted) {
		t.Errorf("the late take got %v", r)
	}
	if r := s.Advance(&commandpb.Advance{Name: "c", Holder: second, Stream: 2}); r.Code != 0 {
		t.Errorf("the live holder got %v", r)
	}
}

func TestReadingsAreKeptForTheSlowestConsumerAndForDoubts(t *testing.T) {
	s := newShard()
	s.readings = 10_000
	expect := func(want uint64) {
		t.Helper()
		if s.Needed() != want {
			t.Errorf("readings are kept from %d, want %d", s.Needed(), want)
		}
	}
	holder := s.Register("sub").Holder
	s.Register("slow")
	s.Claim(&commandpb.Claim{Name: "sub", Holder: holder, Stream: 1})
	if r := s.Advance(&commandpb.Advance{Name: "sub", Holder: holder, Stream: 1, To: 10_000}); r.Sent != api.SubscriptionAhead {
		t.Errorf("%d readings may go unconfirmed", r.Sent)
	}
	s.Confirm(&commandpb.Position{Name: "sub", Offset: 100})
	expect(0)
	s.Confirm(&commandpb.Position{Name: "slow", Offset: 50})
	expect(50)
	s.Claim(&commandpb.Claim{Name: "sub", Holder: holder + 1, Stream: 2})
	s.Unregister("slow")
	expect(100)
	s.Settle(&commandpb.Settle{Name: "sub", Spans: []*api.Span{{From: 0, To: 300}}})
	expect(300)
	if r := s.Confirm(&commandpb.Position{Name: "sub", Offset: 10_001}); r.Code != uint32(codes.InvalidArgument) {
		t.Errorf("a confirmation past the end got %v", r)
	}
	s.Unregister("sub")
	expect(300)
	if r := s.Register("new"); r.Confirmed != 300 {
		t.Errorf("a new consumer starts at %d", r.Confirmed)
	}
}

// subscriber is a Subscribe stream as its node runs it.
type subscriber struct {
	claim       *commandpb.Claim
	open        bool
	began, next uint64
}

// Commands are applied late, twice and out of order, as the way to a leader
// allows. The holders handle whatever their streams send.
func TestASubscriptionSendsNothingTwiceAndForgetsNothing(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := newShard()
		var (
			streams          []*subscriber
			late             []*commandpb.Command
			sentBy           = map[uint64]*subscriber{}
			accounted        = map[uint64]bool{} // confirmed or settled
			newest, inOffice uint64              // holders
		)
		run := func(command *commandpb.Command) *commandpb.Result {
			late = append(late, command)
			return s.execute(command)
		}
		pick := func(t *rapid.T) *subscriber { return streams[rapid.IntRange(0, len(streams)-1).Draw(t, "stream")] }
		newHolder := func(t *rapid.T) {
			holder := run(&commandpb.Command{Op: &commandpb.Command_Register{Register: "c"}}).Holder
			if holder <= newest {
				t.Fatalf("holder %x came after %x", holder, newest)
			}
			newest = holder
			streams = append(streams, &subscriber{claim: &commandpb.Claim{Name: "c", Holder: holder, Stream: uint64(len(streams) + 1)}})
		}
		// handled returns how far a holder may confirm, and counts that as done.
		handled := func(holder uint64) (to uint64) {
			for offset, by := range sentBy {
				if by.claim.Holder == holder {
					to, accounted[offset] = max(to, offset+1), true
				}
			}
			return to
		}
		newHolder(t)
		t.Repeat(map[string]func(*rapid.T){
			"deliver":    func(t *rapid.T) { s.readings += rapid.Uint64Range(1, 5).Draw(t, "readings") },
			"new holder": newHolder,
			"reconnect": func(t *rapid.T) {
				holder := pick(t).claim.Holder
				streams = append(streams, &subscriber{claim: &commandpb.Claim{Name: "c", Holder: holder, Stream: uint64(len(streams) + 1), Handled: new(handled(holder))}})
			},
			"serve": func(t *rapid.T) {
				sub := pick(t)
				if !sub.open {
					r := run(&commandpb.Command{Op: &commandpb.Command_Claim{Claim: sub.claim}})
					sub.open, sub.began, sub.next = r.Code == 0, r.Sent, r.Sent
					if !sub.open {
						return
					}
				}
				r := run(&commandpb.Command{Op: &commandpb.Command_Advance{Advance: &commandpb.Advance{
					Name: "c", Holder: sub.claim.Holder, Stream: sub.claim.Stream, Began: sub.began, To: s.readings,
				}}})
				for ; r.Code == 0 && sub.next < r.Sent; sub.next++ {
					if sentBy[sub.next] != nil {
						t.Fatalf("offset %d was sent twice", sub.next)
					}
					sentBy[sub.next] = sub
				}
			},
			"confirm": func(t *rapid.T) {
				run(&commandpb.Command{Op: &commandpb.Command_Confirm{Confirm: &commandpb.Position{Name: "c", Offset: handled(pick(t).claim.Holder)}}})
			},
			"doubt": func(t *rapid.T) {
				holder, to := pick(t).claim.Holder, rapid.Uint64Range(0, s.readings).Draw(t, "to")
				r := run(&commandpb.Command{Op: &commandpb.Command_Doubt{Doubt: &commandpb.Doubt{Name: "c", Holder: holder, To: to}}})
				if taken := r.Code == 0; taken != (holder == inOffice) || taken && r.Confirmed < min(to, r.Sent) {
					t.Fatalf("holder %x lists up to %d while %x has the shard: %v", holder, to, inOffice, r)
				}
			},
			"settle": func(t *rapid.T) {
				from := rapid.Uint64Range(0, s.readings).Draw(t, "from")
				accounted[from], accounted[from+1] = true, true
				run(&commandpb.Command{Op: &commandpb.Command_Settle{Settle: &commandpb.Settle{Name: "c", Spans: []*api.Span{{From: from, To: from + 2}}}}})
			},
			"apply again": func(t *rapid.T) { s.execute(late[rapid.IntRange(0, len(late)-1).Draw(t, "command")]) },
			"restart":     func(*rapid.T) { s.restart() },
			"": func(t *rapid.T) {
				c := s.consumer("c")
				if c.holder < inOffice || c.confirmed > c.sent || c.sent > s.readings || s.Check() != nil {
					t.Fatalf("after holder %x: %+v", inOffice, c)
				}
				inOffice = c.holder
				for offset := range c.confirmed {
					doubted := slices.ContainsFunc(c.inDoubt, func(d doubt) bool { return d.from <= offset && offset < d.to })
					if !accounted[offset] && !doubted || doubted && offset < s.Needed() {
						t.Fatalf("offset %d is lost: %+v", offset, c)
					}
				}
			},
		})
	})
}

func TestARepeatedClaimDoesNotLetAStreamSendAnothersReadings(t *testing.T) {
	s := newShard()
	s.readings = 5
	holder := s.Register("c").Holder
	first := &commandpb.Claim{Name: "c", Holder: holder, Stream: 1}
	s.Claim(first)
	s.Claim(&commandpb.Claim{Name: "c", Holder: holder, Stream: 2})
	s.Advance(&commandpb.Advance{Name: "c", Holder: holder, Stream: 2, To: 5})
	s.Claim(first)
	if r := s.Advance(&commandpb.Advance{Name: "c", Holder: holder, Stream: 1, To: 5}); r.Code != uint32(codes.Unavailable) {
		t.Errorf("the first stream may send up to %d", r.Sent)
	}
}

func TestNoOwnersCanLockTheOthersOut(t *testing.T) {
	s := newShard()
	for owner, want := range []int{256, 256, 256, 256, 4, 4} {
		got := 0
		for s.Register(fmt.Sprintf("pilot%d/%d", owner, got)).Code == uint32(codes.OK) {
			got++
		}
		if got != want {
			t.Errorf("owner %d has %d names, want %d", owner, got, want)
		}
	}
	for _, name := range []string{"billing", "pilot0/7"} {
		if r := s.Register(name); r.Code != uint32(codes.OK) {
			t.Errorf("%s got %v", name, r)
		}
	}
}

func TestReleasedReadingsGoToTheNextHolder(t *testing.T) {
	stopping := func(s *shard, holder uint64) {
		s.Claim(&commandpb.Claim{Name: "c", Holder: holder, Stream: 2, Handled: new(uint64(10))})
	}
	for name, test := range map[string]struct {
		before  func(s *shard, holder uint64)
		from    uint64
		code    codes.Code
		next    uint64
		inDoubt []span
	}{
		"all that is unconfirmed":  {func(*shard, uint64) {}, 10, codes.OK, 10, nil},
		"behind some that it used": {func(*shard, uint64) {}, 30, codes.OK, 30, []span{{10, 30}}},
		"listed by its own stop":   {stopping, 30, codes.OK, 30, []span{{10, 30}}},
		"never what it confirmed":  {stopping, 0, codes.OK, 10, nil},
		"never past the end":       {stopping, 500, codes.OK, 100, []span{{10, 100}}},
		"never what was settled": {func(s *shard, holder uint64) {
			stopping(s, holder)
			s.Settle(&commandpb.Settle{Name: "c", Spans: []*api.Span{{From: 40, To: 50}}})
		}, 30, codes.OK, 50, []span{{10, 40}}},
		"not once it is fenced": {func(s *shard, holder uint64) {
			s.Claim(&commandpb.Claim{Name: "c", Holder: holder + 1, Stream: 3})
		}, 30, codes.Aborted, 100, []span{{10, 100}}},
	} {
		s := newShard()
		s.readings = 100
		holder := s.Register("c").Holder
		s.Claim(&commandpb.Claim{Name: "c", Holder: holder, Stream: 1})
		advance := &commandpb.Advance{Name: "c", Holder: holder, Stream: 1, To: 100}
		s.Advance(advance)
		s.Confirm(&commandpb.Position{Name: "c", Offset: 10})
		test.before(s, holder)
		for range 2 { // a command may be applied twice
			if r := s.Release(&commandpb.Release{Name: "c", Holder: holder, From: test.from}); r.Code != uint32(test.code) {
				t.Errorf("%s: %v", name, r)
			}
		}
		s.Advance(advance) // held up on its way
		if r := s.Claim(&commandpb.Claim{Name: "c", Holder: holder + 2, Stream: 4}); r.Sent != test.next || !slices.Equal(s.spansOf("c"), test.inDoubt) {
			t.Errorf("%s: the next holder got %v", name, r)
		}
	}
}

func TestANameIsProvisionalUntilEveryShardHasItAndUnusedUntilItConfirms(t *testing.T) {
	s := newShard()
	s.readings = 10
	expect := func(provisional, unused bool) {
		t.Helper()
		marks := codec.Cursor{Data: s.AppendMarks(nil)}
		s.restart()
		s.ReadMarks(&marks)
		child := newShard()
		s.CopyTo(child.Registry)
		for _, r := range []*commandpb.Result{s.Get("c"), child.Get("c")} {
			if r.Provisional != provisional || r.Unused != unused {
				t.Errorf("got %v", r)
			}
		}
	}
	s.RegisterMarked("c", true)
	s.RegisterMarked("c", true)
	expect(true, true)
	s.RegisterMarked("c", false)
	s.RegisterMarked("c", true) // of another call, which was slower
	s.Confirm(&commandpb.Position{Name: "c"})
	expect(false, true)
	s.Confirm(&commandpb.Position{Name: "c", Offset: 1})
	s.RegisterMarked("c", false)
	expect(false, false)
}

func TestConsumersAreBounded(t *testing.T) {
	s := newShard()
	for i := range maxConsumers + 1 {
		if r := s.Register(fmt.Sprint(i)); (r.Code == uint32(codes.ResourceExhausted)) != (i == maxConsumers) {
			t.Fatalf("consumer %d got %v", i, r)
		}
	}
}
