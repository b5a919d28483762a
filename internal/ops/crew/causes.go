package crew

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/ops/health"
	"fernmoor.example/reweave/internal/ops/report"
)

// Cause is why a meter is probably in trouble.
type Cause string

// The causes, in the order of a list.
const (
	Stopped       Cause = "stopped"
	PoorSignal    Cause = "poor_signal"
	Misregistered Cause = "registration"
	NeverHeard    Cause = "never_heard"
	BehindGateway Cause = "gateway"
)

var causes = []Cause{Stopped, PoorSignal, Misregistered, NeverHeard, BehindGateway}

// Remedy says what to do about a meter.
func (c Cause) Remedy() string {
	return map[Cause]string{
		Stopped:       "Visit the meter, and check its battery and antenna.",
		PoorSignal:    "Improve the meter's antenna or its place, or add a gateway nearby.",
		Misregistered: "Send no crew. `reweave meters history` says why its frames fail.",
		NeverHeard:    "Check that it has been fitted, and its address and keys.",
		BehindGateway: "Mend its gateway, and do not visit the meter yet.",
	}[c]
}

// Meter is one that is silent, or loses readings.
type Meter struct {
	DevEUI frame.EUI64 `json:"dev_eui"`
	report.Labels
	Cause Cause  `json:"cause"`
	What  string `json:"what"`
	// Gateway has brought most of the readings that the cluster still holds, or else the last one.
	Gateway frame.EUI64 `json:"gateway,omitzero"`
	// OtherGateways counts those that have brought any of the rest.
	OtherGateways int       `json:"other_gateways"`
	LastReading   time.Time `json:"last_reading,omitzero"`
	Do            string    `json:"do"`
}

// evidence is what a meter's history adds.
type evidence struct {
	// stations have brought its readings, and the one with the most is first.
	stations    []frame.EUI64
	lastReading time.Time
	// failure is why most copies since its last reading gave none.
	failure api.Reason
}

func evidenceOf(history *api.MeterHistory) (e evidence) {
	brought, failures := map[frame.EUI64]int{}, map[api.Reason]int{}
	var lastMs int64
	for _, r := range history.Readings {
		for _, reception := range r.Receptions {
			brought[frame.EUI64(reception.Station)]++
		}
		lastMs = max(lastMs, r.TimeUnixMs)
		e.lastReading = time.UnixMilli(lastMs).UTC()
	}
	const siblingsComeInMs = 10_000
	for _, v := range history.Failures {
		if v.TimeUnixMs > lastMs+siblingsComeInMs {
			failures[v.Reason]++
		}
	}
	if e.stations = commonestFirst(brought); len(failures) > 0 {
		e.failure = commonestFirst(failures)[0]
	}
	return e
}

func commonestFirst[K cmp.Ordered](counts map[K]int) []K {
	return slices.SortedFunc(maps.Keys(counts), func(a, b K) int { return cmp.Or(cmp.Compare(counts[b], counts[a]), cmp.Compare(a, b)) })
}

func (s suspect) gateways(e evidence) []frame.EUI64 {
	if len(e.stations) == 0 && s.station != 0 {
		return []frame.EUI64{s.station}
	}
	return e.stations
}

func (s suspect) cause(faults faults, e evidence) Cause {
	// A gateway that went on working after the meter had fallen silent did not silence it.
	outlivedIt := func(f health.StationFault) bool {
		return s.silent && f.Fault != health.StationDamaging && f.LastReport.After(s.lastReading.Add(2*cmp.Or(s.interval, 24*time.Hour)))
	}
	sound := func(eui frame.EUI64) bool {
		f, faulty := faults[eui]
		return !faulty || outlivedIt(f)
	}
	damaged := e.failure == api.Reason_REASON_TOO_DAMAGED || e.failure == api.Reason_REASON_NOISE
	switch gateways := s.gateways(e); {
	case s.silent && e.failure != api.Reason_REASON_UNSPECIFIED && !damaged:
		return Misregistered
	case len(gateways) > 0 && !sound(gateways[0]):
		return BehindGateway
	case !s.silent || damaged:
		return PoorSignal
	case s.lastReading.IsZero():
		return NeverHeard
	}
	return Stopped
}

func (s suspect) describe(faults faults, e evidence) Meter {
	if e.lastReading.After(s.lastReading) {
		s.lastReading = e.lastReading
	}
	m := Meter{DevEUI: s.eui, Cause: s.cause(faults, e), LastReading: s.lastReading.Truncate(time.Second)}
	if gateways := s.gateways(e); len(gateways) > 0 {
		m.Gateway, m.OtherGateways = gateways[0], len(gateways)-1
	}
	switch {
	case !s.silent:
		m.What = fmt.Sprintf("lost %d of its last %d readings", s.missed, s.counters)
	case s.interval > 0:
		m.What = fmt.Sprintf("%d readings are overdue", s.missed)
	default:
		m.What = "no reading yesterday or today"
	}
	if s.silent && e.failure != api.Reason_REASON_UNSPECIFIED {
		m.What += ", and its frames fail as " + health.ReasonName(e.failure)
	}
	m.Do = m.Cause.Remedy()
	return m
}

// diagnose reads the histories of the first meters only, since each is a search of the feeds.
func diagnose(ctx context.Context, cluster Cluster, suspects []suspect, faults faults) ([]Meter, error) {
	const mostSearched, searchesAtOnce = 1000, 4
	meters := make([]Meter, len(suspects))
	searches, ctx := errgroup.WithContext(ctx)
	searches.SetLimit(searchesAtOnce)
	for i, s := range suspects {
		if meters[i] = s.describe(faults, evidence{}); i >= mostSearched {
			continue
		}
		searches.Go(func() error {
			history, err := cluster.GetMeterHistory(ctx, &api.MeterHistoryRequest{DevEui: uint64(s.eui)})
			if err == nil {
				meters[i] = s.describe(faults, evidenceOf(history))
			} else if status.Code(err) != codes.NotFound { // it has just been erased
				return err
			}
			return nil
		})
	}
	err := searches.Wait()
	slices.SortStableFunc(meters, func(a, b Meter) int { return slices.Index(causes, a.Cause) - slices.Index(causes, b.Cause) })
	return meters, err
}
