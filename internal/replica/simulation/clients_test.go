package simulation

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"fernmoor.example/reweave/internal/replica/consensus"
)

// reading numbers a meter's transmission.
type reading uint32

// machine is a replicated service that delivers each reading offered to it once.
type machine interface {
	apply(entry []byte)
	// lead is told how long ago the last entry arrived.
	lead(quiet time.Duration)
	follow()
	// offer calls ack once the reading is stored.
	offer(r reading, ack func())
	// pulse proposes what has been offered.
	pulse(propose func([]byte) bool)
	delivered() []reading
	// resolved says whether every report that a leader in term owes has its verdict.
	resolved(term uint64) bool
	save() []byte
	load([]byte)
}

const pulseEvery = 40 * ms

// clients are the stations and one consumer. They reach any node that thinks it leads.
type clients struct {
	offering bool
	offered  reading
	acks     []acknowledgement
	unacked  []reading
	lastAck  time.Duration
	// applying is the entry that some replica is applying just now.
	applying  consensus.EntryID
	consumers map[uint64]*consumer // by branch
	// owed holds when each report that has no verdict yet was acknowledged.
	owed map[uint64]time.Duration
	// judged is the reports that some replica has given a verdict.
	judged         map[uint64]bool
	slowestVerdict time.Duration
}

type acknowledgement struct {
	reading reading
	entry   consensus.EntryID
}

type consumer struct {
	consumed []reading
	seen     map[reading]bool
}

func (w *world) startClients() {
	w.offering, w.consumers = true, map[uint64]*consumer{}
	w.owed, w.judged = map[uint64]time.Duration{}, map[uint64]bool{}
	var pulse func()
	pulse = func() {
		w.after(pulseEvery/2+w.upTo(pulseEvery), pulse)
		const window = 4
		if w.offering && len(w.unacked) < window {
			w.unacked = append(w.unacked, w.offered)
			w.offered++
		}
		for _, n := range w.nodes {
			if l := n.life; l != nil && l.leading && !l.paused {
				l.do((*life).serve)
			}
		}
	}
	pulse()
}

func (l *life) serve() {
	offers := slices.Clone(l.unacked)
	if n := int(l.offered); l.offering && n > 0 && l.chance(0.3) { // another station's late copy
		offers = append(offers, reading(n-1-l.IntN(min(n, 50))))
	}
	for _, r := range offers {
		l.machine.offer(r, func() {
			l.lastAck, l.acks = l.now, append(l.acks, acknowledgement{r, l.applying})
			if i := slices.Index(l.unacked, r); i >= 0 {
				l.counts.acks++
				l.unacked = slices.Delete(l.unacked, i, i+1)
			}
		})
	}
	l.machine.pulse(l.propose)
}

// consume reads on from the cursor of the consumer that follows term's branch.
func (w *world) consume(m machine, term uint64) {
	c := w.consumers[w.branch(term)]
	if c == nil {
		c = &consumer{seen: map[reading]bool{}}
		w.consumers[w.branch(term)] = c
	}
	feed := m.delivered()
	for _, r := range feed[min(len(feed), len(c.consumed)):] {
		if c.seen[r] {
			w.fail("delivered twice: reading %d", r)
		}
		c.seen[r], c.consumed = true, append(c.consumed, r)
	}
}

// checkHoldsAcknowledged checks the machine of a leader in term, which is up to date with the terms before upTo.
func (w *world) checkHoldsAcknowledged(m machine, term, upTo uint64) {
	feed := m.delivered()
	if c := w.consumers[w.branch(term)]; c != nil {
		if n := min(len(feed), len(c.consumed)); !slices.Equal(feed[:n], c.consumed[:n]) {
			w.fail("lost: the feed differs from what the consumer was given")
		}
	}
	holds := make([]bool, w.offered)
	for _, r := range feed {
		holds[r] = true
	}
	for _, a := range w.acks {
		if a.entry.Term < upTo && !holds[a.reading] && w.owes(term, a.entry) {
			w.fail("lost: reading %d, acknowledged in term %d", a.reading, a.entry.Term)
		}
	}
}

// awaitAck returns how long it takes until something offered from now on is acknowledged.
func (w *world) awaitAck(limit time.Duration) time.Duration {
	began := w.now
	w.wait(10 * ms) // for commits that were already under way
	since := w.now
	if !w.until(limit, func() bool { return w.lastAck > since }) {
		w.fail("stuck: nothing was acknowledged for %v", limit)
	}
	return w.now - began
}

func (w *world) finishClients() {
	w.awaitAck(5 * time.Second)
	w.offering = false
	w.await("agreement", 15*time.Second, func() bool {
		leader := w.leader()
		if leader == nil || len(w.unacked) > 0 || !leader.life.machine.resolved(leader.life.core.Term) {
			return false
		}
		return !slices.ContainsFunc(w.members, func(member id) bool {
			return w.node(member).status().Applied != leader.status().LastIndex
		})
	})
	final, term := w.leader().life.machine, w.leader().life.core.Term
	w.consume(final, term)
	w.checkHoldsAcknowledged(final, term, ^uint64(0))
	for _, a := range w.acks {
		if !w.owes(term, a.entry) {
			w.counts.forfeited++
		} else if w.branch(a.entry.Term) != w.branch(term) {
			w.counts.inherited++
		}
	}
	for _, member := range w.members {
		if !bytes.Equal(w.node(member).life.machine.save(), final.save()) {
			w.fail("diverged: node %d ends in another state than the leader", member)
		}
	}
}

// toy is the simplest such machine. An entry is a list of readings.
type toy struct {
	feed []reading
	has  map[reading]bool
	// dedupOutsideLog plants a bug: the leader filters by its own memory, and entries are trusted.
	dedupOutsideLog bool
	proposedOnce    map[reading]bool

	entry    []byte
	waiting  []func()
	inFlight [][]func()
}

func newToy(*world) machine { return &toy{has: map[reading]bool{}} }

func (t *toy) apply(entry []byte) {
	for chunk := range slices.Chunk(entry[1:], 4) {
		if r := reading(binary.LittleEndian.Uint32(chunk)); !t.has[r] || t.dedupOutsideLog {
			t.has[r], t.feed = true, append(t.feed, r)
		}
	}
	if len(t.inFlight) > 0 {
		for _, ack := range t.inFlight[0] {
			ack()
		}
		t.inFlight = t.inFlight[1:]
	}
}

func (t *toy) lead(time.Duration)   { t.proposedOnce = map[reading]bool{} }
func (t *toy) follow()              { t.entry, t.waiting, t.inFlight = nil, nil, nil }
func (t *toy) delivered() []reading { return t.feed }
func (t *toy) resolved(uint64) bool { return true }

func (t *toy) offer(r reading, ack func()) {
	if !t.dedupOutsideLog || !t.proposedOnce[r] {
		t.entry = binary.LittleEndian.AppendUint32(t.entry, uint32(r))
	}
	t.proposedOnce[r], t.waiting = true, append(t.waiting, ack)
}

func (t *toy) pulse(propose func([]byte) bool) {
	if len(t.waiting) > 0 && propose(append([]byte{0}, t.entry...)) {
		t.inFlight = append(t.inFlight, t.waiting)
		t.entry, t.waiting = nil, nil
	}
}

func (t *toy) save() []byte {
	state := []byte{0}
	for _, r := range t.feed {
		state = binary.LittleEndian.AppendUint32(state, uint32(r))
	}
	return state
}

func (t *toy) load(state []byte) {
	t.feed, t.has = nil, map[reading]bool{}
	t.apply(state)
}
