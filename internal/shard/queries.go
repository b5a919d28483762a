package shard

import (
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/levels"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/counters"
	"fernmoor.example/reweave/internal/shard/held"
	"fernmoor.example/reweave/internal/shard/kept"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/sessions"
	"fernmoor.example/reweave/internal/shard/stats"
	"fernmoor.example/reweave/internal/shard/table"
	"fernmoor.example/reweave/internal/store/numbering"
)

// Clock returns the shard's own time at its last entry.
func (s *State) Clock() time.Duration { return s.clock }

// Level returns the level of formats that the shard has reached.
func (s *State) Level() levels.Level { return s.level }

// Totals returns the shard's counts.
func (s *State) Totals() *api.ShardTotals {
	k := kept.Shown(&s.kept.View)
	all := &api.ShardTotals{
		Held:      uint64(s.held.Count()),
		KeptAdded: k.Added, KeptWaiting: k.Waiting, KeptDelivered: k.Delivered, KeptDuplicates: k.Duplicates, KeptExpired: k.Expired, KeptDropped: k.Dropped,
	}
	s.sessions.Describe(all)
	s.totals.Describe(all)
	s.accounts.Describe(all)
	return all
}

// Accounts returns the shard's readings of some days. A day, type or station may come more than once.
func (s *State) Accounts(r *api.AccountsRequest) *api.Accounts { return s.accounts.Between(r) }

// SurveyOverdue takes a survey of the silent meters further, and reports whether it is done.
func (s *State) SurveyOverdue(o *stats.Overdue) bool { return s.accounts.Schedule.Survey(o) }

// Worst surveys some more sessions, and returns the worst-served that it knows of, in order. Call it every second, on every replica.
func Worst(s *State) []*api.MeterTrouble { return s.accounts.Overview.Worst() }

// StandByForWorst takes its place on a follower.
func StandByForWorst(s *State) []*api.MeterTrouble { return s.accounts.Overview.StandBy() }

// Kept returns how the kept frames stand.
func (s *State) Kept() kept.Summary { return s.kept.Summary(s.clock) }

// KeptFrames returns which of them wait.
func KeptFrames(s *State) *kept.Snapshot { return s.kept.Snapshot(s.clock) }

// ForgottenCounters returns how many open counters have been closed for want of room. Before the third
// level that is not stored, and it counts only since this replica was loaded. It also returns a test of whether a session's counter is forgotten, for any cause.
func (s *State) ForgottenCounters() (uint64, func(session *commandpb.SessionRef, fcnt uint32) bool) {
	return s.counters.Forgotten(), func(session *commandpb.SessionRef, fcnt uint32) bool {
		r, known := s.sessions.LookUp(session)
		return known && s.counters.State(r, fcnt) == counters.Forgotten
	}
}

// HasKept reports whether the feed of kept frames has ever had a record.
func (s *State) HasKept() bool { return s.kept.End() > 0 }

// HasArchived reports whether the archive of tombstones has anything.
func (s *State) HasArchived() bool { return s.tombstones.Batches > 0 }

// Forks returns the numbering of each feed.
func (s *State) Forks() (readings, verdicts numbering.Forks) { return s.readingForks, s.verdictForks }

// Needed returns the position from which readings must be kept.
func (s *State) Needed() uint64 { return s.consumers.Needed() }

// CountConsumers returns how many are registered.
func CountConsumers(s *State) int { return s.consumers.Len() }

// Lags returns the first position that each consumer needs.
func (s *State) Lags() []*api.ConsumerLag { return s.consumers.Lags() }

// Prefixes returns how many live sessions have each address prefix.
func (s *State) Prefixes() record.Prefixes { return *s.sessions.Prefixes() }

// Struck returns the sessions of removed meters in one of so many parts of the directory.
func (s *State) Struck(part, parts int) []*commandpb.SessionRef {
	return s.directory.Struck(part, parts)
}

// TypesOf returns the device type that each session has now, or "" if it has none or its row is gone.
func (s *State) TypesOf(origins []record.Origin) []string {
	types := make([]string, len(origins))
	for i, origin := range origins {
		table.WarmAhead(s.sessions.Table(), origins, i, func(o record.Origin) uint64 { return uint64(o.Addr) })
		if r, ok := s.sessions.RowOf(origin); ok {
			types[i] = s.sessions.TypeOf(s.sessions.At(r))
		}
	}
	return types
}

// ListSessions returns a page of the live sessions. Pages go by a hash of the address, so a session
// that is live throughout is on exactly one, though its row may move, and whichever replicas give them.
func (s *State) ListSessions(request *api.ListMetersRequest) *api.MeterPage {
	// listedAtOnce sessions hold up a shard for a millisecond or two.
	const listedAtOnce, rowsInStep, mostSteps, allHashes = 8192, 1024, 32, 1 << 32
	page, from, step := &api.MeterPage{}, uint64(request.From), uint64(allHashes*rowsInStep/max(int64(s.sessions.Used()), rowsInStep))
	if request.WorseThan != nil && !request.MostCrowded {
		rows, all := s.accounts.Overview.WorseThan(request.WorseThan)
		rows = slices.DeleteFunc(rows, func(r table.Row) bool { return s.sessions.Table().HashOf(r) < from })
		if all && len(rows) <= listedAtOnce {
			s.addToPage(page, request, rows)
			return page
		}
	}
	for steps := 0; steps < mostSteps && from < allHashes && len(page.Sessions) < listedAtOnce-rowsInStep; steps++ {
		to := min(from+step, allHashes)
		s.addToPage(page, request, s.sessions.Between(from, to))
		from = to
	}
	page.Next = uint32(from % allHashes)
	return page
}

func (p *parts) addToPage(page *api.MeterPage, request *api.ListMetersRequest, rows []table.Row) {
	if request.MostCrowded {
		if addr, meters := sessions.MostCrowded(p.sessions, rows); meters > int(page.Count) {
			page.CrowdedDevAddr, page.Count = uint32(addr), uint32(meters)
		}
		return
	}
	one := new(api.MeterTrouble)
	for _, r := range rows {
		m := p.sessions.At(r)
		if !m.Live() || p.sessions.Lapses().IsThawed(r) || request.SilentSinceDay > 0 && !p.accounts.Schedule.Silent(r, request) || request.WorseThan != nil && api.WorstFirst(p.accounts.Trouble(r, one), request.WorseThan) >= 0 {
			continue
		}
		if request.UnlessSuperseded && m.Is(record.Superseded) || request.UnlessPutSince != 0 && sessions.RecoveryOf(p.sessions).Reimports().HasSince(request.UnlessPutSince, r) {
			continue
		}
		page.Count++
		if !request.CountOnly {
			info := p.sessions.Info(m)
			info.Shard = request.Shard
			listed := &api.ListedSession{Info: info, Trouble: p.accounts.Trouble(r, new(api.MeterTrouble)), LastDay: uint32(m.LastDay())}
			page.Sessions = append(page.Sessions, p.accounts.Schedule.DescribeBeat(r, request.NowUnixMs, listed))
		}
	}
}

// Held returns the copies that wait for a verdict.
func (s *State) Held() *held.View { return &s.held.View }

// Meters returns how many a shard earns its risk budget for.
func Meters(s *State) uint64 { return sessions.Meters(s.sessions, s.directory) }
