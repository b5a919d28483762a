package node

import (
	"encoding/binary"
	"sync"
	"time"
)

// errand says what a request asks of a group's leader.
type errand byte

const (
	errandStore   errand = iota + 1 // reports; the reply is an encoded intake.Outcome
	errandTry                       // control.Candidates; the reply is a finding, or empty
	errandResolve                   // control.Resolution; the reply is empty
	errandExecute                   // control.Command; the reply is a control.Result
	errandRefer                     // control.Stray; the reply is empty
)

// On the mesh, little-endian:
//
//	request  | id (8) | term (8) | group (4) | errand (1) | body |
//	reply    | id (8) | 1 if served, 0 if declined (1) | body |
//
// Term 0 asks a go-between to pass the request on.
const requestHeader, replyHeader = 21, 9

const (
	maxParcels   = 1 << 18
	declinedWait = 20 * time.Millisecond
	// After a pause of this process, callers may have given up, gone to another
	// node and made later changes. Commands wait until that news has been read.
	pausedAfter = 500 * time.Millisecond
	wakingFor   = 250 * time.Millisecond
)

// courier gets requests to their groups' leaders. It sends one again when the
// leader changes, declines or may not have got it, so every errand must bear repeating.
type courier struct {
	carrier carrier
	ways    []ways // by group; scratch for pulse

	mu      sync.Mutex
	last    uint64
	parcels map[uint64]*parcel
	checked time.Duration
	awakeAt time.Duration
}

// carrier is a courier's node.
type carrier interface {
	now() time.Duration
	waysTo(group int) ways
	dispatch(id uint64, p *parcel, to way)
}

type parcel struct {
	group    int
	errand   errand
	body     []byte
	deadline time.Duration
	done     func(reply []byte, ok bool)
	// direct forbids a detour: for a request that has taken one, and for a
	// command, which a go-between would repeat after its caller had withdrawn it.
	direct bool

	way   way  // of the last try
	again bool // it was declined, or held back
}

// way is a route, over a link that has lost nothing since.
type way struct {
	node, epoch uint32
	term        uint64
}

// ways are a group's way, and the detour to take while that one is silent, if any.
type ways struct{ direct, detour way }

func (w ways) of(p *parcel) way {
	if p.direct || w.detour.node == 0 {
		return w.direct
	}
	return w.detour
}

func newCourier(c carrier, groups int) *courier {
	// A reply meant for this node's last process must match no parcel.
	return &courier{carrier: c, ways: make([]ways, groups), parcels: map[uint64]*parcel{}, last: randomID()}
}

// send calls done once, unless the parcel is withdrawn: with the reply, or with
// false after the timeout, in which case the request may or may not have been served.
func (c *courier) send(group int, what errand, body []byte, timeout time.Duration, done func(reply []byte, ok bool)) (id uint64) {
	return c.post(&parcel{group: group, errand: what, body: body, done: done, direct: what == errandExecute}, timeout)
}

func (c *courier) post(p *parcel, timeout time.Duration) (id uint64) {
	now, to := c.carrier.now(), c.carrier.waysTo(p.group).of(p)
	p.deadline, p.way = now+timeout, to
	c.mu.Lock()
	c.last++
	id, room, held := c.last, len(c.parcels) < maxParcels, c.holdsBack(p, now)
	if p.again = held; room {
		c.parcels[id] = p
	}
	c.mu.Unlock()
	if !room {
		p.done(nil, false)
	} else if !held {
		c.carrier.dispatch(id, p, to)
	}
	return id
}

// holdsBack needs c.mu.
func (c *courier) holdsBack(p *parcel, now time.Duration) bool {
	return p.errand == errandExecute && (now-c.checked > pausedAfter || now < c.awakeAt)
}

// withdraw stops a parcel from being sent again.
func (c *courier) withdraw(id uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.parcels, id)
}

func (n *Node) dispatch(id uint64, p *parcel, to way) {
	if to.node == n.id {
		n.receive(request{node: n, from: n.id, id: id, term: to.term, errand: p.errand, body: p.body}, p.group)
		return
	}
	var head [requestHeader]byte
	binary.LittleEndian.PutUint64(head[:], id)
	binary.LittleEndian.PutUint64(head[8:], to.term)
	binary.LittleEndian.PutUint32(head[16:], uint32(p.group))
	head[20] = byte(p.errand)
	n.mesh.Queue(to.node, kindRequest, head[:], p.body)
	if p.errand != errandStore { // reports go with the message that ends their stroke
		n.mesh.Flush()
	}
}

func (c *courier) answered(from uint32, id uint64, served bool, reply []byte) {
	c.mu.Lock()
	p := c.parcels[id]
	if served {
		delete(c.parcels, id)
	} else if p != nil && p.way.node == from {
		p.again = true
	}
	c.mu.Unlock()
	if served && p != nil {
		p.done(reply, true)
	}
}

// pulse resends what needs it, and fails what is out of time.
func (c *courier) pulse() {
	now := c.carrier.now()
	if now-c.checked < declinedWait {
		return
	}
	for group := range c.ways {
		c.ways[group] = c.carrier.waysTo(group)
	}
	var later []func()
	c.mu.Lock()
	if now-c.checked > pausedAfter {
		c.awakeAt = now + wakingFor
	}
	c.checked = now
	for id, p := range c.parcels {
		switch to := c.ways[p.group].of(p); {
		case now >= p.deadline:
			delete(c.parcels, id)
			later = append(later, func() { p.done(nil, false) })
		case (to != p.way || p.again) && !c.holdsBack(p, now):
			p.way, p.again = to, false
			later = append(later, func() { c.carrier.dispatch(id, p, to) })
		}
	}
	c.mu.Unlock()
	for _, f := range later {
		f()
	}
}

// abandonReports fails every stored-reports request at the next pulse, so that
// their stations take them to another node.
func (c *courier) abandonReports() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, p := range c.parcels {
		if p.errand == errandStore {
			p.deadline = 0
		}
	}
}

// request is a parcel at its leader. It gets one reply or one decline.
type request struct {
	node     *Node
	from     uint32
	id, term uint64
	errand   errand
	body     []byte
}

func (r request) reply(body []byte) { r.answer(1, body) }

// decline says that this node does not lead, or stopped before it was done.
func (r request) decline() { r.answer(0, nil) }

func (r request) answer(served byte, body []byte) {
	if r.from == r.node.id {
		r.node.courier.answered(r.from, r.id, served == 1, body)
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
