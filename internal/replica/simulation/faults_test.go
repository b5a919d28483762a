package simulation

import (
	"slices"
	"time"
)

// spell returns a duration of up to limit, with short ones as likely as long.
func (w *world) spell(limit time.Duration) time.Duration { return w.upTo(limit >> w.IntN(8)) }

// mayLoseData says whether a node's disk can go bad within the protocol's assumption.
func (w *world) mayLoseData(n *node) bool {
	others := slices.DeleteFunc(slices.Clone(w.nodes), func(other *node) bool { return !other.bad || other == n })
	return !w.vouched && len(others) < w.badDisks
}

func (w *world) restartLater(n *node) { w.after(w.spell(12*time.Second), n.start) }

// rollBack returns a stopped node to an earlier state, often one just before a vote or a change.
func (w *world) rollBack(n *node) {
	if len(n.backups) == 0 {
		return
	}
	i := len(n.backups) - 1 - w.IntN(len(n.backups))>>w.IntN(8)
	if k := len(n.landmarks); k > 0 && w.chance(0.6) {
		i = min(n.landmarks[k-1-w.IntN(min(k, 6))], len(n.backups)-1)
	}
	n.spoil("old", n.backups[i])
}

// end ends a process, with its machine or without.
func (w *world) end(n *node) { []func(){n.crash, n.exit}[w.IntN(2)]() }

func (w *world) spoilDisk(n *node) {
	w.end(n)
	d := n.disk
	switch w.IntN(8) {
	case 0:
		n.spoil("empty", disk{})
	case 1:
		n.spoil("checkpoint lost", disk{records: d.records})
	case 2:
		from := w.IntN(len(d.records) + 1)
		d.records = slices.Delete(slices.Clone(d.records), from, min(from+1+w.IntN(20), len(d.records)))
		n.spoil("records lost", d)
	default:
		w.rollBack(n)
	}
}

// faults is everything that can be done to a node, or to the world around it.
func (w *world) faults() []func(n *node) {
	return []func(n *node){
		func(n *node) { w.end(n); w.restartLater(n) },
		func(n *node) { n.kill(); w.restartLater(n) },
		func(n *node) { n.pause(); w.after(w.spell(16*time.Second), n.resume) },
		func(n *node) {
			if w.mayLoseData(n) {
				w.spoilDisk(n)
				w.after(w.spell(time.Second), n.start)
			}
		},
		func(n *node) { // a power cut, or the end of every process
			for _, each := range w.nodes {
				w.end(each)
				w.after(w.spell(3*time.Second), each.start)
			}
			if w.mayLoseData(n) && w.chance(0.5) {
				w.spoilDisk(n)
			}
		},
		func(n *node) {
			way := w.IntN(4)
			w.heal()
			w.isolate(n.id, way != 0, way != 1)
			w.after(w.spell(30*time.Second), w.heal)
		},
		func(n *node) {
			other := w.anyNode().id
			w.note("cut %d to %d", n.id, other)
			w.cut[n.id][other] = true
			w.after(w.spell(30*time.Second), func() { w.cut[n.id][other] = false })
		},
		func(n *node) {
			w.note("stall the disk of node %d", n.id)
			n.stalledUntil, n.fsync = w.now+w.spell(12*time.Second), ms+w.spell(200*ms)
		},
		func(n *node) {
			n.slowDown(100*ms + w.upTo(3*time.Second>>w.IntN(3)))
			w.after(w.spell(60*time.Second), func() { n.slowDown(0) })
		},
		func(n *node) {
			n.slowDown(ms + w.spell(500*ms))
			n.backlogged = true
			w.after(w.spell(60*time.Second), func() { n.backlogged = false })
		},
		func(*node) {
			var members []id
			count := w.size + []int{-1, 0, 0, 0, 0, 1}[w.IntN(6)]
			if w.badDisks > 1 { // which fewer voters do not outlive
				count = max(count, w.size)
			}
			for _, i := range w.Perm(len(w.nodes))[:min(len(w.nodes), count)] {
				members = append(members, id(i+1))
			}
			w.heir = members[len(members)-1]
			w.place([]id{0, members[0]}[w.IntN(2)], members...)
		},
		w.wander,
		func(n *node) { n.replayTakes = w.spell(8 * time.Second) },
		func(n *node) { n.shedding = !n.shedding },
		func(n *node) { n.full = !n.full },
		func(n *node) { w.anyNode().do(func(l *life) { l.core.PeerGone(n.id) }) }, // a false alarm
		func(n *node) {
			n.do(func(l *life) {
				if w.mayLoseData(n) && !l.busy {
					w.note("rebuild node %d", n.id)
					n.bad = true
					l.replace(l.core.Empty())
				}
			})
		},
	}
}

// housekeeping checkpoints at random, and drops replicas that were removed.
func (w *world) housekeeping() {
	w.after(w.upTo(500*ms), w.housekeeping)
	w.anyNode().do(func(l *life) {
		if s := l.core.Status(); s.Removed && s.LastIndex > 0 && !l.busy && w.chance(0.5) {
			l.drop()
		} else {
			l.checkpoint(w.chance(0.5))
		}
	})
}

// storm throws random faults for a while. Each run uses its own mix of them, and
// some strike in the instant after a vote or a membership change.
func (w *world) storm(length time.Duration, extra ...func(*node)) {
	all := w.faults()
	mix := extra
	for range 3 + w.IntN(8) {
		mix = append(mix, all[w.IntN(len(all))])
	}
	if w.chance(0.7) {
		w.weather = weather{ms + w.spell(40*ms), w.Float64() * 0.1, w.Float64() * 0.1, w.Float64() * 0.1}
	}
	if w.chance(0.8) {
		w.housekeeping()
	}
	end := w.now + length
	strike := func(n *node) {
		if leader := w.leader(); leader != nil && w.chance(0.3) {
			n = leader
		}
		if w.now < end {
			mix[w.IntN(len(mix))](n)
		}
	}
	eagerness := w.Float64() * 0.15
	left := 500 // each restart has milestones of its own, so that a few runs would otherwise strike without end
	w.onMilestone = func(n *node, _ bool) {
		if left > 0 && w.chance(eagerness) {
			left--
			w.after(w.spell(8*w.weather.latency), func() { strike([]*node{n, w.anyNode()}[w.IntN(2)]) })
		}
	}
	for gap := 500*ms + w.upTo(4*time.Second); w.now < end; strike(w.anyNode()) {
		w.wait(w.upTo(gap))
	}
}
