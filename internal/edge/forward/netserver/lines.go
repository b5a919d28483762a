package netserver

// A server drops a frame that its meter's next one has overtaken. The pusher cannot prevent that: one gateway's queue may
// be far longer than another's, and a datagram may be lost. So a reading goes only once the server has answered its meter's last.
// One whose gateways are all ignored leaves the line for a siding, or it would stop its meter for good.

// lines has the last in each meter's line.
type lines map[meter]*delivery

// place is a delivery's in its line. It has its turn when none is ahead.
type place struct{ ahead, behind *delivery }

func (d *delivery) sender() meter { return uplinkOf(d.item.Reading).meter }

func (l lines) join(d *delivery) {
	from := d.sender()
	if d.ahead, l[from] = l[from], d; d.ahead != nil {
		d.ahead.behind = d
	}
}

// leave returns the delivery whose turn has come by that, or nil. It may be repeated.
func (l lines) leave(d *delivery) (next *delivery) {
	ahead, behind := d.ahead, d.behind
	d.place = place{}
	switch from := d.sender(); {
	case behind != nil:
		behind.ahead = ahead
	case ahead != nil:
		l[from] = ahead
	case l[from] == d:
		delete(l, from)
	}
	if ahead == nil {
		return behind
	}
	ahead.behind = behind
	return nil
}

// haveBelow reports whether a frame would overtake one of its meter's readings.
func (l lines) haveBelow(u uplink) bool {
	for d := l[u.meter]; d != nil; d = d.ahead {
		if d.item.Reading.Fcnt < u.fcnt {
			return true
		}
	}
	return false
}

// pass notes a frame that has gone to the server by another way.
func (l lines) pass(u uplink) {
	for d := l[u.meter]; d != nil; d = d.ahead {
		d.passedBy = max(d.passedBy, u.fcnt)
	}
}

// sidings has the readings that have left their lines unanswered, and are still tried.
type sidings map[meter]*siding

type siding struct {
	waiting  map[*delivery]bool
	passedBy uint32 // the highest counter that has gone to the server meanwhile
}

func (s sidings) enter(d *delivery) {
	from := d.sender()
	if s[from] == nil {
		s[from] = &siding{waiting: map[*delivery]bool{}}
	}
	s[from].waiting[d] = true
}

func (s sidings) leave(d *delivery) {
	if side := s[d.sender()]; side != nil {
		if delete(side.waiting, d); len(side.waiting) == 0 {
			delete(s, d.sender())
		}
	}
}

func (s sidings) pass(u uplink) {
	if side := s[u.meter]; side != nil {
		side.passedBy = max(side.passedBy, u.fcnt)
	}
}

// isOvertaken reports whether a later frame of its meter has gone to the server while a reading waited.
func (d *delivery) isOvertaken() bool {
	side, fcnt := d.server.sidings[d.sender()], d.item.Reading.Fcnt
	return d.passedBy > fcnt || side != nil && side.waiting[d] && side.passedBy > fcnt
}
