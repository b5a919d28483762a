package crew

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/ops/report"
)

// A meter loses readings if one in lossShare of its last counters is lost, and at least leastLost.
const lossShare, leastLost = 4, 3

// suspect is a meter in trouble, as its shard lists it.
type suspect struct {
	eui    frame.EUI64
	silent bool
	// missed is how many readings are overdue or lost, among counters if it is not silent.
	missed, counters uint64
	interval         time.Duration
	// lastReading is zero if it has never been heard. For a meter with no interval, it is the start of that day.
	lastReading time.Time
	// station brought its last reading. It is known only for a meter with an interval.
	station frame.EUI64
}

func suspectOf(listed *api.ListedSession, silent bool) suspect {
	s := suspect{eui: frame.EUI64(listed.Trouble.GetDevEui()), silent: silent, missed: listed.Overdue,
		interval: time.Duration(listed.Info.GetIntervalS()) * time.Second, station: frame.EUI64(listed.LastStation)}
	if !silent {
		s.missed, s.counters = uint64(listed.Trouble.GetLost()), uint64(listed.Trouble.GetCounters())
	}
	if listed.LastReadingUnixMs > 0 {
		s.lastReading = time.UnixMilli(listed.LastReadingUnixMs).UTC()
	} else if listed.LastDay > 0 {
		s.lastReading = time.Unix(0, 0).UTC().AddDate(0, 0, int(listed.LastDay))
	}
	return s
}

// worstFirst puts the longest silence first, and then the most losses.
func worstFirst(a, b suspect) int {
	order := trueFirst(a.silent, b.silent)
	if a.silent {
		order = cmp.Or(order, a.lastReading.Compare(b.lastReading))
	}
	return cmp.Or(order, cmp.Compare(b.missed, a.missed), cmp.Compare(a.eui, b.eui))
}

// findings keep the worst of each cause, so that a dead gateway's meters do not crowd out those that need a visit.
type findings struct {
	limit   int
	byCause map[Cause][]suspect
	meters  int
	behind  map[frame.EUI64]int
}

func (f *findings) add(s suspect, faults faults) {
	cause := s.cause(faults, evidence{})
	if f.meters++; cause == BehindGateway {
		f.behind[s.station]++
	}
	if f.byCause[cause] = append(f.byCause[cause], s); f.limit > 0 && len(f.byCause[cause])/2 >= f.limit {
		f.cut(cause)
	}
}

func (f *findings) cut(cause Cause) {
	all := f.byCause[cause]
	slices.SortFunc(all, worstFirst)
	f.byCause[cause] = all[:min(len(all), cmp.Or(f.limit, len(all)))]
}

// worst takes from each cause in turn.
func (f *findings) worst() (all []suspect) {
	causes := slices.Sorted(maps.Keys(f.byCause))
	longest := 0
	for _, cause := range causes {
		f.cut(cause)
		longest = max(longest, len(f.byCause[cause]))
	}
	for i := range longest {
		for _, cause := range causes {
			if i < len(f.byCause[cause]) {
				all = append(all, f.byCause[cause][i])
			}
		}
	}
	return all
}

func survey(ctx context.Context, from report.Registry, top *api.Topology, faults faults, limit int, now time.Time) (*findings, error) {
	found := &findings{limit: limit, byCause: map[Cause][]suspect{}, behind: map[frame.EUI64]int{}}
	listed := map[frame.EUI64]struct{}{} // a silent meter may have lost readings too, and any may have a pending session
	each := func(request *api.ListMetersRequest, silent bool) error {
		return report.EachPage(ctx, from, top, request, func(page *api.MeterPage) error {
			for _, session := range page.Sessions {
				s := suspectOf(session, silent)
				if _, again := listed[s.eui]; !again && (silent || s.missed >= leastLost && s.missed*lossShare >= s.counters) {
					listed[s.eui] = struct{}{}
					found.add(s, faults)
				}
			}
			return nil
		})
	}
	if err := each(report.Silent(now), true); err != nil {
		return nil, err
	}
	return found, each(&api.ListMetersRequest{WorseThan: &api.MeterTrouble{Lost: leastLost - 1, Recovered: 1 << 31}, UnlessSuperseded: true, NowUnixMs: now.UnixMilli()}, false)
}
