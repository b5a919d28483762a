package hosted

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/cluster/quorum"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/derived/trend"
	"fernmoor.example/reweave/internal/node/routing"
	"fernmoor.example/reweave/internal/replica"
)

// maxInbox bounds the requests that wait for one group, in bytes.
const maxInbox = 8 << 20

// turnBytes bounds the requests of one turn, to about 10 ms of CPU. The group's
// goroutine also answers its peers, who elect another leader if it is long silent.
const turnBytes = 256 << 10

// service is a group's state machine, with what its leader does for requests.
// serve and flush run on the group's goroutine, and only while it leads.
type service interface {
	replica.Machine
	serve(r routing.Request)
	// flush proposes what is waiting, and reports whether it wants another turn
	// even if no request comes.
	flush() (busy bool)
}

// Group is this node's replica of one group. It gathers the group's requests,
// and gives its goroutine one turn a pulse to serve them.
type Group struct {
	env     *env
	number  int
	Replica *replica.Group
	service service
	Shard   *Shard // the service, unless this is the metadata group
	trend   trend.Shard

	mu         sync.Mutex
	inbox      []routing.Request
	inboxBytes int

	wanted, scheduled atomic.Bool // a turn
	ledSince          atomic.Int64
	members           atomic.Pointer[[]replica.NodeID]

	// These belong to the group's goroutine.
	leading bool
	claimed *peerpb.Lead

	preferred replica.NodeID // it belongs to the placer
	size      int
}

func (h *Group) close() {
	if h.Shard != nil {
		h.env.Predictor.Detach(h.Shard.lessons)
		h.Shard.closeFeeds()
	}
}

// Place says which nodes should have the group, and which should lead it.
func (h *Group) Place(placement *api.Placement, preferred replica.NodeID) {
	members, size := MembersOf(placement), topology.SizeOf(placement)
	if preferred != h.preferred || size != h.size || !slices.Equal(members, *h.members.Load()) {
		h.members.Store(&members)
		h.preferred, h.size = preferred, size
		h.Replica.Place(quorum.Placement{Nodes: members, Size: size}, preferred)
	}
}

// enqueue reports false if too much is waiting.
func (h *Group) enqueue(r routing.Request) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.inboxBytes > maxInbox {
		return false
	}
	h.inbox, h.inboxBytes = append(h.inbox, r), h.inboxBytes+sizeOf(r)
	h.wanted.Store(true)
	return true
}

// clientWaits reports whether the inbox has more than the search's requests.
func (h *Group) clientWaits() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.ContainsFunc(h.inbox, func(r routing.Request) bool { return r.Kind == routing.Store || r.Kind == routing.Execute })
}

// tick gives a leader a turn though no request has come, for its deadlines and its claim.
func (h *Group) tick() {
	if h.Replica.Status().Leading {
		h.wanted.Store(true)
	}
}

func (h *Group) pulse() {
	if h.wanted.Load() && !h.scheduled.Swap(true) && !h.Replica.Do(h.turn) {
		h.scheduled.Store(false)
	}
}

func (h *Group) turn() {
	h.scheduled.Store(false)
	requests, more := h.take()
	if h.leading {
		h.claim()
	}
	for _, r := range requests {
		// A request from an earlier term may have been overtaken by its resend.
		if h.leading && r.Term == h.claimed.GetTerm() {
			h.service.serve(r)
		} else {
			r.Decline()
		}
	}
	if h.leading && (h.service.flush() || h.claimed == nil) {
		h.wanted.Store(true)
	}
	if more {
		h.pulse()
	}
}

// take removes a turn's worth of requests from the inbox, oldest first.
func (h *Group) take() (requests []routing.Request, more bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	n := 0
	for bytes := 0; n < len(h.inbox) && bytes < turnBytes; n++ {
		bytes += sizeOf(h.inbox[n])
		h.inboxBytes -= sizeOf(h.inbox[n])
	}
	requests, h.inbox = h.inbox[:n], append([]routing.Request(nil), h.inbox[n:]...)
	more = len(h.inbox) > 0
	h.wanted.Store(more)
	return requests, more
}

func sizeOf(r routing.Request) int { return len(r.Body) + 64 }

// claim tells the other nodes that this one leads, once the group's status says in which term.
func (h *Group) claim() {
	s, members := h.Replica.Status(), *h.members.Load()
	if !s.Leading {
		return
	}
	settled := len(s.Learners) == 0 && len(s.Voters) == len(members) &&
		!slices.ContainsFunc(members, func(id replica.NodeID) bool { return !slices.Contains(s.Voters, id) })
	if h.claimed.GetTerm() != s.Term || h.claimed.GetSettled() != settled {
		h.claimed = &peerpb.Lead{Group: uint32(h.number), Term: s.Term, Settled: settled}
		h.env.Router.Claim(h.claimed)
	}
}

func (h *Group) lead() {
	h.leading = true
	h.ledSince.Store(int64(h.env.Process.Now()))
	h.wanted.Store(true)
	h.pulse() // verdicts are overdue, and by the next one a slow disk would have begun another sync
}

// LedSince returns when this replica last began to lead.
func (h *Group) LedSince() time.Duration { return time.Duration(h.ledSince.Load()) }

func (h *Group) follow() {
	h.leading, h.claimed = false, nil
	h.env.Router.Claim(&peerpb.Lead{Group: uint32(h.number)})
}

// Reported is the replica's status as operators see it, in which a planned change of leader is no trouble.
func (h *Group) Reported() replica.Status {
	s := h.Replica.Status()
	if s.Outgoing != 0 {
		s.Leader, s.Ready, s.Waiting = s.Outgoing, true, ""
	}
	return s
}

// Status describes the replica to operators.
func (h *Group) Status() *api.ReplicaStatus {
	numbers := func(ids []replica.NodeID) (out []uint32) {
		for _, id := range ids {
			out = append(out, uint32(id))
		}
		return out
	}
	g := h.Reported()
	s := &api.ReplicaStatus{
		Group: uint32(h.number), Leader: uint32(g.Leader), Term: g.Term, Applied: g.Applied, Ready: g.Ready, Current: g.Current || g.Ready, Waiting: g.Waiting,
		Voters: numbers(g.Voters), Learners: numbers(g.Learners), LastTerm: g.LastTerm, LastIndex: g.LastIndex, Vouchable: g.Vouchable,
	}
	if h.Shard != nil {
		sum := h.Shard.summary.Load()
		s.Totals, s.Consumers, s.Damaged = sum.totals, sum.lags, h.Shard.mender.damaged()
		s.PayloadLooks, s.CommitWaitS = sum.looks, sum.commitWait.Seconds()
		s.UnknownChildren, s.KeptFeedBytes = h.Shard.unknownChildren(), h.Shard.kept.Bytes()
		s.Trend = h.trend.Observe(h.env.Process.Now(), s)
	}
	return s
}

// Number returns the group's.
func (h *Group) Number() int { return h.number }
