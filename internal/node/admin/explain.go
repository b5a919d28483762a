package admin

import (
	"bytes"
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/cluster/shardmap"
	"fernmoor.example/reweave/internal/derived/pack"
	"fernmoor.example/reweave/internal/node/hosted"
	"fernmoor.example/reweave/internal/node/peers"
	"fernmoor.example/reweave/internal/repair"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/store/feed"
)

const tracedVerdicts = 256

// Explain implements api.AdminServer.
func (s Service) Explain(ctx context.Context, r *api.ExplainRequest) (*api.Explanation, error) {
	meter, err := s.GetMeter(ctx, &api.GetMeterRequest{DevEui: r.DevEui})
	if err != nil {
		return nil, err
	}
	traced := meter.ByUse()[max(0, len(meter.Sessions)-api.ExplainedSessions):]
	if r.Session != 0 {
		at := slices.IndexFunc(meter.Sessions, func(s *api.SessionInfo) bool { return s.Session == r.Session })
		if at < 0 {
			return nil, status.Errorf(codes.NotFound, "meter %s has no session %016x", frame.EUI64(r.DevEui), r.Session)
		}
		traced = meter.Sessions[at : at+1]
	}
	all := &api.Explanation{Meter: meter, Complete: true}
	// The sessions are traced at once, since each may wait for a shard that does not answer.
	traces, calls := make([]*api.Explanation, len(traced)), loop.NewGroup(s.Process)
	for i, session := range traced {
		calls.Try(func() (err error) {
			asked := &peerpb.TraceRequest{DevEui: r.DevEui, Session: session, Fcnt: r.Fcnt}
			if traces[i], err = s.trace(ctx, asked); err == nil {
				s.addFarCopies(ctx, asked, traces[i])
			}
			return err
		})
	}
	if err := calls.Wait(); err != nil {
		return nil, err
	}
	for i, session := range traced {
		one := traces[i]
		// Reports that name no session go with the newest one at their address.
		if slices.ContainsFunc(traced[i+1:], func(later *api.SessionInfo) bool { return later.DevAddr == session.DevAddr }) {
			one.Verdicts = slices.DeleteFunc(one.Verdicts, func(v *api.Verdict) bool { return v.Session == 0 })
		}
		all.Readings, all.Verdicts = append(all.Readings, one.Readings...), append(all.Verdicts, one.Verdicts...)
		all.Neighbours = append(all.Neighbours, one.Neighbours...)
		all.Complete, all.Erased = all.Complete && one.Complete, all.Erased || one.Erased
		all.KeptFromUnixMs = max(all.KeptFromUnixMs, one.KeptFromUnixMs)
	}
	return all, nil
}

// trace asks a session's shard and its ancestors, and answers as one shard with all their records would.
func (s Service) trace(ctx context.Context, r *peerpb.TraceRequest) (*api.Explanation, error) {
	lineage := s.lineage(r.Session.Shard)
	parts, calls := make([]*api.Explanation, len(lineage)), loop.NewGroup(s.Process)
	for i, number := range lineage {
		there := proto.CloneOf(r)
		there.Session.Shard = number
		calls.Try(func() (err error) {
			parts[i], err = peers.AskLeader(ctx, s.Peers, number, peerpb.PeerClient.Trace, there)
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
		all.Erased, all.KeptFromUnixMs = all.Erased || part.Erased, max(all.KeptFromUnixMs, part.KeptFromUnixMs)
	}
	if all.Neighbours = beside(all.Neighbours, r.Fcnt); len(all.Readings) > 0 {
		all.Neighbours = nil
	}
	// A shard's own nearest reading may be dated out of order, and then rules out copies that the true neighbours do not.
	whole := sentWithin(all.Neighbours, r.Fcnt)
	tooStrict := func(part *api.Explanation) bool { return !sentWithin(part.Neighbours, r.Fcnt).covers(whole) }
	if len(r.Neighbours) == 0 && len(all.Readings) == 0 && slices.ContainsFunc(parts, tooStrict) {
		again := proto.CloneOf(r)
		again.Neighbours = all.Neighbours
		return s.trace(ctx, again)
	}
	sent := sentFrame(all)
	all.Verdicts = slices.DeleteFunc(all.Verdicts, func(v *api.Verdict) bool {
		report := record.Report(record.AppendReport(nil, v.Report, v.Station, v.TimeUnixMs))
		if v.TimeUncertain {
			report.DoubtTime()
		}
		return !s.concerns(r, all, sent, report, &record.Finding{EUI: v.DevEui, Session: v.Session, FCnt: v.Fcnt}, v.TimeUnixMs)
	})
	return all, nil
}

// addFarCopies adds the copies whose addresses were damaged, and that were matched to a delivered transmission.
// Each has its verdict in the shard of the address that it showed, which may be any.
func (s Service) addFarCopies(ctx context.Context, r *peerpb.TraceRequest, found *api.Explanation) {
	// A copy may be of an earlier attempt, and nodes' clocks may differ.
	const atOnce, margin = 8, 10 * time.Minute
	var times []int64
	for _, reading := range found.Readings {
		times = append(times, reading.TimeUnixMs)
	}
	for _, v := range found.Verdicts {
		if v.Outcome != api.Outcome_OUTCOME_UNRECOVERABLE {
			times = append(times, v.TimeUnixMs)
		}
	}
	if len(times) == 0 {
		return
	}
	own := s.lineage(r.Session.Shard)
	others := slices.DeleteFunc(shardmap.Numbers(s.Router.Shards().Map.All()), func(number uint32) bool { return slices.Contains(own, number) })
	ctx, cancel := s.Process.WithTimeout(ctx, 2*searchFor)
	defer cancel()
	parts, calls := make([]*api.Explanation, len(others)), loop.NewGroup(s.Process)
	for first := range atOnce {
		calls.Go(func() {
			for i := first; i < len(others); i += atOnce {
				there := proto.CloneOf(r)
				there.Session.Shard, there.CopiesSinceUnixMs = others[i], max(slices.Min(times)-margin.Milliseconds(), 1)
				parts[i], _ = peers.AskLeader(ctx, s.Peers, others[i], peerpb.PeerClient.Trace, there) // the answer is then not complete
			}
		})
	}
	_ = calls.Wait() // none of them fails
	for _, part := range parts {
		found.Complete = found.Complete && part.GetComplete()
		for _, v := range part.GetVerdicts() {
			if v.Session != 0 {
				found.Verdicts = append(found.Verdicts, v)
			}
		}
	}
}

// Trace implements peerpb.PeerServer.
func (p PeerService) Trace(ctx context.Context, r *peerpb.TraceRequest) (*api.Explanation, error) {
	s, err := p.Replicas.Current(r.Session.GetShard())
	if err != nil {
		return nil, err
	}
	found, session := &api.Explanation{Erased: s.Erased().HasSince(r.DevEui, 0)}, r.Session.GetSession()
	var sent []byte
	query := feed.Query{
		Keys: []uint64{pack.CopyKey(session, r.Fcnt), pack.FailureKey(r.DevEui), pack.StrayKey(frame.DevAddr(r.Session.GetDevAddr()).NwkAddr())},
		Most: tracedVerdicts,
		Match: func(stored []byte) bool {
			report, finding, err := record.ParseVerdict(stored)
			return err == nil && p.concerns(r, found, sent, report, &finding, record.VerdictTime(stored))
		},
	}
	if r.CopiesSinceUnixMs > 0 {
		query.Keys, query.Since = query.Keys[:1], time.UnixMilli(r.CopiesSinceUnixMs)
		found.Verdicts, found.Complete, err = p.searchVerdicts(ctx, s, query)
		return found, err
	}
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
	sent = sentFrame(found)
	verdicts, complete, err := p.searchVerdicts(ctx, s, query)
	if found.Verdicts = verdicts; err == nil && sent == nil {
		if sent = sentFrame(found); sent != nil { // only now can other copies be compared with it
			verdicts, complete, err = p.searchVerdicts(ctx, s, query)
		}
	}
	found.Verdicts = verdicts[max(0, len(verdicts)-tracedVerdicts):]
	found.Complete = (found.Complete || len(found.Readings) > 0) && complete && len(verdicts) < tracedVerdicts
	found.KeptFromUnixMs = max(hosted.KeptFrom(s, s.Readings, record.ReadingTime), hosted.KeptFrom(s, s.Verdicts, record.VerdictTime))
	return found, err
}

// neighbours returns the session's readings with the nearest counters on each side, among the meter's latest.
func (p PeerService) neighbours(ctx context.Context, s *hosted.Shard, r *peerpb.TraceRequest) ([]*api.Reading, error) {
	if len(r.Neighbours) > 0 {
		return r.Neighbours, nil
	}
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

// period is in Unix ms, and includes both its ends.
type period struct{ from, to int64 }

func (p period) covers(other period) bool { return p.from <= other.from && other.to <= p.to }

// sentWithin returns when a counter can have been sent, given the readings beside it.
func sentWithin(neighbours []*api.Reading, fcnt uint32) period {
	p := period{math.MinInt64, math.MaxInt64}
	if len(neighbours) == 2 && neighbours[0].TimeUnixMs > neighbours[1].TimeUnixMs { // such times prove nothing
		return p
	}
	for _, n := range neighbours {
		switch {
		case n.TimeUncertain:
		case n.Fcnt < fcnt:
			p.from = n.TimeUnixMs
		case n.Fcnt > fcnt:
			p.to = n.TimeUnixMs
		}
	}
	return p
}

// sentFrame returns the frame of a delivered transmission as it was on the air, or nil. A clean reading leaves that to its report's verdict.
func sentFrame(found *api.Explanation) []byte {
	if len(found.Readings) == 0 {
		return nil
	}
	reading := found.Readings[0]
	if len(reading.RebuiltFrame) > 0 {
		return reading.RebuiltFrame
	}
	var clean []byte
	for _, v := range found.Verdicts {
		if cameFrom(reading, v.Station, v.Report.GetId(), v.TimeUnixMs) {
			return v.Report.GetFrame()
		} else if v.Outcome == api.Outcome_OUTCOME_CLEAN {
			clean = v.Report.GetFrame()
		}
	}
	return clean
}

// cameFrom reports whether a report is a reading's first. The verdict of one that was kept until its keys came does not name the reading.
func cameFrom(reading *api.Reading, station, reportID uint64, unixMs int64) bool {
	return len(reading.Receptions) > 0 && reading.TimeUnixMs == unixMs && reading.Receptions[0].Station == station && reading.Receptions[0].Report.GetId() == reportID
}

// concerns reports whether a verdict is, or may be, about a transmission. sent is its sentFrame. An intact frame shows only its counter's
// low bits, and a damaged one none. So while a transmission has no reading, any such report at its address may be of it, unless its time rules that out.
func (n *Node) concerns(r *peerpb.TraceRequest, found *api.Explanation, sent []byte, report record.Report, f *record.Finding, unixMs int64) bool {
	if f.EUI != 0 || f.Session != 0 {
		return f.Session == r.Session.GetSession() && f.FCnt == r.Fcnt
	}
	l, data := report.Layout(n.Format), report.Frame()
	switch {
	case l == nil || l.NwkAddr(data) != frame.DevAddr(r.Session.GetDevAddr()).NwkAddr():
		return false
	case l.Intact(data) && l.Counter(data) != r.Fcnt&(1<<l.CounterBits()-1):
		return false
	case len(found.Readings) == 0:
		return report.TimeUncertain() || sentWithin(found.Neighbours, r.Fcnt).covers(period{unixMs, unixMs})
	}
	// It is only shown beside the reading, so it has the benefit of every doubt that its bytes leave.
	reading := found.Readings[0]
	original := repair.Original{Frame: sent, Profile: frame.Profile(reading.Profile - api.Profile_PROFILE_PLAIN), PayloadLen: reading.PayloadLen()}
	original.Version = frame.VersionSent(original.Profile, sent, reading.PhyPayload)
	return cameFrom(reading, report.Station(), report.ID(), unixMs) || l.Intact(data) && hasCiphertext(data, reading) ||
		original.HasCopy(data, repair.Circumstances{OwnKeyStream: func() bool { return true }, Together: true})
}

// hasCiphertext knows a retransmission in another profile or at another data rate, whose frame has another size.
func hasCiphertext(data []byte, reading *api.Reading) bool {
	const tellingBytes = 4
	end := len(reading.PhyPayload) - record.MICBytes
	return reading.PayloadLen() >= tellingBytes && end >= reading.PayloadLen() && bytes.Contains(data, reading.PhyPayload[end-reading.PayloadLen():end])
}
