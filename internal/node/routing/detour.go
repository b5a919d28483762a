package routing

import (
	"slices"

	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/cluster/fitness"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/cluster/route"
	"fernmoor.example/reweave/internal/shard/record"
)

// When the link to a leader is cut or choked and the leader is well, no election comes.
// Requests then go by way of a third node, and no station has to move.

// FindGoBetween picks this node's own among its peers, and reports whether it can be one. It also finds which nodes are in reach.
func (v *View) FindGoBetween(peers []uint32, alive map[uint32]*peerpb.Beacon) (canBeOne bool) {
	v.findReach(peers, alive)
	silent := func(node uint32) bool {
		return node != v.self && (v.mesh.Silence(node) > timing.Fresh || v.Choked(node))
	}
	var chosen uint32
	if slices.ContainsFunc(peers, silent) {
		able := slices.DeleteFunc(slices.Clone(peers), func(peer uint32) bool { return !alive[peer].GetGoBetween() || v.Choked(peer) })
		if len(able) == 0 {
			able = v.bridges(peers, alive)
		}
		if len(able) > 0 {
			chosen = pick(able, uint64(v.self))
		}
	}
	v.goBetween.Store(chosen)
	v.vouched.Store(alive[chosen].GetGoBetween())
	for _, shard := range v.Map().Live() {
		if silent(v.Leader(shard).Node) {
			return false
		}
	}
	return true
}

// bridges lists the peers that hear every node which is up, and which this one has long not heard.
// They need not reach the other leaders. By then no beacon still lists a node that has died.
func (v *View) bridges(peers []uint32, alive map[uint32]*peerpb.Beacon) []uint32 {
	able, needed := slices.DeleteFunc(slices.Clone(peers), v.Choked), false
	for _, far := range peers {
		hears := func(peer uint32) bool { return fitness.Hears(alive[peer], far) }
		if v.mesh.Silence(far) > timing.Patience && slices.ContainsFunc(peers, hears) {
			able, needed = slices.DeleteFunc(able, func(peer uint32) bool { return !hears(peer) }), true
		}
	}
	if !needed {
		return nil
	}
	return able
}

// Choked reports whether messages to or from a peer wait so long in queues that what it says is out of date.
// Requests that joined them would time out, and their repeats would keep the queues full.
func (v *View) Choked(peer uint32) bool {
	trip, _ := v.mesh.RoundTrip(peer)
	return trip > timing.Choked
}

// HasDetour reports whether some link is silent, and a go-between stands in for it.
func (v *View) HasDetour() bool { return v.goBetween.Load() != 0 }

func (v *View) waysTo(group int) route.Ways {
	to := v.Leader(group)
	w := route.Ways{Direct: route.Way{Node: to.Node, Epoch: v.mesh.Epoch(to.Node), Term: to.Term}, Sealed: v.Map().Sealed(group)}
	if via := v.goBetween.Load(); via != 0 && to.Node != v.self && (v.mesh.Silence(to.Node) > timing.Detour || v.Choked(to.Node)) {
		w.Detour = route.Way{Node: via, Epoch: v.mesh.Epoch(via)}
	}
	return w
}

// passOn serves as a peer's go-between. What it reads just after a pause may
// have been given up long ago, and must not reach a shard after an erasure.
func (r *Router) passOn(q Request, group int) {
	if r.pauses.Recent(r.cfg.Process, timing.Store) {
		q.Decline()
		return
	}
	timeout := timing.Store
	if reports, dating, found := record.CutDating(q.Body); found && q.Kind == Store {
		q.Body, timeout = record.Dating{UnixMs: dating.UnixMs, At: q.DatedAt}.Append(reports), q.TimeLeft(q.CameAt)
	}
	r.post(group, call{kind: q.Kind, body: q.Body, moved: q.Decline, done: func(reply []byte, ok bool) {
		if ok {
			q.Reply(reply)
		} else {
			q.Decline()
		}
	}}, route.Policy{Direct: true, Sorted: true}, timeout)
}
