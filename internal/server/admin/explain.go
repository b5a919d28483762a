package admin

import (
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/core/repair"
	"fernmoor.example/reweave/internal/core/shard"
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
		peer, err := s.Peers.Client(s.Router.Leader(int(session.Shard)).Node)
		if err != nil {
			return nil, err
		}
		one, err := peer.Trace(ctx, &control.TraceRequest{DevEui: r.DevEui, Session: session, Fcnt: r.Fcnt})
		if err != nil {
			return nil, err
		}
		// Reports that name no session go with the newest one at their address.
		if slices.ContainsFunc(traced[i+1:], func(later *api.SessionInfo) bool { return later.DevAddr == session.DevAddr }) {
			one.Verdicts = slices.DeleteFunc(one.Verdicts, func(v *api.Verdict) bool { return v.Session == 0 })
		}
		all.Readings, all.Verdicts = append(all.Readings, one.Readings...), append(all.Verdicts, one.Verdicts...)
		all.Complete = all.Complete && one.Complete
	}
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
		Keys: []uint64{shard.ReadingKey(r.DevEui)}, Most: 1,
		Match: func(record []byte) bool { return shard.ReadingIs(record, session, r.Fcnt) },
	})
	if err != nil {
		return nil, err
	}
	verdicts, complete, err := p.searchVerdicts(ctx, s, feed.Query{
		Keys: []uint64{shard.CopyKey(session, r.Fcnt), shard.FailureKey(r.DevEui), shard.StrayKey(frame.DevAddr(r.Session.GetDevAddr()).NwkAddr())},
		Most: tracedVerdicts,
		Match: func(record []byte) bool {
			report, finding, err := shard.ParseVerdict(record)
			return err == nil && p.concerns(r, found, report, &finding)
		},
	})
	found.Verdicts = verdicts[max(0, len(verdicts)-tracedVerdicts):]
	found.Complete = (found.Complete || len(found.Readings) > 0) && complete && len(verdicts) < tracedVerdicts
	return found, err
}

// concerns reports whether a verdict is, or may be, about a transmission. A
// damaged frame does not show its counter, so while a transmission has no
// reading, every unexplained report at its address may be of it.
func (p PeerService) concerns(r *control.TraceRequest, found *api.Explanation, report shard.Report, f *shard.Finding) bool {
	if f.EUI != 0 || f.Session != 0 {
		return f.Session == r.Session.GetSession() && f.FCnt == r.Fcnt
	}
	l, data := report.Layout(p.Format), report.Frame()
	switch {
	case l == nil || l.NwkAddr(data) != frame.DevAddr(r.Session.GetDevAddr()).NwkAddr():
		return false
	case l.Intact(data):
		return l.Counter(data) == r.Fcnt&(1<<l.CounterBits()-1)
	}
	return len(found.Readings) == 0 || repair.CopyOf(l, data, found.Readings[0].RebuiltFrame)
}
