package intake

import (
	"encoding/binary"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/loop"
)

// BenchmarkUsualReport has 600 stations offer four reports each in a pulse, as on a node of the main job.
func BenchmarkUsualReport(b *testing.B) {
	const stations, each = 600, 4
	r, batch, receipt := newRig(b, 1e9), new(api.ReportBatch), new(api.Receipt)
	clock := &stepped{loop.System, time.Second}
	r.cfg.Process = clock
	var streams []*stream
	for eui := range uint64(stations) {
		streams = append(streams, r.connect(eui))
	}
	for range each {
		batch.Reports = append(batch.Reports, &api.Report{Frame: make([]byte, 55), Crc: api.RadioCRC_RADIO_CRC_GOOD})
	}
	for b.Loop() {
		clock.now += 72 * time.Millisecond
		for _, s := range streams {
			for _, report := range batch.Reports {
				r.ids++
				report.Id = r.ids
				binary.LittleEndian.PutUint64(report.Frame, r.ids*0x9e3779b97f4a7c15)
			}
			r.admit(s, batch)
		}
		r.Gather()
		for _, s := range streams {
			s.flush(r.now(), receipt, func(*api.Receipt) error { return nil })
		}
	}
	if acked, _ := r.Counts(); acked != r.ids {
		b.Fatalf("%d of %d were acknowledged", acked, r.ids)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(r.ids), "ns/report")
}
