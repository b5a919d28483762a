package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
)

const (
	firstStation = 0x0080_0000_0000_0000
	generators   = 4
	tick         = 2 * time.Millisecond
	meanCopies   = 3
)

// stations offers the load and records the answers. After the ordinary stations comes one for
// each node that talks to it alone, so that a node that is cut off is still offered reports.
type stations struct {
	*run
	links         []*client.Station
	agents        []*agent     // they stand in for the first stations
	outages       [][]Window   // by station, when it keeps its reports
	sent, reports atomic.Int64 // how much of the record is in use
}

func stationName(i int) string { return fmt.Sprintf("%016x", firstStation+uint64(i)) }

func (r *run) connectStations(ctx context.Context, servers []string) (*stations, error) {
	s := &stations{run: r}
	for i := range r.stations + len(servers) {
		credential, err := r.credential("station-" + stationName(i))
		if err != nil {
			return nil, err
		}
		options := client.StationOptions{OnSend: s.onSend, OnAck: s.onAck, OnRefusal: s.onRefusal, MaxPending: 1 << 17}
		if i >= r.stations {
			options.Servers = []string{servers[i-r.stations]}
		} else if i%10 == 9 {
			options.Transport = client.GRPC
		}
		link, err := client.NewStation(credential, options)
		if err != nil {
			return nil, err
		}
		s.links = append(s.links, link)
	}
	for _, link := range s.links {
		if err := link.WaitConnected(ctx); err != nil {
			return nil, err
		}
	}
	room := int(1.15*(float64(r.rate)*r.length.Seconds()+float64(r.surgeRate)*(r.surge.To-r.surge.From).Seconds())) + 10000
	r.rec.Reports, r.rec.Sent = make([]Report, room), make([]Transmission, room/2)
	s.drawOutages()
	return s, s.startAgents()
}

func (s *stations) onSend(_ string, ids []uint64) {
	now := s.rec.now()
	for _, id := range ids {
		if s.rec.Reports[id].Sent == 0 {
			s.rec.Reports[id].Sent = now
		}
	}
}

func (s *stations) onAck(ids []uint64) {
	now := s.rec.now()
	for _, id := range ids {
		s.rec.Reports[id].Acked = now
	}
}

func (s *stations) onRefusal(r *api.Refusal) {
	for _, id := range r.Ids {
		s.rec.Reports[id].Refusals++
		s.rec.Reports[id].Reason = uint16(r.Reason)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.rec.Refusals[r.Reason.String()] += len(r.Ids)
	if r.Reason == api.RefusalReason_REFUSAL_REASON_UNSPECIFIED || r.RetryAfterMs == 0 {
		s.rec.Vague += len(r.Ids)
	}
}

// play offers the whole load, waits for the answers, and hangs up.
func (s *stations) play(ctx context.Context, f *fleet) {
	var playing sync.WaitGroup
	for g := range generators {
		playing.Go(func() { s.generate(ctx, f, g) })
	}
	playing.Wait()
	ctx, cancel := context.WithTimeout(ctx, s.drain)
	defer cancel()
	for _, link := range s.links[:s.stations] {
		_ = link.Flush(ctx) // the checker counts what is left
	}
	for _, link := range s.links {
		link.Close()
	}
	s.awaitAgents(ctx)
	s.rec.Reports, s.rec.Sent = s.rec.Reports[:s.reports.Load()], s.rec.Sent[:s.sent.Load()]
}

// heard is a copy on its way to a station.
type heard struct {
	of      int32
	station int
	damaged bool
	profile api.Profile
	crc     uint32 // as the radio received it
	at      time.Duration
	unsure  bool
	frame   []byte
	channel uint32
}

// drawOutages gives each station times without an uplink. Neighbours share them, as they would a backhaul.
func (s *stations) drawOutages() {
	rng := rand.New(rand.NewPCG(s.seed, 107))
	s.outages = make([][]Window, len(s.links))
	for i := s.workload.agents; s.backlogs && i < s.stations; i++ {
		if i%4 != 0 && i > s.workload.agents {
			s.outages[i] = s.outages[i-1]
			continue
		}
		for at := upTo(rng, 100*time.Second); at < s.length; at += upTo(rng, 200*time.Second) {
			end := min(at+upTo(rng, 45*time.Second), s.length)
			s.outages[i], at = append(s.outages[i], Window{at, end}), end
		}
	}
}

// generate plays the meters whose number is g, modulo generators, at an open-loop rate.
func (s *stations) generate(ctx context.Context, f *fleet, g int) {
	const tail = 5 * time.Second
	rng := rand.New(rand.NewPCG(s.seed, uint64(g)))
	meters := rand.NewZipf(rng, 1.1, 200, uint64(len(f.meters)/generators-1))
	sites := rand.NewZipf(rng, 1.1, float64(s.stations)/2+1, uint64(s.stations-1))
	due := make([][]heard, (s.length+tail)/tick)
	owed := 0.0
	for t := range due {
		now := time.Duration(t) * tick
		if time.Sleep(now - s.rec.now()); ctx.Err() != nil {
			return
		}
		rate := s.rate
		if s.surge.From <= now && now < s.surge.To {
			rate = s.surgeRate
		} else if now >= s.length {
			rate = 0
		}
		after := func(wait time.Duration, h heard) {
			if h.station < s.workload.agents { // an agent dates a frame itself
				wait = min(wait, 100*time.Millisecond)
			}
			for _, o := range s.outages[h.station] {
				if o.From < now+wait && now+wait < o.To {
					wait = o.To - now + (now+wait-o.From)/20
				}
			}
			if at := t + int(wait/tick); at < len(due) {
				due[at] = append(due[at], h)
			}
		}
		for owed += float64(rate) * tick.Seconds() / meanCopies / generators; owed >= 1; owed-- {
			meter := int(meters.Uint64())*generators + g
			if s.even {
				meter = rng.IntN(len(f.meters)/generators)*generators + g
			} else if hot := f.hot[g]; len(hot) > 0 && rng.IntN(5) == 0 {
				meter = hot[rng.IntN(len(hot))]
			}
			site, channel := int(sites.Uint64()), rng.Uint32N(48)
			sent, staged := s.transmit(rng, f.meters[meter].Load(), int(7+channel/8))
			sent.channel, sent.unsure = channel, meter >= cast*s.stories && rng.IntN(100) == 0
			if staged != "" { // neither copy can be repaired alone
				a, b := sent, sent
				a.damaged, a.frame, a.station = true, spoil(rng, sent.frame, map[bool]int{false: 14, true: 0}[s.astray], 12), s.workload.agents+rng.IntN(s.stations-s.workload.agents-1)
				b.damaged, b.frame, b.station = true, spoil(rng, sent.frame, 29, 12), a.station+1
				after(0, a)
				after(map[string]time.Duration{latePair: 6*time.Second + upTo(rng, 8*time.Second)}[staged], b)
				continue
			}
			for c := range 1 + rng.IntN(2*meanCopies-1) {
				h := sent
				if h.station = (site + c) % s.stations; rng.IntN(200) == 0 {
					h.station = s.stations + rng.IntN(len(s.links)-s.stations)
				}
				if h.damaged = rng.Float64() < s.damaged; h.damaged {
					h.frame = damage(rng, sent.frame)
				}
				if rng.IntN(20) == 0 {
					after(upTo(rng, 2500*time.Millisecond), h) // a slow uplink
				} else {
					after(upTo(rng, 100*time.Millisecond), h)
				}
			}
			if h := sent; rng.IntN(20) == 0 { // a late copy, perhaps after a failover
				if h.station, h.damaged = rng.IntN(s.stations), rng.IntN(3) == 0; h.damaged {
					h.frame = damage(rng, sent.frame)
				}
				after(upTo(rng, 20*time.Second), h)
			}
		}
		for _, h := range due[t] {
			if s.offer(h, h.report()); rng.IntN(200) == 0 {
				s.offer(heard{of: forged, station: h.station, damaged: true, at: s.rec.now()}, s.noise(rng))
			}
		}
		due[t] = nil
	}
}

const pair, latePair = "a pair", "a late pair"

// transmit makes a meter's next frame. One in 2,000 is forged, unless it is plain, and one in 1,000 follows a gap.
func (s *stations) transmit(rng *rand.Rand, meter *counting, sf int) (h heard, staged string) {
	keys, reading := meter.session, meter.dial.read(rng, meter.length)
	keys.profile, keys.firmware = api.Profile(meter.sends.Load()), uint8(meter.version.Load())
	h = heard{of: forged, profile: keys.profile, at: s.rec.now()}
	switch {
	case keys.profile != plain && rng.IntN(2000) == 0:
		keys.nwk[0]++
		keys.app[0]++
		h.frame = keys.frame(meter.next, reading, sf)
		return h, ""
	case !s.simple && rng.IntN(1000) == 0:
		meter.next += 20 + rng.Uint32N(300)
	case meter.next > meter.first && rng.Float64() < s.reboots:
		meter.next--
	case keys.profile == full && keys.length == 40 && rng.Float64() < s.pairs:
		staged = []string{pair, latePair}[rng.IntN(2)]
		fill(rng, reading)
	}
	h.of, h.frame = int32(s.sent.Add(1)-1), keys.frame(meter.next, reading, sf)
	h.crc, keys.profile = uint32(frame.RadioCRC(h.frame)), plain
	s.rec.Sent[h.of] = Transmission{Name{meter.eui, meter.name, meter.next}, digest(reading), meter.first, h.profile, h.at,
		meter.addr, digest(keys.frame(meter.next, reading, sf)), digest(h.frame), staged}
	meter.next++
	meter.reached.Store(meter.next)
	return h, staged
}

func spoil(rng *rand.Rand, frame []byte, from, length int) []byte {
	bad := slices.Clone(frame)
	for i := range length {
		bad[from+i] ^= byte(1 + rng.IntN(255))
	}
	return bad
}

// damage returns a copy of a frame with one or two bursts of 1 to 6 bad bytes.
func damage(rng *rand.Rand, frame []byte) []byte {
	for {
		bad := slices.Clone(frame)
		for range 1 + rng.IntN(4)/3 {
			from := rng.IntN(len(bad))
			for i := range min(1+rng.IntN(6), len(bad)-from) {
				bad[from+i] ^= byte(1 + rng.IntN(255))
			}
		}
		if !slices.Equal(bad, frame) {
			return bad
		}
	}
}

// noise returns a report whose every field is random, and within its limit.
func (s *stations) noise(rng *rand.Rand) *api.Report {
	random := func(n int) []byte {
		b := make([]byte, 256)
		fill(rng, b)
		return b[:n]
	}
	report := &api.Report{Frame: random([]int{55, 39, 1 + rng.IntN(255)}[rng.IntN(3)]), Marks: rng.Uint32N(1 << 16), Crc: api.RadioCRC(rng.IntN(3)),
		FrequencyHz: rng.Uint32(), DataRate: rng.Uint32N(256), RssiDbm: int32(int16(rng.Uint32())), SnrQuarterDb: int32(int16(rng.Uint32())), Tmst: rng.Uint32()}
	if !s.simple {
		report.Radio = append([]byte{8}, random(rng.IntN(255))...) // some first bytes are reserved for the nodes
	}
	return report
}

func (h heard) report() *api.Report {
	report := &api.Report{Frame: h.frame, FrequencyHz: 867_100_000 + 200_000*(h.channel%8), DataRate: 7 + h.channel/8, RssiDbm: -110}
	switch {
	case h.profile == full || h.profile == strong:
		if layout := (frame.Lengths{40, 24}).Guess(h.frame); layout != nil {
			report.Marks = uint32(layout.Marks(h.frame))
		}
	case h.profile != plain:
		report.Marks = marks(h.frame)
	case h.damaged:
		report.Crc = api.RadioCRC_RADIO_CRC_BAD
	default:
		report.Crc = api.RadioCRC_RADIO_CRC_GOOD
	}
	if h.profile == plain && h.station%4 != 0 { // three stations in four pass on the received CRC
		report.Radio, _ = (&api.Radio{Crc: &h.crc}).MarshalVT()
	}
	return report
}

func (s *stations) offer(h heard, report *api.Report) {
	id := uint64(s.reports.Add(1) - 1)
	report.Id, report.Tmst = id, uint32(id)
	s.rec.Reports[id] = Report{Of: h.of, Station: firstStation + uint64(h.station), Frame: withoutCRC(report),
		Damaged: h.damaged, Pinned: h.station >= s.stations, Offered: s.rec.now(), Heard: h.at, Shown: shown(report.Frame)}
	if s.offerToAgent(h.station, report) {
		return
	}
	offer := s.links[h.station].Offer
	if s.rec.Reports[id].Uncertain = h.unsure; h.unsure {
		offer = s.links[h.station].OfferUncertain
	}
	err := offer(report, s.rec.Began.Add(h.at))
	if errors.Is(err, client.ErrFull) {
		s.rec.Reports[id].Full = true
	} else if err != nil {
		s.fail("offer", err)
	}
}
