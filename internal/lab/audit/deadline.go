package audit

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// instant is a time in ticks from the Auditor's start. 32 bits last five days.
type instant uint32

const tick = 100 * time.Microsecond

func (a *Auditor) instant(t time.Time) instant { return instant(t.Sub(a.start) / tick) }

func (a *Auditor) time(t instant) time.Time { return a.start.Add(t.since(0)).UTC() }

const timeOfDay = "15:04:05.000"

// clock gives the time of day, to compare with the nodes' logs.
func (a *Auditor) clock(t instant) string { return a.time(t).Format(timeOfDay) }

// since is never negative: two streams may be recorded slightly out of order.
func (t instant) since(earlier instant) time.Duration {
	return time.Duration(t-min(t, earlier)) * tick
}

type period struct{ from, to instant }

// overdue is a wait longer than Deadline. It is judged at the end, when all
// excused periods are known.
type overdue struct {
	period
	kind        Kind
	who, serial uint64 // station and report id, or device and counter
}

// Excuse records a period in which the conditions of promise 4 did not hold,
// or in which the consumers were not reading. The deadline stands still
// meanwhile. It excuses lateness only, and may be called at any time before Finish.
func (a *Auditor) Excuse(from, to time.Time) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.excused = append(a.excused, period{a.instant(from), a.instant(to)})
}

func (a *Auditor) checkDeadline(wait overdue) {
	if wait.to.since(wait.from) <= Deadline {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.overdue = append(a.overdue, wait)
}

func (a *Auditor) judgeOverdue() {
	a.mu.Lock()
	defer a.mu.Unlock()
	slices.SortFunc(a.excused, func(p, q period) int { return cmp.Compare(p.from, q.from) })
	slices.SortFunc(a.overdue, func(v, w overdue) int { return cmp.Compare(v.from, w.from) })
	spells := map[Kind][]Spell{}
	for _, wait := range a.overdue {
		stretch := unexcused(wait.period, a.excused)
		if stretch <= Deadline {
			continue
		}
		if wait.kind == ResolvedLate {
			a.findings.add(wait.kind, about(reportOf(wait.who, wait.serial)), "station %016x report %d, acknowledged at %s, waited %v for its verdict, until %s",
				wait.who, wait.serial, a.clock(wait.from), stretch, a.clock(wait.to))
		} else {
			a.findings.add(wait.kind, a.sentWith(wait.who, uint32(wait.serial)), "meter %016x counter %d came at %s, %v after its clean copy was acknowledged at %s",
				wait.who, wait.serial, a.clock(wait.to), stretch, a.clock(wait.from))
		}
		spells[wait.kind] = extend(spells[wait.kind], a.time(wait.from), a.time(wait.to), stretch)
	}
	a.findings.place(spells)
}

// Spell is a run of late waits, each acknowledged within spellGap of the last.
type Spell struct {
	FirstAck time.Time `json:"first_ack"`
	LastAck  time.Time `json:"last_ack"`
	// Ended is when the last of the waits was over.
	Ended   time.Time `json:"ended"`
	Count   int64     `json:"count"`
	WorstMs int64     `json:"worst_ms"`
}

const spellGap = Deadline

func (s Spell) String() string {
	return fmt.Sprintf("%d acknowledged from %s to %s, all over by %s, the worst after %d ms",
		s.Count, s.FirstAck.Format(timeOfDay), s.LastAck.Format(timeOfDay), s.Ended.Format(timeOfDay), s.WorstMs)
}

// extend adds a wait that began no earlier than any before it.
func extend(spells []Spell, acked, ended time.Time, stretch time.Duration) []Spell {
	if len(spells) == 0 || acked.Sub(spells[len(spells)-1].LastAck) > spellGap {
		spells = append(spells, Spell{FirstAck: acked})
	}
	s := &spells[len(spells)-1]
	s.LastAck, s.Count, s.WorstMs = acked, s.Count+1, max(s.WorstMs, stretch.Milliseconds())
	if ended.After(s.Ended) {
		s.Ended = ended
	}
	return spells
}

// unexcused returns how much of a wait lies outside the excused periods, which are sorted by their start.
func unexcused(wait period, excused []period) (total time.Duration) {
	for _, p := range excused {
		total += min(p.from, wait.to).since(wait.from)
		wait.from = max(wait.from, p.to)
	}
	return total + wait.to.since(wait.from)
}
