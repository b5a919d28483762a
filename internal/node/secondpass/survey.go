package secondpass

import (
	"context"
	"errors"
	"slices"
	"time"

	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/node/peers"
)

var (
	errApart      = errors.New("links are cut, so copies on different nodes may not meet")
	errLeaderless = errors.New("a shard has no leader in reach")
)

// epoch changes whenever a node's search may have lost a second pass's work.
type epoch struct{ start, dropped uint64 }

// survey is what the nodes in reach say of themselves.
type survey struct {
	epochs map[uint32]epoch
	skew   time.Duration // the most that their times of day differ by
	// unanswered is the longest that anything which their searches have sent has been on its way.
	unanswered time.Duration
}

// survey fails while a shard has no leader, for which candidates may be waiting, and while the nodes may send strays to different gatherers.
func (r *round) survey(ctx context.Context) (survey, error) {
	all, nodes, alike := survey{epochs: map[uint32]epoch{}}, r.Router.InReach(), true
	ledBy := map[int]uint32{}
	type answer struct {
		*peerpb.SearchAgainReply
		ahead time.Duration
	}
	answers, err := atOnce(r.Process, nodes, func(id uint32) (answer, error) {
		reply, err := r.ask(ctx, id, &peerpb.SearchAgainRequest{})
		return answer{reply, time.UnixMilli(reply.GetUnixMs()).Sub(r.Process.Wall())}, err
	})
	if err != nil {
		return all, err
	}
	var slowest, fastest time.Duration
	for i, reply := range answers {
		id := nodes[i]
		all.epochs[id], slowest, fastest = epoch{reply.Start, reply.Dropped}, min(slowest, reply.ahead), max(fastest, reply.ahead)
		all.unanswered = max(all.unanswered, time.Duration(reply.UnansweredMs)*time.Millisecond)
		alike = alike && slices.Equal(reply.InReach, nodes)
		for _, group := range reply.Leads {
			ledBy[int(group)] = id
		}
	}
	all.skew, r.ledBy = fastest-slowest, ledBy
	if !alike && !r.Router.GatherersAgreed() {
		return all, errApart
	}
	if slices.ContainsFunc(r.Router.Map().Live(), func(shard int) bool { return !slices.Contains(nodes, r.leaderOf(shard)) }) {
		return all, errLeaderless
	}
	return all, ctx.Err()
}

// leaderOf returns 0 if none is known. No beacon tells of one behind a cut link.
func (r *round) leaderOf(shard int) uint32 {
	if r.Router.Reachable(shard) {
		return r.Router.Leader(shard).Node
	}
	return r.ledBy[shard]
}

// ask calls a node by the way that strays take to it.
func (r *round) ask(ctx context.Context, id uint32, request *peerpb.SearchAgainRequest) (*peerpb.SearchAgainReply, error) {
	hop := r.Router.HopTo(id)
	if hop != id {
		request.ForNode = id
	}
	return peers.Ask(ctx, r.Peers, hop, peerpb.PeerClient.SearchAgain, request)
}
