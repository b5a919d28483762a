package semtech

import (
	"slices"
	"strings"
	"time"

	"github.com/tidwall/gjson"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
)

// A server parses a datagram before it answers, so one odd value makes it as silent as an outage
// does. An empty datagram in the same gateway's name tells the two apart. It does not tell an odd value from
// loss, so a frame is given up only if it fails alone and stripped, while datagrams of its size pass and none is lost.

// probeBehind follows the resend of a datagram, which is still in json.
func (p *Pusher) probeBehind(d *flight, now time.Time) {
	g := d.gateway
	if g.probe != nil && now.Sub(g.probe.firstAt) >= p.Patience() {
		g.lostAt = now
	}
	if g.probe == nil && len(p.unanswered) < tokens {
		g.probe = &flight{gateway: g}
		p.enrol(g.probe, now)
	}
	if g.probe == nil {
		return
	}
	if g.probe.padTo = 0; d.strikes >= stripAfter { // a full queue may still have room for a small one
		g.probe.padTo = len(p.json)
	}
	p.send(g.probe, now)
}

// appendEmptyJSON appends an object with no members, of at least some length.
func appendEmptyJSON(b []byte, length int) []byte {
	return append(append(append(b, '{'), strings.Repeat(" ", max(0, length-len("{}")))...), '}')
}

// wasLost reports whether an answered datagram shows loss, since the server had passed over the same frames in the same form.
func (d *flight) wasLost() bool {
	return d.tries > 1 && len(d.frames) > 0 && (d.frames[0].stripped == "" || d.strikes > stripAfter)
}

func (d *flight) passedOver() bool { return !d.gateway.heardAt.Before(d.trialAt) }

// strike prepares the next try of a datagram that was passed over. It leaves it no frames, if there is to be none.
func (p *Pusher) strike(d *flight, now time.Time) {
	g := d.gateway
	if d.strikes == 0 {
		g.inFlight, g.suspects = g.inFlight-1, g.suspects+1
		p.consider(g)
	}
	if d.strikes++; !g.lostAt.Before(d.trialAt) {
		d.strikes = min(d.strikes, stripAfter)
	}
	d.trialAt = now
	if g.odd >= oddAfter {
		d.strip()
	}
	if d.strikes >= splitAfter {
		tellDelayed(d.frames)
	}
	switch {
	case len(d.frames) > 1:
		if d.strikes >= splitAfter && len(p.unanswered)+len(d.frames) <= tokens {
			p.split(d, now)
		}
	case d.strikes >= giveUpAfter:
		d.frames[0].Refused()
		d.frames = nil
	case d.strikes >= stripAfter:
		d.strip()
	}
}

// tellDelayed takes frames of which only the first ones, if any, have been told.
func tellDelayed(frames []queued) {
	for i := len(frames) - 1; i >= 0 && !frames[i].delayed; i-- {
		frames[i].delayed = true
		frames[i].Delayed()
	}
}

func (d *flight) strip() {
	for i, f := range d.frames {
		if f.stripped == "" {
			d.frames[i].stripped = strip(f.RXPK())
		}
	}
}

// noteForm learns from an answered datagram whether its gateway's frames need stripping.
func (p *Pusher) noteForm(d *flight) {
	switch g := d.gateway; {
	case len(d.frames) == 0:
	case d.frames[0].stripped == "":
		g.odd, g.wholeAt = 0, time.Time{}
	case g.odd < oddAfter:
		if g.odd++; g.odd == oddAfter {
			p.oddNote.Do(func() {
				p.Log.Warn("the network server answers this gateway's frames only without their optional details; leaving those out", "gateway", frame.EUI64(g.eui))
			})
		}
	}
}

// split leaves a datagram its first frame, and makes one of each other frame, which is overdue at once.
// A late answer to the whole cannot be told from one to the first frame, so the others are sent again even then.
func (p *Pusher) split(d *flight, now time.Time) {
	for _, f := range d.frames[1:] {
		single := &flight{gateway: d.gateway, frames: []queued{f}, strikes: 1, sentAt: d.sentAt}
		d.gateway.suspects++
		p.enrol(single, now)
		single.trialAt = d.gateway.heardAt // so that being overdue is not held against the gateway
	}
	d.frames, d.strikes = d.frames[:1], 1
}

// strip leaves an rxpk the members that a server needs, in their usual forms.
func strip(rxpk string) string {
	object := gjson.Parse(rxpk)
	report, err := parseRXPK(object)
	if err != nil {
		return rxpk
	}
	var modulation []string
	eachOther(object, func(name, member string, _ gjson.Result) {
		if report.DataRate == 0 && slices.Contains(ofModulation, name) {
			modulation = append(modulation, member)
		}
	})
	radio := report.DecodeRadio()
	report.Radio, _ = (&api.Radio{Chan: radio.Chan, Rfch: radio.Rfch, Other: strings.Join(modulation, ",")}).MarshalVT() // it has no field that can fail
	return RXPK(report)
}
