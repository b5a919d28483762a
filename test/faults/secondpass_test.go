//go:build faults && linux

package faults

import (
	"math/rand/v2"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/audit"
	"fernmoor.example/reweave/internal/lab/localcluster"
	"fernmoor.example/reweave/internal/lab/localcluster/clustertest"
	"fernmoor.example/reweave/internal/lab/play"
	"fernmoor.example/reweave/internal/lab/sim"
	"fernmoor.example/reweave/internal/pki"
)

// A backlog's damaged copies lie behind their meter's counter, so a second pass delivers them some seconds after their verdicts.
func TestARunIsNotGivenTheSecondPassOfEarlierReports(t *testing.T) {
	apart(t, ordinary, runAfterABacklog)
}

func runAfterABacklog(t *testing.T) {
	ctx, cluster := t.Context(), clustertest.Start(t, localcluster.Config{Shards: 3})
	check := func(err error) {
		if err != nil {
			t.Helper()
			t.Fatal(err)
		}
	}
	fleet := sim.Fleet{Seed: 11, Format: frame.Default(), Profile: frame.Lean}
	run := func(length time.Duration) {
		s, err := sim.NewScenario("storm", fleet.Layout().OnAirSize())
		check(err)
		s.Meters, s.Stations, s.Rate, s.Duration = 1000, 10, 20, length
		traffic, err := play.FromScenario(fleet, s)
		check(err)
		r, err := play.Run(ctx, play.Config{Traffic: traffic, Local: cluster})
		check(err)
		check(r.Err())
	}
	run(time.Second)

	const meter, next = 5000, 200
	admin, err := client.New(cluster.Admin, client.Options{})
	check(err)
	defer admin.Close()
	_, err = admin.PutMeters(ctx, fleet.Register(new(api.Meter), meter, sim.Sender{}, next))
	check(err)
	credential, err := cluster.Issue(pki.StationIdentity(1))
	check(err)
	station, err := client.NewStation(credential, client.StationOptions{})
	check(err)
	defer station.Close()
	random := rand.New(rand.NewPCG(1, 2))
	for fcnt := range uint32(next / 2) {
		data := fleet.AppendFrame(nil, &sim.Transmission{Meter: meter, FCnt: fcnt, SF: 7})
		for at := 20; at < 24; at++ {
			data[at] ^= byte(1 + random.IntN(255))
		}
		report := &api.Report{Id: 1 + uint64(fcnt), Frame: data, Marks: uint32(fleet.Layout().Marks(data)), FrequencyHz: 868_100_000, DataRate: 7}
		check(station.Offer(report, time.Now().Add(-time.Minute)))
	}
	check(station.Flush(ctx))
	time.Sleep(audit.Hold + time.Second)

	run(12 * time.Second)
}
