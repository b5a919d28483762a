package kafka

import (
	"math/rand/v2"
	"testing"

	"github.com/twmb/franz-go/pkg/kfake"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/edge/forward"
)

// BenchmarkCommit writes a backlog's transactions to the in-process broker, which keeps them all. Try -benchtime 60x.
func BenchmarkCommit(b *testing.B) {
	const batches, perBatch = 64, 256
	broker := kfake.MustCluster()
	defer broker.Close()
	topic, err := New(Config{Brokers: broker.ListenAddrs(), Topic: "meters"})
	if err != nil {
		b.Fatal(err)
	}
	conn, cursors, err := topic.Open(b.Context(), forward.Source{}, nil)
	if err != nil {
		b.Fatal(err)
	}
	defer conn.Close(b.Context())
	group, source := make([]*api.ReadingBatch, batches), rand.NewChaCha8([32]byte{})
	for i := range group {
		group[i] = &api.ReadingBatch{Shard: uint32(i % 48)}
		for range perBatch {
			r := &api.Reading{DevEui: source.Uint64(), Session: source.Uint64(), Payload: make([]byte, 40), Receptions: []*api.Reception{{Station: 1}}}
			_, _ = source.Read(r.Payload)
			group[i].Readings = append(group[i].Readings, r)
		}
	}
	for b.Loop() {
		if _, err := conn.Commit(b.Context(), cursors, group); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(b.N*batches*perBatch)/b.Elapsed().Seconds(), "readings/s")
}
