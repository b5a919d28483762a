package netserver

import (
	"context"
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
)

// A reading names only the gateway whose copy came first. If the server ignores that one, and the
// others' copies passed before the forwarder was there to gather them, the cluster is asked for them.

// copyFinder is client.Client.FindCopies.
type copyFinder func(ctx context.Context, shard uint32, readings []*api.Reading) ([]*api.Verdict, error)

// reach says which verdicts have been searched for a reading's copies.
type reach int

const (
	nowhere reach = iota
	ownShard
	// everywhere also has the copies whose addresses were damaged. It costs a search in each shard, and so comes last.
	everywhere
)

// searchIn looks up stranded readings' copies, until stop is called.
func (s *Server) searchIn(find copyFinder) (stop func()) {
	rescue := func(ctx context.Context, shard uint32, deliveries []*delivery) {
		s.rescue(ctx, find, shard, deliveries)
	}
	stopNear, stopFar := s.runErrands(&s.stranded[nowhere], rescue), s.runErrands(&s.stranded[ownShard], rescue)
	return func() {
		stopNear()
		stopFar()
	}
}

// searchFurther needs the server's fates. It takes along the same gateways' readings in its line, since a search costs about as much for one as for many.
func (d *delivery) searchFurther() {
	s, searched := d.server, d.searched
	if d.searching || searched == everywhere || s.stranded[searched] == nil {
		return
	}
	first := d
	byAnother := func(f *outbound) bool { return !first.goesBy(f.gateway) }
	for ; d != nil; d = d.behind {
		if d.searching || d.searched != searched || slices.ContainsFunc(d.copies, byAnother) {
			continue
		}
		shard := d.item.Shard
		if searched == ownShard {
			shard = client.AnyShard
		}
		s.stranded[searched].add(shard, d)
		d.searched, d.searching = searched+1, true
		s.searches++
	}
}

func uplinkOf(r *api.Reading) uplink { return uplink{meter{r.DevEui, r.Session}, r.Fcnt} }

// isSpareCopy reports whether a verdict's reading could go in its gateway's name.
func isSpareCopy(v *api.Verdict) bool {
	return v.Outcome != api.Outcome_OUTCOME_UNRECOVERABLE && !v.Erased && !mayHavePassed(v.Report)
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
	for _, v := range verdicts {
		s.takeAnswered(v, time.Now())
	}
	for _, d := range deliveries {
		found := copies[uplinkOf(d.item.Reading)]
		slices.SortStableFunc(found, strongestFirst)
		d.searching = false
		d.push(d.item.Reading.PhyPayload, found)
	}
	for _, d := range deliveries { // only now, so that a line is searched further together
		d.review()
	}
}
