// Package crew makes the work list: the gateways and meters that need a visit, each with its likely cause.
package crew

import (
	"cmp"
	"context"
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/ops/health"
	"fernmoor.example/reweave/internal/ops/report"
)

// Cluster is asked for all that a list needs. A client.Client is one.
type Cluster interface {
	health.Source
	report.Registry
	GetMeterHistory(context.Context, *api.MeterHistoryRequest) (*api.MeterHistory, error)
}

// List has the gateways first, since mending one may mend thousands of meters.
type List struct {
	Gateways []Gateway `json:"gateways"`
	Meters   []Meter   `json:"meters"`
	// MetersFound counts all that are silent or lose readings, though the list may have fewer.
	MetersFound int `json:"meters_found"`
}

// Gateway is one that has a fault.
type Gateway struct {
	health.StationFault
	// Meters counts those with an interval that are silent or lose readings, and whose last reading it brought.
	Meters int    `json:"meters"`
	Do     string `json:"do"`
}

// Ask makes the list, with up to limit meters for each kind of trouble. 0 is no limit.
func Ask(ctx context.Context, cluster Cluster, limit int, now time.Time) (List, error) {
	status, err := health.Ask(ctx, cluster, &api.StatusRequest{Detail: true})
	if err != nil {
		return List{}, err
	}
	faults := faults{}
	for _, f := range health.Assess(status, now).FaultyStations {
		faults[f.Station] = f
	}
	found, err := survey(ctx, cluster, status.Topology, faults, limit, now)
	if err != nil {
		return List{}, err
	}
	list := List{Gateways: []Gateway{}, MetersFound: found.meters}
	if list.Meters, err = diagnose(ctx, cluster, found.worst(), faults); err != nil {
		return List{}, err
	}
	if err := label(ctx, cluster, list.Meters); err != nil {
		return List{}, err
	}
	for eui, f := range faults {
		list.Gateways = append(list.Gateways, Gateway{f, found.behind[eui], f.Remedy()})
	}
	slices.SortFunc(list.Gateways, func(a, b Gateway) int {
		return cmp.Or(trueFirst(a.Raised(), b.Raised()), cmp.Compare(b.Meters, a.Meters), cmp.Compare(a.Station, b.Station))
	})
	return list, nil
}

func label(ctx context.Context, from report.Labeller, meters []Meter) error {
	euis := make([]uint64, len(meters))
	for i, m := range meters {
		euis[i] = uint64(m.DevEUI)
	}
	labels, err := from.Labels(ctx, euis...)
	for i, l := range labels {
		meters[i].Labels = report.NewLabels(l.GetExternalId(), l.GetTags())
	}
	return err
}

type faults map[frame.EUI64]health.StationFault

func trueFirst(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return -1
	}
	return 1
}
