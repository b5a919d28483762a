package report

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"iter"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/cluster/shardmap"
	"fernmoor.example/reweave/internal/ops/explain"
	"fernmoor.example/reweave/internal/ops/meterlist"
)

// Registry lists a cluster's sessions. A client.Client is one.
type Registry interface {
	Topology(context.Context) (*api.Topology, error)
	ListMeters(context.Context, *api.ListMetersRequest) (*api.MeterPage, error)
	Labeller
}

// EachPage visits every shard's pages, one at a time but in no order. visit may narrow the request for the later ones.
func EachPage(ctx context.Context, registry Registry, top *api.Topology, request *api.ListMetersRequest, visit func(*api.MeterPage) error) error {
	var mu sync.Mutex
	return eachPageAtOnce(ctx, registry, top, func() *api.ListMetersRequest {
		mu.Lock()
		defer mu.Unlock()
		return proto.CloneOf(request)
	}, func(page *api.MeterPage) error {
		mu.Lock()
		defer mu.Unlock()
		return visit(page)
	})
}

// eachPageAtOnce calls its functions for several shards at a time.
func eachPageAtOnce(ctx context.Context, registry Registry, top *api.Topology, newRequest func() *api.ListMetersRequest, visit func(*api.MeterPage) error) error {
	const shardsAtOnce = 12
	shards, ctx := errgroup.WithContext(ctx)
	shards.SetLimit(shardsAtOnce)
	var list func(shard, from uint32) error
	list = func(shard, from uint32) error {
		for more := true; more; more = from != 0 {
			asked := newRequest()
			asked.Shard, asked.From = shard, from
			page, err := registry.ListMeters(ctx, asked)
			if err != nil {
				return err
			}
			for _, child := range page.Children { // it has been split meanwhile
				if err := list(child, from); err != nil {
					return err
				}
			}
			if err := visit(page); err != nil {
				return err
			}
			from = page.Next
		}
		return nil
	}
	for _, shard := range shardmap.Of(top).Live() {
		shards.Go(func() error { return list(uint32(shard), 0) })
	}
	return shards.Wait()
}

// NotPutSince counts the current sessions that have not been put since the recovery with some number, and names the meters of up to most.
func NotPutSince(ctx context.Context, from Registry, top *api.Topology, recovery uint32, most int) (sessions uint64, euis []uint64, err error) {
	request := &api.ListMetersRequest{UnlessSuperseded: true, UnlessPutSince: recovery}
	err = EachPage(ctx, from, top, request, func(page *api.MeterPage) error {
		for _, listed := range page.Sessions[:min(len(page.Sessions), most-len(euis))] {
			euis = append(euis, listed.Trouble.GetDevEui())
		}
		sessions, request.CountOnly = sessions+uint64(page.Count), len(euis) == most
		return nil
	})
	return sessions, euis, err
}

// Silent asks for the meters that have missed their last two readings. Of those with
// no interval, it asks for the ones that have had a reading, but none yesterday or today.
func Silent(now time.Time) *api.ListMetersRequest {
	return &api.ListMetersRequest{SilentSinceDay: dayOf(now) - 1, NowUnixMs: now.UnixMilli()}
}

// Sends names the profile of a session's latest readings, or is empty if none is known.
func Sends(info *api.SessionInfo) string {
	if info.Sends == api.Profile_PROFILE_UNSPECIFIED {
		return ""
	}
	return explain.ProfileName(info.Sends)
}

// Exported are the columns of Export.
var Exported = []string{
	"dev_eui", "dev_addr", "session", "superseded", "type", "profile", "fport", "confirmed", "adr",
	"reading_bytes", "other_formats", "next_fcnt", "counter_reset", "last_reading", "sends",
	"interval", "last_reading_time", "last_station", "overdue", "frame_version", "external_id", "tags",
}

// Export writes a row for each live session that a request asks for, in no order, and returns how many.
func Export(ctx context.Context, from Registry, request *api.ListMetersRequest, out *Rows) (sessions int, err error) {
	top, err := from.Topology(ctx)
	if err != nil {
		return 0, err
	}
	var mu sync.Mutex
	err = eachPageAtOnce(ctx, from, top, func() *api.ListMetersRequest { return proto.CloneOf(request) }, func(page *api.MeterPage) error {
		labels, err := labelsOfPage(ctx, from, page)
		if err != nil {
			return err
		}
		text := out.Format(func(rows *Rows) {
			for i, listed := range page.Sessions {
				export(listed, labels[i], top, rows)
			}
		})
		mu.Lock()
		defer mu.Unlock()
		sessions += len(page.Sessions)
		return out.AddFormatted(text)
	})
	return sessions, cmp.Or(err, out.Flush())
}

func export(listed *api.ListedSession, labels *api.Labels, top *api.Topology, out *Rows) {
	info := listed.Info
	var lastDay, lastTime, lastStation, overdue any // nil where nothing is known
	if listed.LastDay > 0 {
		lastDay = dayName(listed.LastDay)
	}
	if listed.LastReadingUnixMs > 0 {
		lastTime, lastStation = stamp(timeOf(listed.LastReadingUnixMs)), frame.EUI64(listed.LastStation).String()
	}
	if info.IntervalS > 0 {
		overdue = listed.Overdue
	}
	out.Add(frame.EUI64(listed.Trouble.GetDevEui()).String(), frame.DevAddr(info.DevAddr).String(), sessionName(info.Session), info.State == api.SessionState_SESSION_STATE_SUPERSEDED,
		Text(info.Type), explain.ProfileName(info.Profile), info.Fport, info.Confirmed, info.Adr, cmp.Or(info.ReadingBytes, top.ReadingBytes), meterlist.OtherFormats(info),
		info.NextFcnt, info.CounterReset, lastDay, Sends(info), meterlist.Interval(info), lastTime, lastStation, overdue, max(1, info.FrameVersion),
		Text(labels.GetExternalId()), labels.GetTags())
}

// WorstMeter has a session's lost and rescued readings among its last 128 counters.
type WorstMeter struct {
	DevEUI  frame.EUI64 `json:"dev_eui"`
	Profile string      `json:"profile"`
	Type    string      `json:"type"`
	Lost    uint32      `json:"lost"`
	Rescued uint32      `json:"rescued"`
	Labels
}

func (m WorstMeter) trouble() *api.MeterTrouble {
	return &api.MeterTrouble{DevEui: uint64(m.DevEUI), Lost: m.Lost, Recovered: m.Rescued}
}

// Worst is the worst-served meters, in the order of api.WorstFirst.
type Worst struct {
	Meters []WorstMeter `json:"meters"`
}

// FindWorst looks at every current session, and returns up to limit of the meters that had a reading lost or rescued. 0 is no limit.
func FindWorst(ctx context.Context, from Registry, limit int) (Worst, error) {
	top, err := from.Topology(ctx)
	if err != nil {
		return Worst{}, err
	}
	meters, request := []WorstMeter{}, &api.ListMetersRequest{WorseThan: &api.MeterTrouble{}}
	cut := func() {
		slices.SortFunc(meters, func(a, b WorstMeter) int { return api.WorstFirst(a.trouble(), b.trouble()) })
		listed := map[frame.EUI64]bool{} // a meter may have a pending session too
		meters = slices.DeleteFunc(meters, func(m WorstMeter) bool {
			again := listed[m.DevEUI]
			listed[m.DevEUI] = true
			return again
		})
		if limit > 0 && len(meters) >= limit {
			meters, request.WorseThan = meters[:limit], meters[limit-1].trouble()
		}
	}
	err = EachPage(ctx, from, top, request, func(page *api.MeterPage) error {
		for _, s := range page.Sessions {
			if t := s.Trouble; s.Info.GetState() != api.SessionState_SESSION_STATE_SUPERSEDED {
				meters = append(meters, WorstMeter{frame.EUI64(t.GetDevEui()), explain.ProfileName(t.GetProfile()), s.Info.GetType(), t.GetLost(), t.GetRecovered(), Labels{}})
			}
		}
		if limit > 0 && len(meters)/2 >= limit {
			cut()
		}
		return nil
	})
	if cut(); err == nil {
		err = LabelWorst(ctx, from, meters)
	}
	return Worst{meters}, err
}

// LabelWorst gives them their external ids and tags.
func LabelWorst(ctx context.Context, from Labeller, meters []WorstMeter) error {
	euis := make([]uint64, len(meters))
	for i, m := range meters {
		euis[i] = uint64(m.DevEUI)
	}
	labels, err := from.Labels(ctx, euis...)
	for i, l := range labels {
		meters[i].Labels = NewLabels(l.GetExternalId(), l.GetTags())
	}
	return err
}

func (w Worst) records(name func(string) string, tags func(Labels) string) iter.Seq[[]string] {
	return func(yield func([]string) bool) {
		more := yield([]string{"dev_eui", "lost", "rescued", "profile", "type", "external_id", "tags"})
		for i := 0; more && i < len(w.Meters); i++ {
			m := w.Meters[i]
			more = yield([]string{m.DevEUI.String(), fmt.Sprint(m.Lost), fmt.Sprint(m.Rescued), m.Profile, name(m.Type), name(m.ExternalID), tags(m.Labels)})
		}
	}
}

func (w Worst) String() string { return asText(w.records(Printable, Labels.TagsText)) }

// WriteCSV writes a row for each meter.
func (w Worst) WriteCSV(to io.Writer) error {
	return asCSV(to, w.records(meterlist.Inert, Labels.TagsCell))
}
