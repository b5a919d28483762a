package node

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/core/repair"
	"fernmoor.example/reweave/internal/core/shard"
	"fernmoor.example/reweave/internal/loop"
	"fernmoor.example/reweave/internal/store/feed"
)

const (
	// A feed has no index by meter, so explaining reads it back for this long.
	traceFor       = 2 * time.Second
	tracedSessions = 3
	tracedVerdicts = 256
)

func (s adminService) Explain(ctx context.Context, r *api.ExplainRequest) (*api.Explanation, error) {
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
		peer, err := s.n.peer(s.n.router.Leader(int(session.Shard)).Node)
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

func (p peerService) Trace(ctx context.Context, r *control.TraceRequest) (*api.Explanation, error) {
	s, err := p.n.replicaOf(r.Session.GetShard())
	if err != nil {
		return nil, err
	}
	found, decoder := &api.Explanation{}, &shard.Decoder{}
	readingsDone, err := scanBack(ctx, p.n.Process, s.readings, func(offset uint64, record []byte) bool {
		if shard.ReadingIs(record, r.Session.GetSession(), r.Fcnt) {
			if reading, err := decoder.Reading(offset, bytes.Clone(record)); err == nil {
				found.Readings = append(found.Readings, reading)
			}
		}
		return len(found.Readings) == 0
	})
	verdictsDone, verdictsErr := scanBack(ctx, p.n.Process, s.verdicts, func(offset uint64, record []byte) bool {
		if report, finding, err := shard.ParseVerdict(record); err == nil && p.n.concerns(r, found, report, &finding) {
			report, finding, _ = shard.ParseVerdict(bytes.Clone(record))
			decoder.Verdict(offset, report, &finding)
			found.Verdicts = decoder.Verdicts()
		}
		return len(found.Verdicts) < tracedVerdicts
	})
	if err := errors.Join(err, verdictsErr); err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	slices.SortFunc(found.Verdicts, func(a, b *api.Verdict) int { return cmp.Compare(a.Offset, b.Offset) })
	found.Complete = readingsDone && verdictsDone && len(found.Verdicts) < tracedVerdicts
	return found, nil
}

// concerns reports whether a verdict is, or may be, about a transmission. A
// damaged frame does not show its counter, so while a transmission has no
// reading, every unexplained report at its address may be of it.
func (n *Node) concerns(r *control.TraceRequest, found *api.Explanation, report shard.Report, f *shard.Finding) bool {
	if f.EUI != 0 || f.Session != 0 {
		return f.Session == r.Session.GetSession() && f.FCnt == r.Fcnt
	}
	l, data := report.Layout(n.format), report.Frame()
	switch {
	case l == nil || l.NwkAddr(data) != frame.DevAddr(r.Session.GetDevAddr()).NwkAddr():
		return false
	case l.Intact(data):
		return l.Counter(data) == r.Fcnt&(1<<l.CounterBits()-1)
	}
	return len(found.Readings) == 0 || repair.CopyOf(l, data, found.Readings[0].RebuiltFrame)
}

// scanBack visits a feed's records, newer stretches first, until visit returns
// false. It reports false if it ran out of time.
func scanBack(ctx context.Context, process loop.Process, f *feed.Feed, visit func(offset uint64, record []byte) bool) (complete bool, err error) {
	const stretch = 1 << 16
	ctx, cancel := process.WithTimeout(ctx, traceFor)
	defer cancel()
	oldest, err := f.Oldest()
	reader := f.NewReader()
	for end := f.End(); end > oldest && err == nil; end -= min(stretch, end-oldest) {
		if ctx.Err() != nil {
			return false, nil
		}
		for at := end - min(stretch, end-oldest); at < end && err == nil; {
			var run feed.Run
			run, err = reader.Read(at)
			if run.End <= at {
				break
			}
			run.End = min(run.End, end)
			for offset, record := range run.All() {
				if !visit(f.Numbered().Forks().Offset(offset), record) {
					return true, nil
				}
			}
			at = run.End
		}
	}
	if errors.Is(err, feed.ErrExpired) {
		err = nil
	}
	return true, err
}

// recentRecoveries returns the recovered readings among the shard's last few.
func (s *shardService) recentRecoveries() (recovered []*api.Reading) {
	const last = 100
	reader, end := s.readings.NewReader(), s.readings.End()
	for at := end - min(end, last); at < end; {
		run, err := reader.Read(at)
		if err != nil || run.End <= at {
			break
		}
		for offset, record := range run.All() {
			if reading, err := new(shard.Decoder).Reading(s.readings.Numbered().Forks().Offset(offset), bytes.Clone(record)); err == nil && reading.Recovered {
				recovered = append(recovered, reading)
			}
		}
		at = run.End
	}
	return recovered
}
