package score

import (
	"cmp"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/long"
	"fernmoor.example/reweave/internal/lab/sim"
	"fernmoor.example/reweave/internal/leader"
	"fernmoor.example/reweave/internal/shard/record"
)

var (
	backlogMeters   = flag.Int("backlog-meters", 0, "measure every order of replay with so many meters; an hour's outage has 16 times as many, and a gap 32")
	backlogSeed     = flag.Uint64("backlog-seed", 1, "its seed")
	backlogProfile  = flag.String("backlog-profile", "full", "its profile")
	backlogPayloads = flag.String("backlog-payloads", "water", "its payloads")
)

// outage is a fleet's traffic in rounds, in each of which every meter is heard once. One round is live, some
// are spooled, and the stations then replay those beside more live ones.
type outage struct {
	spooled, live int
	unheard       int // rounds between the two, which no spool has
	scale         int // of the fleet
	// replayAt returns how many rounds after the return a station sends what it heard so many into the outage. If it is negative, that station was never away.
	replayAt func(station uint32, heard float64, random *rand.Rand) float64
}

const backlogStations, stationsSpeed = 64, 7.5

func paced(_ uint32, heard float64, _ *rand.Rand) float64 { return heard / stationsSpeed }

// figures are of the backlog, or of the first round after a gap.
type figures struct {
	lost, atOnce, recovered int
	readings                int
	searched                time.Duration
	trials                  uint64
}

func (f figures) share() float64 { return 100 * share(f.recovered, f.lost) }

func (f figures) String() string {
	return fmt.Sprintf("%.2f%% of %d (%.2f%% at once); a reading takes %.1f µs of search and %.2f trials",
		f.share(), f.lost, 100*share(f.atOnce, f.lost), share(f.searched, time.Microsecond)/float64(f.readings), float64(f.trials)/float64(f.readings))
}

// play plays the same receptions either as an outage, or as live traffic.
func (o outage) play(t *testing.T, meters int, live bool) (f figures) {
	fleet := fleetOf(frame.Full)
	fleet.Seed = *backlogSeed
	must(0, fleet.Profile.UnmarshalText([]byte(*backlogProfile)))
	// A round is long enough for the search to forget a copy, and the risk budget is that of its rate.
	const round = time.Minute
	s, _ := sim.NewScenario("normal", fleet.Layout().OnAirSize())
	s.Seed, s.Profile, s.Meters, s.Stations, s.Duration = fleet.Seed, fleet.Profile, meters*o.scale, backlogStations, time.Duration(1+o.spooled+o.live)*round
	s.Rate = float64(s.Meters) / round.Seconds()
	s.Population = sim.Population{Sources: []sim.Source{must(sim.OpenSource(*backlogPayloads, s.ReadingBytes))}, Earlier: sim.DefaultEarlier, Missed: sim.DefaultMissed}
	if o.unheard > 0 {
		s.Population.Missed = 0 // the simulator would add those to the gap
	}
	log := slices.Collect(must(sim.NewGenerator(s)).All())
	begins, ends := s.Meters, (1+o.spooled)*s.Meters
	for i := ends; i < len(log) && !live; i++ {
		sent := s.Population.Reading(s.Seed, log[i].Meter, uint32(sim.DefaultEarlier+i/s.Meters+o.unheard))
		log[i].FCnt, log[i].Payload = sent.FCnt, sent.Payload
	}

	r, random := &run{fleet: fleet, subjects: subjectsOf(log), byID: map[sim.ReadingID]*subject{}}, rand.New(rand.NewPCG(s.Seed, 0))
	for i := range r.subjects {
		of := &r.subjects[i]
		r.byID[of.ReadingID] = of
		for c := range log[i].Copies {
			one := offer{at: log[i].At + log[i].Copies[c].Lag, of: of, line: &log[i], copy: &log[i].Copies[c]}
			if !live && i >= begins && i < ends {
				if after := o.replayAt(one.copy.Station, float64(i-begins)/float64(s.Meters), random); after >= 0 {
					one.at = log[ends].At + time.Duration(after*float64(round)) + one.copy.Lag
				}
			}
			r.offers = append(r.offers, one)
		}
	}
	slices.SortStableFunc(r.offers, func(a, b offer) int { return cmp.Compare(a.at, b.at) })
	n := newNode(newMeters(fleet, log), s.Rate, 3*s.Meters, r)
	r.node, n.searches = n, true
	var late []uint64
	for id, one := range r.offers {
		n.waitUntil(one.at)
		report := r.report(uint64(id))
		stored, shard := n.stored(report, stationEUI(&one.copy.Station))
		if !one.copy.Clean() && one.at != one.line.At+one.copy.Lag {
			stored.MarkLate()
			late = append(late, uint64(id))
		}
		n.visit(n.meters.layoutOf(report.Frame).NwkAddr(report.Frame))
		shard.leader.Admit(n.now, leader.Nobody, stored)
		if n.commit(shard); n.history.due() {
			n.history.fit(n.shards)
		}
		n.work()
	}
	n.waitUntil(n.now + round)

	counted := r.subjects[begins:ends]
	if o.unheard > 0 {
		counted = r.subjects[ends:min(len(log), ends+s.Meters)]
	}
	count := func() (lost, recovered int) {
		for i := range counted {
			if !counted[i].HasCleanCopy() {
				if lost++; counted[i].delivered {
					recovered++
				}
			}
		}
		return lost, recovered
	}
	_, f.atOnce = count()
	late = slices.DeleteFunc(late, func(id uint64) bool { return r.offers[id].of.delivered })
	slices.SortStableFunc(late, func(a, b uint64) int { return cmp.Compare(r.offers[a].line.At, r.offers[b].line.At) })
	for _, id := range late { // the second pass
		stored, shard := n.stored(r.report(id), stationEUI(&r.offers[id].copy.Station))
		for stored.MarkLate(); !shard.leader.SecondPass().Offer(n.now, stored, record.Age{}); {
			n.waitUntil(n.now + time.Second)
		}
		n.commit(shard)
		n.waitUntil(n.now + pulse)
	}
	n.waitUntil(math.MaxInt64)
	f.lost, f.recovered = count()
	for i := range counted {
		f.searched += counted[i].took
	}
	result := r.result()
	if f.readings, f.trials = len(counted), result.FailedTagTrials*uint64(len(counted))/uint64(len(log)); result.Wrong+result.CleanMissed > 0 {
		t.Errorf("%+v", result)
	}
	return f
}

var outages = map[string]outage{
	"an hour":  {spooled: 4, live: 1, scale: 16, replayAt: paced},
	"a day":    {spooled: 96, live: 13, scale: 1, replayAt: paced},
	"two days": {spooled: 192, live: 26, scale: 1, replayAt: paced},
	"a gap":    {unheard: 288, live: 1, scale: 32},
	"unpaced": {spooled: 96, live: 32, scale: 1, replayAt: func(station uint32, heard float64, _ *rand.Rand) float64 {
		return heard / (3 * math.Pow(32, float64(station*37%backlogStations)/backlogStations))
	}},
	"newest first": {spooled: 96, live: 13, scale: 1, replayAt: func(_ uint32, heard float64, _ *rand.Rand) float64 { return (96 - heard) / stationsSpeed }},
	"any order":    {spooled: 96, live: 13, scale: 1, replayAt: func(_ uint32, _ float64, r *rand.Rand) float64 { return 13 * r.Float64() }},
	"half of the stations": {spooled: 96, live: 13, scale: 1, replayAt: func(station uint32, heard float64, _ *rand.Rand) float64 {
		return heard/stationsSpeed - float64(station%2*100)
	}},
}

func TestABacklogRecoversAsLiveTrafficDoes(t *testing.T) {
	long.Skip(t)
	// So small a fleet has lost its first few hundred readings by the time that it has learned of a gap.
	within := map[string]float64{"an hour": 1, "two days": 1, "a gap": 10} // points
	for name, o := range outages {
		if within[name] == 0 && *backlogMeters == 0 {
			continue
		}
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			meters := cmp.Or(*backlogMeters, 150)
			live, backlog := o.play(t, meters, true), o.play(t, meters, false)
			t.Logf("%s: %v\nlive: %v", name, backlog, live)
			if within[name] > 0 && (backlog.share() < live.share()-within[name] || backlog.trials > 5*live.trials) {
				t.Errorf("that is over %v points less, or takes five times the trials", within[name])
			}
		})
	}
}

func TestALogWhoseCountersAreOutOfOrderScoresNearlyAsWell(t *testing.T) {
	long.Skip(t)
	t.Parallel()
	fleet := fleetOf(frame.Full)
	for payloads, within := range map[string]float64{"water": 0.06, "random": 0.04} {
		log := payloadLog(t, fleet, 200, payloads)
		inOrder, earlier := Log(fleet, log), map[uint32][]sim.Sent{}
		for i := range log {
			earlier[log[i].Meter], log[i].Earlier = append(earlier[log[i].Meter], log[i].Earlier...), nil
		}
		rand.New(rand.NewPCG(1, 1)).Shuffle(len(log), func(a, b int) {
			log[a].At, log[b].At = log[b].At, log[a].At
			log[a], log[b] = log[b], log[a]
		})
		for i := range log {
			if !log[i].Noise {
				log[i].Earlier, earlier[log[i].Meter] = earlier[log[i].Meter], nil
			}
		}
		shuffled := Log(fleet, log)
		t.Logf("%s: %.3f in order, and %.3f shuffled", payloads, inOrder.RecoveredShare(), shuffled.RecoveredShare())
		if shuffled.RecoveredShare() < inOrder.RecoveredShare()-within || shuffled.Wrong+shuffled.CleanMissed > 0 {
			t.Errorf("%+v", shuffled)
		}
	}
}
