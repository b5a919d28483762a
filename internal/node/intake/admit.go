package intake

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/admit"
	"fernmoor.example/reweave/internal/cluster/fitness"
	"fernmoor.example/reweave/internal/cluster/shardmap"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/shard/record"
)

// taken is the reason of a report that is not refused.
const taken = api.RefusalReason_REFUSAL_REASON_UNSPECIFIED

// station is what a node knows of one station, over all its streams.
type station struct {
	eui     uint64
	streams []*stream // under Intake.mu

	mu            sync.Mutex
	live, backlog admit.Bucket
	heard         admit.Bucket
	crcs          crcCheck
	position      *api.Position
	spool         *api.Spool
	spoolMs       int64
	resending     *api.Resending

	reports, damaged, refused uint64
	lastReportMs              int64
	lastBacklogMs             int64

	recent recentFrames // last, since a report touches little of its end
}

// admit queues a batch's reports for their shards, or refuses them.
func (in *Intake) admit(s *stream, batch *api.ReportBatch) {
	now, cameAt := in.now(), in.cfg.Process.Wall().UnixMilli()
	heardAt := in.date(batch, in.cfg.TimeOfDay().UnixMilli(), now)
	s.setStandby(batch.Standby && len(batch.Reports) == 0)
	if batch.TakesInvitations {
		s.takesInvitations.Store(true)
	}
	backlog := batch.WaitedMs > api.BacklogAfterMs
	ahead := s.expect(now, len(batch.Reports), time.Duration(batch.WaitedMs)*time.Millisecond)
	busy := in.pressure(ahead, backlog)

	st, rate := s.station, float64(in.cfg.StationRate)
	st.mu.Lock()
	defer st.mu.Unlock()
	if len(batch.Reports) > 0 {
		st.lastReportMs = cameAt
		if backlog {
			st.lastBacklogMs = st.lastReportMs
		}
	}
	if p := batch.Position; p != nil && math.Abs(p.Latitude) <= 90 && math.Abs(p.Longitude) <= 180 {
		st.position = &api.Position{Latitude: p.Latitude, Longitude: p.Longitude}
	}
	if p := batch.Spool; p != nil { // without any unknown fields, which may be large
		st.spoolMs = cameAt
		s.forwarderSilent.Store(p.ForwarderSilent)
		st.spool = &api.Spool{UsedBytes: p.UsedBytes, LimitBytes: p.LimitBytes, HoldsS: p.HoldsS, LostReports: p.LostReports, LostAgoS: p.LostAgoS}
	}
	if len(batch.LateAnswers) > 0 && in.cfg.LateAnswers != nil {
		in.cfg.LateAnswers(st.eui, batch.LateAnswers)
	}
	if answer := in.recall.Load().answer(batch.Resending); answer != nil {
		st.resending = topology.BetterAnswer(st.resending, answer)
	}
	if batch.Backlog != nil {
		s.askTurns(now, batch.Backlog)
	}
	allowance := &st.live
	if backlog {
		allowance = &st.backlog
	} else {
		in.countHeard(st, now, ahead, batch)
	}
	allowance.Refill(now, rate)
	defer func(before uint64) { in.gauge.Add(int64(st.reports - before)) }(st.reports)
	shards := in.cfg.Shards()
	for i, r := range batch.Reports {
		if 0 < i && i <= len(batch.GapsMs) {
			heardAt.advance(batch.GapsMs[i-1])
		}
		reason := busy
		var kind record.Kind
		if err := cmp.Or(record.CheckReport(r), s.agent.Sign(r)); err != nil {
			s.malformed(now, r.Id, err)
			st.refused++
			continue
		}
		if reason == taken && allowance.Has(1) && s.refuseForLot(now, r) {
			allowance.Spend(1) // so that a station which does not listen comes to rest
			st.refused++
			continue
		}
		if reason == taken {
			kind = record.KindOf(in.cfg.Format, in.lengths.Load().Lengths, r)
			if len(r.Radio) > 0 && !st.crcs.vet(r) {
				in.crcsDropped.Add(1)
			}
			cost := st.recent.cost(r.Frame, now, rate)
			reason = api.RefusalReason_REFUSAL_REASON_STATION_LIMIT
			if allowance.Has(cost) {
				if reason = taken; !in.queue(now, shards, s, kind, r, &heardAt, backlog) {
					st.refused++
					continue
				}
				allowance.Spend(cost)
			}
		}
		if reason != taken {
			s.turnAway(now, r.Id, reason)
			st.refused++
			if !backlog && (reason == api.RefusalReason_REFUSAL_REASON_STATION_LIMIT || reason == api.RefusalReason_REFUSAL_REASON_OVERLOADED) {
				s.restUntil = now + retryAfter[reason]/2
			}
			continue
		}
		st.reports++
		if kind.Damaged {
			st.damaged++
		}
	}
}

// queue takes a report, or refuses it for its shard's sake.
func (in *Intake) queue(now time.Duration, shards *shardmap.Map, s *stream, kind record.Kind, r *api.Report, heardAt *heardTime, backlog bool) (queued bool) {
	key := kind.Key(r)
	number := shards.OfKey(key)
	box := &in.outboxes[number]
	box.mu.Lock()
	defer box.mu.Unlock()
	ahead := box.inFlight
	if backlog {
		ahead += box.line.reports
	}
	switch {
	case box.shut:
		box.refuse(now, number, sender{s, r.Id, key}, api.RefusalReason_REFUSAL_REASON_RECOVERING)
		return false
	case in.Door() == fitness.Shut, !box.credit.Take(s, ahead):
		box.refuse(now, number, sender{s, r.Id, key}, api.RefusalReason_REFUSAL_REASON_SHARD_UNAVAILABLE)
		return false
	}
	reports := &box.reports
	if backlog {
		reports = box.line.add(now, sender{s, r.Id, key}, heardAt.zeroMs)
	} else {
		box.add(sender{s, r.Id, key}, heardAt.zeroMs)
	}
	start := len(*reports)
	*reports = kind.AppendReport(*reports, r, s.station.eui, heardAt.unixMs())
	if heardAt.uncertain() {
		record.Report((*reports)[start:]).DoubtTime()
	}
	if kind.Damaged && heardAt.late() {
		record.Report((*reports)[start:]).MarkLate()
	}
	return true
}

// Stations returns the counts of every station that has connected.
func (in *Intake) Stations() []*api.StationStatus {
	in.mu.Lock()
	defer in.mu.Unlock()
	all := make([]*api.StationStatus, 0, len(in.stations))
	for _, st := range in.stations {
		st.mu.Lock()
		all = append(all, &api.StationStatus{
			Station: st.eui, Position: st.position, Spool: st.spool, SpoolUnixMs: st.spoolMs, Connected: len(st.streams) > 0, Resending: st.resending,
			Reports: st.reports, Damaged: st.damaged, Refused: st.refused, LastReportUnixMs: st.lastReportMs, LastBacklogUnixMs: st.lastBacklogMs,
			ForwarderSilent: slices.ContainsFunc(st.streams, func(s *stream) bool { return s.forwarderSilent.Load() }),
		})
		st.mu.Unlock()
	}
	return all
}
