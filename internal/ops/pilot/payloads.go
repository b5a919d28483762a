package pilot

import (
	"maps"
	"math/rand/v2"
	"slices"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/sim"
)

// longestRun is the most readings in a run: one to damage, and those before it.
const longestRun = 6

// A kind is the readings of one device type and length.
type kind struct {
	deviceType string
	// runs are successive readings of one meter on one port. No reading is in two.
	runs               [][]sim.Sent
	delivered, missing float64
}

// payloads lends real readings to the frames that are replayed.
type payloads struct {
	byLength map[int][]*kind
	typeAt   map[frame.DevAddr]string
	// fopts has those of delivered frames, by their length.
	fopts [mostFOpts + 1][][]byte
}

const foptsAt, mostFOpts = 8, 15

func foptsLen(data []byte) int { return frame.PlainHeaderLen(data) - foptsAt - 1 }

func newPayloads(sample []*meter, readings []*reading) *payloads {
	p := &payloads{byLength: map[int][]*kind{}, typeAt: map[frame.DevAddr]string{}}
	for _, r := range readings {
		if n := foptsLen(r.sent); n > 0 {
			p.fopts[n] = append(p.fopts[n], r.sent[foptsAt:foptsAt+n])
		}
	}
	for _, m := range sample {
		p.typeAt[m.addr] = m.deviceType
		formats := map[int][]sim.Sent{}
		for _, u := range m.recent {
			format := len(u.Payload)<<8 | int(u.port)
			formats[format] = append(formats[format], u.Sent)
		}
		for _, format := range slices.Sorted(maps.Keys(formats)) {
			series := formats[format]
			k, share := p.kind(m.deviceType, len(series[0].Payload)), float64(len(series))/float64(len(m.recent))
			k.delivered += share * float64(m.delivered)
			k.missing += share * float64(m.missing)
			for end := len(series); end == len(series) || end >= longestRun; end -= longestRun {
				k.runs = append(k.runs, series[max(end-longestRun, 0):end])
			}
		}
	}
	for _, kinds := range p.byLength {
		for _, k := range kinds {
			// A short run tells of the sample, and not of the meter, which has long had a history.
			if long := slices.DeleteFunc(slices.Clone(k.runs), func(run []sim.Sent) bool { return len(run) < 3 }); len(long) >= len(k.runs)/10+1 {
				k.runs = long
			}
		}
	}
	return p
}

func (p *payloads) kind(deviceType string, length int) *kind {
	for _, k := range p.byLength[length] {
		if k.deviceType == deviceType {
			return k
		}
	}
	k := &kind{deviceType: deviceType}
	p.byLength[length] = append(p.byLength[length], k)
	return k
}

// contentOf gives a reading's kind and FOpts. The kind is nil if no sampled reading fits the frame.
// A lost one borrows its FOpts. Their length is the one that it shows, or else the commonest that fits.
func (p *payloads) contentOf(dice *rand.Rand, r *reading) (_ *kind, fopts []byte) {
	data := r.shown()
	n, room := foptsLen(data), len(data)-plainOverhead
	if r.delivered() {
		return p.kindOf(dice, r, room-n), data[foptsAt : foptsAt+n]
	}
	fits := func(n int) bool { return len(p.byLength[room-n]) > 0 && (n == 0 || len(p.fopts[n]) > 0) }
	if !fits(n) {
		n = 0
		for other := 1; other <= mostFOpts && !fits(0); other++ {
			if fits(other) && len(p.fopts[other]) > len(p.fopts[n]) {
				n = other
			}
		}
	}
	if n > 0 {
		fopts = pick(dice, p.fopts[n])
	}
	return p.kindOf(dice, r, room-n), fopts
}

// kindOf draws among the kinds of a length, by how many readings each delivers or misses, unless the meter is in the sample.
func (p *payloads) kindOf(dice *rand.Rand, r *reading, length int) *kind {
	deviceType, sampled := p.typeAt[plain.Addr(r.shown())]
	var chosen *kind
	total := 0.0
	for _, k := range p.byLength[length] {
		if sampled && k.deviceType == deviceType {
			return k
		}
		weight := k.delivered
		if !r.delivered() {
			weight = k.missing + k.delivered/1000
		}
		total += weight
		if dice.Float64()*total < weight {
			chosen = k
		}
	}
	return chosen
}
