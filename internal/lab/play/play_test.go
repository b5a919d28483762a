package play

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/lab/audit"
	"fernmoor.example/reweave/internal/lab/localcluster"
	"fernmoor.example/reweave/internal/lab/localcluster/clustertest"
	"fernmoor.example/reweave/internal/lab/long"
	"fernmoor.example/reweave/internal/lab/sim"
	"fernmoor.example/reweave/internal/lab/sim/score"
)

func smallCluster(t *testing.T) (*localcluster.Cluster, *client.Client) {
	long.Skip(t)
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{Shards: 6})
	admin, err := client.New(cluster.Admin, client.Options{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(admin.Close)
	return cluster, admin
}

func brief(s *sim.Scenario) { s.Rate, s.Duration, s.MaxLag = 500, time.Second, 100*time.Millisecond }

// calm traffic has no copy to hold, so a run of it ends at once.
func calm(s *sim.Scenario) {
	brief(s)
	s.Damaged, s.Duration, s.Meters = 0, 400*time.Millisecond, 100
}

// withEachTape runs a test with a live audit, with a tape that soon fills, and with one that holds all.
func withEachTape(t *testing.T, test func(t *testing.T, tape int)) {
	t.Parallel()
	for name, tape := range map[string]int{"live": 0, "short": 200_000, "whole": 100_000_000} {
		t.Run(name, func(t *testing.T) { test(t, tape) })
	}
}

func TestALogPlaysThroughAKill(t *testing.T) { withEachTape(t, playThroughAKill) }

func playThroughAKill(t *testing.T, tape int) {
	cluster, _ := smallCluster(t)
	fleet, _, log := scenario(t, frame.Strong, func(s *sim.Scenario) { brief(s); s.Noise = 0.1 })
	r, err := Run(t.Context(), Config{Traffic: FromLog(fleet, log, 20_000), Local: cluster, KillAt: new(500 * time.Millisecond), Tape: tape, Interval: 200 * time.Millisecond})
	if err != nil || r.Err() != nil {
		t.Fatal(err, r.Err())
	}
	var reports int64
	for _, sent := range log {
		for _, c := range sent.Copies {
			reports += int64(1 + c.Repeat)
		}
	}
	alone := score.Log(fleet, log)
	for name, pair := range map[string][2]int64{
		"reports":       {r.Reports, reports},
		"acked":         {r.Acked, reports},
		"readings":      {r.Readings, int64(alone.Readings)},
		"no clean copy": {r.NoCleanCopy, int64(alone.NoCleanCopy)},
		"ideal splice":  {r.IdealSplice, int64(alone.IdealSplice)},
		"delivered":     {r.Delivered, r.Readings - r.NoCleanCopy + r.Recovered + r.RecoveredLate},
		"registered":    {int64(r.Registered), 20_000},
	} {
		if pair[0] != pair[1] {
			t.Errorf("%s: got %d, want %d", name, pair[0], pair[1])
		}
	}
	if r.Recovered < r.IdealSplice/2 || r.IdealSplice == 0 {
		t.Errorf("recovered %d, where ideal splicing gives %d", r.Recovered, r.IdealSplice)
	}
	var offered, at float64
	for _, p := range r.Timeline {
		offered, at = offered+p.OfferedPerS*(p.Seconds-at), p.Seconds
	}
	if math.Round(offered) != float64(reports) || at > r.PlaySeconds {
		t.Errorf("the timeline has %.1f of %d reports, and ends at %.1f of %.1f s", offered, reports, at, r.PlaySeconds)
	}
	if cluster.Node(r.KilledNode).Running() || r.FailoverMs == 0 || r.Reconnects == 0 || len(r.Nodes) != 3 {
		t.Errorf("the kill does not show: %+v", r)
	}
}

func TestRunsSplitEveryShardAndFollowTheChildren(t *testing.T) {
	cluster, _ := smallCluster(t)
	for _, shards := range []int{12, 24} {
		fleet, s, _ := scenario(t, frame.Strong, func(s *sim.Scenario) { calm(s); s.Duration = 2 * time.Second })
		traffic, err := FromScenario(fleet, s)
		if err != nil {
			t.Fatal(err)
		}
		r, err := Run(t.Context(), Config{Traffic: traffic, Local: cluster, SplitAt: new(100 * time.Millisecond), VerdictsAfter: shards == 12, Tape: (shards - 12) << 20})
		if err != nil || r.Err() != nil {
			t.Fatal(err, r.Err())
		}
		// A node rightly refuses reports while a busy machine holds up its commits. The simulation and the fault tests allow a split no such wait.
		heldUp := max(r.AckMaxMs, r.PlayerLateMaxMs) >= float64(timing.CommitWait.Milliseconds()) &&
			r.RefusalsByReason["DISK_FULL"] == 0 // whose own retry time would pass for such a wait
		if r.Shards != shards || r.SplitSeconds == 0 || r.Refused > 0 && !heldUp || r.Delivered != r.Readings {
			t.Errorf("got %+v", r)
		}
	}
}

func TestARunEndsThoughItsSplitsWaitForTheKilledNode(t *testing.T) {
	cluster, _ := smallCluster(t)
	fleet, _, log := scenario(t, frame.Lean, calm)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	r, err := Run(ctx, Config{Traffic: FromLog(fleet, log, 0), Local: cluster, SplitAt: new(time.Duration), KillAt: new(audit.Deadline), Logf: func(format string, _ ...any) {
		if strings.HasPrefix(format, "Splitting") { // a time could fall before the splits, or after
			cluster.Nodes()[0].Kill()
		}
	}})
	if err != nil || r.Err() != nil || r.Delivered != r.Readings {
		t.Errorf("%v, %v; delivered %d of %d", err, r.Err(), r.Delivered, r.Readings)
	}
}

// startingTogether returns a Run for some shares. It chooses their start once all are ready, however long that takes.
func startingTogether(shares int) func(context.Context, Config) (Result, error) {
	var unready sync.WaitGroup
	unready.Add(shares)
	start := sync.OnceValue(func() time.Time {
		unready.Wait()
		return time.Now().Add(3 * time.Second)
	})
	return func(ctx context.Context, config Config) (Result, error) {
		ready := sync.OnceFunc(unready.Done)
		defer ready()
		r, err := prepare(ctx, config, false)
		if err != nil {
			return Result{}, err
		}
		defer r.admin.Close()
		r.Logf = func(format string, _ ...any) {
			if strings.HasPrefix(format, "Connected") {
				ready()
				r.StartAt = start()
			}
		}
		err = r.play(ctx)
		return r.result, err
	}
}

// withAReboot ends a log with counter 0 of a meter that was far past it.
func withAReboot(log []sim.Transmission) []sim.Transmission {
	rebooted := log[slices.IndexFunc(log, func(t sim.Transmission) bool { return t.FCnt > 1000 })]
	rebooted.At, rebooted.FCnt = log[len(log)-1].At, 0
	return append(slices.Clone(log), rebooted)
}

func TestAMeterThatRebootsDeliversTheCountersThatHaveNoReading(t *testing.T) {
	cluster, _ := smallCluster(t)
	fleet, _, log := scenario(t, frame.Lean, calm)
	r, err := Run(t.Context(), Config{Traffic: FromLog(fleet, withAReboot(log), 0), Admin: cluster.Admin, Authority: cluster.Authority})
	if err != nil || r.Err() != nil || r.Delivered != r.Readings {
		t.Errorf("%v, %v; delivered %d of %d", err, r.Err(), r.Delivered, r.Readings)
	}
}

func TestOneClusterServesManyRuns(t *testing.T) {
	cluster, _ := smallCluster(t)
	running := Config{Admin: cluster.Admin, Authority: cluster.Authority}
	playBy := func(run func(context.Context, Config) (Result, error), name string, config Config, registered int) Result {
		r, err := run(t.Context(), config)
		if err != nil || r.Err() != nil || r.Delivered != r.Readings || r.Readings == 0 || r.Registered != registered {
			t.Errorf("%s: %v, %v; delivered %d of %d; registered %d, want %d", name, err, r.Err(), r.Delivered, r.Readings, r.Registered, registered)
		}
		return r
	}
	play := func(name string, config Config, registered int) Result { return playBy(Run, name, config, registered) }
	generated := func(profile frame.Profile, seed uint64, share sim.Share) Config {
		fleet, s, _ := scenario(t, profile, calm)
		s.Seed, s.Share = seed, share
		config := running
		var err error
		config.Traffic, err = FromScenario(fleet, s)
		if err != nil {
			t.Fatal(err)
		}
		return config
	}

	// The second share finds the first one's roster, and must not trust it.
	for index := range 2 {
		if r, err := Register(t.Context(), generated(frame.Lean, 1, sim.Share{Index: index, Of: 2})); err != nil || r.Registered != 50 {
			t.Fatalf("share %d registered %d: %v", index, r.Registered, err)
		}
	}
	whole := play("another seed", generated(frame.Lean, 2, sim.Share{}), 0)

	var shares [2]Result
	var playing sync.WaitGroup
	runTogether := startingTogether(len(shares))
	for index := range shares {
		config := generated(frame.Lean, 2, sim.Share{Index: index, Of: 2})
		config.SplitFeeds = index == 1 // each way of reading is complete by itself
		config.Tape = index << 24
		playing.Go(func() { shares[index] = playBy(runTogether, "a share", config, 0) })
	}
	playing.Wait()
	if sum := shares[0].Readings + shares[1].Readings; sum != whole.Readings {
		t.Errorf("the shares have %d readings, and the whole %d", sum, whole.Readings)
	}
	if sum := shares[0].Reports + shares[1].Reports; sum != whole.Reports {
		t.Errorf("the shares have %d reports, and the whole %d", sum, whole.Reports)
	}

	fleet, _, log := scenario(t, frame.Lean, calm)
	logged := running
	logged.Traffic = FromLog(fleet, withAReboot(log), 0)
	play("a reboot, whose counter a known meter's new session leaves open", logged, 100)
	logged.Traffic = FromLog(fleet, log, 0)
	play("a log", logged, 100)
	play("the same log again", logged, 100)
	play("a scenario after a log", generated(frame.Lean, 1, sim.Share{}), 100)
	play("another profile", generated(frame.Plain, 1, sim.Share{}), 100)
}

func TestARebootBelowTheFirstImportsCounterIsNoLoss(t *testing.T) {
	cluster, _ := smallCluster(t)
	fleet, _, log := scenario(t, frame.Lean, calm)
	logged := Config{Traffic: FromLog(fleet, withAReboot(log), 0), Local: cluster}
	if r, err := Run(t.Context(), logged); err != nil || r.Err() != nil || r.Delivered != r.Readings {
		t.Errorf("a reboot: %v, %v; delivered %d of %d", err, r.Err(), r.Delivered, r.Readings)
	}
}

func TestLostReadingsFailTheRun(t *testing.T) {
	cluster, admin := smallCluster(t)
	fleet, _, log := scenario(t, frame.Lean, calm)
	again := log[0]
	again.At, again.FCnt = 3*time.Second, again.FCnt+50
	log = append(log, again)
	traffic, removed := FromLog(fleet, log, 0), make(chan struct{})
	traffic.Log = func(yield func(sim.Transmission) bool) {
		for i, sent := range log {
			if i == len(log)-1 {
				<-removed // however long that takes on a busy machine
			}
			if !yield(sent) {
				return
			}
		}
	}
	r, err := Run(t.Context(), Config{Traffic: traffic, Local: cluster,
		During: func(ctx context.Context, _ time.Time, fleet sim.Fleet) error {
			defer close(removed)
			_, err := admin.RemoveMeters(ctx, uint64(fleet.EUI(again.Meter)))
			return err
		}})
	if err != nil || r.Err() == nil || r.CleanMissed == 0 {
		t.Fatalf("%v, %v, with %d clean copies missed", err, r.Err(), r.CleanMissed)
	}

	// Without its roster, the cluster looks like one that is in use.
	if _, err := admin.RemoveMeters(t.Context(), rosterEUI); err != nil {
		t.Fatal(err)
	}
	if _, err := Run(t.Context(), Config{Traffic: FromLog(fleet, log, 0), Local: cluster}); err == nil || !strings.Contains(err.Error(), "no simulation sent") {
		t.Errorf("a run on a cluster in use: %v", err)
	}
}

func TestATapeFindsAWrongReading(t *testing.T) {
	cluster, _ := smallCluster(t)
	fleet, _, log := scenario(t, frame.Lean, calm)
	last := log[len(log)-1]
	last.FCnt += 50
	r, err := Run(t.Context(), Config{Traffic: FromLog(fleet, log, 0), Local: cluster, Tape: 1 << 24,
		During: func(ctx context.Context, _ time.Time, fleet sim.Fleet) error {
			station, err := FromLog(fleet, log, 0).dial(ctx, cluster.Authority, cluster.Admin.Servers(), 999, client.StationOptions{})
			if err != nil {
				return err
			}
			defer station.Close()
			return cmp.Or(station.Offer(&api.Report{Id: 1, Frame: fleet.AppendFrame(nil, &last), DataRate: 7, Crc: api.RadioCRC_RADIO_CRC_ABSENT}, time.Time{}), station.Flush(ctx))
		}})
	if err != nil || r.Wrong != 1 || r.Count(audit.AnswerUnoffered) != 1 {
		t.Errorf("%v, %v", err, r.Err())
	}
}

func TestStationsGiveUpOnAClusterThatCannotKeepUp(t *testing.T) { withEachTape(t, giveUp) }

func giveUp(t *testing.T, tape int) {
	long.Skip(t)
	t.Parallel()
	slow := func(uint32) []string { return []string{"--station-rate", "5"} }
	cluster := clustertest.Start(t, localcluster.Config{Shards: 6, ServeFlags: slow})
	fleet, _, log := scenario(t, frame.Lean, func(s *sim.Scenario) { calm(s); s.Meters, s.Stations, s.Rate = 5000, 2, 5000 })
	r, err := Run(t.Context(), Config{Traffic: FromLog(fleet, log, 0), Local: cluster, Drain: time.Second, VerdictsAfter: true, Tape: tape})
	if err != nil || r.Err() != nil {
		t.Fatal(err, r.Err())
	}
	if given := r.RefusalsByReason["GIVEN_UP"]; given == 0 || r.Acked == 0 || r.Acked+given != r.Reports || r.Verdicts < r.Acked {
		t.Errorf("of %d reports, %d were acknowledged, %d given up and %d resolved", r.Reports, r.Acked, given, r.Verdicts)
	}
}
