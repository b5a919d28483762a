package leader

import (
	"time"

	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/record"
)

// tellTime puts the time of day in the log ahead of any reports whose own is a guess. The accounts date those by their counters, and need a bound.
func tellTime(l *Leader, now time.Duration, reports []byte) {
	const every = time.Second
	if l.UnixMs == nil || now < l.tellTimeAt {
		return
	}
	for r := range record.Reports(reports) {
		if r.TimeUncertain() {
			command, _ := (&commandpb.Command{Op: &commandpb.Command_TellTime{TellTime: true}, UnixMs: l.UnixMs()}).MarshalVT()
			l.execute(Nobody, command)
			l.tellTimeAt = now + every
			return
		}
	}
}
