package feedserver

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/derived/pack"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/store/feed"
)

// searchCost is what a search counts as in the quota of followers, since it may read a whole feed.
const searchCost = followersOfOneCredential / 8

type readingName struct {
	session uint64
	fcnt    uint32
}

// FindCopies implements api.FeedServer.
func (s *Server) FindCopies(ctx context.Context, request *api.FindCopiesRequest) (*api.FindCopiesResponse, error) {
	if n := len(request.Readings); n == 0 || n > api.MaxReadingsFound {
		return nil, status.Errorf(codes.InvalidArgument, "a call names 1 to %d readings, not %d", api.MaxReadingsFound, n)
	}
	if err := s.cfg.CheckShard(ctx, request.Shard); err != nil {
		return nil, err
	}
	release, err := s.reserve(ctx, searchCost)
	if err != nil {
		return nil, err
	}
	defer release()
	replica, err := s.cfg.Replica(request.Shard)
	if err != nil {
		return nil, err
	}
	found, complete, err := replica.Verdicts.Search(ctx, copiesQuery(request))
	if err != nil || !complete || !replica.InTouch() || replica.Replaced() { // one that is out of touch may not know of an erasure
		return nil, status.Errorf(codes.Unavailable, "node %d could not search all of shard %d", s.cfg.Node, request.Shard)
	}
	var decoder record.Decoder
	for _, stored := range found {
		position, _ := replica.Verdicts.Forks().Position(stored.Offset) // a record has it
		if replica.Erased == nil || !replica.Erased().HasVerdict(position, stored.Data, replica.Format) {
			report, finding, _ := record.ParseVerdict(stored.Data) // it has matched
			decoder.Verdict(stored.Offset, report, &finding)
		}
	}
	return &api.FindCopiesResponse{Verdicts: strongest(decoder.Verdicts())}, nil
}

// copiesQuery matches one verdict of each station for each reading.
func copiesQuery(request *api.FindCopiesRequest) feed.Query {
	q := feed.Query{Since: time.UnixMilli(request.SinceUnixMs), Most: math.MaxInt}
	stations := map[readingName]*sync.Map{}
	for _, r := range request.Readings {
		q.Keys, stations[readingName{r.Session, r.Fcnt}] = append(q.Keys, pack.CopyKey(r.Session, r.Fcnt)), new(sync.Map)
	}
	q.Match = func(stored []byte) bool {
		report, finding, err := record.ParseVerdict(stored)
		heardBy := stations[readingName{finding.Session, finding.FCnt}]
		if err != nil || heardBy == nil || finding.Reason != api.Reason_REASON_UNSPECIFIED {
			return false
		}
		_, seen := heardBy.LoadOrStore(report.Station(), true)
		return !seen
	}
	return q
}

// strongest keeps an answer within the size of a message.
func strongest(verdicts []*api.Verdict) (kept []*api.Verdict) {
	slices.SortStableFunc(verdicts, func(a, b *api.Verdict) int { return cmp.Compare(b.Report.RssiDbm, a.Report.RssiDbm) })
	copies := map[readingName]int{}
	for _, v := range verdicts {
		name := readingName{v.Session, v.Fcnt}
		if copies[name]++; copies[name] <= api.MaxCopiesFound {
			v.RebuiltFrame, v.PhyPayload, kept = nil, nil, append(kept, v)
		}
	}
	return kept
}
