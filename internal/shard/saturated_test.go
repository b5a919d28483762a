package shard

import (
	"encoding/binary"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/cluster/levels"
	"fernmoor.example/reweave/internal/derived"
	"fernmoor.example/reweave/internal/derived/arrivals"
	"fernmoor.example/reweave/internal/leader"
	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/verify"
)

// This file uses only what the last release has too, so that it can be timed there. That has all of it in this one package.

type countingFeed int

func (f *countingFeed) Append([]byte) { *f++ }

// cpuTime is the thread's, so two builds can be compared while they share one core and its neighbours.
func cpuTime() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t)
	return time.Duration(t.Nano())
}

// BenchmarkSaturated times each step of a report's way through a busy node, whose tables are far larger than the cache.
// Shards take turns, as on a node. Each reading is heard three times by 1,800 stations, and one copy in six is damaged.
func BenchmarkSaturated(b *testing.B) {
	const shards, meters, stations, readings, inBatch, lag = 4, 27_000_000 / 48, 1800, 1 << 15, 128, 1024
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	type shard struct {
		leader          *leader.Alone
		state, follower *State
		sent            []uint32
	}
	var (
		all               [shards]shard
		delivered, judged countingFeed
		spent             [4]time.Duration
		ids               [stations]uint64
		now               time.Duration
		logged, rounds    int
	)
	format, random, arrivals := frame.Default(), rand.New(rand.NewPCG(1, 2)), [2]*arrivals.Table{arrivals.New(), arrivals.New()}
	keysOf := func(shard, i int) frame.Session {
		s := frame.Session{Addr: 0x26000000 + frame.DevAddr(codec.Spread(uint64(shard<<32|i), 1<<25/48)*shards+shard), Profile: frame.Lean, Usual: frame.Header{Port: 7}}
		binary.LittleEndian.PutUint64(s.NwkSKey[:], uint64(shard<<32|i))
		binary.LittleEndian.PutUint64(s.AppSKey[8:], uint64(shard<<32|i))
		return s
	}
	must := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	commit := func(s *shard, began time.Duration) {
		for entry := s.leader.Flush(now); entry != nil; entry = s.leader.Flush(now) {
			written := cpuTime()
			must(s.state.Apply(entry, s.leader.Listener()))
			applied := cpuTime()
			s.leader.Applied()
			s.leader.Output()
			heard := cpuTime()
			must(s.follower.Follow(entry))
			logged += len(entry)
			s.leader.Recycle(entry)
			for i, d := range [...]time.Duration{written - began, applied - written, heard - applied, cpuTime() - heard} {
				spent[i] += d
			}
			began = cpuTime()
		}
	}
	for number := range all {
		s := &all[number]
		*s = shard{state: New(format, &delivered, &judged), follower: New(format, &delivered, &judged), sent: make([]uint32, meters)}
		derived.Of(s.state).Arrivals = arrivals[0]
		derived.Of(s.follower).Arrivals = arrivals[1]
		s.leader = leader.NewAlone(s.state, 0, 0, leader.Settings{
			Budget: verify.NewBudget(0, 1e6), MaxHeld: 1 << 16, RecentBytes: 2 << 20, Noise: func(record.Report, *frame.Layout) bool { return false },
		})
		s.leader.Raise(levels.Newest)
		for from := 0; from < meters; from += 2500 {
			put := &commandpb.Put{}
			for i := from; i < from+2500; i++ {
				keys := keysOf(number, i)
				s.sent[i] = random.Uint32N(10_000)
				put.Meters = append(put.Meters, &api.Meter{
					DevEui: uint64(number<<32 | i), DevAddr: uint32(keys.Addr), NwkSKey: keys.NwkSKey[:], AppSKey: keys.AppSKey[:],
					Profile: api.Profile_PROFILE_LEAN, Fport: 7, NextFcnt: s.sent[i], Type: new("water"),
				})
			}
			s.leader.Execute(leader.Nobody, commandpb.Encode(&commandpb.Command{Op: &commandpb.Command_Put{Put: put}}))
			commit(s, cpuTime())
		}
		s.state.Capture().Release() // so that changes are tracked
		s.follower.Capture().Release()
	}
	runtime.GC()
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	spent, logged = [4]time.Duration{}, 0

	for ; b.Loop(); rounds++ {
		b.StopTimer()
		var batches [readings / inBatch][shards][]byte
		for number := range all {
			frames := make([][]byte, readings)
			for i := range frames {
				which := random.IntN(meters)
				keys, payload := keysOf(number, which), make([]byte, format.ReadingLen())
				binary.LittleEndian.PutUint32(payload, random.Uint32())
				frames[i], _, _ = format.Encode(nil, &keys, frame.Uplink{FCnt: all[number].sent[which], Header: keys.Usual, Payload: payload})
				all[number].sent[which]++
			}
			for i := range 3 * readings {
				at, station := i/3/inBatch, random.IntN(stations)
				ms := (now + time.Duration(at)*50*time.Millisecond).Milliseconds()
				ids[station] += 1 + random.Uint64N(96)
				r := &api.Report{
					Id: ids[station], Frame: frames[(i/3+i%3*lag/2)%readings], DataRate: 9, FrequencyHz: 867_100_000 + 200_000*random.Uint32N(8),
					RssiDbm: -80 - random.Int32N(50), SnrQuarterDb: random.Int32N(80) - 40, Tmst: uint32(ms*1000) + random.Uint32N(20_000),
				}
				if i%3 == 1+i/3%2 && i/3%4 < 2 {
					r.Frame, r.Marks = slices.Clone(r.Frame), 4
					r.Frame[20] ^= 0x5a
				}
				batches[at][number] = record.AppendReport(batches[at][number], r, uint64(1+station), 1_700_000_000_000+ms)
			}
		}
		b.StartTimer()
		for _, batch := range batches {
			now += 50 * time.Millisecond
			for number, reports := range batch {
				began := cpuTime()
				all[number].leader.Admit(now, leader.Nobody, reports)
				all[number].leader.Tick(now)
				commit(&all[number], began)
			}
		}
	}
	transmissions := rounds * shards * readings
	if want := countingFeed(2 * transmissions); delivered != want || judged > 3*want || judged < 3*want-3*want/100 {
		b.Fatalf("%d readings and %d verdicts, for %d transmissions", delivered, judged, transmissions)
	}
	for i, name := range [...]string{"write", "apply", "hear", "follow"} {
		b.ReportMetric(float64(spent[i])/float64(3*transmissions), name+"-ns")
	}
	b.ReportMetric(float64(spent[0]+spent[1]+spent[2]+2*spent[3])/float64(3*transmissions), "cluster-ns")
	b.ReportMetric(float64(logged)/float64(3*transmissions), "log-B")
	b.ReportMetric(float64(memory.HeapAlloc)/(2*shards*meters), "B/meter")
}
