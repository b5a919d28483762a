//go:build faults && linux

package faults

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/audit"
	"fernmoor.example/reweave/internal/lab/play"
	"fernmoor.example/reweave/internal/lab/sim"
)

// meter is a hand-made meter, beside the storm's fleet.
type meter struct {
	rig     *rig
	eui     uint64
	session frame.Session
}

// sessionID follows docs/meters.md.
func (m *meter) sessionID() uint64 {
	named := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, m.eui), uint32(m.session.Addr))
	digest := sha256.Sum256(append(named, m.session.NwkSKey[:]...))
	return binary.BigEndian.Uint64(digest[:])
}

// dice draw what a test makes up. Each goroutine needs its own.
type dice struct{ rand *rand.Rand }

func (d dice) randomBytes(n int) []byte {
	b := make([]byte, n)
	for i := range b {
		b[i] = byte(d.rand.Uint32())
	}
	return b
}

func (d dice) newSession(profile frame.Profile) frame.Session {
	return frame.Session{
		Addr: frame.DevAddr(sim.AddrPrefix | d.rand.Uint32()&^sim.AddrPrefixMask), Profile: profile, Usual: frame.Header{ADR: true, Port: 2},
		NwkSKey: frame.Key(d.randomBytes(16)), AppSKey: frame.Key(d.randomBytes(16)),
	}
}

func (d dice) newEUI() uint64 { return 0x02fc<<48 | d.rand.Uint64()>>16 }

func (r *rig) unregisteredMeter(profile frame.Profile) *meter {
	return &meter{rig: r, eui: r.newEUI(), session: r.newSession(profile)}
}

func (r *rig) newMeter(profile frame.Profile, next uint32) *meter {
	m := r.unregisteredMeter(profile)
	r.register(next, m)
	return m
}

func (r *rig) register(next uint32, meters ...*meter) {
	var list []*api.Meter
	for _, m := range meters {
		row := apiMeter(m.eui, m.session, next)
		row.Handover, list = true, append(list, row)
	}
	r.must(r.putMeters(r.ctx, list...))
}

// putMeters registers hand-made meters.
func (r *rig) putMeters(ctx context.Context, rows ...*api.Meter) error {
	for _, row := range rows {
		r.occupied.Store(frame.DevAddr(row.DevAddr), true)
	}
	_, err := r.admin.PutMeters(ctx, rows...)
	return err
}

// mayHaveSessionAt is false only if no meter has ever been registered at an address.
func (r *rig) mayHaveSessionAt(addr frame.DevAddr) bool {
	_, handMade := r.occupied.Load(addr)
	return handMade || attached() || slices.ContainsFunc(slices.Collect(r.fleet.MetersAt(addr)), func(m uint32) bool { return int(m) < r.meters })
}

// heard is a copy of a transmission.
type heard struct {
	profile frame.Profile
	format  *frame.Format // nil for the default
	origin  audit.Origin
	frame   []byte
	damaged bool
}

// send transmits a new reading, which the service must deliver.
func (m *meter) send(fcnt uint32) heard { return m.transmit(fcnt, audit.Transmission{}) }

// sendStale transmits a reading that the service is free to turn away.
func (m *meter) sendStale(fcnt uint32) heard {
	return m.transmit(fcnt, audit.Transmission{Optional: true})
}

// sendEarly transmits a reading that the service must keep until it can be settled.
func (m *meter) sendEarly(fcnt uint32) heard { return m.transmit(fcnt, audit.Transmission{Kept: true}) }

func (m *meter) transmit(fcnt uint32, terms audit.Transmission) heard {
	return m.emit(frame.Default(), &m.session, frame.Uplink{FCnt: fcnt, Header: m.session.Usual, Payload: m.rig.randomBytes(frame.DefaultReadingLen)}, terms)
}

// emit sends any uplink. The session may differ from the meter's in its usual header.
func (m *meter) emit(format *frame.Format, session *frame.Session, uplink frame.Uplink, terms audit.Transmission) heard {
	r := m.rig
	bytes, profile, err := format.Encode(nil, session, uplink)
	r.must(err)
	phy, err := frame.AppendPHYPayload(nil, session, uplink)
	r.must(err)
	origin := r.history.Sent(audit.Transmission{
		DevEUI: m.eui, Session: m.sessionID(), FCnt: uplink.FCnt, Payload: uplink.Payload, Frame: bytes, PHYPayload: phy,
		Optional: terms.Optional, Kept: terms.Kept,
	})
	return heard{profile: profile, format: format, origin: origin, frame: bytes}
}

// ruined returns a copy with every byte changed from one position up to another.
func (h heard) ruined(r *rig, from, to int) heard {
	h.frame, h.damaged = slices.Clone(h.frame), true
	for i := from; i < to; i++ {
		h.frame[i] ^= byte(1 + r.rand.IntN(255))
	}
	return h
}

func (h heard) report() *api.Report {
	report := &api.Report{
		Frame: h.frame, Marks: uint32(cmp.Or(h.format, frame.Default()).Layout(h.profile).Marks(h.frame)),
		FrequencyHz: 868_100_000, DataRate: 9, RssiDbm: -110, SnrQuarterDb: -8,
	}
	if h.profile == frame.Plain {
		report.Crc = api.RadioCRC_RADIO_CRC_GOOD
		if h.damaged {
			report.Crc = api.RadioCRC_RADIO_CRC_BAD
		}
	}
	return report
}

// reportID names a report.
type reportID struct{ station, id uint64 }

// hear offers a copy now. Edits may change its report's radio details.
func (s *station) hear(h heard, edits ...func(*api.Report)) reportID {
	report := h.report()
	for _, edit := range edits {
		edit(report)
	}
	return s.offerAged(report, h.origin, 0)
}

// offerAged offers a report that has waited at the station, as soon as there is room.
func (s *station) offerAged(report *api.Report, origin audit.Origin, age time.Duration) reportID {
	const room = 8192
	if !within(patience, func() bool { return s.client.Pending() < room }) || !s.offer(report, origin, time.Now(), time.Now().Add(-age)) {
		s.rig.Fatalf("station %016x has had no room for %v", s.eui, patience)
	}
	return reportID{s.eui, report.Id}
}

func (r *rig) keepHandMadeVerdicts(b *api.VerdictBatch) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, v := range b.Verdicts {
		if v.Station >= play.StationEUI(uint32(r.stations)) || r.rate < 0 {
			r.verdictOf[reportID{v.Station, v.Report.GetId()}] = v
		}
	}
}

func (r *rig) keepHandMadeReadings(b *api.ReadingBatch) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, reading := range b.Readings {
		if _, ofFleet := r.fleet.Meter(frame.EUI64(reading.DevEui)); !ofFleet {
			reading.Shard = &b.Shard
			r.readingsOf[reading.DevEui] = append(r.readingsOf[reading.DevEui], reading)
		}
	}
}

func (r *rig) verdict(t reportID) (v *api.Verdict) {
	r.Helper()
	if !within(2*audit.Deadline, func() bool {
		r.mu.Lock()
		defer r.mu.Unlock()
		v = r.verdictOf[t]
		return v != nil
	}) {
		r.Fatalf("no verdict on station %016x report %d", t.station, t.id)
	}
	return v
}

// wantVerdict requires each report's outcome or reason to be the given one.
func (r *rig) wantVerdict(want fmt.Stringer, reportIDs ...reportID) {
	r.Helper()
	for _, t := range reportIDs {
		if v := r.verdict(t); want != v.Outcome && want != v.Reason {
			r.Errorf("station %016x report %d: got %v %v for counter %d, want %v", t.station, t.id, v.Outcome, v.Reason, v.Fcnt, want)
			return
		}
	}
}

// wantDelivered requires the meter's readings to be just these, in any order.
func (m *meter) wantDelivered(counters ...uint32) {
	r := m.rig
	r.Helper()
	slices.Sort(counters)
	var got []uint32
	if !within(audit.Deadline, func() bool {
		r.mu.Lock()
		defer r.mu.Unlock()
		got = got[:0]
		for _, reading := range r.readingsOf[m.eui] {
			got = append(got, reading.Fcnt)
		}
		slices.Sort(got)
		return slices.Equal(got, counters)
	}) {
		r.Errorf("%v meter %016x: delivered counters %v, want %v", m.session.Profile, m.eui, got, counters)
	}
}

const (
	clean         = api.Outcome_OUTCOME_CLEAN
	recovered     = api.Outcome_OUTCOME_RECOVERED
	unrecoverable = api.Outcome_OUTCOME_UNRECOVERABLE
)
