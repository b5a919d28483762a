package client

import (
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/edge/recall"
)

// Memory holds a station's last hour of acknowledged reports, for a cluster that is restored from a backup.
type Memory = recall.Memory

// NewMemory returns one for a single station, of at most so many bytes. A report takes about 5 more than on the wire.
func NewMemory(bytes int64) *Memory { return recall.NewMemory(recall.NewBudget(bytes)) }

const (
	// The recalled reports join the backlog as their turns come, at most recallPerTick
	// in each recallTick, or a sixth of that while the node gives no turns.
	recallTick, recallPerTick = 100 * time.Millisecond, 300
	// maxRecalled are pending at most, and a turn is asked for as many again.
	maxRecalled = 1024
	// The node hears how far the station has got each answerEvery, and when it has finished.
	answerEvery = 2 * time.Second
)

// recalling is a station's work on a restored cluster's api.Recall.
type recalling struct {
	pending  int     // among the station's reports
	upcoming Backlog // the rest
	dueAt    time.Time
	// namesakes are the caller's reports that have the ids of pending recalled ones. Answers name only ids, so each waits
	// here, outside the station's reports. If the recalled one gave way instead, an id in constant use would keep it back for good.
	namesakes map[uint64]*pending
}

// answering is what a link's node has been told of that.
type answering struct {
	told   *api.Resending
	toldAt time.Time
}

// recall queues the remembered reports whose turn has come. The caller holds mu, here and below.
func (s *Station) recall(l *link, now time.Time) {
	if s.options.Memory == nil || l.hello.Recall == nil || !s.options.Memory.Owes() {
		s.recalled.upcoming = Backlog{}
		return
	}
	if !now.Before(s.recalled.dueAt) {
		upTo, paced := s.turn()
		room := recallPerTick
		if !paced {
			room /= 6
		}
		room = min(room, maxRecalled-s.recalled.pending)
		rest := s.options.Memory.Take(func(r recall.Report, debt recall.Debt) bool {
			if room <= 0 || paced && r.Heard.After(upTo) || s.reports[r.ID] != nil || s.withdrawn[r.ID] != nil {
				return false
			}
			p := s.newPending(r.ID, r.Heard, r.Uncertain)
			p.wire, p.lot, p.debt = append(p.wire, r.Wire...), 0, debt
			s.reports[p.id] = p
			s.backlog.push(p)
			s.recalled.pending++
			room--
			return true
		})
		s.recalled.upcoming, s.recalled.dueAt = Backlog{min(rest.Reports, maxRecalled), rest.Next, rest.Apart}, now.Add(recallTick)
	}
	s.wakeBy(s.recalled.dueAt)
}

func (p *pending) isRecalled() bool { return p.debt != recall.Debt{} }

// own returns the caller's pending report with an id, or nil.
func (s *Station) own(id uint64) *pending {
	p := s.reports[id]
	if p != nil && p.isRecalled() {
		return s.recalled.namesakes[id]
	}
	return p
}

func (s *Station) ownCount() int {
	return len(s.reports) - s.recalled.pending + len(s.recalled.namesakes)
}

// releaseNamesake queues the report that has waited for a recalled one's id, if any has.
func (s *Station) releaseNamesake(id uint64) {
	if p := s.recalled.namesakes[id]; p != nil {
		now := time.Now()
		delete(s.recalled.namesakes, id)
		s.reports[id] = p
		s.requeue(p, now)
		s.wakeBy(now)
	}
}

// remember is for a report that l's node has acknowledged. One that was recalled is remembered afresh, in case this cluster is lost too.
func (s *Station) remember(l *link, p *pending, now time.Time) {
	if m := s.options.Memory; m != nil {
		by := recall.Stamp{Restore: l.hello.Recall.GetRestore(), ClockS: l.clockS}
		m.Remember(recall.Report{ID: p.id, Wire: p.wire, Heard: p.heard, Uncertain: p.uncertain}, by, now)
	}
}

// answerRecall ends a batch with a Resending, if one is due.
func (s *Station) answerRecall(b *batch, l *link, now time.Time) {
	if s.options.Memory == nil || l.hello.Recall == nil {
		return
	}
	if told := l.answered.told; told != nil && (told.Left > 0) == s.options.Memory.Owes() && (told.Left == 0 || now.Sub(l.answered.toldAt) < answerEvery) {
		return
	}
	if answer := s.options.Memory.Answer(); answer == nil {
		s.wakeBy(now.Add(recallTick))
	} else {
		l.answered, b.wire = answering{answer, now}, b.wire.with(&api.ReportBatch{Resending: answer})
	}
}
