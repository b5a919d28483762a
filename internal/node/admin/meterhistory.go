package admin

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/derived/pack"
	"fernmoor.example/reweave/internal/node/hosted"
	"fernmoor.example/reweave/internal/node/peers"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/store/feed"
)

const (
	// searchFor bounds a search of one feed, which may have long stretches with no filter.
	searchFor = 3 * time.Second
	// mostInHistory readings, and as many failures, are given of a meter: 50 days' at one in 15 minutes.
	mostInHistory = 5000
	// mostTied more are given if they have the time of the last.
	mostTied = 500
)

// GetMeterHistory implements api.AdminServer.
func (s Service) GetMeterHistory(ctx context.Context, r *api.MeterHistoryRequest) (*api.MeterHistory, error) {
	meter, err := s.GetMeter(ctx, &api.GetMeterRequest{DevEui: r.DevEui})
	if err != nil {
		return nil, err
	}
	byShard := map[uint32]*peerpb.HistoryRequest{}
	for _, session := range meter.Sessions {
		for _, number := range s.lineage(session.Shard) {
			if byShard[number] == nil {
				byShard[number] = &peerpb.HistoryRequest{Shard: number, Of: r}
			}
			byShard[number].DevAddrs = append(byShard[number].DevAddrs, session.DevAddr)
		}
	}
	parts, calls := make([]*api.MeterHistory, len(byShard)), loop.NewGroup(s.Process)
	for i, request := range inOrderOfKeys(byShard) {
		calls.Try(func() (err error) {
			parts[i], err = peers.AskLeader(ctx, s.Peers, request.Shard, peerpb.PeerClient.SearchHistory, request)
			return err
		})
	}
	if err := calls.Wait(); err != nil {
		return nil, err
	}
	all := &api.MeterHistory{Meter: meter, Complete: true, AsOfUnixMs: math.MaxInt64}
	for _, part := range parts {
		all.Readings, all.Failures = append(all.Readings, part.Readings...), append(all.Failures, part.Failures...)
		all.ReadingsFromUnixMs = max(all.ReadingsFromUnixMs, part.ReadingsFromUnixMs)
		all.FailuresFromUnixMs = max(all.FailuresFromUnixMs, part.FailuresFromUnixMs)
		all.Later, all.AsOfUnixMs = append(all.Later, part.Later...), min(all.AsOfUnixMs, part.AsOfUnixMs)
		all.Complete, all.Erased = all.Complete && part.Complete, all.Erased || part.Erased
	}
	all.Forgotten = forgottenIn(s.Layout.Get(), slices.Collect(maps.Keys(byShard)), all.Readings)
	return cut(all, usedBy(all.Later, false), r.SinceUnixMs, neighbours), nil
}

// forgottenIn returns the periods that a meter's shards have forgotten. That of an accepted loss begins after the last reading that outlasted it.
func forgottenIn(top *api.Topology, shards []uint32, readings []*api.Reading) (periods []*api.Forgotten) {
	for r := range topology.Recoveries(top) {
		if !slices.ContainsFunc(shards, func(shard uint32) bool { return topology.Concerns(top, r, int(shard)) }) {
			continue
		}
		period := topology.Forgot(r)
		if loss := slices.IndexFunc(top.Histories, func(h *api.History) bool { return h.Name == r.Name }); loss >= 0 {
			for _, reading := range readings {
				if reading.Offset>>api.EraShift < top.Histories[loss].Era {
					period.FromUnixMs = max(period.FromUnixMs, reading.TimeUnixMs)
				}
			}
		}
		periods = append(periods, period)
	}
	return periods
}

// cut keeps the newest of a history. The readings from before its period only show where a gap begins, so it is complete without some.
func cut(h *api.MeterHistory, unlisted []usedCounter, sinceMs int64, bounds func([]*api.Reading, []usedCounter) []*api.Reading) *api.MeterHistory {
	found := h.Readings
	h.Readings, h.Failures = latest(found), latest(h.Failures)
	h.Later = bounds(h.Readings, append(unlisted, usedBy(found[:len(found)-len(h.Readings)], false)...))
	h.Complete = h.Complete && (len(h.Readings) <= mostInHistory || h.Readings[0].TimeUnixMs < sinceMs) && len(h.Failures) <= mostInHistory
	return h
}

// latest sorts a list, and cuts it to mostInHistory, but not among records of one time, since the next page is asked for by a time. One more shows where it was cut.
func latest[T interface{ GetTimeUnixMs() int64 }](all []T) []T {
	slices.SortStableFunc(all, func(a, b T) int { return cmp.Compare(a.GetTimeUnixMs(), b.GetTimeUnixMs()) })
	first := max(0, len(all)-mostInHistory)
	for first > 0 && len(all)-first < mostInHistory+mostTied && all[first-1].GetTimeUnixMs() == all[first].GetTimeUnixMs() {
		first--
	}
	return all[max(0, first-1):]
}

// SearchHistory implements peerpb.PeerServer.
func (p PeerService) SearchHistory(ctx context.Context, r *peerpb.HistoryRequest) (*api.MeterHistory, error) {
	s, err := p.Replicas.Current(r.Shard)
	if err != nil {
		return nil, err
	}
	eui, sinceMs := r.Of.GetDevEui(), r.Of.GetSinceUnixMs()
	untilMs := cmp.Or(r.Of.GetUntilUnixMs(), math.MaxInt64)
	found, since := &api.MeterHistory{AsOfUnixMs: p.Process.Wall().UnixMilli(), Erased: s.Erased().HasSince(eui, 0)}, time.UnixMilli(sinceMs)
	var readingsDone, failuresDone bool
	var unlisted []usedCounter
	searches := loop.NewGroup(p.Process)
	searches.Try(func() (err error) {
		var newest newestTimes
		var mu sync.Mutex
		found.Readings, readingsDone, err = p.searchReadings(ctx, s, feed.Query{
			Keys: []uint64{pack.ReadingKey(eui)}, Since: since, HeardAt: heardAt, Most: math.MaxInt,
			Match: func(stored []byte) bool {
				if record.ReadingEUI(stored) != eui {
					return false
				}
				unixMs := record.ReadingTime(stored)
				if unixMs <= untilMs && newest.admits(unixMs) {
					return true
				}
				session, fcnt := record.ReadingCounter(stored)
				mu.Lock()
				defer mu.Unlock()
				unlisted = append(unlisted, usedCounter{session: session, fcnt: fcnt, unixMs: unixMs, pause: record.ReadingPause(stored)})
				return false
			},
		})
		found.ReadingsFromUnixMs = hosted.KeptFrom(s, s.Readings, record.ReadingTime)
		return err
	})
	searches.Try(func() (err error) {
		keys, keyed := []uint64{pack.FailureKey(eui)}, pack.KeyedVerdicts{Packing: pack.VerdictPacking, Format: p.Format}
		for _, addr := range r.DevAddrs {
			keys = append(keys, pack.StrayKey(frame.DevAddr(addr).NwkAddr()))
		}
		var newest newestTimes
		found.Failures, failuresDone, err = p.searchVerdicts(ctx, s, feed.Query{
			Keys: keys, Since: since, Most: math.MaxInt,
			Match: func(stored []byte) bool {
				return slices.Contains(keys, keyed.Key(stored)) && record.VerdictTime(stored) >= sinceMs && record.VerdictTime(stored) <= untilMs &&
					newest.admits(record.VerdictTime(stored))
			},
		})
		found.FailuresFromUnixMs = hosted.KeptFrom(s, s.Verdicts, record.VerdictTime)
		return err
	})
	if err := searches.Wait(); err != nil {
		return nil, err
	}
	found.Complete = readingsDone && failuresDone
	return cut(found, unlisted, sinceMs, endsOfRuns), nil
}

// heardAt takes no guess for a time, since a reading with a higher counter may have been stored before it.
func heardAt(reading []byte) time.Time {
	if record.Report(record.ReadingReports(reading)).TimeUncertain() {
		return time.Time{}
	}
	return time.UnixMilli(record.ReadingTime(reading))
}

// newestTimes bounds what a search keeps. It cannot stop at a count instead, since a backlog is stored after newer records.
type newestTimes struct {
	mu      sync.Mutex
	times   []int64
	floorMs int64
}

// admits reports false for a time that latest would cut, given those that it has admitted.
func (n *newestTimes) admits(unixMs int64) bool {
	const kept = mostInHistory + mostTied + 1
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.floorMs > 0 && unixMs <= n.floorMs {
		return false
	}
	if n.times = append(n.times, unixMs); len(n.times) == 2*kept {
		slices.Sort(n.times)
		n.times = slices.Delete(n.times, 0, kept)
		n.floorMs = n.times[0]
	}
	return true
}

func (p PeerService) search(ctx context.Context, s *hosted.Shard, f *feed.Feed, q feed.Query) ([]feed.Record, bool, error) {
	ctx, cancel := p.Process.WithTimeout(ctx, searchFor)
	defer cancel()
	generation := s.Generation()
	found, complete, err := f.Search(ctx, q)
	if err == nil && generation != s.Generation() {
		err = errors.New("the replica was emptied")
	}
	if err != nil {
		return nil, false, status.Errorf(codes.Unavailable, "shard %d: %v", s.Number(), err)
	}
	erased := s.Erased()
	return slices.DeleteFunc(found, func(r feed.Record) bool {
		position, _ := f.Numbered().Forks().Position(r.Offset) // a record has it
		return f == s.Readings && erased.HasReading(position, r.Data) || f == s.Verdicts && erased.HasVerdict(position, r.Data, p.Format)
	}), complete, nil
}

func (p PeerService) searchReadings(ctx context.Context, s *hosted.Shard, q feed.Query) (readings []*api.Reading, complete bool, err error) {
	found, complete, err := p.search(ctx, s, s.Readings, q)
	var decoder record.Decoder
	for _, record := range found {
		if reading, err := decoder.Reading(record.Offset, record.Data); err == nil {
			reading.Shard = new(uint32(s.Number()))
			readings = append(readings, reading)
		}
	}
	return readings, complete, err
}

func (p PeerService) searchVerdicts(ctx context.Context, s *hosted.Shard, q feed.Query) (verdicts []*api.Verdict, complete bool, err error) {
	found, complete, err := p.search(ctx, s, s.Verdicts, q)
	var decoder record.Decoder
	for _, stored := range found {
		if report, finding, err := record.ParseVerdict(stored.Data); err == nil {
			decoder.Verdict(stored.Offset, report, &finding)
		}
	}
	return decoder.Verdicts(), complete, err
}
