package commands_test

import (
	"context"
	"fmt"
	"regexp"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/ops/tail"
)

// skip returns the span that billing has been moved past.
func (s *site) skip(span string) *api.Span {
	s.Helper()
	return must(tail.ParseSpan(regexp.MustCompile(`is past (\S+)\. `).FindStringSubmatch(s.run("consumers skip billing "+span, "is past"))[1]))
}

func TestSkipPassesOnlyLostReadings(t *testing.T) {
	s := newSite(t)
	const readings = 12100 // enough for the first blocks to leave memory
	m := s.register(1)[0]
	s.run("consumers register billing")
	number, paths := s.fillFeed(m, readings)
	owes := func(want uint64) {
		t.Helper()
		s.run("consumers list billing --json", fmt.Sprintf(`"unconfirmed":%d,`, want))
	}
	s.refused(fmt.Sprintf("consumers skip billing %d:0-50", number), "reading 0 of shard")
	owes(readings)

	s.loseForGood(paths)
	var named []string
	await.Until(s, "an alert to name the lost readings", func() bool {
		reading, stop := context.WithTimeout(s.ctx, time.Second) // a reader meets the damage on each replica in turn
		defer stop()
		_ = s.admin.Replay(reading, &api.Span{Shard: number, To: readings}, func(*api.ReadingBatch) error { return nil })
		named = regexp.MustCompile(`readings (\S+), .*consumers skip`).FindStringSubmatch(s.alerts())
		return named != nil
	})
	lost := must(tail.ParseSpan(named[1]))
	skipped := s.skip(fmt.Sprintf("%d:0-%d", number, lost.To+2))
	if skipped.To == 0 || skipped.To > lost.To {
		t.Errorf("%v is lost, and it skipped %v", lost, skipped)
	}
	owes(readings - skipped.To)
}
