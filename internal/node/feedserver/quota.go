package feedserver

import (
	"context"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/internal/pki"
)

// Each shard of a stream has a follower, with a goroutine and buffers that the budgets for records do not count.
// One credential may have only a part of a node's, so that it cannot lock the others out.
const followersOfOneCredential, maxFollowers = 8192, 32768

// namesPerFollower of a stream's stations and meters count as one, which keeps all streams' filters within 256 MB.
const namesPerFollower = 512

// followerQuota counts a node's followers.
type followerQuota struct {
	mu       sync.Mutex
	all      int
	byCaller map[pki.Identity]int
}

// take refuses with a code that sends every release's clients to another replica.
func (q *followerQuota) take(caller pki.Identity, followers int) (release func(), err error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	switch {
	case q.byCaller[caller]+followers > followersOfOneCredential:
		return nil, status.Errorf(codes.Unavailable, "the streams of %s may read at most %d shards at one node, and each %d names in a filter count as one: close some",
			caller, followersOfOneCredential, namesPerFollower)
	case q.all+followers > maxFollowers:
		return nil, status.Errorf(codes.Unavailable, "this node's streams may read at most %d shards: try another node", maxFollowers)
	}
	q.all += followers
	q.byCaller[caller] += followers
	return func() {
		q.mu.Lock()
		defer q.mu.Unlock()
		q.all -= followers
		if q.byCaller[caller] -= followers; q.byCaller[caller] == 0 {
			delete(q.byCaller, caller)
		}
	}, nil
}

func (s *Server) reserve(ctx context.Context, followers int) (release func(), err error) {
	caller, _, _ := pki.Caller(ctx) // the gate has let it in
	return s.followers.take(caller, followers)
}
