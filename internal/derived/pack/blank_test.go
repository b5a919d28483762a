package pack

import (
	"bytes"
	"slices"
	"testing"

	"fernmoor.example/reweave/internal/shard/record"
)

func TestBlankedReadingsHoldNoPayloadAndStillPack(t *testing.T) {
	readings := usualFeeds(t, 300)["readings"]
	for i, stored := range readings {
		before := bytes.Clone(stored)
		record.BlankReading(stored)
		secrets := [][]byte{payload(uint32(i%50), 1), payload(uint32(i%50), 0)}
		for r := range record.Reports(record.ReadingReports(before)) {
			secrets = append(secrets, r.Frame())
		}
		if slices.ContainsFunc(secrets, func(secret []byte) bool { return len(bytes.Trim(secret, "\x00")) > 0 && bytes.Contains(stored, secret) }) ||
			record.OriginOf(stored) != record.OriginOf(before) || record.ReadingTime(stored) != record.ReadingTime(before) {
			t.Fatalf("%x became %x", before, stored)
		}
	}
	packedSize(t, ReadingPacking, readings)
}
