package score

import (
	"cmp"
	"slices"
	"time"

	"fernmoor.example/reweave/internal/lab/sim"
)

// A log is played at a pace of its own, so that the one it was written at does not change its score.
const (
	fleetRate = 30_000 // readings a second
	// leastLength gives the search the time to learn from a short log.
	leastLength = time.Minute
	// readingsApart lets a meter's last reading be searched before its next is sent.
	readingsApart = time.Second
)

// offer is one copy, and the time at which it reaches the node.
type offer struct {
	at         time.Duration
	of         *subject
	line       *sim.Transmission
	copy       *sim.Copy
	lastOfLine bool
}

// subjectsOf lists the readings and the noise, in the log's order.
func subjectsOf(log []sim.Transmission) []subject {
	readings := sim.Readings(log)
	subjects := make([]subject, 0, len(log))
	for i := range log {
		if t := &log[i]; len(readings) > 0 && readings[0].Sent[0] == t {
			subjects, readings = append(subjects, subject{Reading: readings[0]}), readings[1:]
		} else if t.Noise && len(t.Copies) > 0 {
			subjects = append(subjects, subject{Reading: sim.Reading{Sent: []*sim.Transmission{t}}})
		}
	}
	return subjects
}

// schedule spaces the subjects evenly, and keeps the times within each. It also returns the readings a second.
func schedule(subjects []subject, readings int) (offers []offer, pace float64) {
	length := max(time.Duration(readings)*time.Second/fleetRate, leastLength)
	freeAt := map[uint32]time.Duration{} // by meter
	for i := range subjects {
		s, start := &subjects[i], length/time.Duration(len(subjects))*time.Duration(i)
		if !s.Sent[0].Noise {
			start = max(start, freeAt[s.Meter])
		}
		for _, t := range s.Sent {
			last := len(offers)
			for c := range t.Copies {
				offers = append(offers, offer{at: start + t.At - s.Sent[0].At + t.Copies[c].Lag, of: s, line: t, copy: &t.Copies[c]})
				if offers[len(offers)-1].at >= offers[last].at {
					last = len(offers) - 1
				}
			}
			offers[last].lastOfLine = true
			if !t.Noise {
				freeAt[s.Meter] = max(freeAt[s.Meter], offers[last].at+readingsApart)
			}
		}
	}
	slices.SortStableFunc(offers, func(a, b offer) int { return cmp.Compare(a.at, b.at) })
	return offers, float64(readings) / length.Seconds()
}
