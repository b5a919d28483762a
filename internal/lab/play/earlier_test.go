package play

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/sim"
)

func watered(s *sim.Scenario) {
	calm(s)
	s.Meters, s.Population = 1500, sim.Population{Sources: []sim.Source{sim.Water()}, Earlier: 2}
}

// counters reads the whole feed, and gives each meter's counters in order of delivery.
func counters(t *testing.T, admin *client.Client, readings int64) map[uint64][]uint32 {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	all, enough := map[uint64][]uint32{}, errors.New("enough")
	err := admin.ReadReadings(ctx, client.ReadOptions{}, func(b *api.ReadingBatch) error {
		for _, r := range b.Readings {
			all[r.DevEui] = append(all[r.DevEui], r.Fcnt)
		}
		readings -= int64(len(b.Readings))
		if readings <= 0 {
			return enough
		}
		return nil
	})
	if !errors.Is(err, enough) {
		t.Fatalf("%d readings are missing: %v", readings, err)
	}
	return all
}

func TestSeriesBeginWithEarlierReadingsAndGoOnAcrossRuns(t *testing.T) {
	cluster, admin := smallCluster(t)
	fleet, s, _ := scenario(t, frame.Lean, watered)
	run := func(do func(context.Context, Config) (Result, error), share sim.Share, earlier int64) int64 {
		s.Seed, s.Share = s.Seed+1, share
		traffic, err := FromScenario(fleet, s)
		if err != nil {
			t.Fatal(err)
		}
		r, err := do(t.Context(), Config{Traffic: traffic, Local: cluster})
		if err != nil || r.Err() != nil || r.Earlier != earlier || r.EarlierDelivered != earlier || r.Delivered != r.Readings {
			t.Fatalf("%v, %v: %+v", err, r.Err(), r)
		}
		return r.Earlier + r.Delivered
	}
	readings := run(Register, sim.Share{Index: 1, Of: 2}, 1500) + run(Register, sim.Share{Index: 0, Of: 2}, 1500)
	for range 3 {
		readings += run(Run, sim.Share{}, 0)
	}
	played := 0
	for eui, got := range counters(t, admin, readings) {
		played += len(got) - 2
		if len(got) > 3 || !slices.Equal(got, []uint32{got[0], got[0] + 1, got[0] + 2}[:max(len(got), 2)]) {
			t.Fatalf("meter %x sent the counters %v", eui, got)
		}
	}
	if played < 300 {
		t.Errorf("only %d readings were played", played)
	}
	s.Population.Unnamed = true
	run(Run, sim.Share{}, 3000) // another fleet
}

func TestALogsEarlierReadingsCountInNoFigure(t *testing.T) {
	cluster, _ := smallCluster(t)
	gas, err := sim.OpenSource("gas", 0)
	if err != nil {
		t.Fatal(err)
	}
	fleet, _, log := scenario(t, frame.Lean, func(s *sim.Scenario) {
		watered(s)
		s.Damaged, s.Population.Sources = 0.6, append(s.Population.Sources, gas)
	})
	r, err := Run(t.Context(), Config{Traffic: FromLog(fleet, log, 4000), Local: cluster})
	// The log's meters have two each, and the silent ones one.
	if want := int64(4000 + len(log)); err != nil || r.Err() != nil || r.Registered != 4000 || r.EarlierDelivered != want || r.Readings != int64(len(log)) {
		t.Fatalf("%v, %v, for %d lines: %+v", err, r.Err(), len(log), r)
	}
	a, b := r.ByType["water"], r.ByType["gas"]
	if a.Recovered == 0 || b.Recovered == 0 || a.Recovered+b.Recovered != r.Recovered || a.NoCleanCopy+b.NoCleanCopy != r.NoCleanCopy {
		t.Errorf("recovered %d of %d, and by type %+v", r.Recovered, r.NoCleanCopy, r.ByType)
	}
}

func TestSharesOfANewClusterEachSendTheirOwnEarlierReadings(t *testing.T) {
	cluster, _ := smallCluster(t)
	fleet, s, _ := scenario(t, frame.Lean, watered)
	together := func(do func(context.Context, Config) (Result, error), earlier int64) {
		var shares sync.WaitGroup
		for index := range 2 {
			s.Share = sim.Share{Index: index, Of: 2}
			traffic, err := FromScenario(fleet, s)
			if err != nil {
				t.Fatal(err)
			}
			shares.Go(func() {
				r, err := do(t.Context(), Config{Traffic: traffic, Admin: cluster.Admin, Authority: cluster.Authority})
				if err != nil || r.Err() != nil || r.EarlierDelivered != earlier || r.Delivered != r.Readings || earlier == 0 && r.Readings == 0 {
					t.Errorf("share %d: %v, %v: %+v", index, err, r.Err(), r)
				}
			})
		}
		shares.Wait()
	}
	together(Register, 1500)
	together(startingTogether(2), 0)
}

func TestALaterRunWorksOutJustWhatEarlierOnesMayHaveSent(t *testing.T) {
	fleet, s, _ := scenario(t, frame.Lean, func(s *sim.Scenario) { watered(s); s.Meters, s.Population.Missed = 70, 0.2 })
	r, sentBefore := roster{meters: s.Meters}, 0
	var logs [][]sim.Transmission
	for run, meters := range []int{70, 70, 33, 70} {
		s.Seed, s.Meters = s.Seed+1, meters
		traffic, err := FromScenario(fleet, s)
		if err != nil {
			t.Fatal(err)
		}
		c, err := newCast(t.Context(), nil, traffic, r, false)
		if err != nil {
			t.Fatal(err)
		}
		earlier := c.earlier()
		if logs, r = append(logs, slices.Collect(traffic.Log)), r.after(traffic); run == 0 {
			continue
		}
		for i, log := range logs {
			for _, sent := range log {
				payload, known := earlier(uint64(fleet.EUI(sent.Meter)), sent.FCnt)
				if known != (i < run) || known && !slices.Equal(payload, sent.Payload) {
					t.Fatalf("run %d takes counter %d of meter %d in run %d for %x, %v", run, sent.FCnt, sent.Meter, i, payload, known)
				}
				sentBefore++
			}
		}
	}
	s.Surprise = "alarm"
	surprising, err := FromScenario(fleet, s)
	if c := (cast{traffic: surprising, roster: r.after(surprising)}); err != nil || c.earlier() != nil || sentBefore < 1000 {
		t.Errorf("%v, after %d readings: a surprise cannot be worked out", err, sentBefore)
	}
}
