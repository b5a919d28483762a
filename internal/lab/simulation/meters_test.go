package simulation

import (
	"context"
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/core/shard"
	"fernmoor.example/reweave/internal/lab/audit"
	"fernmoor.example/reweave/internal/lab/sim"
	"fernmoor.example/reweave/internal/loop"
)

const (
	fleetSize     = 1500
	transmitEvery = 40 * ms
)

type meter struct {
	eui     uint64
	session frame.Session
	fcnt    uint32
	// While its keys are on their way to the cluster, early has what it has sent.
	unknown bool
	early   []audit.Origin
}

func (c *cluster) randomBytes(n int) []byte {
	b := make([]byte, n)
	for i := range b {
		b[i] = byte(c.Uint32())
	}
	return b
}

func (c *cluster) newSession() frame.Session {
	return frame.Session{
		Addr:    frame.DevAddr(sim.AddrPrefix | c.Uint32()&^sim.AddrPrefixMask),
		Profile: []frame.Profile{frame.Plain, frame.Lean, frame.Strong}[c.IntN(3)], Usual: frame.Header{Port: 2},
		NwkSKey: frame.Key(c.randomBytes(16)), AppSKey: frame.Key(c.randomBytes(16)),
	}
}

func (m *meter) listing() *api.Meter {
	s := m.session
	profiles := map[frame.Profile]api.Profile{frame.Plain: api.Profile_PROFILE_PLAIN, frame.Lean: api.Profile_PROFILE_LEAN, frame.Strong: api.Profile_PROFILE_STRONG}
	return &api.Meter{DevEui: m.eui, DevAddr: uint32(s.Addr), NwkSKey: s.NwkSKey[:], AppSKey: s.AppSKey[:], Profile: profiles[s.Profile], Fport: 2}
}

func (c *cluster) register(meters ...*meter) {
	request := &api.PutMetersRequest{}
	for _, m := range meters {
		request.Meters = append(request.Meters, m.listing())
	}
	c.insist("PutMeters", func(ctx context.Context, ch channel) error {
		_, err := api.NewAdminClient(ch).PutMeters(ctx, request)
		return err
	})
}

// rejoin gives a meter new keys, which it uses at once, and which reach the cluster late.
func (c *cluster) rejoin(m *meter, late time.Duration) {
	if m.unknown {
		return
	}
	c.counts.rekeys++
	m.session, m.fcnt, m.unknown = c.newSession(), 0, true
	c.chores.Go(func() {
		c.transmit(m)
		loop.Sleep(c.ctx, c.clients, late)
		c.register(m)
		for _, origin := range m.early {
			c.history.Settleable(c.clients.Wall(), origin)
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
		}
	})
}

// transmit has a few stations hear a new reading, each a little later, and some with damage.
func (c *cluster) transmit(m *meter) {
	uplink := frame.Uplink{FCnt: m.fcnt, Header: m.session.Usual, Payload: c.randomBytes(frame.DefaultReadingLen)}
	m.fcnt++
	sent, profile, err := frame.Default().Encode(nil, &m.session, uplink)
	c.check(err)
	origin := c.history.Sent(audit.Transmission{
		DevEUI: m.eui, Session: shard.SessionID(m.listing()), FCnt: uplink.FCnt, Payload: uplink.Payload, Frame: sent, Kept: m.unknown,
	})
	if m.unknown {
		m.early = append(m.early, origin)
	}
	first := c.IntN(len(c.stations))
	for i := range 1 + c.IntN(3) {
		report := &api.Report{Frame: sent, FrequencyHz: 868_100_000, DataRate: 9, RssiDbm: -110, SnrQuarterDb: -8}
		damaged := !m.unknown && c.chance(c.damaged)
		if damaged {
			report.Frame = slices.Clone(sent)
			report.Frame[c.IntN(len(sent))] ^= byte(1 + c.IntN(255))
		}
		report.Marks = uint32(frame.Default().Layout(profile).Marks(report.Frame))
		if profile == frame.Plain {
			report.Crc = map[bool]api.RadioCRC{false: api.RadioCRC_RADIO_CRC_GOOD, true: api.RadioCRC_RADIO_CRC_BAD}[damaged]
		}
		s := c.stations[(first+i)%len(c.stations)]
		c.clients.After(c.spell(time.Second), func() { s.hear(report, origin) })
	}
}
