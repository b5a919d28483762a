package leader

import (
	"bytes"
	"slices"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/shard/entry"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/table"
	"fernmoor.example/reweave/internal/verify"
)

// tryPlain is try for a plain frame. A candidate that fails is never kept, since its later trials would be paid as a clean frame's.
func (c *checks) tryPlain(now time.Duration, request *peerpb.Candidates) bool {
	layout := c.shard.Format.Layout(frame.Plain)
	attempt := verify.Attempt{Station: lastOf(request.Reports).Payer(), Near: nearOf(request.Reports), Early: request.Early}
	for _, candidate := range request.Candidates {
		if record.RebuiltLayout(c.shard.Format, candidate.Frame, request.Reports) != layout {
			continue
		}
		if proof, sent := c.deliveredLately(layout, candidate); sent != nil { // so its copies get their verdicts, with no trial
			return c.recover(now, request, &peerpb.Candidate{Frame: sent}, layout, proof)
		}
		attempt.Bodies = c.appendBodies(attempt.Bodies, now, layout, candidate)
	}
	repaired, ok := c.Budget.Repair(now, layout, attempt)
	if c.saveRisk(now); !ok {
		return false
	}
	row := table.Row(attempt.Bodies[repaired.Body].Meter.ID)
	proof := entry.Proof{Session: row, FCnt: repaired.FCnt, Usual: c.shard.Sessions.At(row).Usual()}
	return c.recover(now, request, &peerpb.Candidate{Frame: repaired.Frame}, layout, proof)
}

func nearOf(reports []byte) verify.NearMICs {
	var heard []verify.Heard
	for r := range record.Reports(reports) {
		if len(r.Frame()) >= record.MICBytes {
			_, mic := cutMIC(r.Frame())
			crc, hasCRC := r.ReceivedCRC()
			if h := (verify.Heard{MIC: mic, CRC: crc, HasCRC: hasCRC}); !slices.Contains(heard, h) {
				heard = append(heard, h)
			}
		}
	}
	return verify.NewNear(heard)
}

func cutMIC(data []byte) (body []byte, mic uint32) {
	end := len(data) - record.MICBytes
	return data[:end], le.Uint32(data[end:])
}

// deliveredLately returns a recent frame that has a candidate's body and one of its MICs.
func (c *checks) deliveredLately(layout *frame.Layout, candidate *peerpb.Candidate) (_ entry.Proof, sent []byte) {
	body, first := cutMIC(candidate.Frame)
	f, found := c.recent.find(layout.NwkAddr(candidate.Frame), 0, 0, func(f record.Finding, seen sighting) bool {
		if !seen.profile.IsStandard() || len(f.Frame) != len(candidate.Frame) {
			return false
		}
		other, mic := cutMIC(f.Frame)
		return slices.Equal(other, body) && (mic == first || slices.Contains(candidate.OtherMics, mic))
	})
	if !found {
		return entry.Proof{}, nil
	}
	for r := range c.shard.Sessions.Find(layout.Addr(candidate.Frame)) {
		if m := c.shard.Sessions.At(r); m.ID() == f.Session && m.Usable() && !(openCounters{&c.shard}).Open(uint32(r), f.FCnt) {
			return entry.Proof{Session: r, FCnt: f.FCnt, Usual: m.Usual()}, slices.Clone(f.Frame)
		}
	}
	return entry.Proof{}, nil
}

// appendBodies appends a candidate once for each meter that may have sent it. Those share its chances.
func (c *checks) appendBodies(bodies []verify.Body, now time.Duration, layout *frame.Layout, candidate *peerpb.Candidate) []verify.Body {
	meters := c.metersAt(layout, layout.Addr(candidate.Frame), anyMeter)
	c.shard.noteSilences(meters, now+c.skew)
	meters = slices.DeleteFunc(meters, func(m verify.Meter) bool {
		_, wanted := verify.CounterFor(layout, candidate.Frame, &m)
		return !wanted || candidate.Session != 0 && candidate.Session != c.shard.Sessions.At(table.Row(m.ID)).ID()
	})
	body, mic := cutMIC(candidate.Frame)
	mics, chances, share := append([]uint32{mic}, candidate.OtherMics...), slices.Clone(candidate.Chances), 1/float32(len(meters))
	for i := range chances {
		chances[i] *= share
	}
	for _, m := range meters {
		m.Session = new(*m.Session) // the next address takes its place
		bodies = append(bodies, verify.Body{Data: body, Meter: m, MICs: mics, Chances: chances, NearChance: candidate.NearChance * share})
	}
	return bodies
}

// misheard returns the finding for a copy that the radio has passed, though it differs from a verified frame in the MIC's last two
// bytes. It gets no trial, which another meter at its address would have to pay for if it were in step.
func (c *checks) misheard(s *shown) (f record.Finding, found bool) {
	const unseenBytes = 2 // see frame.RadioCRC
	if !s.layout.HasOnlyMIC() {
		return f, false
	}
	data, presumed := s.report.Frame(), false
	f, found = c.recent.find(s.addr, 0, 0, func(f record.Finding, seen sighting) (is bool) {
		if len(f.Frame) == len(data) && bytes.HasPrefix(f.Frame, data[:len(data)-unseenBytes]) {
			is, presumed = c.isCopy(s.report, s.addr, &f, &seen)
		}
		return is
	})
	f.Presumed = presumed
	return f, found
}
