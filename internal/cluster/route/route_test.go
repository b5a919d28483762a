package route

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/cluster/peerpb"
)

// rig is a router for one group, whose clock and ways the test sets.
type rig struct {
	*Router[string]
	t       *testing.T
	clock   time.Duration
	ways    Ways
	sentTo  []uint32
	expired []string
}

func newRig(t *testing.T) *rig {
	return &rig{Router: NewRouter[string](0), t: t, ways: Ways{Direct: Way{Node: 1, Term: 1}}}
}

func (r *rig) ask(what string) uint64 {
	q := &Request[string]{Policy: Policy{Command: what == "command"}, Deadline: r.clock + timing.Execute, Payload: what}
	first, due := r.Add(r.clock, q, r.ways)
	if due {
		r.sentTo = append(r.sentTo, first.To.Node)
	}
	return first.ID
}

func (r *rig) run(d time.Duration) {
	for end := r.clock + d; r.clock < end; {
		r.clock += timing.Resend
		sends, expired := r.Step(r.clock, []Ways{r.ways})
		for _, s := range sends {
			r.sentTo = append(r.sentTo, s.To.Node)
		}
		for _, s := range expired {
			r.expired = append(r.expired, s.Payload)
		}
	}
}

// expect lets a second pass, and checks what has been sent since the last call.
func (r *rig) expect(after string, sentTo ...uint32) {
	r.t.Helper()
	r.run(time.Second)
	if !slices.Equal(r.sentTo, sentTo) {
		r.t.Errorf("after %s it went to %v, want %v", after, r.sentTo, sentTo)
	}
	r.sentTo = nil
}

func TestARequestIsResentOnlyWhenItMayHaveBeenLost(t *testing.T) {
	r := newRig(t)
	id := r.ask("report")
	r.expect("the first try", 1)
	r.ways.Direct.Epoch++
	r.expect("a broken link", 1)
	r.ways.Direct = Way{Node: 2, Term: 2}
	r.run(timing.Resend)
	r.Declined(1, id)
	r.expect("an election, and the old leader's decline", 2)
	r.Declined(2, id)
	r.expect("the new leader's decline", 2)
	if first, second := r.Remove(id), r.Remove(id); first == nil || second != nil {
		t.Errorf("two replies found %v and %v", first, second)
	}
	r.ways.Direct.Term++
	r.expect("its reply")
}

func TestARequestFailsOnceWhenItsTimeIsUpOrItIsAbandoned(t *testing.T) {
	r := newRig(t)
	id := r.ask("command")
	r.ask("report")
	r.Abandon(func(what string) bool { return what == "report" })
	r.run(timing.Execute + timing.Resend)
	if r.Remove(id) != nil || !slices.Equal(r.expired, []string{"report", "command"}) || len(r.waiting) != 0 {
		t.Errorf("%v expired, and %d requests are left", r.expired, len(r.waiting))
	}
}

func TestAfterAPauseACommandWaitsToHearIfItsCallerHasGone(t *testing.T) {
	r := newRig(t)
	resent := r.ask("command")
	r.expect("the first try", 1)
	r.clock += 2 * time.Second
	r.ways.Direct = Way{Node: 2, Term: 2}
	gone := r.ask("command")
	r.ask("command")
	r.run(timing.Waking / 2)
	if len(r.sentTo) > 0 {
		t.Fatal("a command went out at once")
	}
	r.Remove(resent)
	r.Remove(gone)
	r.expect("two of three callers left", 2)
}

func TestReportsTakeADetourAndCommandsDoNot(t *testing.T) {
	r := newRig(t)
	id := r.ask("report")
	r.ask("command")
	r.run(timing.Resend)
	r.sentTo, r.ways.Detour = nil, Way{Node: 3}
	r.expect("the leader's link fell silent", 3)
	r.ways.Direct = Way{}
	r.Remove(id)
	r.expect("the go-between's reply", 0)
}

func TestTheClaimWithTheHighestTermLeads(t *testing.T) {
	got := Leaders(3, map[uint32][]*peerpb.Lead{
		1: {{Group: 0, Term: 4}, {Group: 1, Term: 9, Settled: true}},
		2: {{Group: 0, Term: 5}, {Group: 1, Term: 8}, {Group: 3, Term: 1}},
	})
	if want := []Leader{{2, 5, false}, {1, 9, true}}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestAStepLooksAtNoRequestUntilOneNeedsIt(t *testing.T) {
	r := newRig(t)
	r.run(time.Second)
	id := r.ask("report")
	r.expect("nothing", 1)
	r.waiting[id].again = true // which only a look would find
	r.expect("nothing")

	// The way changed and changed back between two steps.
	r.ways.Direct.Node = 2
	r.ask("report")
	r.ways.Direct.Node = 1
	r.expect("a passing change of leader", 2, 1, 1)
}

func TestARequestThatIsAlwaysDeclinedIsResentEverMoreSeldom(t *testing.T) {
	r := newRig(t)
	id := r.ask("report")
	for r.clock < timing.Store {
		r.Declined(1, id)
		for sent := len(r.sentTo); len(r.sentTo) == sent; {
			r.run(timing.Resend)
		}
	}
	if n := len(r.sentTo); n < 10 || n > 25 {
		t.Errorf("it was sent %d times", n)
	}
	r.Declined(1, id)
	r.sentTo, r.ways.Direct = nil, Way{Node: 2, Term: 2}
	if r.run(timing.Resend); !slices.Equal(r.sentTo, []uint32{2}) {
		t.Errorf("just after an election it went to %v", r.sentTo)
	}
}
