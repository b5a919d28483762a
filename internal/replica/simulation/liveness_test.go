package simulation

import (
	"sync/atomic"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/cluster/liveness"
)

// link is what a node's mesh knows of a peer. Its times are on the mesh's clock, on which 0 is long ago.
type link struct {
	pace           liveness.Pace
	heard, hearsUs time.Duration
}

func (w *world) meshNow() time.Duration { return w.now + time.Hour }

func (l *life) Lost(node id) bool {
	k := &l.links[node]
	return k.pace.Lost(l.meshNow(), l.meshNow()-k.hearsUs)
}

// ping tells each peer whether this node hears it.
func (l *life) ping() {
	for _, to := range l.nodes {
		if to == l.node || to.life == nil || l.cut[l.id][to.id] {
			continue
		}
		k := &l.links[to.id]
		hearing := !k.pace.Lost(l.meshNow(), l.meshNow()-k.heard)
		to.life.later(l.weather.latency/2, func() {
			k, now := &to.life.links[l.id], l.meshNow()
			if k.heard = now; hearing {
				k.pace.Heard(now, now-k.hearsUs)
				k.hearsUs = now
			}
		})
	}
}

// Only a longer log may come before it, so that the group need not change hands a second time.
func TestTheHeirIsElected(t *testing.T) {
	var heirs, runs atomic.Int32
	scenario(t, func(w *world) {
		leader, heir := w.leader(), w.follower()
		other := w.node(6 - leader.id - heir.id)
		w.place(leader.id, trio...)
		w.heir = heir.id
		w.wait(200*ms + w.upTo(100*ms))
		outages[w.IntN(len(outages))](leader)
		w.wait(20 * ms)
		behind := heir.status().LastIndex < other.status().LastIndex
		w.await("an election", 700*ms, func() bool { return heir.life.leading || other.life.leading })
		runs.Add(1)
		if heir.life.leading {
			heirs.Add(1)
		} else if !behind {
			w.fail("node %d was passed over", heir.id)
		}
	})
	t.Logf("the heir won %d of %d", heirs.Load(), runs.Load())
}

func TestAnHeirThatIsBehindCostsNoTurn(t *testing.T) {
	scenario(t, func(w *world) {
		leader, heir := w.leader(), w.follower()
		w.place(leader.id, trio...)
		w.heir = heir.id
		w.wait(200 * ms)
		w.cut[leader.id][heir.id] = true
		w.awaitAck(200 * ms)
		leader.kill()
		if !w.until(40*ms, func() bool { return w.leader() != nil }) {
			w.fail("the other voter waits for its turn")
		}
	})
}
