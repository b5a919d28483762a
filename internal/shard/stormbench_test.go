package shard

import (
	"bytes"
	"hash/crc32"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/cluster/levels"
	"fernmoor.example/reweave/internal/derived"
	"fernmoor.example/reweave/internal/derived/arrivals"
	"fernmoor.example/reweave/internal/lab/sim"
	"fernmoor.example/reweave/internal/repair/predict"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/entry"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/stats"
	"fernmoor.example/reweave/internal/shard/table"
)

// stormLog writes the entries that a leader would, without checking or searching anything.
type stormLog struct {
	b      *testing.B
	fleet  sim.Fleet
	random *rand.Rand
	writer *entry.Writer
	state  *State
	clock  time.Duration
	ids    uint64
	later  [80][]func() // the operations of the next entries, for 3 s
	held   uint64

	image   []byte // from before the entries
	entries [][]byte
}

func newStormLog(b *testing.B, fleet sim.Fleet, first, meters uint32, learner derived.Learner) *stormLog {
	l := &stormLog{b: b, fleet: fleet, random: rand.New(rand.NewPCG(1, uint64(first))), state: New(fleet.Format, new(countingFeed), new(countingFeed))}
	derived.Of(l.state).SetLearner(learner)
	l.writer = l.state.log.NewWriter(entry.UsualBytes)
	put := &commandpb.Put{}
	for i := range meters {
		put.Meters = append(put.Meters, fleet.Register(new(api.Meter), first+i, sim.Sender{Type: "water"}, 1000+l.random.Uint32N(10_000)))
		if len(put.Meters) == 2500 || i == meters-1 {
			l.writer.Command(commandpb.Encode(&commandpb.Command{Op: &commandpb.Command_Put{Put: put}}))
			l.commit()
			put.Meters = nil
		}
	}
	return l
}

func (l *stormLog) commit() {
	l.clock += 36 * time.Millisecond
	for data := l.writer.Flush(levels.Newest, l.clock); data != nil; data = l.writer.Flush(levels.Newest, l.clock) {
		if err := l.state.Follow(data); err != nil {
			l.b.Fatal(err)
		}
		l.entries = append(l.entries, data)
	}
	ops := l.later[0]
	l.later[copy(l.later[:], l.later[1:])] = nil
	for _, op := range ops {
		op()
	}
}

// send writes a meter's next reading. In a storm it has three copies, and nearly half of all readings are rebuilt.
func (l *stormLog) send(r table.Row, storm bool, fopts []byte) {
	m := l.state.sessions.At(r)
	meter, _ := l.fleet.Meter(frame.EUI64(m.EUI()))
	s, fcnt := l.fleet.Session(meter), m.Next()
	if l.random.IntN(100) < 3 {
		fcnt++ // past one that no station heard
	}
	sent, _, err := l.fleet.Format.Encode(nil, &s, frame.Uplink{FCnt: fcnt, Header: s.Usual, FOpts: fopts, SF: 9, Payload: hourlyLog(uint32(r), fcnt)})
	if err != nil {
		l.b.Fatal(err)
	}
	heard := func(damaged bool) record.Report {
		l.ids++
		report := &api.Report{Id: l.ids, Frame: bytes.Clone(sent), DataRate: 9, FrequencyHz: 868_100_000, Tmst: l.random.Uint32()}
		if damaged {
			report.Frame[10+l.random.IntN(30)] ^= 0x55
		}
		if s.Profile == frame.Plain {
			report.Crc = api.RadioCRC_RADIO_CRC_GOOD
		}
		stored := record.Report(record.AppendReport(nil, report, 1+l.random.Uint64N(1800), newYear.Add(l.clock).UnixMilli()))
		if s.Profile == frame.Plain {
			return stored
		}
		return stored.AppendAs(nil, l.fleet.Format, frame.LayoutOf(frame.Lean, len(sent)))
	}
	form, _ := frame.FormOf(len(sent), frame.DefaultReadingLen)
	if fopts != nil {
		form = frame.Explicit
	}
	proof, clean := entry.Proof{Session: r, FCnt: fcnt, Usual: m.Usual().In(s.Profile, form)}, record.Finding{EUI: m.EUI(), Session: m.ID(), FCnt: fcnt}
	mended := clean
	mended.Frame = sent
	copies := 2
	switch luck := l.random.IntN(100); {
	case !storm:
		l.writer.Clean(proof, heard(false))
		return
	case luck < 50:
		l.writer.Clean(proof, heard(false))
	case luck < 80: // at a glimpse
		source := heard(true)
		l.writer.Recovered(proof, sent, source, nil, entry.Came{})
		l.writer.Judged(source, &mended)
	default:
		source, number := heard(true), l.held
		l.writer.Hold(source, api.Reason_REASON_BAD_TAG)
		l.held++
		l.later[0] = append(l.later[0], func() {
			l.writer.Recovered(proof, sent, source, nil, entry.Came{})
			l.writer.Resolve(number, &mended)
		})
	}
	for range copies {
		damaged := l.random.IntN(100) < 70
		report, finding := heard(damaged), &clean
		if damaged {
			finding = &mended
		}
		lag := max(0, l.random.IntN(3*len(l.later))-2*len(l.later)) // a third come from slow stations
		l.later[lag] = append(l.later[lag], func() { l.writer.Judged(report, finding) })
	}
}

// ringFeed copies its records to memory that has left the cache, as a feed's blocks have.
type ringFeed struct {
	ring []byte
	at   int
}

func (f *ringFeed) Append(record []byte) {
	if f.at+len(record) > len(f.ring) {
		f.at = 0
	}
	f.at += copy(f.ring[f.at:], record)
}

// BenchmarkStorm times a node's followers in a storm, for each reading with its three reports. They take turns with one another
// and with other work, so each entry finds the cache cold. It logs a checksum of their states and feeds, to compare builds by.
func BenchmarkStorm(b *testing.B) {
	const shards, meters, earlier, readings, inEntry = 6, 80_000, 2, 18_000, 90
	for _, way := range []struct {
		name    string
		profile frame.Profile
		fopts   []byte
	}{{"full", frame.Full, nil}, {"explicit", frame.Full, []byte{2}}, {"plain", frame.Plain, nil}} {
		b.Run(way.name, func(b *testing.B) {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			models, index := predict.NewModels(), predict.NewIndex()
			index.Reserve(2_000_000)
			learner := func() derived.Learner { return nodeModels{models, predict.NewScribe(models, index)} }
			var logs []*stormLog
			for shard := range uint32(shards) {
				l := newStormLog(b, sim.Fleet{Seed: 1, Format: frame.Default(), Profile: way.profile}, shard*meters, meters, learner())
				for round := range earlier + 1 {
					order := l.random.Perm(meters)
					if round == earlier {
						if shard == 0 {
							models.Fit()
						}
						l.image, l.entries, order = imageBytes(b, l.state), nil, order[:readings]
					}
					for i, r := range order {
						if l.send(table.Row(r), round == earlier, way.fopts); i%inEntry == inEntry-1 {
							l.commit()
						}
					}
					l.commit()
				}
				l.state, logs = nil, append(logs, l)
			}
			best, all := time.Hour, time.Duration(0)
			for b.Loop() {
				took := followStorm(b, logs, learner)
				best, all = min(best, took), all+took
			}
			b.ReportMetric(float64(all)/float64(b.N)/(shards*readings), "mean-ns/reading")
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(float64(best)/(shards*readings), "ns/reading")
		})
	}
}

func followStorm(b *testing.B, logs []*stormLog, learner func() derived.Learner) (took time.Duration) {
	var states []*State
	var feeds []*ringFeed
	arrived, otherWork := arrivals.New(), bytes.Repeat([]byte{1}, 64<<20)
	for _, l := range logs {
		readings, verdicts := &ringFeed{ring: bytes.Repeat([]byte{1}, 2<<20)}, &ringFeed{ring: bytes.Repeat([]byte{1}, 2<<20)}
		s := New(l.fleet.Format, readings, verdicts)
		if err := s.Read(bytes.NewReader(l.image)); err != nil {
			b.Fatal(err)
		}
		s.Capture().Release() // so that changes are tracked
		for range stats.SurveyCalls {
			Worst(s)
		}
		derived.Of(s).Arrivals = arrived
		derived.Of(s).SetLearner(learner())
		states, feeds = append(states, s), append(feeds, readings, verdicts)
	}
	runtime.GC()
	var sum uint32
	for turn := range len(logs[0].entries) {
		for i, s := range states {
			const between = 2 << 20
			sum += crc32.ChecksumIEEE(otherWork[(turn*len(states)+i)*between%len(otherWork):][:between])
			began := cpuTime()
			followEntry(b, s, logs[i].entries[turn])
			took += cpuTime() - began
		}
	}
	for i, s := range states {
		sum = crc32.Update(sum, crc32.IEEETable, imageBytes(b, s))
		sum = crc32.Update(crc32.Update(sum, crc32.IEEETable, feeds[2*i].ring), crc32.IEEETable, feeds[2*i+1].ring)
	}
	b.Logf("checksum %08x", sum)
	return took
}

// followEntry is what a profile should look under.
//
//go:noinline
func followEntry(b *testing.B, s *State, data []byte) {
	if err := s.Follow(data); err != nil {
		b.Fatal(err)
	}
}
