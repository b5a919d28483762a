package netserver

import (
	"context"
	"slices"

	"fernmoor.example/reweave/api"
)

// A reading names only the gateway whose copy came first. If the server ignores that one, and the
// others' copies passed before the forwarder was there to gather them, the cluster is asked for them.

// copyFinder is client.Client.FindCopies.
type copyFinder func(ctx context.Context, shard uint32, readings []*api.Reading) ([]*api.Verdict, error)

// searchIn looks up stranded readings' copies, until stop is called.
func (s *Server) searchIn(find copyFinder) (stop func()) {
	return s.runErrands(&s.stranded, func(ctx context.Context, shard uint32, deliveries []*delivery) {
		s.rescue(ctx, find, shard, deliveries)
	})
}

func uplinkOf(r *api.Reading) uplink { return uplink{meter{r.DevEui, r.Session}, r.Fcnt} }

// isSpareCopy reports whether a verdict's reading could go in its gateway's name.
func isSpareCopy(v *api.Verdict) bool {
	return v.Outcome != api.Outcome_OUTCOME_UNRECOVERABLE && !v.Erased && !passedStraight(v.Report)
}

// rescue sends one shard's readings in the names of the other gateways that heard them.
func (s *Server) rescue(ctx context.Context, find copyFinder, shard uint32, deliveries []*delivery) {
	var readings []*api.Reading
	for _, d := range deliveries {
		readings = append(readings, d.item.Reading)
	}
	verdicts, err := find(ctx, shard, readings)
	if err != nil && ctx.Err() == nil {
		s.searchNote.Do(func() {
			s.log.Warn("cannot look up which other gateways heard some readings; --replay tries again", "error", err)
		})
	}
	copies := map[uplink][]heard{}
	for _, v := range verdicts {
		if u := (uplink{meter{v.DevEui, v.Session}, v.Fcnt}); isSpareCopy(v) {
			copies[u] = append(copies[u], heardBy(v.Station, v.Report, v.TimeUnixMs))
		}
	}
	s.fates.Lock()
	defer s.fates.Unlock()
	s.searches -= len(deliveries)
	for _, d := range deliveries {
		found := copies[uplinkOf(d.item.Reading)]
		slices.SortStableFunc(found, strongestFirst)
		d.push(d.item.Reading.PhyPayload, found)
		d.review()
	}
}
