//go:build faults && linux

package faults

import (
	"context"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/audit"
	"fernmoor.example/reweave/internal/lab/play"
	"fernmoor.example/reweave/internal/lab/sim"
	"fernmoor.example/reweave/internal/pki"
)

// load is a rig's stations, and the storm that they hear.
type load struct {
	storm    []*station // by the log's index
	all      []*station
	stopLoad func()
	// speed multiplies the rate, in thousandths.
	speed atomic.Int64
	// shed counts the reports that will never be offered again.
	shed              atomic.Int64
	brokenConnections atomic.Int64
	// refusalNoted is the last second in which a refusal was logged.
	refusalNoted atomic.Int64
}

// station is a real client whose every exchange is recorded.
type station struct {
	rig    *rig
	eui    uint64
	client *client.Station
	lastID atomic.Uint64

	mu       sync.Mutex
	refusals map[api.RefusalReason]int
}

func (r *rig) newStation(options client.StationOptions) *station {
	s := &station{rig: r, eui: play.StationEUI(uint32(len(r.all))), refusals: map[api.RefusalReason]int{}}
	options.OnAck = func(ids []uint64) {
		for _, id := range ids {
			r.history.Acked(time.Now(), s.eui, id)
		}
	}
	options.OnRefusal = s.refused
	options.OnConnection = func(server string, err error) {
		if err != nil {
			r.brokenConnections.Add(1)
		} else {
			r.history.Connected(time.Now(), s.eui, server)
		}
	}
	var err error
	s.client, err = client.NewStation(r.credential(pki.StationIdentity(s.eui)), options)
	r.must(err)
	r.Cleanup(s.client.Close)
	r.all = append(r.all, s)
	ctx, cancel := context.WithTimeout(r.ctx, patience)
	defer cancel()
	r.must(s.client.WaitConnected(ctx))
	return s
}

func (s *station) refused(refusal *api.Refusal) {
	for _, id := range refusal.Ids {
		s.rig.history.Refused(s.eui, id)
	}
	malformed := refusal.Reason == api.RefusalReason_REFUSAL_REASON_MALFORMED
	if malformed {
		s.rig.shed.Add(int64(len(refusal.Ids)))
	}
	if second := time.Now().Unix(); s.rig.refusalNoted.Swap(second) != second {
		s.rig.note("a refusal, of %d reports: %v %q", len(refusal.Ids), refusal.Reason, refusal.Detail)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, seen := s.refusals[refusal.Reason]; !seen && (refusal.Reason == 0 || malformed != (refusal.RetryAfterMs == 0)) {
		s.rig.Errorf("a refusal needs a reason, and a retry time unless it is final: %v", refusal)
	}
	s.refusals[refusal.Reason] += len(refusal.Ids)
}

// offer reports false if the station's own queue is full, which is where
// backpressure ends up. The report is then shed.
func (s *station) offer(report *api.Report, origin audit.Origin, due, heard time.Time) bool {
	report.Id = s.lastID.Add(1)
	s.rig.history.Offered(due, s.eui, report, origin)
	if s.client.Offer(report, heard) != nil {
		s.rig.history.Refused(s.eui, report.Id)
		s.rig.shed.Add(1)
		return false
	}
	return true
}

// refusalsOf counts the nodes' refusals at some stations, by reason.
func refusalsOf(stations ...*station) map[api.RefusalReason]int {
	all := map[api.RefusalReason]int{}
	for _, s := range stations {
		s.mu.Lock()
		for reason, n := range maps.All(s.refusals) {
			all[reason] += n
		}
		s.mu.Unlock()
	}
	return all
}

func (r *rig) refusalCounts() map[api.RefusalReason]int { return refusalsOf(r.all...) }

func (r *rig) closeStations() {
	for _, s := range r.all {
		s.client.Close()
	}
}

// sink is a rig's play.Sink.
type sink struct {
	*audit.Auditor
	stations []*station
}

func (s sink) Offer(index uint32, report *api.Report, origin audit.Origin, due time.Time) {
	s.stations[index].offer(report, origin, due, due)
}

var apiProfiles = map[frame.Profile]api.Profile{
	frame.Plain: api.Profile_PROFILE_PLAIN, frame.Lean: api.Profile_PROFILE_LEAN, frame.Strong: api.Profile_PROFILE_STRONG,
	frame.Spread: api.Profile_PROFILE_SPREAD,
}

func apiMeter(eui uint64, s frame.Session, next uint32) *api.Meter {
	return &api.Meter{
		DevEui: eui, DevAddr: uint32(s.Addr), NwkSKey: s.NwkSKey[:], AppSKey: s.AppSKey[:], NextFcnt: next,
		Profile: apiProfiles[s.Profile], Fport: uint32(s.Usual.Port), Confirmed: s.Usual.Confirmed, Adr: s.Usual.ADR,
	}
}

// startLoad plays an endless storm, with noise, retransmissions, collisions,
// and stations whose uplinks lag and repeat and whose clocks are wrong.
func (r *rig) startLoad() {
	r.stopLoad = func() {}
	if r.rate < 0 {
		return
	}
	scenario, err := sim.NewScenario("storm", r.fleet.Layout().OnAirSize())
	r.must(err)
	scenario.Seed, scenario.Meters, scenario.Stations, scenario.Rate = r.seed, r.meters, r.stations, r.rate
	scenario.Duration, scenario.Noise, scenario.Retransmit, scenario.Collide, scenario.Skewed = 24*time.Hour, 0.1, 0.02, 0.02, 0.2
	if r.predictable {
		gas, err := sim.OpenSource("gas", 0)
		r.must(err)
		scenario.Population = sim.Population{Sources: []sim.Source{sim.Water(), gas}, Missed: sim.DefaultMissed}
	}
	generator, err := sim.NewGenerator(scenario)
	r.must(err)
	_, err = r.admin.LoadMeters(r.ctx, func(yield func(*api.Meter) bool) {
		for m := range uint32(r.meters) {
			row := apiMeter(uint64(r.fleet.EUI(m)), r.fleet.Session(m), generator.FirstCounter(m))
			if source := scenario.Population.Source(r.seed, m); source != nil {
				row.Type, row.ReadingBytes = &source.Name, uint32(source.ReadingBytes)
			}
			if !yield(row) {
				return
			}
		}
	}, nil)
	r.must(err)
	for i := range r.stations {
		var options client.StationOptions
		if i%4 == 0 {
			options.Transport = client.GRPC
		}
		r.storm = append(r.storm, r.newStation(options))
	}

	r.speed.Store(1000)
	var stopped atomic.Bool
	done, start := make(chan struct{}), time.Now()
	log := func(yield func(sim.Transmission) bool) {
		var last, at time.Duration
		for t := range generator.All() {
			at += (t.At - last) * 1000 / time.Duration(r.speed.Load())
			last, t.At = t.At, at
			// Keep just ahead of the schedule, so that a change takes effect at once.
			if ahead := at - time.Since(start); ahead > 400*time.Millisecond {
				time.Sleep(ahead - 300*time.Millisecond)
			}
			if stopped.Load() || !yield(t) {
				return
			}
		}
	}
	r.tasks.Go(func() {
		defer close(done)
		play.Schedule(r.ctx, log, r.fleet, start, sink{r.history, r.storm})
	})
	r.stopLoad = func() {
		stopped.Store(true)
		<-done
	}
}
