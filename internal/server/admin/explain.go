package admin

import (
	"cmp"
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/core/repair"
	"fernmoor.example/reweave/internal/core/shard/pack"
	"fernmoor.example/reweave/internal/core/shard/record"
	"fernmoor.example/reweave/internal/loop"
	"fernmoor.example/reweave/internal/server/hosted"
	"fernmoor.example/reweave/internal/server/peers"
	"fernmoor.example/reweave/internal/store/feed"
)

const (
	tracedSessions = 3
	tracedVerdicts = 256
)

// Explain implements api.AdminServer.
func (s Service) Explain(ctx context.Context, r *api.ExplainRequest) (*api.Explanation, error) {
	meter, err := s.GetMeter(ctx, &api.GetMeterRequest{DevEui: r.DevEui})
	if err != nil {
		return nil, err
	}
	traced := meter.Sessions[max(0, len(meter.Sessions)-tracedSessions):]
	if r.Session != 0 {
		at := slices.IndexFunc(meter.Sessions, func(s *api.SessionInfo) bool { return s.Session == r.Session })
		if at < 0 {
			return nil, status.Errorf(codes.NotFound, "meter %s has no session %016x", frame.EUI64(r.DevEui), r.Session)
		}
		traced = meter.Sessions[at : at+1]
	}
	all := &api.Explanation{Meter: meter, Complete: true}
	for i, session := range traced {
		one, err := s.trace(ctx, &control.TraceRequest{DevEui: r.DevEui, Session: session, Fcnt: r.Fcnt})
		if err != nil {
			return nil, err
		}
		// Reports that name no session go with the newest one at their address.
		if slices.ContainsFunc(traced[i+1:], func(later *api.SessionInfo) bool { return later.DevAddr == session.DevAddr }) {
			one.Verdicts = slices.DeleteFunc(one.Verdicts, func(v *api.Verdict) bool { return v.Session == 0 })
		}
		all.Readings, all.Verdicts = append(all.Readings, one.Readings...), append(all.Verdicts, one.Verdicts...)
		all.Neighbours = append(all.Neighbours, one.Neighbours...)
		all.Complete = all.Complete && one.Complete
	}
	return all, nil
}

// trace asks a session's shard and its ancestors, and answers as one shard with all their records would.
func (s Service) trace(ctx context.Context, r *control.TraceRequest) (*api.Explanation, error) {
	lineage := s.lineage(r.Session.Shard)
	parts, calls := make([]*api.Explanation, len(lineage)), loop.NewGroup(s.Process)
	for i, number := range lineage {
		there := proto.CloneOf(r)
		there.Session.Shard = number
		calls.Try(func() (err error) {
			parts[i], err = peers.AskLeader(ctx, s.Peers, number, control.PeerClient.Trace, there)
			return err
		})
	}
	if err := calls.Wait(); err != nil || len(parts) == 1 {
		return parts[0], err
	}
	all := &api.Explanation{Complete: true}
	for _, part := range parts {
		all.Readings, all.Verdicts = append(all.Readings, part.Readings...), append(all.Verdicts, part.Verdicts...)
		all.Neighbours, all.Complete = append(all.Neighbours, part.Neighbours...), all.Complete && part.Complete
	}
	if all.Neighbours = beside(all.Neighbours, r.Fcnt); len(all.Readings) > 0 {
		all.Neighbours = nil
	}
	all.Verdicts = slices.DeleteFunc(all.Verdicts, func(v *api.Verdict) bool {
		return !s.concerns(r, all, record.AppendReport(nil, v.Report, v.Station, v.TimeUnixMs), &record.Finding{EUI: v.DevEui, Session: v.Session, FCnt: v.Fcnt}, v.TimeUnixMs)
	})
	return all, nil
}

// Trace implements control.PeerServer.
func (p PeerService) Trace(ctx context.Context, r *control.TraceRequest) (*api.Explanation, error) {
	s, err := p.Replicas.Current(r.Session.GetShard())
	if err != nil {
		return nil, err
	}
	found, session := &api.Explanation{}, r.Session.GetSession()
	found.Readings, found.Complete, err = p.searchReadings(ctx, s, feed.Query{
		Keys: []uint64{pack.ReadingKey(r.DevEui)}, Most: 1,
		Match: func(stored []byte) bool { return record.ReadingIs(stored, session, r.Fcnt) },
	})
	if err != nil {
		return nil, err
	}
	if len(found.Readings) == 0 {
		if found.Neighbours, err = p.neighbours(ctx, s, r); err != nil {
			return nil, err
		}
	}
	verdicts, complete, err := p.searchVerdicts(ctx, s, feed.Query{
		Keys: []uint64{pack.CopyKey(session, r.Fcnt), pack.FailureKey(r.DevEui), pack.StrayKey(frame.DevAddr(r.Session.GetDevAddr()).NwkAddr())},
		Most: tracedVerdicts,
		Match: func(stored []byte) bool {
			report, finding, err := record.ParseVerdict(stored)
			return err == nil && p.concerns(r, found, report, &finding, record.VerdictTime(stored))
		},
	})
	found.Verdicts = verdicts[max(0, len(verdicts)-tracedVerdicts):]
	found.Complete = (found.Complete || len(found.Readings) > 0) && complete && len(verdicts) < tracedVerdicts
	return found, err
}

// neighbours returns the session's readings with the nearest counters on each side, among the meter's latest.
func (p PeerService) neighbours(ctx context.Context, s *hosted.Shard, r *control.TraceRequest) ([]*api.Reading, error) {
	all, _, err := p.searchReadings(ctx, s, feed.Query{
		Keys: []uint64{pack.ReadingKey(r.DevEui)}, Most: mostInHistory,
		Match: func(stored []byte) bool { return record.ReadingEUI(stored) == r.DevEui },
	})
	return beside(slices.DeleteFunc(all, func(other *api.Reading) bool { return other.Session != r.Session.GetSession() }), r.Fcnt), err
}

// beside returns those of a session's readings that have the nearest counters on each side of one.
func beside(all []*api.Reading, fcnt uint32) []*api.Reading {
	slices.SortFunc(all, func(a, b *api.Reading) int { return cmp.Compare(a.Fcnt, b.Fcnt) })
	at, _ := slices.BinarySearchFunc(all, fcnt, func(a *api.Reading, fcnt uint32) int { return cmp.Compare(a.Fcnt, fcnt) })
	return all[max(at-1, 0):min(at+1, len(all))]
}

// mayBeBetween reports whether a counter can have been sent at some time, given the readings beside it.
func mayBeBetween(neighbours []*api.Reading, fcnt uint32, unixMs int64) bool {
	if len(neighbours) == 2 && neighbours[0].TimeUnixMs > neighbours[1].TimeUnixMs { // such times prove nothing
		return true
	}
	return !slices.ContainsFunc(neighbours, func(n *api.Reading) bool {
		return n.Fcnt < fcnt && unixMs < n.TimeUnixMs || n.Fcnt > fcnt && unixMs > n.TimeUnixMs
	})
}

// concerns reports whether a verdict is, or may be, about a transmission. A
// damaged frame does not show its counter, so while a transmission has no
// reading, every unexplained report at its address may be of it, unless its time rules that out.
func (n *Node) concerns(r *control.TraceRequest, found *api.Explanation, report record.Report, f *record.Finding, unixMs int64) bool {
	if f.EUI != 0 || f.Session != 0 {
		return f.Session == r.Session.GetSession() && f.FCnt == r.Fcnt
	}
	l, data := report.Layout(n.Format), report.Frame()
	switch {
	case l == nil || l.NwkAddr(data) != frame.DevAddr(r.Session.GetDevAddr()).NwkAddr():
		return false
	case l.Intact(data):
		return l.Counter(data) == r.Fcnt&(1<<l.CounterBits()-1)
	case len(found.Readings) == 0:
		return mayBeBetween(found.Neighbours, r.Fcnt, unixMs)
	}
	// It is only shown beside the reading, so it has the benefit of every doubt that its bytes leave.
	reading := found.Readings[0]
	sent := repair.Original{Frame: reading.RebuiltFrame, Profile: frame.Profile(reading.Profile - api.Profile_PROFILE_PLAIN), PayloadLen: len(reading.Payload)}
	return sent.HasCopy(data, repair.Circumstances{OwnKeyStream: func() bool { return true }, Together: true})
}
