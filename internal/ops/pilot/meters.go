package pilot

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/sim"
)

const (
	mostMeters = 20_000
	mostKept   = 36 // readings of one meter
	// longestGap is the most counters that are taken for missing readings. A
	// longer silence is a meter or a site that was off.
	longestGap = 64
)

// meters is an even sample of the sessions that sent plain readings.
type meters struct {
	bySession map[uint64]*meter
	below     uint64 // the sample is of the sessions whose hash is below this
	list      []*meter
	from, to  time.Time // gaps count between these
}

type meter struct {
	eui        uint64
	addr       frame.DevAddr
	deviceType string

	// Its first and last readings were bound to be delivered, so gaps count between them.
	counters           []uint32
	delivered, missing int
	recent             []uplink // oldest first
}

type uplink struct {
	sim.Sent
	port uint32
}

// sampleMeters reads whole shards with their descendants, which are even samples of the fleet, until it has read enough.
func sampleMeters(ctx context.Context, f feed[*api.Reading], o Options) (*meters, error) {
	o.Logf("reading payloads")
	m := &meters{bySession: map[uint64]*meter{}, below: math.MaxUint64, from: o.From, to: o.To}
	left := uint64(o.Reports)
	for i, first := range streamReservoir.rand(o.Seed).Perm(f.shards.First()) {
		family := slices.DeleteFunc(slices.Clone(f.shards.All()), func(shard int) bool { return f.shards.Lineage(shard)[0] != first })
		spans, total := make([]span, len(family)), uint64(0)
		for n, shard := range family {
			var err error
			if spans[n], err = f.held(ctx, uint32(shard), time.Time{}, o.To, o.Reports/len(f.shards.All())); err != nil { // history may be older than the pilot
				return nil, err
			}
			total += spans[n].len()
		}
		if total > left && i > 0 {
			break
		}
		excess := total - min(total, left)
		left -= total - excess
		for n, s := range spans { // the oldest go first
			dropped := min(excess, s.len())
			excess, s.from = excess-dropped, s.from+dropped
			if err := f.each(ctx, uint32(family[n]), s, m.add); err != nil {
				return nil, err
			}
		}
	}
	for _, session := range slices.Sorted(maps.Keys(m.bySession)) {
		m.bySession[session].countGaps()
		m.list = append(m.list, m.bySession[session])
	}
	return m, nil
}

func hash(session uint64) uint64 { return session * 0x9e3779b97f4a7c15 }

func (s *meters) add(r *api.Reading) {
	if r.Profile != api.Profile_PROFILE_PLAIN || hash(r.Session) > s.below || !timeOf(r).Before(s.to) {
		return
	}
	m := s.bySession[r.Session]
	if m == nil {
		m = &meter{eui: r.DevEui, addr: frame.DevAddr(r.DevAddr)}
		s.bySession[r.Session] = m
	}
	if !timeOf(r).Before(s.from) && !r.Recovered {
		m.counters = append(m.counters, r.Fcnt)
	}
	m.remember(r)
	if len(s.bySession) > mostMeters {
		s.below -= s.below / 4
		maps.DeleteFunc(s.bySession, func(session uint64, _ *meter) bool { return hash(session) > s.below })
	}
}

// countGaps comes after the last reading, since a backlog gives them in any order.
func (m *meter) countGaps() {
	slices.Sort(m.counters)
	for i := 1; i < len(m.counters); i++ {
		if step := m.counters[i] - m.counters[i-1]; step > 0 && step <= longestGap {
			m.missing += int(step - 1)
		}
	}
	m.delivered, m.counters = len(m.counters), nil
}

func (m *meter) remember(r *api.Reading) {
	if n := len(r.Payload); r.GetFport() != 0 && n > 0 && n <= frame.MaxReadingLen {
		at, _ := slices.BinarySearchFunc(m.recent, r.Fcnt, func(u uplink, fcnt uint32) int { return cmp.Compare(u.FCnt, fcnt) })
		m.recent = slices.Insert(m.recent, at, uplink{sim.Sent{FCnt: r.Fcnt, Payload: slices.Clone(r.Payload)}, r.GetFport()})
		m.recent = m.recent[max(len(m.recent)-mostKept, 0):]
	}
}

// between is the count of counters between its first reading and its last.
func (m *meter) between() int { return max(m.delivered-2, 0) + m.missing }

func (s *meters) askTypes(ctx context.Context, cluster *client.Client) error {
	const atOnce = 256
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	for _, m := range s.list {
		group.Go(func() error {
			info, err := cluster.GetMeter(ctx, m.eui)
			if status.Code(err) == codes.NotFound {
				return nil
			}
			for _, session := range info.GetSessions() {
				m.deviceType = cmp.Or(session.Type, m.deviceType)
			}
			return err
		})
	}
	return group.Wait()
}
