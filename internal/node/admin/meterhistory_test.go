package admin

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"flag"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/derived/pack"
	"fernmoor.example/reweave/internal/leader"
	"fernmoor.example/reweave/internal/shard"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/store/feed"
	"fernmoor.example/reweave/internal/verify"
)

var searchedHours = flag.Float64("hours", 1, "of one shard's traffic, for BenchmarkMeterHistory")

// BenchmarkMeterHistory searches the feeds of one of 48 shards of 27M meters, which send every 15 minutes
// and are heard three times. Feeds are written past the page cache, so the first search reads from the disk.
func BenchmarkMeterHistory(b *testing.B) {
	const meters, batch = 27_000_000 / 48, 500
	format, dir := frame.Default(), b.TempDir()
	readings := feed.New(filepath.Join(dir, "readings"), feed.Options{Packing: pack.KeyedReadings{Packing: pack.ReadingPacking}})
	verdicts := feed.New(filepath.Join(dir, "verdicts"), feed.Options{Packing: pack.KeyedVerdicts{Packing: pack.VerdictPacking, Format: format}})
	defer readings.Close()
	defer verdicts.Close()
	state, random, now := shard.New(format, readings, verdicts), rand.New(rand.NewPCG(1, 2)), time.Duration(0)
	leading := leader.NewAlone(state, 0, 0, leader.Settings{Budget: verify.NewBudget(0, 1e6), MaxHeld: 1000, RecentBytes: 2 << 20})
	commit := func() {
		now += time.Second
		if _, err := leading.Run(now); err != nil {
			b.Fatal(err)
		}
		readings.Publish()
		verdicts.Publish()
	}
	sessionOf := func(i int) *frame.Session {
		key := frame.Key(bytes.Repeat(binary.LittleEndian.AppendUint32(nil, uint32(i)+1), 4))
		return &frame.Session{Addr: 0x26000000 + frame.DevAddr(i), NwkSKey: key, AppSKey: key, Profile: frame.Lean, Usual: frame.Header{Port: 1}}
	}
	for first := 0; first < meters; first += batch {
		put := &commandpb.Put{}
		for i := first; i < first+batch; i++ {
			s := sessionOf(i)
			put.Meters = append(put.Meters, &api.Meter{DevEui: uint64(i + 1), DevAddr: uint32(s.Addr), NwkSKey: s.NwkSKey[:], AppSKey: s.AppSKey[:], Profile: api.Profile_PROFILE_LEAN, Fport: 1})
		}
		command, _ := (&commandpb.Command{Op: &commandpb.Command_Put{Put: put}}).MarshalVT()
		leading.Execute(leader.Nobody, command)
		commit()
	}
	rounds, payload := int(4**searchedHours), make([]byte, frame.DefaultReadingLen)
	for sent := 0; sent < rounds*meters; sent += batch {
		var reports []byte
		for i := sent; i < sent+batch; i++ {
			binary.LittleEndian.PutUint64(payload, random.Uint64())
			s := sessionOf(i % meters)
			data, _, _ := format.Encode(nil, s, frame.Uplink{FCnt: uint32(i / meters), Header: s.Usual, Payload: payload})
			reports = record.AppendReport(reports, &api.Report{Id: uint64(i), Frame: data, DataRate: 9, Tmst: random.Uint32()}, random.Uint64N(1800), int64(i))
		}
		for range 3 {
			leading.Admit(now, leader.Nobody, reports)
			commit()
		}
	}

	var first time.Duration
	for b.Loop() {
		began, eui := time.Now(), 1+random.Uint64N(meters)
		var both sync.WaitGroup
		both.Go(func() {
			found, _, err := readings.Search(b.Context(), feed.Query{
				Keys: []uint64{pack.ReadingKey(eui)}, Most: mostInHistory, Match: func(stored []byte) bool { return record.ReadingEUI(stored) == eui },
			})
			if err != nil || len(found) != rounds {
				b.Errorf("%d readings of %d: %v", len(found), rounds, err)
			}
		})
		keys := []uint64{pack.FailureKey(eui), pack.StrayKey(frame.NwkAddr(eui))}
		if _, _, err := verdicts.Search(b.Context(), feed.Query{Keys: keys, Most: mostInHistory, Match: func([]byte) bool { return false }}); err != nil {
			b.Fatal(err)
		}
		both.Wait()
		first = cmp.Or(first, time.Since(began))
	}
	b.ReportMetric(float64(first.Milliseconds()), "first-ms")
	b.ReportMetric(float64(readings.Bytes()+verdicts.Bytes())/float64(verdicts.End()), "B/report")
}
