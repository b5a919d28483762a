package shard

import (
	"iter"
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
		if int(r) < sessions.rows {
			consider(r)
		}
	}
	for range min(surveyedAtOnce, sessions.rows) {
		w.hand = (w.hand + 1) % row(sessions.rows)
		consider(w.hand)
	}
	return meters
}

// ListSessions returns a page of the live sessions. Pages go by a hash of the address, so a session
// that is live throughout is on exactly one, though its row may move, and whichever replicas give them.
func (s *State) ListSessions(request *api.ListMetersRequest) *api.MeterPage {
	const rowsInStep, mostSteps, allHashes = 1024, 32, 1 << 32
	page, from, step := &api.MeterPage{}, uint64(request.From), uint64(allHashes*rowsInStep/max(int64(s.sessions.used()), rowsInStep))
	for steps := 0; steps < mostSteps && from < allHashes && len(page.Sessions) < listedAtOnce-rowsInStep; steps++ {
		to := min(from+step, allHashes)
		s.addToPage(page, request, slices.Sorted(s.sessions.between(from, to)))
		from = to
	}
	page.Next = uint32(from % allHashes)
	return page
}

// between yields the rows for which the low half of the key's hash is at least from, and less than to.
func (t *table) between(from, to uint64) iter.Seq[row] {
	return func(yield func(row) bool) {
		size := uint64(len(t.index))
		first, last := from*size>>32, (to-1)*size>>32
		for cell := first; cell < first+size && (cell <= last || t.index[cell%size] != 0); cell++ {
			if t.index[cell%size] == 0 {
				continue
			}
			r := row(t.index[cell%size]&t.rowMask - 1)
			if hash := uint64(uint32(mix(t.key(t.at(r))))); from <= hash && hash < to && !yield(r) {
				return
			}
		}
	}
}

func (s *State) addToPage(page *api.MeterPage, request *api.ListMetersRequest, rows []row) {
	one := new(api.MeterTrouble)
	for _, r := range rows {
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
}
