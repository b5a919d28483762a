package node

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/core/trend"
	"fernmoor.example/reweave/internal/replica"
	"fernmoor.example/reweave/internal/server/routing"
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

// hosted is this node's replica of one group. It gathers the group's requests,
// and gives its goroutine one turn a pulse to serve them.
type hosted struct {
	node    *Node
	number  int
	group   *replica.Group
	service service
	shard   *shardService // the service, unless this is the metadata group
	trend   trend.Shard

	mu         sync.Mutex
	inbox      []routing.Request
	inboxBytes int

	wanted, scheduled atomic.Bool // a turn
	ledSince          atomic.Int64
	members           atomic.Pointer[[]replica.NodeID]

	// These belong to the group's goroutine.
	leading bool
	claimed *control.Lead

	// These belong to the placer.
	preferred replica.NodeID
	outOf     *api.Topology
	outAt     time.Duration
}

func (n *Node) startGroup(number int) *hosted {
	h := &hosted{node: n, number: number}
	if number == n.shards {
		h.service = &metadataService{hosted: h}
	} else {
		h.shard = newShardService(h)
		h.service = h.shard
	}
	h.members.Store(&[]replica.NodeID{})
	n.host.Start(replica.GroupID(number), func(g *replica.Group) replica.Machine {
		h.group = g
		return h.service
	})
	if h.shard != nil {
		n.historian.Attach(h.shard.lessons)
	}
	n.hosted[number].Store(h)
	return h
}

func (n *Node) dropGroup(h *hosted) {
	n.hosted[h.number].Store(nil)
	h.close()
	err := n.host.Drop(replica.GroupID(h.number))
	n.Logger.Info("dropped a replica that has moved", "group", h.number, "error", err)
}

func (h *hosted) close() {
	if h.shard != nil {
		h.node.historian.Detach(h.shard.lessons)
		h.shard.readings.Close()
		h.shard.verdicts.Close()
		h.shard.kept.Close()
	}
}

func (h *hosted) place(members []replica.NodeID, preferred replica.NodeID) {
	if preferred != h.preferred || !slices.Equal(members, *h.members.Load()) {
		h.members.Store(&members)
		h.preferred = preferred
		h.group.Place(members, preferred)
	}
}

// outSince reports whether the group has seemed settled elsewhere, under one
// topology, for long enough that its leader cannot have been speaking of the last.
func (h *hosted) outSince(top *api.Topology, now time.Duration) bool {
	if h.outOf != top {
		h.outOf, h.outAt = top, now
	}
	return now-h.outAt > 2*time.Second
}

// enqueue reports false if too much is waiting.
func (h *hosted) enqueue(r routing.Request) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.inboxBytes > maxInbox {
		return false
	}
	h.inbox, h.inboxBytes = append(h.inbox, r), h.inboxBytes+sizeOf(r)
	h.wanted.Store(true)
	return true
}

// tick gives a leader a turn though no request has come, for its deadlines and its claim.
func (h *hosted) tick() {
	if h.group.Status().Leading {
		h.wanted.Store(true)
	}
}

func (h *hosted) pulse() {
	if h.wanted.Load() && !h.scheduled.Swap(true) && !h.group.Do(h.turn) {
		h.scheduled.Store(false)
	}
}

func (h *hosted) turn() {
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
func (h *hosted) take() (requests []routing.Request, more bool) {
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
func (h *hosted) claim() {
	s, members := h.group.Status(), *h.members.Load()
	if !s.Leading {
		return
	}
	settled := len(s.Learners) == 0 && len(s.Voters) == len(members) &&
		!slices.ContainsFunc(members, func(id replica.NodeID) bool { return !slices.Contains(s.Voters, id) })
	if h.claimed.GetTerm() != s.Term || h.claimed.GetSettled() != settled {
		h.claimed = &control.Lead{Group: uint32(h.number), Term: s.Term, Settled: settled}
		h.node.router.Claim(h.claimed)
	}
}

func (h *hosted) lead() {
	h.leading = true
	h.ledSince.Store(int64(h.node.now()))
	h.wanted.Store(true)
}

func (h *hosted) follow() {
	h.leading, h.claimed = false, nil
	h.node.router.Claim(&control.Lead{Group: uint32(h.number)})
}
