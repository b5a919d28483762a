package shard

import (
	"bytes"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/cluster/levels"
	"fernmoor.example/reweave/internal/derived"
	"fernmoor.example/reweave/internal/derived/arrivals"
	"fernmoor.example/reweave/internal/leader"
	"fernmoor.example/reweave/internal/repair/predict"
	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/verify"
)

// hourlyLog has a clock, a total and the last hours' consumption, and is then padded.
func hourlyLog(meter, hour uint32) []byte {
	used := func(hour uint32) uint16 { return uint16(codec.Mix(uint64(meter)<<32|uint64(hour)) % 40) }
	reading := le.AppendUint32(le.AppendUint32(nil, hour), 1000*meter+20*hour+uint32(used(hour)))
	for back := range uint32(12) {
		reading = le.AppendUint16(reading, used(hour-back))
	}
	return append(reading, make([]byte, frame.DefaultReadingLen-len(reading))...)
}

// nodeModels is a node's models and index of senders.
type nodeModels struct {
	models *predict.Models
	scribe *predict.Scribe
}

func (n nodeModels) Learn(l *derived.Lesson)               { l.Teach(n.scribe) }
func (n nodeModels) Flush()                                { n.scribe.Flush() }
func (n nodeModels) Predicts(kind record.ReadingKind) bool { return n.models.Predicts(kind) }

// BenchmarkFollow times a follower that applies each meter's next reading, in random order: alone, and with the upkeep of history.
func BenchmarkFollow(b *testing.B) {
	const meters, earlier = 50_000, 3
	for _, way := range []struct {
		name    string
		profile frame.Profile
		fopts   []byte
	}{{"full", frame.Full, nil}, {"explicit", frame.Full, []byte{2}}, {"lean", frame.Lean, nil}, {"plain", frame.Plain, nil}} {
		b.Run(way.name, func(b *testing.B) {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			r, format, random := &rig{t: b}, frame.Default(), rand.New(rand.NewPCG(1, 2))
			node, index := nodeModels{models: predict.NewModels()}, predict.NewIndex()
			index.Reserve(2_000_000) // far larger than the cache
			node.scribe = predict.NewScribe(node.models, index)
			state := New(format, new(countingFeed), new(countingFeed))
			derived.Of(state).SetLearner(node)
			l := leader.NewAlone(state, 0, 0, leader.Settings{
				Budget: verify.NewBudget(-time.Hour, 1e12), MaxHeld: 1 << 16, Noise: func(record.Report, *frame.Layout) bool { return false },
			})
			commit := func() {
				r.now += 10 * time.Millisecond
				for entry := l.Flush(r.now); entry != nil; entry = l.Flush(r.now) {
					r.must(l.Commit(entry))
					l.Output()
					r.log = append(r.log, entry)
				}
			}
			l.Raise(levels.Newest)
			fleet := make([]meter, meters)
			for from := 0; from < meters; from += 2500 {
				put := &commandpb.Put{}
				for i := from; i < from+2500; i++ {
					fleet[i] = newMeter(uint64(1+i), way.profile, 1000+random.Uint32N(10_000))
					fleet[i].Handover, fleet[i].Type = false, new("water")
					put.Meters = append(put.Meters, fleet[i].Meter)
				}
				l.Execute(leader.Nobody, commandpb.Encode(&commandpb.Command{Op: &commandpb.Command_Put{Put: put}}))
				commit()
			}
			var image []byte
			for round := range uint32(earlier + 1) {
				node.models.Fit()
				image, r.log = imageBytes(b, state), nil
				for some := range slices.Chunk(random.Perm(meters), 128) {
					var reports []byte
					for _, i := range some {
						m, fcnt := &fleet[i], fleet[i].NextFcnt+round
						data, _, err := format.Encode(nil, &m.session, frame.Uplink{FCnt: fcnt, Header: m.session.Usual, FOpts: way.fopts, SF: 9, Payload: hourlyLog(uint32(i), fcnt)})
						r.must(err)
						r.reports++
						report := &api.Report{Id: r.reports, Frame: data, DataRate: 3}
						if way.profile == frame.Plain {
							report.Crc = api.RadioCRC_RADIO_CRC_GOOD
						}
						reports = record.AppendReport(reports, report, 1+random.Uint64N(1800), newYear.Add(r.now).UnixMilli())
					}
					l.Admit(r.now, leader.Nobody, reports)
					commit()
				}
			}
			follow := func(learner derived.Learner) time.Duration {
				var delivered countingFeed
				s := New(format, &delivered, new(countingFeed))
				r.must(s.Read(bytes.NewReader(image)))
				for range 4 { // which packs the traces
					s.ShrinkToFit()
				}
				s.Capture().Release() // so that changes are tracked
				derived.Of(s).Arrivals = arrivals.New()
				derived.Of(s).SetLearner(learner)
				began := cpuTime()
				followAll(r, s)
				if delivered != meters {
					b.Fatalf("%d readings, for %d meters", delivered, meters)
				}
				return cpuTime() - began
			}
			alone, withHistory := time.Hour, time.Hour
			for b.Loop() {
				alone, withHistory = min(alone, follow(nil)), min(withHistory, follow(node))
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(float64(alone)/meters, "alone-ns")
			b.ReportMetric(float64(withHistory)/meters, "with-history-ns")
		})
	}
}

func followAll(r *rig, s *State) {
	for _, entry := range r.log {
		r.must(s.Follow(entry))
	}
}
