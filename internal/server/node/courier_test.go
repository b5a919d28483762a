package node

import (
	"slices"
	"testing"
	"time"
)

// post is a courier for one group, whose clock and route the test sets.
type post struct {
	*courier
	t             *testing.T
	clock         time.Duration
	route, detour way
	sentTo        []uint32
	replies       []bool
}

func newPost(t *testing.T) *post {
	p := &post{t: t, route: way{node: 1, term: 1}}
	p.courier = newCourier(p, 1)
	return p
}

func (p *post) now() time.Duration                   { return p.clock }
func (p *post) waysTo(int) ways                      { return ways{p.route, p.detour} }
func (p *post) dispatch(_ uint64, _ *parcel, to way) { p.sentTo = append(p.sentTo, to.node) }

func (p *post) ask(what errand) uint64 {
	return p.send(0, what, nil, executeTimeout, func(_ []byte, ok bool) { p.replies = append(p.replies, ok) })
}

func (p *post) run(d time.Duration) {
	for end := p.clock + d; p.clock < end; p.pulse() {
		p.clock += 10 * time.Millisecond
	}
}

// expect lets a second pass, and checks what has been sent since the last call.
func (p *post) expect(after string, sentTo ...uint32) {
	p.t.Helper()
	if p.run(time.Second); !slices.Equal(p.sentTo, sentTo) {
		p.t.Errorf("after %s it went to %v, want %v", after, p.sentTo, sentTo)
	}
	p.sentTo = nil
}

func TestARequestIsResentOnlyWhenItMayHaveBeenLost(t *testing.T) {
	p := newPost(t)
	id := p.ask(errandStore)
	p.expect("the first try", 1)
	p.route.epoch++
	p.expect("a broken link", 1)
	p.route = way{node: 2, term: 2}
	p.run(declinedWait)
	p.answered(1, id, false, nil)
	p.expect("an election, and the old leader's decline", 2)
	p.answered(2, id, false, nil)
	p.expect("the new leader's decline", 2)
	p.answered(2, id, true, nil)
	p.answered(1, id, true, nil)
	p.route.term++
	if p.expect("its reply"); !slices.Equal(p.replies, []bool{true}) {
		t.Errorf("the replies were %v", p.replies)
	}
}

func TestARequestFailsOnceWhenItsTimeIsUp(t *testing.T) {
	p := newPost(t)
	id := p.ask(errandExecute)
	p.run(executeTimeout + declinedWait)
	if p.answered(1, id, true, nil); !slices.Equal(p.replies, []bool{false}) || len(p.parcels) != 0 {
		t.Errorf("the replies were %v, and %d parcels are left", p.replies, len(p.parcels))
	}
}

func TestAfterAPauseACommandWaitsToHearIfItsCallerHasGone(t *testing.T) {
	p := newPost(t)
	resent := p.ask(errandExecute)
	p.expect("the first try", 1)
	p.clock += 2 * time.Second
	p.route = way{node: 2, term: 2}
	gone := p.ask(errandExecute)
	p.ask(errandExecute)
	if p.run(wakingFor / 2); len(p.sentTo) > 0 {
		t.Fatal("a command went out at once")
	}
	p.withdraw(resent)
	p.withdraw(gone)
	p.expect("two of three callers left", 2)
}

func TestReportsTakeADetourAndCommandsDoNot(t *testing.T) {
	p := newPost(t)
	id := p.ask(errandStore)
	p.ask(errandExecute)
	p.run(declinedWait)
	p.sentTo, p.detour = nil, way{node: 3}
	p.expect("the leader's link fell silent", 3)
	p.route = way{}
	p.answered(3, id, true, nil)
	if p.expect("the go-between's reply", 0); !slices.Equal(p.replies, []bool{true}) {
		t.Errorf("the replies were %v", p.replies)
	}
}
