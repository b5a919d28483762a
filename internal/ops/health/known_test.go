package health

import (
	"errors"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/lab/knownbug"
)

func TestAFleetThatSendsInBurstsIsNotCalledSilent(t *testing.T) {
	knownbug.Expect(t, "U13-bursts-called-silence", func() error {
		// For a day, 10,000 meters have all sent at each quarter of an hour.
		s := sound()
		s.Nodes[0].UptimeS = (24 * time.Hour).Seconds()
		s.Nodes[0].Stations = []*api.StationStatus{{Connected: true, Reports: 96 * 10_000, LastReportUnixMs: now.Add(-5 * time.Minute).UnixMilli()}}
		if r := Assess(s, now); r.State != Healthy {
			return errors.New(r.Problems[0].What)
		}
		return nil
	})
}
