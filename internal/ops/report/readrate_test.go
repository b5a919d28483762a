package report

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"
	_ "time/tzdata"

	"pgregory.net/rapid"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/cluster/levels"
)

// world is a cluster of three shards, with its feeds in the order in which they were stored.
type world struct {
	sessions                   [3][]*api.ListedSession
	readings                   [3][]*api.Reading
	verdicts                   [3][]*api.Verdict
	labels                     map[uint64]*api.Labels
	keptFrom, verdictsKeptFrom int64
}

func (w *world) Topology(context.Context) (*api.Topology, error) {
	return &api.Topology{Shards: make([]*api.Placement, len(w.sessions)), Level: uint32(levels.Newest)}, nil
}

func (w *world) ListMeters(_ context.Context, r *api.ListMetersRequest) (*api.MeterPage, error) {
	return &api.MeterPage{Sessions: slices.DeleteFunc(slices.Clone(w.sessions[r.Shard]), func(s *api.ListedSession) bool {
		return r.UnlessSuperseded && s.Info.State == api.SessionState_SESSION_STATE_SUPERSEDED
	})}, nil
}

func (w *world) Labels(_ context.Context, euis ...uint64) (labels []*api.Labels, _ error) {
	for _, eui := range euis {
		labels = append(labels, w.labels[eui])
	}
	return labels, nil
}

// ReadReadings heeds no filter, as a node need not.
func (w *world) ReadReadings(_ context.Context, _ client.ReadOptions, handle func(*api.ReadingBatch) error) (err error) {
	for shard, readings := range w.readings {
		err = errors.Join(err, handle(&api.ReadingBatch{Shard: uint32(shard), EndOffset: uint64(len(readings)), KeptFromUnixMs: w.keptFrom}),
			handle(&api.ReadingBatch{Shard: uint32(shard), Readings: readings}))
	}
	return err
}

func (w *world) ReadVerdicts(_ context.Context, _ client.ReadOptions, handle func(*api.VerdictBatch) error) (err error) {
	for shard, verdicts := range w.verdicts {
		err = errors.Join(err, handle(&api.VerdictBatch{Shard: uint32(shard), Verdicts: verdicts, KeptFromUnixMs: w.verdictsKeptFrom}))
	}
	return err
}

// Each zone's clocks change on its day: at midnight in both directions, by half an hour, and by a whole day.
var clockChanges = [][2]string{
	{"Europe/Berlin", "2026-03-29"}, {"Europe/Berlin", "2026-10-25"}, {"America/Havana", "2026-03-08"}, {"America/Havana", "2026-11-01"},
	{"America/Santiago", "2026-04-05"}, {"America/Santiago", "2026-09-06"}, {"Australia/Lord_Howe", "2026-10-04"}, {"Pacific/Apia", "2011-12-30"},
	{"Asia/Kathmandu", "2026-01-01"}, {"Pacific/Kiritimati", "2026-01-01"}, {"Etc/GMT+12", "2026-01-01"}, {"UTC", "2026-03-01"},
}

func TestTheReadRateIsThatOfANaiveCount(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		change := rapid.SampledFrom(clockChanges).Draw(t, "zone")
		zone, _ := time.LoadLocation(change[0])
		around, _ := time.Parse(time.DateOnly, change[1])
		days, last := rapid.IntRange(1, 4).Draw(t, "days"), around.AddDate(0, 0, rapid.IntRange(-1, 4).Draw(t, "last day"))
		inWindow := map[string]bool{}
		for back := range days {
			inWindow[last.AddDate(0, 0, -back).Format(time.DateOnly)] = true
		}
		window, err := NewWindow(days, last.Format(time.DateOnly), zone, last.AddDate(0, 0, 9))
		if err != nil {
			t.Fatal(err)
		}
		moment := rapid.Custom(func(t *rapid.T) time.Time { // most are at an edge, or an hour or so from it
			near := rapid.SampledFrom([]time.Time{window.From, window.To, last}).Draw(t, "near")
			return near.Add(time.Duration(rapid.IntRange(-6, 6).Draw(t, "quarters"))*15*time.Minute - time.Duration(rapid.IntRange(0, 1).Draw(t, "ms"))*time.Millisecond)
		})

		w, want := &world{labels: map[uint64]*api.Labels{}}, map[string][3]uint64{}
		oneIn := func(n int, what string) bool { return rapid.IntRange(1, n).Draw(t, what) == n }
		for eui := range rapid.Uint64Range(0, 12).Draw(t, "meters") {
			info := &api.SessionInfo{Type: rapid.SampledFrom([]string{"", "water"}).Draw(t, "type"), Profile: api.Profile_PROFILE_PLAIN}
			groups := []string{"total ", "type " + info.Type, "profile plain"}
			if oneIn(2, "full") {
				info.Profile, groups[2] = api.Profile_PROFILE_FULL, "profile full"
			}
			for _, name := range rapid.SliceOfNDistinct(rapid.SampledFrom([]string{"district", "wave"}), 0, 2, rapid.ID).Draw(t, "tags") {
				tag := &api.Tag{Name: name, Value: rapid.SampledFrom([]string{"1", "2"}).Draw(t, "value")}
				w.labels[eui], groups = &api.Labels{Tags: append(w.labels[eui].GetTags(), tag)}, append(groups, "tag "+name+"="+tag.Value)
			}
			// One that was added in the window has no earlier readings, and perhaps none at all. One that was erased may be registered again.
			registered, erased := !oneIn(5, "removed"), oneIn(5, "erased")
			var read, withoutRepair uint64
			for session := range rapid.Uint64Range(1, 3).Draw(t, "sessions") {
				shard, listed := rapid.IntRange(0, 2).Draw(t, "shard"), &api.SessionInfo{Type: info.Type, Profile: info.Profile}
				if session > 0 && !oneIn(3, "pending") {
					listed.Type, listed.State = "former", api.SessionState_SESSION_STATE_SUPERSEDED
				}
				if registered {
					w.sessions[shard] = append(w.sessions[shard], &api.ListedSession{Info: listed, Trouble: &api.MeterTrouble{DevEui: eui}})
				}
				for fcnt := range rapid.Uint32Range(0, 3).Draw(t, "readings") {
					heard, cleanCopy := moment.Draw(t, "heard"), oneIn(3, "a clean copy comes late")
					r := &api.Reading{DevEui: eui, Session: 10*eui + session, Fcnt: fcnt, Fport: new(uint32(2)), TimeUnixMs: heard.UnixMilli(), Recovered: !oneIn(3, "clean")}
					v := &api.Verdict{DevEui: eui, Session: r.Session, Fcnt: fcnt, LateCleanCopy: r.Recovered && cleanCopy, TimeUnixMs: moment.Draw(t, "copy").UnixMilli()}
					if v.LateCleanCopy && oneIn(3, "from before the upgrade") {
						v.LateCleanCopy, v.Outcome = false, api.Outcome_OUTCOME_CLEAN
					}
					switch {
					case erased:
						r, v = &api.Reading{Erased: true}, &api.Verdict{Erased: true}
					case oneIn(10, "only MAC commands"):
						r.Fport = nil
					case oneIn(10, "relayed"):
						r.Relayed = true
					case inWindow[heard.In(zone).Format(time.DateOnly)]:
						if read = 1; !r.Recovered || cleanCopy {
							withoutRepair = 1
						}
					}
					place := rapid.IntRange(0, len(w.readings[shard])).Draw(t, "place, since backlogs come in any order")
					w.readings[shard], w.verdicts[shard] = slices.Insert(w.readings[shard], place, r), append(w.verdicts[shard], v)
				}
			}
			for _, group := range groups {
				if sum := want[group]; registered {
					want[group] = [3]uint64{sum[0] + 1, sum[1] + read, sum[2] + withoutRepair}
				}
			}
		}

		rate, err := AskReadRate(context.Background(), w, Feeds{Cluster: w}, window)
		got := map[string][3]uint64{}
		for _, d := range append(rate.divisions(), readDivision{"total", []ReadGroup{{MeterCount: rate.MeterCount}}}) {
			for _, row := range d.rows {
				if row.Meters > 0 {
					got[d.by+" "+row.Name] = [3]uint64{row.Meters, row.Read, row.ReadWithoutRepair}
				}
			}
		}
		if err != nil || !maps.Equal(got, want) {
			t.Fatalf("%v: got %v (%v), want %v", window, got, err, want)
		}
	})
}

func TestAWindowEndsWithALocalDay(t *testing.T) {
	zone, _ := time.LoadLocation("Europe/Berlin")
	now := time.Date(2026, 3, 30, 0, 30, 0, 0, zone) // it is still the 29th in UTC, and that day had 23 hours here
	for until, want := range map[string]string{
		"": "2026-03-30", "Today": "2026-03-30", "now": "2026-03-30", "1d": "2026-03-29", "1h": "2026-03-29", "2026-03-30": "2026-03-30",
		"2026-03-31": "has yet to begin", "soon": "is no time", "-1d": "is no time",
	} {
		if w, err := NewWindow(3, until, zone, now); !strings.Contains(fmt.Sprint(w.Last, err), want) {
			t.Errorf("%q gives %v and %v, want %s", until, w, err, want)
		}
	}
}

func TestAReadRateSaysWhatRepairIsWorthOrThatReadingsAreGone(t *testing.T) {
	window, _ := NewWindow(3, "", time.UTC, time.Unix(20_000*daySeconds, 0))
	w := &world{labels: map[uint64]*api.Labels{0: {Tags: []*api.Tag{{Name: "+a", Value: "b"}}}}}
	for eui := range uint64(1000) {
		w.sessions[0] = append(w.sessions[0], &api.ListedSession{Info: &api.SessionInfo{}, Trouble: &api.MeterTrouble{DevEui: eui}})
		w.readings[0] = append(w.readings[0], &api.Reading{DevEui: eui, Session: eui, Fport: new(uint32(1)), TimeUnixMs: window.From.UnixMilli(), Recovered: eui < 4})
	}
	var table strings.Builder
	rate, _ := AskReadRate(t.Context(), w, Feeds{Cluster: w}, window)
	if err := rate.WriteCSV(&table); err != nil || !strings.Contains(table.String(), "tag,'+a=b,1,1,0,1.00000,0.00000,2024-10-02,2024-10-04,UTC") {
		t.Errorf("%v in\n%s", err, &table)
	}
	if !strings.Contains(rate.String(), "worth little for this window: it added 4 of the meters, or 0.40 points") {
		t.Error(rate.String())
	}
	w.readings[0][4].Recovered = true
	if rate, _ = AskReadRate(t.Context(), w, Feeds{Cluster: w}, window); rate.WorthLittle || !strings.Contains(rate.String(), "Repair added 5") {
		t.Error(rate.String())
	}
	if _, err := AskReadRate(t.Context(), w, Feeds{Cluster: w, Most: 999}, window); !errors.Is(err, ErrTooMany) {
		t.Errorf("past its limit, it gave %v", err)
	}
	w.verdictsKeptFrom = window.From.UnixMilli() + 1
	if _, err := AskReadRate(t.Context(), w, Feeds{Cluster: w}, window); !errors.As(err, new(NotHeldError)) {
		t.Errorf("with verdicts gone, it gave %v", err)
	}
	w.keptFrom, w.verdictsKeptFrom = w.verdictsKeptFrom, 0
	if _, err := AskReadRate(t.Context(), w, Feeds{Cluster: w}, window); !errors.As(err, new(NotHeldError)) {
		t.Errorf("with readings gone, it gave %v", err)
	}
}
