package retry

import (
	"maps"
	"slices"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/entry"
	"fernmoor.example/reweave/internal/shard/kept"
	"fernmoor.example/reweave/internal/verify"
)

// shutOut has the addresses at which a put's look found a plain frame's station shut out. A corrected list comes in many
// puts, and the frames that win the station's pardon may be in the last. So the addresses get the same look again then.
//
// It has those whose frames failed too, or a free match could deliver. So that look waits for a lull in the puts.
// Keys that were about to be put right would otherwise fail in it, and make the right ones' frames sit out.
type shutOut struct {
	addrs                  []frame.DevAddr // oldest first
	due                    []frame.DevAddr // those that have yet to be taken
	readmitted             bool            // some station has been, since addrs were last made due
	readmittedAt, lookedAt time.Duration
}

// resumeShutOut goes on from what earlier leaders have stored.
func resumeShutOut(stored kept.ShutOut, now time.Duration) shutOut {
	return shutOut{addrs: slices.Sorted(maps.Keys(stored)), readmitted: slices.Contains(slices.Collect(maps.Values(stored)), true), readmittedAt: now, lookedAt: now}
}

// noteShutOut takes the result of each look that a put has set off.
func (k *rounds) noteShutOut(addr frame.DevAddr, result *verify.Resolution) {
	s := &k.shutOut
	if s.lookedAt = k.now; result.ShutOut {
		s.addrs = append(s.addrs[max(0, len(s.addrs)+1-kept.MostShutOut):], addr)
		k.leader.Write(entry.Step{Code: entry.NoteShutOut, Number: uint64(addr)})
	}
	if result.Readmitted {
		s.readmitted, s.readmittedAt = true, k.now
		k.leader.Write(entry.Step{Code: entry.NoteReadmitted})
	}
}

// take returns some of those that are due another look, and so few that their steps hold up no live traffic.
func (s *shutOut) take(now time.Duration) []frame.DevAddr {
	const lull, longestWait, atOnce = time.Second, time.Minute, 4096
	if s.readmitted && (now-s.lookedAt >= lull || now-s.readmittedAt >= longestWait) {
		*s = shutOut{due: append(s.due, s.addrs...)}
	}
	some := s.due[:min(atOnce, len(s.due))]
	s.due = s.due[len(some):]
	return some
}
