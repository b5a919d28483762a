package simulation

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/cluster/levels"
	"fernmoor.example/reweave/internal/lab/audit"
	"fernmoor.example/reweave/internal/lab/sim"
	"fernmoor.example/reweave/internal/shard/record"
)

// The fleet is the steady traffic of a run: meters that send in turn, each of whose
// readings is due within 10 s. The cohorts are those to which things happen.

const (
	transmitEvery   = 40 * ms
	spreadingFactor = 9
)

// meter is one of the fleet.
type meter struct {
	eui     uint64
	session frame.Session
	fcnt    uint32
	reading []byte          // its last
	sent    []*transmission // in its present session
	// While its keys are on their way to the cluster, early has what it has sent.
	unknown bool
	early   []*transmission
}

// transmission is one frame on the air, and what has become of it.
type transmission struct {
	origin  audit.Origin
	eui     uint64
	addr    frame.DevAddr
	fcnt    uint32
	frame   []byte
	profile frame.Profile
	// layout is the one by which a station marks its copies.
	layout *frame.Layout
	// Of its copies, so many have had a verdict. resent says that one may have been sent twice, and so be stored again at any time.
	copies, judged int
	resent         bool
	// offers are the copies that stations have heard.
	offers []*offer
	// firstSentAt is when a station first sent one, or 0.
	firstSentAt time.Duration
	// withheldFrom is when an erasure returned that covers all those copies, or 0.
	withheldFrom time.Duration
	// heardAt is when, on the calendar, a station first heard it, or 0.
	heardAt time.Duration
	// stored says that a clean copy has been acknowledged, and forgone that its reading is not owed.
	stored, forgone, delivered bool
	// spooledOn is when an offline station heard it, or 0. dated says that stations give that wait.
	spooledOn time.Duration
	dated     bool
	// contested says that a later frame has its counter, so that a reading of either will do.
	contested bool
	// closed says that a shard has been seen to have forgotten its counter.
	closed bool
}

func (tx *transmission) owed() bool { return tx.stored && !tx.forgone && !tx.delivered }

func (c *cluster) randomBytes(n int) []byte {
	b := make([]byte, n)
	for i := range b {
		b[i] = byte(c.Uint32())
	}
	return b
}

var profiles = []struct {
	frame frame.Profile
	api   api.Profile
}{
	{frame.Plain, api.Profile_PROFILE_PLAIN}, {frame.Lean, api.Profile_PROFILE_LEAN},
	{frame.Strong, api.Profile_PROFILE_STRONG}, {frame.Spread, api.Profile_PROFILE_SPREAD}, {frame.Full, api.Profile_PROFILE_FULL},
}

// anyProfile leaves out the first so many.
func (c *cluster) anyProfile(skip int) frame.Profile {
	return pick(c, profiles[skip:]...).frame
}

func (c *cluster) newAddr() frame.DevAddr {
	return frame.DevAddr(sim.AddrPrefix | c.Uint32()&^sim.AddrPrefixMask)
}

// frameVersions is how many the cluster reads from its start.
func (c *cluster) frameVersions() uint8 {
	if c.level != 0 && !levels.Level(c.level).Has(levels.EarlyFrames) {
		return frame.EarlyVersion - 1
	}
	return frame.Version
}

// newSession gives each of those to an equal share.
func (c *cluster) newSession() frame.Session {
	s := frame.Session{
		Addr: c.newAddr(), Profile: c.anyProfile(0), Usual: frame.Header{Port: 2, Confirmed: c.chance(0.2), ADR: c.chance(0.5)},
		NwkSKey: frame.Key(c.randomBytes(16)), AppSKey: frame.Key(c.randomBytes(16)), Version: 1,
	}
	s.Version += s.NwkSKey[0] % c.frameVersions()
	return s
}

func listing(eui uint64, s frame.Session) *api.Meter {
	row := &api.Meter{
		DevEui: eui, DevAddr: uint32(s.Addr), NwkSKey: s.NwkSKey[:], AppSKey: s.AppSKey[:],
		Fport: uint32(s.Usual.Port), Confirmed: s.Usual.Confirmed, Adr: s.Usual.ADR, FrameVersion: uint32(s.Version),
	}
	for _, p := range profiles {
		if p.frame == s.Profile {
			row.Profile = p.api
		}
	}
	return row
}

func (m *meter) listing() *api.Meter { return listing(m.eui, m.session) }

func (c *cluster) register(meters ...*meter) {
	request := &api.PutMetersRequest{}
	for _, m := range meters {
		request.Meters = append(request.Meters, m.listing())
	}
	c.insistInOrder("PutMeters", func(ctx context.Context, admin api.AdminClient, ticket []byte) error {
		request.Ticket = ticket
		_, err := admin.PutMeters(ctx, request)
		return err
	})
}

// announceLength registers a silent meter, so that the nodes know the sizes of the other length's frames.
func (c *cluster) announceLength() {
	if c.otherLen != frame.DefaultReadingLen {
		row := listing(1<<37, c.newSession())
		row.ReadingBytes, row.Profile = uint32(c.otherLen), api.Profile_PROFILE_LEAN
		c.putMeters(&api.PutMetersRequest{Meters: []*api.Meter{row}})
	}
}

// retire removes meters for good. Their rows are the lowest, so once those are freed, other sessions move into them.
func (c *cluster) retire(meters []*meter) {
	request := &api.RemoveMetersRequest{}
	for _, m := range meters {
		request.DevEuis = append(request.DevEuis, m.eui)
	}
	loop.Sleep(c.ctx, c.clients, c.upTo(8*time.Second))
	c.removeMeters(request)
}

func (c *cluster) putMeters(request *api.PutMetersRequest) {
	c.changeMeters("PutMeters", func(ctx context.Context, admin api.AdminClient, ticket []byte) error {
		request.Ticket = ticket
		_, err := admin.PutMeters(ctx, request)
		return err
	})
}

func (c *cluster) removeMeters(request *api.RemoveMetersRequest) {
	c.changeMeters("RemoveMeters", func(ctx context.Context, admin api.AdminClient, ticket []byte) error {
		request.Ticket = ticket
		_, err := admin.RemoveMeters(ctx, request)
		return err
	})
}

// changeMeters may let a copy of its call arrive seconds later, as if an attempt had been held up on the way. That must undo nothing.
func (c *cluster) changeMeters(what string, call func(context.Context, api.AdminClient, []byte) error) {
	var used []byte
	c.insistInOrder(what, func(ctx context.Context, admin api.AdminClient, ticket []byte) error {
		used = ticket
		return call(ctx, admin, ticket)
	})
	if c.chance(c.echoes) {
		c.clients.Go(func() {
			loop.Sleep(c.ctx, c.clients, c.spell(8*time.Second))
			c.see("operator: has a call arrive late")
			_ = call(c.ctx, api.NewAdminClient(c.anyChannel()), used) // it may be refused
		})
	}
}

// rejoin gives a meter new keys, which it uses at once, and which reach the cluster late.
func (c *cluster) rejoin(m *meter, late time.Duration) {
	if m.unknown {
		return
	}
	c.see("meter: rejoins")
	m.session, m.fcnt, m.unknown = c.newSession(), 0, true
	for _, tx := range m.sent {
		c.replacedOfFleet = append(c.replacedOfFleet, perishable{tx, c.calendar() + graceFor})
	}
	m.sent = nil
	c.chores.Go(func() {
		c.transmit(m)
		loop.Sleep(c.ctx, c.clients, late)
		// A frame that finds no room is refused. A plain one that is taken only after its keys have come needs a second.
		refused := slices.DeleteFunc(slices.Clone(m.early), func(tx *transmission) bool { return tx.stored })
		sure := len(m.early)
		c.register(m)
		for i, tx := range m.early {
			if c.keptBytes == 0 || tx.profile != frame.Plain || i < sure && !slices.Contains(refused, tx) {
				c.history.Settleable(c.wall(), tx.origin)
				if tx.profile != frame.Plain { // its keys have come, so it must not expire
					c.keptOfFleet = slices.DeleteFunc(c.keptOfFleet, func(f perishable) bool { return f.transmission == tx })
				}
			}
		}
		m.unknown, m.early = false, nil
	})
}

func (c *cluster) play(ctx context.Context) {
	next, due := 0, 0.0
	loop.Every(ctx, c.clients, transmitEvery, func() {
		for due += c.rate * transmitEvery.Seconds(); due >= 1; due-- {
			next++
			c.transmit(c.meters[next%len(c.meters)])
			if c.noise > 0 && c.chance(c.noise) {
				pick(c, c.stations...).hear(newReport(c.randomBytes(pick(c, 55, 64, 1+c.IntN(80)))), nil)
			}
		}
	})
}

func (c *cluster) transmit(m *meter) {
	uplink := frame.Uplink{FCnt: m.fcnt, Payload: c.nextReading(m)}
	if p := m.session.Profile; c.answers != nil && (p == frame.Full || p == frame.Plain) && c.chance(0.5) {
		uplink.FOpts = c.answers
	}
	tx, damaged := c.encodeUplink(m.eui, &m.session, uplink, m.unknown), c.damaged
	m.fcnt, c.fleetFrames = m.fcnt+1, c.fleetFrames+1
	if m.sent = append(m.sent, tx); m.unknown {
		m.early, c.keptOfFleet, damaged = append(m.early, tx), append(c.keptOfFleet, perishable{tx, c.calendar() + keptFor}), 0
	}
	c.broadcast(tx, damaged, time.Second)
}

// nextReading is random, or else a register that rises a little, among bytes that stay as they are.
func (c *cluster) nextReading(m *meter) []byte {
	if !c.predictable || m.reading == nil {
		m.reading = c.randomReading()
	} else {
		binary.BigEndian.PutUint32(m.reading[4:], binary.BigEndian.Uint32(m.reading[4:])+c.Uint32N(200))
	}
	return m.reading
}

func (c *cluster) randomReading() []byte { return c.randomBytes(frame.DefaultReadingLen) }

// encode makes a frame, and tells the audit. One that may be kept has no deadline.
func (c *cluster) encode(eui uint64, s *frame.Session, fcnt uint32, reading []byte, mayBeKept bool) *transmission {
	return c.encodeUplink(eui, s, frame.Uplink{FCnt: fcnt, Payload: reading}, mayBeKept)
}

func (c *cluster) encodeUplink(eui uint64, s *frame.Session, uplink frame.Uplink, mayBeKept bool) *transmission {
	uplink.Header, uplink.SF = s.Usual, spreadingFactor
	fcnt, format := uplink.FCnt, frame.FormatOf(len(uplink.Payload))
	sent, profile, err := format.Encode(nil, s, uplink)
	c.check(err)
	layout := frame.LayoutOf(frame.Lean, len(sent))
	if profile != frame.Full {
		layout = format.Layout(profile)
	}
	phy, err := frame.AppendPHYPayload(nil, s, uplink)
	c.check(err)
	return &transmission{eui: eui, addr: s.Addr, fcnt: fcnt, frame: sent, profile: profile, layout: layout, origin: c.history.Sent(audit.Transmission{
		DevEUI: eui, Session: record.SessionID(listing(eui, *s)), FCnt: fcnt, Payload: uplink.Payload, Frame: sent, PHYPayload: phy, Kept: mayBeKept,
	})}
}

func newReport(data []byte) *api.Report {
	return &api.Report{Frame: data, FrequencyHz: 868_100_000, DataRate: spreadingFactor, RssiDbm: -110, SnrQuarterDb: -8}
}

// broadcast has a few stations hear a frame, each a little later, and some with damage.
func (c *cluster) broadcast(tx *transmission, damagedShare float64, within time.Duration) {
	first := c.IntN(len(c.stations))
	for i := range 1 + c.IntN(3) {
		report, damaged := newReport(tx.frame), c.chance(damagedShare)
		if damaged {
			report.Frame = slices.Clone(tx.frame)
			report.Frame[c.IntN(len(tx.frame))] ^= byte(1 + c.IntN(255))
			if c.scar != nil && c.chance(0.5) {
				copy(report.Frame[len(tx.frame)-len(c.scar):], c.scar)
			}
		}
		report.Marks = uint32(tx.layout.Marks(report.Frame))
		if tx.profile == frame.Plain {
			markPlain(report, tx.frame, (first+i)%len(c.stations))
		}
		s := c.stations[(first+i)%len(c.stations)]
		c.inTheAir++
		if tx.copies++; !tx.delivered {
			tx.withheldFrom = 0 // a report that comes after an erasure is new data
		}
		c.clients.After(c.spell(within), func() {
			c.inTheAir--
			s.hear(report, tx)
		})
	}
}
