package commands_test

import (
	"testing"

	"fernmoor.example/reweave/internal/edge/station/semtech/semtechtest"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/ops/health"
)

func TestStatusListsAnAgentsSpool(t *testing.T) {
	s := newSite(t)
	forwarder := s.agent()
	var spools health.Spools
	await.Until(s, "status to list the spool", func() bool {
		forwarder.Push(semtechtest.Heard(make([]byte, 55), 0, 1, 868.1))
		spools = decoded[health.Report](s, "status --json").Spools
		return len(spools) > 0
	})
	if got := spools[0]; got.Station != gateway || got.LimitBytes == 0 || got.LostReports != 0 {
		t.Errorf("status lists %+v", got)
	}
}
