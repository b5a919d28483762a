package shard

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"google.golang.org/grpc/codes"
	"pgregory.net/rapid"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/control"
)

// commandState returns a shard that takes commands only, and so needs no feeds.
func commandState() *State { return New(frame.Default(), nil, nil) }

// throughImage returns s as a restarted replica would have it.
func throughImage(t rapid.TB, s *State) *State {
	var stored bytes.Buffer
	image, restored := s.Capture(), commandState()
	defer image.Release()
	if err := image.Write(&stored); err != nil {
		t.Fatal(err)
	}
	if err := restored.Read(&stored); err != nil {
		t.Fatal(err)
	}
	return restored
}

func TestALateTakeCannotFenceALaterHolder(t *testing.T) {
	s := commandState()
	first := s.register("c").Holder
	s.unregister("c")
	if r := s.claim(&control.Claim{Name: "c", Holder: first, Stream: 1}); r.Code != uint32(codes.NotFound) {
		t.Errorf("a take brought a removed consumer back: %v", r)
	}
	second := s.register("c").Holder
	s.claim(&control.Claim{Name: "c", Holder: second, Stream: 2})
	if r := s.claim(&control.Claim{Name: "c", Holder: first, Stream: 1}); r.Code != uint32(codes.Aborted) {
		t.Errorf("the late take got %v", r)
	}
	if r := s.advance(&control.Advance{Name: "c", Holder: second, Stream: 2}); r.Code != 0 {
		t.Errorf("the live holder got %v", r)
	}
}

func TestReadingsAreKeptForTheSlowestConsumerAndForDoubts(t *testing.T) {
	s := commandState()
	s.totals.clean = 10_000
	expect := func(want uint64) {
		t.Helper()
		if s.Needed() != want {
			t.Errorf("readings are kept from %d, want %d", s.Needed(), want)
		}
	}
	holder := s.register("sub").Holder
	s.register("slow")
	s.claim(&control.Claim{Name: "sub", Holder: holder, Stream: 1})
	if r := s.advance(&control.Advance{Name: "sub", Holder: holder, Stream: 1, To: 10_000}); r.Sent != api.SubscriptionAhead {
		t.Errorf("%d readings may go unconfirmed", r.Sent)
	}
	s.confirm(&control.Position{Name: "sub", Offset: 100})
	expect(0)
	s.confirm(&control.Position{Name: "slow", Offset: 50})
	expect(50)
	s.claim(&control.Claim{Name: "sub", Holder: holder + 1, Stream: 2})
	s.unregister("slow")
	expect(100)
	s.settle(&control.Settle{Name: "sub", Spans: []*api.Span{{From: 0, To: 300}}})
	expect(300)
	if r := s.confirm(&control.Position{Name: "sub", Offset: 10_001}); r.Code != uint32(codes.InvalidArgument) {
		t.Errorf("a confirmation past the end got %v", r)
	}
	s.unregister("sub")
	expect(300)
	if r := s.register("new"); r.Confirmed != 300 {
		t.Errorf("a new consumer starts at %d", r.Confirmed)
	}
}

func TestConsumersAndDoubtsAreBounded(t *testing.T) {
	s := commandState()
	for i := range firstMaxConsumers + 1 {
		if r := s.register(fmt.Sprint(i)); (r.Code == uint32(codes.ResourceExhausted)) != (i == firstMaxConsumers) {
			t.Fatalf("consumer %d got %v", i, r)
		}
	}
	c := s.consumer("0")
	for i := range uint64(2 * maxInDoubt) {
		c.doubt(span{2 * i, 2*i + 1})
	}
	if last := c.inDoubt[len(c.inDoubt)-1]; len(c.inDoubt) != maxInDoubt || last != (span{2*maxInDoubt - 2, 4*maxInDoubt - 1}) {
		t.Errorf("%d spans, ending with %v", len(c.inDoubt), last)
	}
}

// subscriber is a Subscribe stream as its node runs it.
type subscriber struct {
	claim       *control.Claim
	open        bool
	began, next uint64
}

// Commands are applied late, twice and out of order, as the way to a leader
// allows. The holders handle whatever their streams send.
func TestASubscriptionSendsNothingTwiceAndForgetsNothing(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := commandState()
		var (
			streams          []*subscriber
			late             []*control.Command
			sentBy           = map[uint64]*subscriber{}
			accounted        = map[uint64]bool{} // confirmed or settled
			newest, inOffice uint64              // holders
		)
		run := func(command *control.Command) *control.Result {
			late = append(late, command)
			return s.execute(command)
		}
		pick := func(t *rapid.T) *subscriber { return streams[rapid.IntRange(0, len(streams)-1).Draw(t, "stream")] }
		newHolder := func(t *rapid.T) {
			holder := run(&control.Command{Op: &control.Command_Register{Register: "c"}}).Holder
			if holder <= newest {
				t.Fatalf("holder %x came after %x", holder, newest)
			}
			newest = holder
			streams = append(streams, &subscriber{claim: &control.Claim{Name: "c", Holder: holder, Stream: uint64(len(streams) + 1)}})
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
			"deliver":    func(t *rapid.T) { s.totals.clean += rapid.Uint64Range(1, 5).Draw(t, "readings") },
			"new holder": newHolder,
			"reconnect": func(t *rapid.T) {
				holder := pick(t).claim.Holder
				streams = append(streams, &subscriber{claim: &control.Claim{Name: "c", Holder: holder, Stream: uint64(len(streams) + 1), Handled: new(handled(holder))}})
			},
			"serve": func(t *rapid.T) {
				sub := pick(t)
				if !sub.open {
					r := run(&control.Command{Op: &control.Command_Claim{Claim: sub.claim}})
					sub.open, sub.began, sub.next = r.Code == 0, r.Sent, r.Sent
					if !sub.open {
						return
					}
				}
				r := run(&control.Command{Op: &control.Command_Advance{Advance: &control.Advance{
					Name: "c", Holder: sub.claim.Holder, Stream: sub.claim.Stream, Began: sub.began, To: s.readingsEnd(),
				}}})
				for ; r.Code == 0 && sub.next < r.Sent; sub.next++ {
					if sentBy[sub.next] != nil {
						t.Fatalf("offset %d was sent twice", sub.next)
					}
					sentBy[sub.next] = sub
				}
			},
			"confirm": func(t *rapid.T) {
				run(&control.Command{Op: &control.Command_Confirm{Confirm: &control.Position{Name: "c", Offset: handled(pick(t).claim.Holder)}}})
			},
			"settle": func(t *rapid.T) {
				from := rapid.Uint64Range(0, s.readingsEnd()).Draw(t, "from")
				accounted[from], accounted[from+1] = true, true
				run(&control.Command{Op: &control.Command_Settle{Settle: &control.Settle{Name: "c", Spans: []*api.Span{{From: from, To: from + 2}}}}})
			},
			"apply again": func(t *rapid.T) { s.execute(late[rapid.IntRange(0, len(late)-1).Draw(t, "command")]) },
			"restart":     func(t *rapid.T) { s = throughImage(t, s) },
			"": func(t *rapid.T) {
				c := s.consumer("c")
				if c.holder < inOffice || c.confirmed > c.sent || c.sent > s.readingsEnd() {
					t.Fatalf("after holder %x: %+v", inOffice, c)
				}
				inOffice = c.holder
				for offset := range c.confirmed {
					doubted := slices.ContainsFunc(c.inDoubt, func(d span) bool { return d.from <= offset && offset < d.to })
					if !accounted[offset] && !doubted || doubted && offset < s.Needed() {
						t.Fatalf("offset %d is lost: %+v", offset, c)
					}
				}
			},
		})
	})
}

func TestARepeatedClaimDoesNotLetAStreamSendAnothersReadings(t *testing.T) {
	s := commandState()
	s.totals.clean = 5
	holder := s.register("c").Holder
	first := &control.Claim{Name: "c", Holder: holder, Stream: 1}
	s.claim(first)
	s.claim(&control.Claim{Name: "c", Holder: holder, Stream: 2})
	s.advance(&control.Advance{Name: "c", Holder: holder, Stream: 2, To: 5})
	s.claim(first)
	if r := s.advance(&control.Advance{Name: "c", Holder: holder, Stream: 1, To: 5}); r.Code != uint32(codes.Unavailable) {
		t.Errorf("the first stream may send up to %d", r.Sent)
	}
}

func TestNoOwnersCanLockTheOthersOut(t *testing.T) {
	s := raisedState(0, 0)
	for owner, want := range []int{256, 256, 256, 256, 4, 4} {
		got := 0
		for s.register(fmt.Sprintf("pilot%d/%d", owner, got)).Code == uint32(codes.OK) {
			got++
		}
		if got != want {
			t.Errorf("owner %d has %d names, want %d", owner, got, want)
		}
	}
	for _, name := range []string{"billing", "pilot0/7"} {
		if r := s.register(name); r.Code != uint32(codes.OK) {
			t.Errorf("%s got %v", name, r)
		}
	}
}
