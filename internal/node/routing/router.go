// Package routing carries a node's requests to their groups' leaders, and knows from
// beacons who those are. Package route makes its decisions.
package routing

import (
	"encoding/binary"
	"sync"
	"sync/atomic"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/cluster/route"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/node/mesh"
	"fernmoor.example/reweave/internal/shard/record"
)

// Kind says what a request asks of a group's leader.
type Kind byte

// The numbers are part of the wire format.
const (
	Store   Kind = iota + 1 // reports; the reply is an encoded intake.Outcome
	Try                     // peerpb.Candidates; the reply is a finding, or empty
	Resolve                 // peerpb.Resolution; the reply is empty
	Execute                 // commandpb.Command; the reply is a commandpb.Result
	Refer                   // peerpb.Stray, only as a note
	Notes                   // several of Resolve and Refer; the reply is empty
)

// On the mesh, little-endian:
//
//	request  | id (8) | term (8) | group (4) | kind (1) | body |
//	reply    | id (8) | 1 if served, 0 if declined (1) | body |
//
// Term 0 asks a go-between to pass the request on.
const requestHeader, replyHeader = 21, 9

// Config connects a Router to its node.
type Config struct {
	Process loop.Process
	Mesh    *mesh.Mesh
	Self    uint32
	// Topology returns the newest that the node has.
	Topology func() *api.Topology
	// Accept gives a request to this node's replica of a group, and reports false if it cannot.
	Accept func(r Request, group int) bool
	// SoleVoter reports whether this node is a group's only voter, as after an accepted loss.
	SoleVoter func(group int) bool
	// Rerouted, if set, is told when some node gains or loses a group. It must not block.
	Rerouted func()
}

// Router is safe for concurrent use.
type Router struct {
	*View
	cfg    Config
	ways   []route.Ways // by group; scratch for pulse
	notes  [topology.MaxGroups]notes
	owed   owed
	pauses loop.Pauses

	unanswered unanswered
	lostNotes  atomic.Uint64
	hampers    hampers

	mu   sync.Mutex
	core *route.Router[call]
}

// call is a request at its sender. done is called once, unless it is withdrawn: with the
// reply, or with false after the timeout, in which case it may or may not have been served.
type call struct {
	kind Kind
	body []byte
	done func(reply []byte, ok bool)
	// moved is set on a call that was sorted by address or EUI. It is called in place of done if the shard has been sealed.
	moved func()
	// cleared is set on a client's command, and is asked before each try.
	cleared func(leader uint32) bool
}

// New returns a router that knows of no leader.
func New(cfg Config) *Router {
	view := newView(cfg.Self, cfg.Topology, cfg.Mesh)
	view.rerouted = cfg.Rerouted
	return &Router{View: view, cfg: cfg, core: route.NewRouter[call](cfg.Process.Uint64() >> 1)}
}

func (r *Router) send(group int, c call, timeout time.Duration) (id uint64) {
	return r.post(group, c, route.Policy{Command: c.kind == Execute, Sorted: c.moved != nil}, timeout)
}

func (r *Router) post(group int, c call, policy route.Policy, timeout time.Duration) (id uint64) {
	now, ways := r.cfg.Process.Now(), r.waysTo(group)
	r.mu.Lock()
	if r.core.Full() {
		r.mu.Unlock()
		c.done(nil, false)
		return 0
	}
	first, due := r.core.Add(now, &route.Request[call]{Policy: policy, Group: group, Deadline: now + timeout, Payload: c}, ways)
	r.mu.Unlock()
	if due {
		r.dispatch(first, policy.Direct)
	}
	return first.ID
}

// withdraw stops a request from being sent again, and returns it if it still waited.
func (r *Router) withdraw(id uint64) *route.Request[call] {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.core.Remove(id)
}

// dispatch lets a request go with the message that ends the first phase, before which no leader serves it, unless it is late already.
func (r *Router) dispatch(s route.Send[call], late bool) {
	c := s.Payload
	if c.cleared != nil && !c.cleared(s.To.Node) {
		r.answered(s.To.Node, s.ID, false, nil) // so it is tried again soon
		return
	}
	if s.To.Node == r.self {
		r.receive(Request{router: r, From: r.self, id: s.ID, Term: s.To.Term, Kind: c.kind, Body: c.body, DatedAt: record.DatingOf(c.body).At}, s.Group)
		return
	}
	var head [requestHeader]byte
	binary.LittleEndian.PutUint64(head[:], s.ID)
	binary.LittleEndian.PutUint64(head[8:], s.To.Term)
	binary.LittleEndian.PutUint32(head[16:], uint32(s.Group))
	head[20] = byte(c.kind)
	switch {
	case c.kind == Execute:
		r.mesh.Send(s.To.Node, mesh.Request, head[:], c.body)
	case late:
		r.mesh.Queue(s.To.Node, mesh.Request, head[:], c.body)
	default:
		r.mesh.Enclose(s.To.Node, mesh.Request, head[:], c.body)
	}
}

// HearRequest takes a mesh.Request.
func (r *Router) HearRequest(from uint32, body []byte) {
	if len(body) >= requestHeader {
		le := binary.LittleEndian
		q := Request{router: r, From: from, id: le.Uint64(body), Term: le.Uint64(body[8:]), Kind: Kind(body[20]), Body: body[requestHeader:]}
		if q.Kind == Store {
			q.turn, q.DatedAt = r.owed.add(from), r.mesh.OwnTime(from, record.DatingOf(q.Body).At)
		}
		r.receive(q, int(le.Uint32(body[16:])))
	}
}

func (r *Router) receive(q Request, group int) {
	q.CameAt = r.cfg.Process.Now()
	switch {
	case group < 0 || group >= topology.MaxGroups:
		q.Decline()
	case q.Term == 0:
		r.passOn(q, group)
	case !r.cfg.Accept(q, group):
		q.Decline()
	}
}

// HearReply takes a mesh.Reply.
func (r *Router) HearReply(from uint32, body []byte) {
	if len(body) >= replyHeader {
		r.answered(from, binary.LittleEndian.Uint64(body), body[8] == 1, body[replyHeader:])
	}
}

func (r *Router) answered(from uint32, id uint64, served bool, reply []byte) {
	if !served {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.core.Declined(from, id)
	} else if waiting := r.withdraw(id); waiting != nil {
		waiting.Payload.done(reply, true)
	}
}

// Pulse resends what needs it, and fails what is out of time.
func (r *Router) Pulse() {
	r.pauses.Look(r.cfg.Process, timing.Store) // so that short ones do not add up
	r.sendOwnNotes()
	r.owed.nextTurn(r.mesh.Hasten)
	now := r.cfg.Process.Now()
	if !r.core.Due(now) { // only Step changes that, and only this calls it
		return
	}
	r.watchSearch(now)
	r.ways = r.ways[:0]
	for group := range r.Map().Len() + 1 { // the metadata group may be the last
		r.ways = append(r.ways, r.waysTo(group))
	}
	r.mu.Lock()
	sends, expired := r.core.Step(now, r.ways)
	r.mu.Unlock()
	for _, s := range sends {
		r.dispatch(s, true)
	}
	for _, s := range expired {
		if s.Moved {
			s.Payload.moved()
		} else {
			s.Payload.done(nil, false)
		}
	}
}

// AbandonReports fails every stored-reports request at the next pulse, so that
// their stations take them to another node.
func (r *Router) AbandonReports() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.core.Abandon(func(c call) bool { return c.kind == Store })
}

// Request is a call at its leader. It gets one Reply or one Decline.
type Request struct {
	From uint32
	Term uint64
	Kind Kind
	Body []byte
	// DatedAt is the moment of a Store's record.Dating, on this node's clock.
	DatedAt time.Duration
	// CameAt is when it reached this node.
	CameAt time.Duration

	router *Router
	id     uint64
	turn   uint64 // of the leaders, in which a peer's Store is due to be served
}

// TimeLeft returns how long the leader has to answer a Store, before its sender gives up. The request carries
// that in its dating, from which the sender waits for timing.Store, so its time on links and in sockets counts too.
func (q Request) TimeLeft(now time.Duration) time.Duration { return q.DatedAt + timing.Store - now }

// Reply ends a request that has been served.
func (q Request) Reply(body []byte) { q.answer(1, body) }

// Decline says that this node does not lead, or stopped before it was done.
func (q Request) Decline() { q.answer(0, nil) }

func (q Request) answer(served byte, body []byte) {
	r := q.router
	if q.From == r.self {
		r.answered(q.From, q.id, served == 1, body)
		return
	}
	var head [replyHeader]byte
	binary.LittleEndian.PutUint64(head[:], q.id)
	head[8] = served
	switch more := q.Kind == Store && r.owed.pay(q.From, q.turn); {
	case served == 0:
		r.mesh.Send(q.From, mesh.Reply, head[:], body)
	case more || q.Kind != Store && q.Kind != Execute:
		r.mesh.Enclose(q.From, mesh.Reply, head[:], body)
	default: // it comes from a group's turn, whose round ends in a flush
		r.mesh.Queue(q.From, mesh.Reply, head[:], body)
	}
}
