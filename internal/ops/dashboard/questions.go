package dashboard

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/ops/crew"
	"fernmoor.example/reweave/internal/ops/explain"
	"fernmoor.example/reweave/internal/ops/health"
	"fernmoor.example/reweave/internal/ops/lookup"
	"fernmoor.example/reweave/internal/ops/report"
)

// exportedMeters bounds the worst-served meters that a browser is handed.
const exportedMeters = 10_000

func (v *Viewer) view(context.Context, url.Values) (any, error) {
	latest := v.monitor.latest.Load()
	return struct {
		*view
		// AgeMs is by the wall clock, which runs while the machine sleeps.
		AgeMs int64 `json:"age_ms"`
	}{latest, time.Now().UnixMilli() - latest.at.UnixMilli()}, nil
}

func (v *Viewer) explain(ctx context.Context, form url.Values) (any, error) {
	var fcnt explain.Counter
	var session explain.SessionID
	if err := errors.Join(fcnt.UnmarshalText([]byte(field(form, "fcnt"))), session.UnmarshalText([]byte(field(form, "session")))); err != nil {
		return nil, badInput(err)
	}
	eui, err := v.meter(ctx, field(form, "eui"))
	if err != nil {
		return nil, err
	}
	request := &api.ExplainRequest{DevEui: uint64(eui), Fcnt: uint32(fcnt), Session: uint64(session)}
	explanation, err := v.source.Explain(ctx, request)
	if err != nil {
		return nil, err
	}
	top, err := v.source.Topology(ctx)
	if err != nil {
		return nil, err
	}
	return explain.Tell(topology.Lengths(top), request, explanation), nil
}

func (v *Viewer) history(ctx context.Context, form url.Values) (any, error) {
	eui, err := v.meter(ctx, field(form, "meter"))
	if err != nil {
		return nil, err
	}
	period, err := periodFields(form, "since", "until")
	if err != nil {
		return nil, err
	}
	request, err := report.HistoryRequest(eui, period)
	if err != nil {
		return nil, badInput(err)
	}
	found, err := v.source.GetMeterHistory(ctx, request)
	if err != nil {
		return nil, err
	}
	return report.NewHistory(request, found), nil
}

func (v *Viewer) report(ctx context.Context, form url.Values) (any, error) {
	period, err := periodFields(form, "period", "period_end")
	if err != nil {
		return nil, err
	}
	var batteries []report.Battery
	if text := field(form, "battery"); text != "" {
		batteries = make([]report.Battery, 1)
		if err := batteries[0].UnmarshalText([]byte(text)); err != nil {
			return nil, badInput(err)
		}
	}
	r, err := report.Ask(ctx, v.source, period, time.Now())
	if err != nil {
		return nil, err
	}
	if err := r.AddBatteries(batteries); err != nil {
		return nil, badInput(err)
	}
	return r, nil
}

func (v *Viewer) worst(ctx context.Context, _ url.Values) (any, error) {
	return report.FindWorst(ctx, v.source, exportedMeters)
}

// silentMeters is written as it is read from the cluster.
type silentMeters func(io.Writer) error

func (write silentMeters) WriteCSV(w io.Writer) error { return write(w) }

func (v *Viewer) silent(ctx context.Context, _ url.Values) (any, error) {
	return silentMeters(func(w io.Writer) error {
		// A browser is handed the file whole, from this process's memory.
		const mostBytes = 64 << 20
		_, err := report.Export(ctx, v.source, report.Silent(time.Now()), report.NewRows(&limited{w, mostBytes}, false, report.Exported))
		return err
	}), nil
}

type limited struct {
	io.Writer
	left int
}

func (l *limited) Write(p []byte) (int, error) {
	if l.left -= len(p); l.left < 0 {
		return 0, badInput(errors.New("too many meters are silent for a browser: use `reweave meters export --silent`"))
	}
	return l.Writer.Write(p)
}

func (v *Viewer) stations(ctx context.Context, _ url.Values) (any, error) {
	cluster, err := health.Ask(ctx, v.source, &api.StatusRequest{Detail: true})
	if err != nil {
		return nil, err
	}
	accounts, err := v.source.GetAccounts(ctx, &api.AccountsRequest{})
	if err != nil {
		return nil, err
	}
	all, shown := report.NewStations(cluster, accounts), map[frame.EUI64]station{}
	for _, s := range v.monitor.latest.Load().Stations {
		shown[s.EUI] = s
	}
	for i, s := range all.Stations { // the page follows the last seconds, and the nodes the last minute
		if onPage, found := shown[s.EUI]; found {
			all.Stations[i].PerS, all.Stations[i].DamagedShare = onPage.Rate, onPage.Damaged
		}
	}
	return all, nil
}

func (v *Viewer) worklist(ctx context.Context, _ url.Values) (any, error) {
	const perCause = 100
	return crew.Ask(ctx, v.source, perCause, time.Now())
}

func (v *Viewer) meter(ctx context.Context, text string) (frame.EUI64, error) {
	var name lookup.Name
	if err := name.UnmarshalText([]byte(text)); err != nil {
		return 0, badInput(err)
	}
	eui, err := lookup.Meter(ctx, v.source, name)
	if unknown, is := errors.AsType[lookup.Unknown](err); is {
		return 0, badInput(unknown)
	}
	return eui, err
}

func field(form url.Values, name string) string { return strings.TrimSpace(form.Get(name)) }

// periodFields leaves an end open if its field is empty.
func periodFields(form url.Values, since, until string) (p report.Period, err error) {
	now := time.Now()
	if text := field(form, since); text != "" {
		p.Since, err = report.ParseSince(text, now)
	}
	if text := field(form, until); text != "" && err == nil {
		p.Until, err = report.ParseUntil(text, now)
	}
	if err = cmp.Or(err, p.Check()); err != nil {
		return p, badInput(err)
	}
	return p, nil
}

func badInput(err error) error { return &failure{Message: err.Error(), code: http.StatusBadRequest} }
