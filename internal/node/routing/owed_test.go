package routing

import (
	"slices"
	"testing"
)

func TestAPeersAnswersWaitForItsLastButNotPastTheNextTurn(t *testing.T) {
	var o owed
	var released []uint32
	next := func() { o.nextTurn(func(peer uint32) { released = append(released, peer) }) }
	turn := o.add(2)
	for _, peer := range []uint32{2, 3, 3, 3} {
		o.add(peer)
	}
	next()
	if !o.pay(2, turn) || !o.pay(3, turn) || o.pay(2, turn) {
		t.Error("an answer must wait just if its own peer is owed more")
	}
	later := o.add(3)
	if next(); !slices.Equal(released, []uint32{3}) {
		t.Errorf("the next turn released %v, but the stuck shards owe node 3", released)
	}
	if o.pay(3, turn) || o.pay(3, later) {
		t.Error("an answer waits for a shard that was stuck in an earlier turn")
	}
}

func TestARequestThatIsRefusedAtOnceHoldsUpNoOther(t *testing.T) {
	var o owed
	turn := o.add(2)
	o.pay(2, o.add(2))
	if o.nextTurn(nil); o.pay(2, turn) {
		t.Error("the only answer that was owed waits")
	}
}
