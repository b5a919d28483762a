//go:build faults && linux

package faults

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/audit"
)

// A lean frame of 49 bytes of reading has the size of a strong one of 40.
var readingLengths = []int{1, 11, 24, 31, 40, 40, 49, 96, frame.MaxReadingLen}

// household is a hand-made meter of any profile, length and header, with dice of its
// own. It has no deadlines, so it lives through any fault, and the audit judges it.
type household struct {
	meter
	dice
	story    string
	stations []*station
	length   int
	fcnt     uint32 // the next
	// early is what was sent that the service cannot settle yet.
	early []audit.Origin
}

func (r *rig) newHousehold(story string, d dice, stations []*station) *household {
	h := &household{meter: meter{rig: r, eui: d.newEUI()}, dice: d, story: story, stations: stations, length: pick(d, readingLengths)}
	h.session = d.newSession(pick(d, profiles))
	h.session.Usual = frame.Header{Port: uint8(1 + d.rand.IntN(100)), Confirmed: d.chance(0.3), ADR: d.chance(0.7)}
	h.fcnt = pick(d, []uint32{0, 1, 250, 65_530, d.rand.Uint32N(400_000)})
	return h
}

func pick[T any](d dice, from []T) T { return from[d.rand.IntN(len(from))] }

func (d dice) chance(p float64) bool { return d.rand.Float64() < p }

func (d dice) fork() dice { return dice{rand.New(rand.NewPCG(d.rand.Uint64(), 1))} }

func (h *household) errorf(format string, args ...any) {
	h.rig.Errorf("%s %s: %v meter %016x at %v, %d bytes, next counter %d: %s", time.Now().UTC().Format("15:04:05.000"),
		h.story, h.session.Profile, h.eui, h.session.Addr, h.length, h.fcnt, fmt.Sprintf(format, args...))
}

// row registers the meter as it is, from its next counter.
func (h *household) row() *api.Meter {
	row := apiMeter(h.eui, h.session, h.fcnt)
	row.ReadingBytes = uint32(h.length)
	return row
}

// insist repeats a call while the cluster is out of reach.
func (h *household) insist(call func(context.Context) error) error {
	for {
		ctx, cancel := context.WithTimeout(h.rig.ctx, audit.Deadline)
		err := call(ctx)
		late := ctx.Err() != nil
		cancel()
		if h.rig.ctx.Err() != nil || err == nil || !late && status.Code(err) != codes.Unavailable && status.Code(err) != codes.DeadlineExceeded {
			return err
		}
		time.Sleep(200 * time.Millisecond)
	}
}

func (h *household) tryPut(row *api.Meter) error {
	return h.insist(func(ctx context.Context) error { return h.rig.putMeters(ctx, row) })
}

func (h *household) put(row *api.Meter) {
	if err := h.tryPut(row); err != nil {
		h.errorf("put: %v", err)
	}
}

func (h *household) remove() {
	if err := h.insist(func(ctx context.Context) error {
		_, err := h.rig.admin.RemoveMeters(ctx, h.eui)
		return err
	}); err != nil {
		h.errorf("remove: %v", err)
	}
}

// uplink is the next reading: a slowly rising total, and then constants.
func (h *household) uplink() frame.Uplink {
	payload := binary.LittleEndian.AppendUint32(nil, uint32(h.eui)+7*h.fcnt+h.rand.Uint32N(4))
	for i := len(payload); i < h.length; i++ {
		payload = append(payload, byte(i))
	}
	h.fcnt++
	return frame.Uplink{FCnt: h.fcnt - 1, Header: h.session.Usual, Payload: payload[:h.length]}
}

// next transmits so many readings, which no station has heard yet.
func (h *household) next(count int, terms audit.Transmission) (sent []heard) {
	for range count {
		sent = append(sent, h.emit(frame.FormatOf(h.length), &h.session, h.uplink(), terms))
		if terms.Kept {
			h.early = append(h.early, sent[len(sent)-1].origin)
		}
	}
	return sent
}

var (
	owed     = audit.Transmission{}
	early    = audit.Transmission{Kept: true}
	optional = audit.Transmission{Optional: true}
)

// settleable starts the deadline of all that was sent early.
func (h *household) settleable() {
	for _, origin := range h.early {
		h.rig.history.Settleable(time.Now(), origin)
	}
	h.early = nil
}

// burst returns a copy with a few neighbouring bytes changed.
func (h *household) burst(c heard) heard {
	c.frame, c.damaged = slices.Clone(c.frame), true
	for i, left := h.rand.IntN(len(c.frame)), 1+h.rand.IntN(8); i < len(c.frame) && left > 0; i, left = i+1, left-1 {
		c.frame[i] ^= byte(1 + h.rand.IntN(255))
	}
	return c
}

// offer has a station hear each copy, after a wait there, and up to two others hear
// it too, perhaps damaged. It returns the first station's verdicts.
func (h *household) offer(waited time.Duration, copies ...heard) (verdicts []*api.Verdict) {
	type offered struct {
		reportID
		report *api.Report
	}
	var all []offered
	first := h.rand.IntN(len(h.stations))
	for _, c := range copies {
		for i := range 1 + h.rand.IntN(3) {
			s, c := h.stations[(first+i)%len(h.stations)], c
			if i > 0 && !c.damaged && h.chance(0.6) {
				c = h.burst(c)
			}
			report := c.report()
			report.Tmst, report.RssiDbm, report.SnrQuarterDb = h.rand.Uint32(), -h.rand.Int32N(140), 60-h.rand.Int32N(160)
			report.FrequencyHz, report.DataRate = 867_100_000+200_000*h.rand.Uint32N(8), 7+h.rand.Uint32N(6)
			if t := s.offerAged(report, c.origin, waited); i == 0 {
				all = append(all, offered{t, report})
			}
		}
	}
	for _, o := range all {
		v := h.awaitVerdict(o.reportID)
		if v != nil && !proto.Equal(v.Report, o.report) {
			h.errorf("the report %v was stored as %v", o.report, v.Report)
		}
		verdicts = append(verdicts, v)
	}
	return verdicts
}

// awaitVerdict returns nil if none comes, which the audit reports.
func (h *household) awaitVerdict(t reportID) (v *api.Verdict) {
	within(3*patience, func() bool {
		h.rig.mu.Lock()
		defer h.rig.mu.Unlock()
		v = h.rig.verdictOf[t]
		return v != nil || h.rig.ctx.Err() != nil
	})
	return v
}

// want requires each verdict to have one of the outcomes or reasons.
func (h *household) want(verdicts []*api.Verdict, allowed ...fmt.Stringer) {
	for _, v := range verdicts {
		if v != nil && !slices.ContainsFunc(allowed, func(a fmt.Stringer) bool { return a == v.Outcome || a == v.Reason }) {
			h.errorf("station %016x report %d got %v %v for counter %d, want %v", v.Station, v.Report.GetId(), v.Outcome, v.Reason, v.Fcnt, allowed)
			return
		}
	}
}

// talk sends readings one after another, each of which must be called clean.
func (h *household) talk(count int) (sent []heard) {
	for range count {
		sent = append(sent, h.next(1, owed)...)
		h.want(h.offer(0, sent[len(sent)-1]), clean)
	}
	return sent
}

func (h *household) shuffled(copies []heard) []heard {
	h.rand.Shuffle(len(copies), func(i, j int) { copies[i], copies[j] = copies[j], copies[i] })
	return copies
}
