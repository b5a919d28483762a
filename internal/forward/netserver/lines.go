package netserver

// A server drops a frame that its meter's next one has overtaken. The pusher cannot prevent that: one gateway's queue may
// be far longer than another's, and a datagram may be lost. So a reading goes only once the server has answered its meter's last.
// One whose gateways are all ignored leaves the line, or it would stop its meter for good.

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
