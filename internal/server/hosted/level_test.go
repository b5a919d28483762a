package hosted

import (
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/core/levels"
)

// Below that level a checkpoint does not say where the terms ended, and no rebuilt frame is kept. Either can lose a reading.
func TestNoReportIsAcknowledgedBelowTheLastReleasesLevel(t *testing.T) {
	for level, want := range map[uint32]api.RefusalReason{
		levels.Second: api.RefusalReason_REFUSAL_REASON_SHARD_UNAVAILABLE,
		levels.Third:  api.RefusalReason_REFUSAL_REASON_SHARD_UNAVAILABLE,
		levels.Lowest: api.RefusalReason_REFUSAL_REASON_UNSPECIFIED,
	} {
		top, cfg := loneCluster(t)
		top.Level = level
		cfg.Layout = must(bootstrap(cfg, top, true))
		l := startLone(t, cfg)
		l.requireOutcome(l.offer(), want)
	}
}
