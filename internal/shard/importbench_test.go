package shard

import (
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/cluster/levels"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/entry"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/store/tablefile"
	"fernmoor.example/reweave/internal/store/vfs"
)

// importCommands returns a shard's part of some calls of an import.
func importCommands(calls int) (commands [][]byte) {
	random, eui := rand.NewChaCha8([32]byte{}), uint64(0x70b3d57e00000000)
	for range calls {
		put, refs := &commandpb.Put{OneIn: 12}, &commandpb.SessionRefs{}
		for range importedInCall {
			keys := make([]byte, 32)
			_, _ = random.Read(keys) // it cannot fail
			eui += 1 + random.Uint64()%23
			m := &api.Meter{
				DevEui: eui, DevAddr: 0x26000000 | uint32(random.Uint64()%(1<<22)), NwkSKey: keys[:16], AppSKey: keys[16:],
				NextFcnt: uint32(random.Uint64() % 30_000), Profile: api.Profile_PROFILE_FULL, Type: new("water"), Fport: 2, FrameVersion: 2,
			}
			put.Meters, refs.Refs = append(put.Meters, m), append(refs.Refs, record.RefOf(m))
		}
		for _, c := range []*commandpb.Command{{Op: &commandpb.Command_Enrol{Enrol: refs}}, {Op: &commandpb.Command_Put{Put: put}, UnixMs: newYear.UnixMilli()}} {
			commands = append(commands, commandpb.Encode(c.Pack()))
		}
	}
	return commands
}

const importedInCall = 1667

// BenchmarkImport times a follower that takes a million new meters, and the checkpoints that it makes meanwhile.
func BenchmarkImport(b *testing.B) {
	const calls, callsInCheckpoint = 600, 60
	commands, r := importCommands(calls), &rig{t: b}
	var saving time.Duration
	var written int64
	for b.Loop() {
		s, tables := New(frame.Default(), new(countingFeed), new(countingFeed)), tablefile.New(vfs.System, b.TempDir())
		s.raiseTo(levels.Newest)
		for i, command := range commands {
			r.must(s.delivery.apply(&entry.Op{Code: entry.Command, Data: command}, &s.lifecycle))
			if (i+1)%(2*callsInCheckpoint) == 0 {
				s.ShrinkToFit()
				began, image := time.Now(), s.Capture()
				r.must(image.Save(io.Discard, tables))
				image.Release()
				saving += time.Since(began)
			}
		}
		written += tables.Bytes()
	}
	meters := float64(b.N * calls * importedInCall)
	b.ReportMetric(float64(b.Elapsed()-saving)/meters, "apply-ns/meter")
	b.ReportMetric(float64(saving)/meters, "save-ns/meter")
	b.ReportMetric(float64(written)/meters, "stored-B/meter")
}
