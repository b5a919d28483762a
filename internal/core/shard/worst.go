package shard

import (
	"math/bits"
	"slices"

	"fernmoor.example/reweave/api"
)

const (
	// WorstListed is how many of the worst-served meters a shard or a node names. Each
	// cuts by api.WorstFirst, so as many of the cluster's worst are among them.
	WorstListed = 20
	// surveyedAtOnce sessions take about 20 µs. At five times a second, a fleet of 27M takes a minute.
	surveyedAtOnce = 2048
	// listedAtOnce sessions hold up a shard for a millisecond or two.
	listedAtOnce = 8192
)

// worst is a survey of the sessions that goes round and round.
type worst struct {
	rows []row
	hand row
}

// lost returns how many of the counters in the window are lost.
func (s session) lost() int {
	delivered := bits.OnesCount64(le.Uint64(s[24:])) + bits.OnesCount64(le.Uint64(s[32:]))
	if s.is(flagHeardEarlier) {
		return max(0, int(s[trackedAt])-delivered)
	}
	lowest, _ := s.lowestDelivered()
	return int(s.next()-lowest) - delivered
}

func (s session) live() bool { return !s.is(flagEnded) && !isFree(s) }

func (s session) silentSince(first uint32) bool {
	return !s.is(flagSuperseded) && s.lastDay() > 0 && uint32(s.lastDay()) < first
}

func (s session) describeTrouble(t *api.MeterTrouble) *api.MeterTrouble {
	t.DevEui, t.DevAddr, t.Profile = s.eui(), uint32(s.addr()), apiProfile(s.profile())
	t.Recovered, t.Lost = uint32(s[recoveriesAt]), uint32(s.lost())
	return t
}

// Worst surveys some more sessions, and returns the worst-served that it knows of, in order.
func (l *Leader) Worst() []*api.MeterTrouble {
	var meters []*api.MeterTrouble
	w, sessions, one := &l.worst, l.state.sessions, new(api.MeterTrouble)
	known := w.rows
	w.rows = nil
	consider := func(r row) {
		m := session(sessions.at(r))
		m.describeTrouble(one)
		if one.Lost+one.Recovered == 0 || !m.live() || len(meters) == WorstListed && api.WorstFirst(one, meters[WorstListed-1]) > 0 {
			return
		}
		if i, _ := slices.BinarySearchFunc(meters, one, api.WorstFirst); !slices.Contains(w.rows, r) {
			kept := min(len(meters)+1, WorstListed)
			meters, w.rows = slices.Insert(meters, i, m.describeTrouble(new(api.MeterTrouble)))[:kept], slices.Insert(w.rows, i, r)[:kept]
		}
	}
	for _, r := range known {
		consider(r)
	}
	for range min(surveyedAtOnce, sessions.rows) {
		w.hand = (w.hand + 1) % row(sessions.rows)
		consider(w.hand)
	}
	return meters
}

// ListSessions returns a page of the live sessions. Rows never move, so one
// that is live throughout is on exactly one page, whichever replicas give them.
func (s *State) ListSessions(request *api.ListMetersRequest) *api.MeterPage {
	const scannedAtOnce = 16 * listedAtOnce
	page, one := &api.MeterPage{}, new(api.MeterTrouble)
	for r := row(request.From); int64(r) < int64(s.sessions.rows); r++ {
		if len(page.Sessions) == listedAtOnce || uint32(r)-request.From == scannedAtOnce {
			page.Next = uint32(r)
			break
		}
		m := session(s.sessions.at(r))
		if !m.live() || request.SilentSinceDay > 0 && !m.silentSince(request.SilentSinceDay) ||
			request.WorseThan != nil && api.WorstFirst(m.describeTrouble(one), request.WorseThan) >= 0 {
			continue
		}
		page.Count++
		if !request.CountOnly {
			info := s.info(m)
			info.Shard = request.Shard
			page.Sessions = append(page.Sessions, &api.ListedSession{Info: info, Trouble: m.describeTrouble(new(api.MeterTrouble)), LastDay: uint32(m.lastDay())})
		}
	}
	return page
}
