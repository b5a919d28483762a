package node

import (
	"encoding/binary"
	"sync"
	"time"

	"fernmoor.example/reweave/internal/core/route"
)

// requestKind says what a request asks of a group's leader.
type requestKind byte

const (
	requestStore   requestKind = iota + 1 // reports; the reply is an encoded intake.Outcome
	requestTry                            // control.Candidates; the reply is a finding, or empty
	requestResolve                        // control.Resolution; the reply is empty
	requestExecute                        // control.Command; the reply is a control.Result
	requestRefer                          // control.Stray; the reply is empty
)

// On the mesh, little-endian:
//
//	request  | id (8) | term (8) | group (4) | kind (1) | body |
//	reply    | id (8) | 1 if served, 0 if declined (1) | body |
//
// Term 0 asks a go-between to pass the request on.
const requestHeader, replyHeader = 21, 9

// router carries out what a route.Router decides. It is safe for concurrent use.
type router struct {
	node *Node
	ways []route.Ways // by group; scratch for pulse

	mu   sync.Mutex
	core *route.Router[call]
}

// call is a request at its sender. done is called once, unless it is withdrawn: with the
// reply, or with false after the timeout, in which case it may or may not have been served.
type call struct {
	kind requestKind
	body []byte
	done func(reply []byte, ok bool)
}

func newRouter(n *Node, groups int) *router {
	return &router{node: n, ways: make([]route.Ways, groups), core: route.NewRouter[call](n.Process.Uint64() >> 1)}
}

func (r *router) send(group int, kind requestKind, body []byte, timeout time.Duration, done func(reply []byte, ok bool)) (id uint64) {
	return r.post(group, call{kind, body, done}, route.Policy{Command: kind == requestExecute}, timeout)
}

func (r *router) post(group int, c call, policy route.Policy, timeout time.Duration) (id uint64) {
	now, ways := r.node.now(), r.node.waysTo(group)
	r.mu.Lock()
	if r.core.Full() {
		r.mu.Unlock()
		c.done(nil, false)
		return 0
	}
	first, due := r.core.Add(now, &route.Request[call]{Policy: policy, Group: group, Deadline: now + timeout, Payload: c}, ways)
	r.mu.Unlock()
	if due {
		r.dispatch(first)
	}
	return first.ID
}

// withdraw stops a request from being sent again, and returns it if it still waited.
func (r *router) withdraw(id uint64) *route.Request[call] {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.core.Remove(id)
}

func (r *router) dispatch(s route.Send[call]) {
	n, c := r.node, s.Payload
	if s.To.Node == n.ID {
		n.receive(request{node: n, from: n.ID, id: s.ID, term: s.To.Term, kind: c.kind, body: c.body}, s.Group)
		return
	}
	var head [requestHeader]byte
	binary.LittleEndian.PutUint64(head[:], s.ID)
	binary.LittleEndian.PutUint64(head[8:], s.To.Term)
	binary.LittleEndian.PutUint32(head[16:], uint32(s.Group))
	head[20] = byte(c.kind)
	n.mesh.Queue(s.To.Node, kindRequest, head[:], c.body)
	if c.kind == requestExecute { // the rest go with the message that ends the first phase, before which no leader serves them
		n.mesh.Flush()
	}
}

func (r *router) answered(from uint32, id uint64, served bool, reply []byte) {
	if !served {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.core.Declined(from, id)
	} else if waiting := r.withdraw(id); waiting != nil {
		waiting.Payload.done(reply, true)
	}
}

// pulse resends what needs it, and fails what is out of time.
func (r *router) pulse() {
	now := r.node.now()
	if !r.core.Due(now) { // only Step changes that, and only this calls it
		return
	}
	for group := range r.ways {
		r.ways[group] = r.node.waysTo(group)
	}
	r.mu.Lock()
	sends, expired := r.core.Step(now, r.ways)
	r.mu.Unlock()
	for _, s := range sends {
		r.dispatch(s)
	}
	for _, s := range expired {
		s.Payload.done(nil, false)
	}
}

// abandonReports fails every stored-reports request at the next pulse, so that
// their stations take them to another node.
func (r *router) abandonReports() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.core.Abandon(func(c call) bool { return c.kind == requestStore })
}

// request is a call at its leader. It gets one reply or one decline.
type request struct {
	node     *Node
	from     uint32
	id, term uint64
	kind     requestKind
	body     []byte
}

func (r request) reply(body []byte) { r.answer(1, body) }

// decline says that this node does not lead, or stopped before it was done.
func (r request) decline() { r.answer(0, nil) }

func (r request) answer(served byte, body []byte) {
	if r.from == r.node.ID {
		r.node.router.answered(r.from, r.id, served == 1, body)
		return
	}
	var head [replyHeader]byte
	binary.LittleEndian.PutUint64(head[:], r.id)
	head[8] = served
	r.node.mesh.Queue(r.from, kindReply, head[:], body)
	if served == 0 { // a reply comes from a group's turn, whose round ends in a flush
		r.node.mesh.Flush()
	}
}
