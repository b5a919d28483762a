package registry

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/leader"
	"fernmoor.example/reweave/internal/shard"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/stats"
)

const hourMs = 3_600_000

// hourly is a meter that must send at each hour. The cluster is asked, and given lists, at a quarter to the next.
type hourly struct {
	*cluster
	t        *testing.T
	way      Registry
	hour     int64
	join     uint32 // of the session in use
	next     map[uint32]uint32
	lastHour int64 // of its newest delivered reading
}

// uplink is one of its transmissions.
type uplink struct {
	join, fcnt uint32
	hour       int64
}

func newHourly(t *testing.T) *hourly {
	m := &hourly{t: t, hour: 500_000, join: 1, next: map[uint32]uint32{}}
	m.cluster, m.way = newCluster(3)
	m.put(1, &api.Meter{})
	m.deliver(m.transmit())
	return m
}

func (m *hourly) nowMs() int64 { return m.hour*hourMs + hourMs*3/4 }

func (m *hourly) registry() Registry {
	return Registry{Shards: m.way.Shards.Under(nil, time.UnixMilli(m.nowMs())), NowMs: m.nowMs()}
}

func (m *hourly) put(join uint32, settings *api.Meter) {
	mustPut(m.t, m.registry(), with(with(onPort(joined(1, join), 1), &api.Meter{IntervalS: new(uint32(3600))}), settings))
	m.passOn()
}

func (m *hourly) transmit() uplink {
	m.hour++
	m.next[m.join]++
	return uplink{m.join, m.next[m.join] - 1, m.hour}
}

func (m *hourly) deliver(uplinks ...uplink) {
	m.offer(uplinks...)
	m.passOn()
}

func (m *hourly) offer(uplinks ...uplink) {
	for _, u := range uplinks {
		s := joined(1, u.join)
		number := m.way.shardOf(s.DevAddr)
		m.leaders[number].Admit(m.now, leader.Nobody, record.AppendReport(nil, &api.Report{Frame: leanFrame(m.t, s, u.fcnt), DataRate: 9}, 7, u.hour*hourMs))
		if _, err := m.run(number); err != nil {
			m.t.Fatal(err)
		}
		m.lastHour = max(m.lastHour, u.hour)
	}
}

// passOn does what the leaders do each second. Their first try may fail at any step.
func (m *hourly) passOn() {
	for _, commands := range []int{int(m.hour % 7), -1} {
		for _, s := range m.states {
			m.left = commands
			_ = m.registry().PassHearings(m.t.Context(), shard.UnpassedHearings(s))
			_ = m.registry().PassTroubles(m.t.Context(), shard.OutdatedTroubles(s))
		}
	}
	if slices.ContainsFunc(m.states, shard.AnyHearingUnpassed) {
		m.t.Fatal("a hearing was not passed on")
	}
}

func (m *hourly) figures() (missing, silent int) {
	for _, s := range m.states {
		if err := s.Check(); err != nil {
			m.t.Fatal(err)
		}
		overdue, totals := stats.NewOverdue(nil, m.nowMs()), s.Totals()
		for done := false; !done; {
			done = s.SurveyOverdue(overdue)
		}
		overdue.AddTo(totals)
		missing, silent = missing+int(totals.Tally().Lost+totals.Unheard)-int(totals.Belated), silent+int(totals.SilentMeters)
	}
	return missing, silent
}

func (m *hourly) listed(request *api.ListMetersRequest) (all []*api.ListedSession) {
	for _, s := range m.states {
		all = append(all, s.ListSessions(request).Sessions...)
	}
	return all
}

func TestAMeterMissesJustTheReadingsThatNeverCameWhicheverSessionIsCurrent(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		m, joins, missing := newHourly(t), uint32(1), 0
		var spool []uplink
		r.Repeat(map[string]func(*rapid.T){
			"send":  func(*rapid.T) { m.deliver(m.transmit()) },
			"lose":  func(*rapid.T) { m.transmit(); missing++ },
			"pause": func(*rapid.T) { m.hour++; missing++ },
			"spool": func(*rapid.T) { spool = append(spool, m.transmit()); missing++ },
			"backlog": func(*rapid.T) {
				m.deliver(spool...)
				missing, spool = missing-len(spool), nil
			},
			"join": func(r *rapid.T) {
				joins++
				m.join = joins
				m.put(joins, &api.Meter{Pending: rapid.Bool().Draw(r, "pending")})
				m.deliver(m.transmit())
			},
			"import": func(r *rapid.T) {
				m.put(m.join, &api.Meter{NextFcnt: m.next[m.join] * uint32(rapid.IntRange(0, 1).Draw(r, "with its counter"))})
			},
			"stale import": func(*rapid.T) {
				joins++
				m.put(joins, &api.Meter{})
			},
			"": func(r *rapid.T) {
				if got, silent := m.figures(); got != missing || silent > 1 || silent > 0 && m.hour-m.lastHour < 2 {
					r.Fatalf("%d readings are missing, want %d, and %d sessions are silent after %d hours", got, missing, silent, m.hour-m.lastHour)
				}
			},
		})
	})
}

func TestAPendingSessionsReadingsAreNotMissingHoweverManyWerePassedOn(t *testing.T) {
	remove := func(m *hourly, disable bool) {
		if _, err := m.registry().RemoveMeters(t.Context(), &api.RemoveMetersRequest{DevEuis: []uint64{1}, KeepSettings: disable}); err != nil {
			t.Fatal(err)
		}
	}
	promote := func(m *hourly) { mustPut(t, m.registry(), with(joined(1, 2), &api.Meter{NextFcnt: m.next[2]})) }
	for name, then := range map[string]func(*hourly){
		"promoted":          promote,
		"removed":           func(m *hourly) { remove(m, false) },
		"back with that":    func(m *hourly) { remove(m, true); promote(m) },
		"back with a third": func(m *hourly) { remove(m, true); m.put(3, &api.Meter{}) },
		"back with both, later": func(m *hourly) {
			remove(m, true)
			m.put(1, &api.Meter{})
			m.put(2, &api.Meter{Pending: true})
			m.offer(m.transmit())
			promote(m)
		},
	} {
		for passed := range 5 {
			m := newHourly(t)
			m.hour, m.join = m.hour+2, 2
			m.put(2, &api.Meter{Pending: true})
			early := []uplink{m.transmit(), m.transmit(), m.transmit()}
			sent := []uplink{m.transmit(), m.transmit(), m.transmit(), m.transmit()}
			m.deliver(sent[:passed]...)
			m.offer(sent[passed:]...)
			then(m)
			before, _ := m.figures()
			want := 5
			if m.deliver(early[1:]...); name != "removed" {
				want = 3
			}
			if after, _ := m.figures(); before != 5 || after != want {
				t.Errorf("%s with %d passed on: %d are missing and then %d, want 5 and %d", name, passed, before, after, want)
			}
		}
	}
}

func TestASilentMeterIsListedWithItsLastReading(t *testing.T) {
	every := func(hours uint32) *api.Meter { return &api.Meter{IntervalS: new(3600 * hours)} }
	for name, change := range map[string]func(*hourly){
		"a rejoin":                     func(m *hourly) { m.put(2, &api.Meter{}) },
		"two rejoins":                  func(m *hourly) { m.put(2, &api.Meter{}); m.put(3, &api.Meter{}) },
		"a raised counter":             func(m *hourly) { m.put(1, &api.Meter{NextFcnt: 3}) },
		"another interval":             func(m *hourly) { m.put(1, every(2)) },
		"a rejoin at another interval": func(m *hourly) { m.put(2, every(2)) },
		"a pending session in use":     func(m *hourly) { m.join = 2; m.put(2, &api.Meter{Pending: true}); m.deliver(m.transmit()) },
		"a time disabled": func(m *hourly) {
			if _, err := m.registry().RemoveMeters(t.Context(), &api.RemoveMetersRequest{DevEuis: []uint64{1}, KeepSettings: true}); err != nil {
				t.Fatal(err)
			}
			m.put(1, &api.Meter{})
		},
	} {
		m := newHourly(t)
		m.hour += 3
		change(m)
		m.hour += 12
		silent := m.listed(&api.ListMetersRequest{SilentSinceDay: 1, NowUnixMs: m.nowMs()})
		if len(silent) != 1 || silent[0].LastReadingUnixMs != m.lastHour*hourMs || silent[0].LastStation != 7 {
			t.Errorf("after %s, want one meter that was last heard at %d: %v", name, m.lastHour*hourMs, silent)
		}
	}
}

func TestAnErasedMeterReturnsWithNoLastReading(t *testing.T) {
	for name, before := range map[string]func(*hourly){
		"a rejoin":                 func(m *hourly) { m.join = 2; m.put(2, &api.Meter{}) },
		"a raised counter":         func(m *hourly) { m.put(1, &api.Meter{NextFcnt: 3}) },
		"another interval":         func(m *hourly) { m.put(1, &api.Meter{IntervalS: new(uint32(7200))}) },
		"a pending session in use": func(m *hourly) { m.join = 2; m.put(2, &api.Meter{Pending: true}); m.deliver(m.transmit()) },
	} {
		m := newHourly(t)
		m.hour += 3
		before(m)
		if _, err := m.registry().EraseMeters(t.Context(), &api.RemoveMetersRequest{DevEuis: []uint64{1}}); err != nil {
			t.Fatal(err)
		}
		m.put(m.join, &api.Meter{})
		m.hour += 12
		if silent := m.listed(&api.ListMetersRequest{SilentSinceDay: 1, NowUnixMs: m.nowMs()}); len(silent) != 1 || silent[0].LastReadingUnixMs != 0 {
			t.Errorf("after %s and an erasure, want one meter with no last reading: %v", name, silent)
		}
	}
}

func TestReadingsThatWereMissedBeforeARejoinCountAmongTheWorstServed(t *testing.T) {
	for _, pending := range []bool{false, true} {
		m := newHourly(t)
		var spool []uplink
		for range 21 {
			spool = append(spool, m.transmit())
		}
		m.join = 2
		m.put(2, &api.Meter{Pending: pending})
		m.deliver(m.transmit())
		m.put(2, &api.Meter{})
		for _, step := range []struct {
			backlog []uplink
			want    uint32
		}{{nil, 21}, {spool[2:10], 13}, {spool, 0}} {
			m.deliver(step.backlog...)
			var lost uint32
			for _, s := range m.listed(&api.ListMetersRequest{WorseThan: &api.MeterTrouble{}, UnlessSuperseded: true}) {
				lost += s.Trouble.Lost
			}
			if missing, _ := m.figures(); lost != step.want || missing != int(step.want) {
				t.Errorf("pending %t: the list has %d lost and the accounts %d missing, want %d", pending, lost, missing, step.want)
			}
		}
	}
}
