package registry

import (
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/record"
)

// A session whose counter has passed mostSinceJoin has not just joined, and its readings lie too far from the last session's.
const mostSinceJoin = 1024

// handOverTraces gives each new session the trace of its meter's newest one that has any, so that a join costs no repairs.
func (k kin) handOverTraces(sessions []completed, listed enrolment) {
	traces := map[uint64][]byte{}
	for _, refs := range [][]*commandpb.SessionRef{listed.earlier, listed.beside} {
		for _, ref := range refs {
			if t := k.bequests[nameOf(ref)].trace; len(t) > 0 {
				traces[ref.DevEui] = t
			}
		}
	}
	for _, c := range sessions {
		if c.CounterUnknown || c.NextFcnt > mostSinceJoin {
			delete(traces, c.DevEui)
		}
	}
	for i, c := range sessions {
		if t := traces[c.DevEui]; t != nil && k.rows[nameOf(record.RefOf(c.Meter))] == nil {
			sessions[i].trace = t
			delete(traces, c.DevEui)
		}
	}
}

// tracesOf returns those of a put. It leaves out any that might make it too large a command.
func tracesOf(meters []completed) (traces [][]byte) {
	room := 512 << 10
	for i, m := range meters {
		if room -= len(m.trace); m.trace != nil && room >= 0 {
			traces = append(append(traces, make([][]byte, i-len(traces))...), m.trace)
		}
	}
	return traces
}
