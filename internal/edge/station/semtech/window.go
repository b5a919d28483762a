package semtech

import (
	"cmp"
	"time"
)

const (
	// leastWindow is few enough datagrams to fit a default socket buffer at the server. That holds 92, but
	// only 69 while it is being read, since Linux frees its room a quarter at a time.
	leastWindow = 64
	// waryQueue may wait there instead after an overflow. The rest of the buffer is for a rate that was measured too high.
	waryQueue = leastWindow / 3
	// queueFor is how much work a server may have waiting, if that is more. With less, each
	// wait for a core at either end leaves a fast server idle.
	queueFor = 3 * time.Millisecond
	// Datagrams beyond leastWindow are spread over a round trip. Of the queue that is allowed, paceLead may go before their time,
	// since timers are coarse, and paceGain more go in each round trip than the server has been seen to take. Together they fit its buffer.
	paceLead, paceGain = 0.65, 0.75
	// A rate is measured over a round trip, and at least over rateSpan. What is measured lasts one or two epochs.
	rateSpan, epoch = 10 * time.Millisecond, 10 * time.Second
)

// window says how many datagrams may be unanswered: those that fill the path at the best rate that the server has lately
// shown, and those that may wait in its buffer. It never looks for the limit by causing loss, since
// a full buffer also loses joins, which nobody sends again. It has no clock of its own.
type window struct {
	mayWiden bool // or else it measures nothing, and stays at leastWindow

	// Datagrams are numbered as they are first sent. Those up to passed have left
	// the server's buffer, since they or later ones are answered or overdue.
	sent, passed uint64
	pacedTo      time.Time

	// path is the round trip with no queue, or 0 if that is unknown. It rises only after draining, or
	// else a queue would pass for part of the path, and so grow without end.
	path     time.Duration
	draining bool

	began           time.Time // the epoch
	current, former measures
	overflowedAt    time.Time

	answers                int // since the one that came at countedAt
	countedAt, countedSent time.Time
	countedPassed          uint64
}

type measures struct {
	bestRate   float64 // answers a second
	leastTrip  time.Duration
	overflowed bool
}

func (w *window) rate() float64 { return max(w.current.bestRate, w.former.bestRate) }

// parts returns how many datagrams fill the path, and how many more may wait at the server.
func (w *window) parts() (inPath, queued float64) {
	if queued = leastWindow; w.current.overflowed || w.former.overflowed {
		queued = waryQueue
	}
	return w.rate() * w.path.Seconds(), max(queued, w.rate()*queueFor.Seconds())
}

// timeFor returns how long some datagrams take at the pace.
func (w *window) timeFor(datagrams float64) time.Duration {
	inPath, queued := w.parts()
	return time.Duration(float64(w.path) * datagrams / (inPath + paceGain*queued))
}

func (w *window) hasRoom(now time.Time) bool {
	inFlight := float64(w.sent - w.passed)
	inPath, queued := w.parts()
	return !w.draining && (inFlight < leastWindow || inFlight < inPath+queued && w.pacedTo.Sub(now) <= w.timeFor(paceLead*queued))
}

// resends returns how many overdue datagrams may go again in one review. They and their probes
// pass the window by, so they must fit the buffer too. After an overflow they must be few, or they would keep it full.
func (w *window) resends(now time.Time) int {
	const share = 0.125 // of the server's rate
	if now.Sub(w.overflowedAt) >= epoch {
		return waryQueue
	}
	return min(waryQueue, 1+int(share*w.rate()*reviewEvery.Seconds()))
}

// enter returns a new datagram's number.
func (w *window) enter(now time.Time) uint64 {
	w.pacedTo = now.Add(min(max(w.pacedTo.Sub(now), 0), w.timeFor(leastWindow)) + w.timeFor(1))
	w.sent++
	return w.sent
}

// pass is for a datagram that is answered or overdue.
func (w *window) pass(number uint64) {
	if w.passed = max(w.passed, number); w.draining && w.passed == w.sent {
		w.draining, w.path = false, 0
	}
}

// overflows reports whether datagrams have been lost since countedAt, behind a queue that takes longer
// than the best rate allows. The server has then slowed, and would lose more for as long as that rate lasted.
func (w *window) overflows(trip time.Duration) bool {
	const disorderIn = 16 // since a few answers may just be out of order
	inPath, queued := w.parts()
	return w.passed-w.countedPassed > uint64(w.answers+w.answers/disorderIn) && inPath*float64(trip-w.path) > queued*float64(w.path)
}

// measure takes the answer to a datagram that was sent only once. It comes before pass.
func (w *window) measure(sentAt, now time.Time) {
	if !w.mayWiden {
		return
	}
	trip := now.Sub(sentAt)
	w.path, w.current.leastTrip = min(cmp.Or(w.path, trip), trip), min(cmp.Or(w.current.leastTrip, trip), trip)
	if w.answers++; now.Sub(w.countedAt) >= max(w.path, rateSpan) {
		took := max(now.Sub(w.countedAt), sentAt.Sub(w.countedSent)) // since answers that were held up come in a rush
		if w.overflows(trip) {
			w.current.bestRate, w.former.bestRate = 0, 0
			w.current.overflowed, w.overflowedAt = true, now
		}
		w.current.bestRate = max(w.current.bestRate, float64(w.answers)/took.Seconds())
		w.answers, w.countedAt, w.countedSent, w.countedPassed = 0, now, sentAt, w.passed
	}
	if now.Sub(w.began) >= epoch {
		w.draining = w.sent-w.passed >= leastWindow && w.current.leastTrip > w.path+queueFor/2
		w.began, w.current, w.former = now, measures{}, w.current
	}
}
