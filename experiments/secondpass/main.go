// Secondpass counts what three real nodes recover of a storm when keys or copies come late.
// The journal's second-pass.md has its results.
//
//	go run ./experiments/secondpass -program bin/reweave -late keys
package main

import (
	"bytes"
	"cmp"
	"context"
	"flag"
	"fmt"
	"os"
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/localcluster"
	"fernmoor.example/reweave/internal/lab/sim"
	"fernmoor.example/reweave/internal/pki"
)

var (
	program = flag.String("program", "", "the reweave program")
	late    = flag.String("late", "nothing", "what comes late: nothing, keys, range (the first keys of their prefix) or stations (half of them)")
	by      = flag.Duration("by", 35*time.Second, "how long after the last other report")
	rate    = flag.Float64("rate", 1000, "readings a second")
	settle  = flag.Duration("settle", 15*time.Second, "how long to wait for a further reading")
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

type reception struct {
	at      time.Duration
	station uint32
	report  *api.Report
}

func storm(fleet sim.Fleet) (log []sim.Transmission, heard []reception) {
	scenario := must(sim.NewScenario("storm", fleet.Layout().Size()))
	scenario.Profile, scenario.ReadingBytes, scenario.Stations, scenario.Meters = fleet.Profile, frame.DefaultReadingLen, 100, 1_000_000
	scenario.Rate, scenario.Duration, scenario.Noise = *rate, 10*time.Second, 0.25
	log = slices.Collect(must(sim.NewGenerator(scenario)).All())
	for _, t := range log {
		sent := fleet.AppendFrame(nil, &t)
		for _, c := range t.Copies {
			data := c.AppendHeard(nil, sent)
			heard = append(heard, reception{t.At + c.Lag, c.Station, &api.Report{
				Id: uint64(len(heard) + 1), Frame: data, Marks: uint32(frame.LayoutOf(frame.Lean, len(data)).Marks(data)),
				FrequencyHz: t.FreqHz, DataRate: uint32(t.SF), RssiDbm: int32(c.RSSI), SnrQuarterDb: int32(4 * c.SNR),
			}})
		}
	}
	slices.SortStableFunc(heard, func(a, b reception) int { return cmp.Compare(a.at, b.at) })
	return log, heard
}

func main() {
	flag.Parse()
	ctx, dir := context.Background(), must(os.MkdirTemp("", "secondpass"))
	defer os.RemoveAll(dir)
	cluster := must(localcluster.Start(ctx, localcluster.Config{Dir: dir, Binary: *program}))
	defer cluster.Close()
	admin := must(client.New(cluster.Admin, client.Options{}))
	defer admin.Close()

	fleet := sim.Fleet{Seed: 1, Format: frame.Default(), Profile: frame.Full}
	log, heard := storm(fleet)
	var meters []*api.Meter
	for meter, sender := range sim.Senders(log) {
		meters = append(meters, fleet.Register(new(api.Meter), meter, sender, sender.Lowest))
	}
	first := fleet.Register(new(api.Meter), 2_000_000, sim.Sender{}, 0)
	if *late == "range" {
		first.DevAddr ^= 0xfe << 24
	}
	must(admin.PutMeters(ctx, first))
	keysFirst := *late != "keys" && *late != "range"
	if keysFirst {
		must(admin.LoadMeters(ctx, slices.Values(meters), nil))
	}
	time.Sleep(5 * time.Second)

	stations := map[uint32]*client.Station{}
	for _, r := range heard {
		if stations[r.station] == nil {
			stations[r.station] = must(client.NewStation(must(cluster.Issue(pki.StationIdentity(1+uint64(r.station)))), client.StationOptions{}))
		}
	}
	began := time.Now()
	play := func(spooled bool) {
		from := time.Now()
		for _, r := range heard {
			if spooled == (*late == "stations" && r.station%2 == 0) {
				time.Sleep(time.Until(from.Add(r.at)))
				must(0, stations[r.station].Offer(r.report, began.Add(r.at)))
			}
		}
	}
	if play(false); *late != "nothing" {
		time.Sleep(*by)
	}
	if play(true); !keysFirst {
		must(admin.LoadMeters(ctx, slices.Values(meters), nil))
	}
	count(ctx, admin, fleet, log)
}

// count reads until no more readings come.
func count(ctx context.Context, admin *client.Client, fleet sim.Fleet, log []sim.Transmission) {
	ctx, cancel := context.WithCancel(ctx)
	quiet, ended, last := time.AfterFunc(*settle, cancel), time.Now(), time.Now()
	delivered, bad := map[sim.ReadingID]bool{}, 0
	_ = admin.ReadReadings(ctx, client.ReadOptions{}, func(batch *api.ReadingBatch) error { // until it is cancelled
		for _, r := range batch.Readings {
			meter, _ := fleet.Meter(frame.EUI64(r.DevEui))
			id := sim.ReadingID{Meter: meter, FCnt: r.Fcnt}
			if delivered[id] || !bytes.Equal(r.Payload, fleet.AppendReading(nil, meter, r.Fcnt)) {
				bad++
			}
			delivered[id], last = true, time.Now()
			quiet.Reset(*settle)
		}
		return nil
	})
	damaged, recovered, missed := 0, 0, 0
	for _, r := range sim.Readings(log) {
		switch {
		case r.HasCleanCopy() && !delivered[r.ReadingID]:
			missed++
		case r.HasCleanCopy():
		case delivered[r.ReadingID]:
			damaged, recovered = damaged+1, recovered+1
		default:
			damaged++
		}
	}
	fmt.Printf("late %s: recovered %d of %d with no clean copy, the last after %.0f s; %d clean ones missed, %d wrong or repeated\n",
		*late, recovered, damaged, last.Sub(ended).Seconds(), missed, bad)
}
