package search

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/shard/record"
)

func TestChannelsFallEvenlyOnTheNodes(t *testing.T) {
	for _, first := range []uint32{867_100_000, 903_900_000, 916_800_000} { // EU868, US915, AU915
		for _, nodes := range []uint64{2, 3, 4, 6, 8, 12, 24} {
			all := make([]int, nodes)
			for sf := uint32(7); sf <= 12; sf++ {
				one := make([]int, nodes)
				for i := range uint32(8) {
					channel := channelOf(record.AppendReport(nil, &api.Report{DataRate: sf, FrequencyHz: first + 200_000*i}, 0, 0))
					all[channel%nodes]++
					one[channel%nodes]++
				}
				if slices.Max(one) > slices.Min(one)+1 {
					t.Errorf("from %d Hz, SF%d: %v", first, sf, one)
				}
			}
			if slices.Max(all) != slices.Min(all) {
				t.Errorf("from %d Hz: %v", first, all)
			}
		}
	}
}

func TestAQueueOutlivesItsClock(t *testing.T) {
	q, wraps := new(newQueue(4)), time.Millisecond<<32
	q.push(wraps+time.Second, &Copy{serial: 7})
	if _, _, ok := q.peek(wraps - time.Second); ok {
		t.Error("due early")
	}
	if got, late, ok := q.peek(wraps + 3*time.Second); !ok || got != 7 || late != 2*time.Second {
		t.Errorf("serial %d, late by %v, due: %v", got, late, ok)
	}
}
