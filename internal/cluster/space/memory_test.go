package space

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/knownbug"
	"fernmoor.example/reweave/internal/leader"
	"fernmoor.example/reweave/internal/shard"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/verify"
)

type noFeed struct{}

func (noFeed) Append([]byte) {}

func TestAFullShardStaysWithinMaxHeldBytes(t *testing.T) {
	maxHeldBytes := WaitingRoom(0)
	liveHeap := func() int {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return int(m.HeapAlloc)
	}
	for _, readingLen := range []int{40, frame.MaxReadingLen} {
		format, _ := frame.NewFormat(readingLen)
		limit := MaxHeld(&api.Topology{Shards: []*api.Placement{{Nodes: []uint32{1}}}}, format, maxHeldBytes)
		before, state := liveHeap(), shard.New(format, noFeed{}, noFeed{})
		leading := leader.NewAlone(state, 0, 0, leader.Settings{
			Budget: verify.NewBudget(0, 0), MaxHeld: limit,
			Noise: func(record.Report, *frame.Layout) bool { return true },
		})
		random, report := rand.NewChaCha8([32]byte{}), &api.Report{Frame: make([]byte, format.Layout(frame.Strong).Size()), Crc: api.RadioCRC_RADIO_CRC_ABSENT}
		for i := range limit + 1000 {
			_, _ = random.Read(report.Frame)
			station := i % 1800
			if i >= limit { // newcomers take the part that the others must leave
				station = i
			}
			leading.Admit(0, leader.Nobody, record.AppendReport(nil, report, uint64(station), 0))
			if _, err := leading.Run(0); err != nil {
				t.Fatal(err)
			}
		}
		if used := liveHeap() - before; used > maxHeldBytes || used < maxHeldBytes*3/4 || int(state.Totals().Held) != limit {
			t.Errorf("%d-byte readings: %d copies of %d take %d bytes", readingLen, state.Totals().Held, limit, used)
		}
		runtime.KeepAlive(leading)
	}
}

// The sizes are those of docs/performance.md, with half of the room for waiting copies in use.
func TestFourNodesShrinkToThreeOfTheDocumentedSize(t *testing.T) {
	const before, after = 18, 24 // replicas
	for meters, memory := range map[uint64]uint64{1e6: 2 << 30, 9e6: 4 << 30, 27e6: 8 << 30} {
		used := meters*205*before/after + 500e6 + uint64(WaitingRoom(memory))
		if most := MostReplicas(memory, used, before); most < after {
			t.Errorf("%d meters on %d GB: room for %d replicas", meters, memory>>30, most)
		}
		if most := MostReplicas(memory, memory*3/4, before); most >= after {
			t.Errorf("%d GB, three quarters used: room for %d replicas", memory>>30, most)
		}
	}
}

func TestWaitingCopiesTakeAtMostAnEighthOfASmallMachine(t *testing.T) {
	for memory := uint64(64 << 20); memory <= 2<<30; memory *= 2 {
		if most := 2 * uint64(WaitingRoom(memory)); most == 0 || most > memory/8 {
			t.Errorf("the shards and the search may take %d bytes of %d", most, memory)
		}
	}
}

// The figures are those of journal/bugs/memory-guard-counts-fixed-costs.md.
func TestASmallNodeTakesTheReplicasThatFit(t *testing.T) {
	knownbug.Expect(t, "memory-guard-counts-fixed-costs", func() error {
		const memory, used, each, held, wanted = 256 << 20, 174e6, 8e6, 12, 16
		if most := MostReplicas(memory, used, held); most < wanted && used+(wanted-held)*each <= usable(memory) {
			return fmt.Errorf("it takes only %d", most)
		}
		return nil
	})
}
