package semtech

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"
)

const (
	// A backlog begins at firstRate frames a second, which a thin uplink carries, and which a whole fleet can send at once.
	firstRate, leastRate = 4.0, 1.0
	// Each answered frame raises the rate by quickGain until the first sign of trouble, and by slowGain after that.
	quickGain, slowGain = 0.5, 0.125
	// Loss or delay leaves this much of the rate.
	afterTrouble = 0.7
	// A queue is taken to stand in the path once lateInARow answers have each come mostDelay later than they could.
	mostDelay, lateInARow = 125 * time.Millisecond, 3
	// mostQueued datagrams may wait at a server. Live traffic queues up between them, and all must fit a default buffer.
	mostQueued = 12
	// The shortest round trip is remembered for one or two of pathEpoch. All is forgotten after forgetAfter with no answer.
	pathEpoch, forgetAfter = time.Minute, 10 * time.Second
	// All the pushers that wait for a throttle ask it about once in askEvery together.
	askEvery = 100 * time.Microsecond
)

// Throttle keeps a backlog to what the path and the server have to spare beside live traffic. It slows down when datagrams are lost or
// delayed, but while answers are prompt it stays ahead of what steady loss adds to the backlog. Pushers that share a path and a server share one.
// It has no clock of its own, and a nil one holds nothing back.
type Throttle struct {
	mu       sync.Mutex
	pace     pace
	pushers  int
	awaited  []time.Time // when the first tries left that are neither answered nor overdue
	inflow   inflow
	troubled bool
	late     int // answers in a row

	heldAt, slowedAt, answeredAt, delayedAt time.Time

	began                   time.Time // the epoch
	leastTrip, formerlyTrip time.Duration
}

// NewThrottle returns a throttle that begins slowly.
func NewThrottle() *Throttle { return &Throttle{pace: newPace(firstRate)} }

func (t *Throttle) locked(work func()) {
	if t != nil {
		t.mu.Lock()
		defer t.mu.Unlock()
		work()
	}
}

func (t *Throttle) rate() float64 { return float64(t.pace.Limit()) }

func (t *Throttle) path() time.Duration { return min(t.leastTrip, cmp.Or(t.formerlyTrip, t.leastTrip)) }

// Relayed takes the numbers of live frames that the server has just answered, and that go to the backlog since it has not.
func (t *Throttle) Relayed(answered, missed int, now time.Time) {
	t.locked(func() { t.inflow.note(answered, missed, now) })
}

// least is the rate below which loss does not slow it. A queue in the path shows that nothing is spare.
func (t *Throttle) least(now time.Time) float64 {
	if now.Sub(t.delayedAt) < inflowSpan {
		return leastRate
	}
	return max(leastRate, t.inflow.needs(now))
}

// join counts pushers as they come and go.
func (t *Throttle) join(pushers int) { t.locked(func() { t.pushers += pushers }) }

// askAgainAfter is how long a pusher waits when it has been given no room.
func (t *Throttle) askAgainAfter() (wait time.Duration) {
	t.locked(func() { wait = max(burstFor/4, time.Duration(t.pushers)*askEvery) })
	return wait
}

// room returns how many frames a new datagram may have.
func (t *Throttle) room(now time.Time) (frames int) {
	frames = math.MaxInt
	t.locked(func() {
		if float64(len(t.awaited)) >= t.rate()*t.path().Seconds()+min(mostQueued, 2+t.rate()*mostDelay.Seconds()) {
			frames = 0
		} else if frames = t.pace.room(now); frames == 0 {
			t.heldAt = now
		}
	})
	return frames
}

func (t *Throttle) mayResend(now time.Time) (may bool) {
	may = true
	t.locked(func() { may = t.pace.mayResend(now) })
	return may
}

// sent is for every try. Each first try must later be answered, lost or dropped.
func (t *Throttle) sent(frames int, first bool, now time.Time) {
	t.locked(func() {
		if t.pace.spend(frames, now); first {
			t.awaited = append(t.awaited, now)
		}
	})
}

func (t *Throttle) answered(frames int, sentAt, now time.Time) {
	t.locked(func() {
		t.forget(sentAt)
		if t.rate() < catchUp*t.inflow.needs(now) { // or else those that are lost would fill the window, and keep it below that
			t.awaited = slices.DeleteFunc(t.awaited, sentAt.After)
		}
		if now.Sub(t.answeredAt) >= forgetAfter {
			t.troubled, t.leastTrip, t.began = false, 0, time.Time{}
			t.pace.set(firstRate, now)
		}
		if t.answeredAt = now; now.Sub(t.began) >= pathEpoch {
			t.began, t.leastTrip, t.formerlyTrip = now, 0, t.leastTrip
		}
		trip := now.Sub(sentAt)
		if t.leastTrip = min(cmp.Or(t.leastTrip, trip), trip); trip > t.path()+mostDelay {
			if t.late++; t.late >= lateInARow {
				t.delayedAt = now
				t.slow(sentAt, now)
			}
			return
		}
		gain := quickGain
		if t.late = 0; t.troubled {
			gain = slowGain
		}
		if !t.heldAt.Before(sentAt.Add(-time.Second)) { // a rate that is not in use has not been shown to be safe
			t.pace.set(max(t.least(now), t.rate()+gain*float64(frames)), now)
		}
	})
}

func (t *Throttle) lost(sentAt, now time.Time) {
	t.locked(func() {
		t.forget(sentAt)
		t.slow(sentAt, now)
	})
}

func (t *Throttle) dropped(sentAt time.Time) { t.locked(func() { t.forget(sentAt) }) }

func (t *Throttle) forget(sentAt time.Time) {
	if i := slices.IndexFunc(t.awaited, sentAt.Equal); i >= 0 {
		t.awaited = slices.Delete(t.awaited, i, i+1)
	}
}

// slow passes over the trouble of a datagram that left before it last slowed.
func (t *Throttle) slow(sentAt, now time.Time) {
	if sentAt.After(t.slowedAt) {
		t.troubled, t.slowedAt = true, now
		t.pace.set(max(min(t.least(now), t.rate()), afterTrouble*t.rate()), now)
	}
}
