package client

import (
	"time"

	"fernmoor.example/reweave/internal/base/suspend"
)

// noteSuspend adds a suspend of the machine to the waits of the reports that are held. It asks
// the kernel only if the clocks have parted. The caller holds mu.
func (s *Station) noteSuspend(now time.Time) {
	if !s.clockAt.IsZero() && suspend.Gained(s.clockAt, now).Abs() < time.Second {
		return
	}
	slept := suspend.Total()
	for _, reports := range []map[uint64]*pending{s.reports, s.recalled.namesakes} {
		for _, p := range reports {
			p.heard = p.heard.Add(min(s.slept-slept, 0))
		}
	}
	if s.options.Memory != nil && !s.clockAt.IsZero() {
		s.options.Memory.Suspended(max(slept-s.slept, 0))
	}
	s.clockAt, s.slept = now, slept
}
