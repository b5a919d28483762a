package pack

import (
	"bytes"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/store/column"
)

// verdictColumns keep each transmission's identity and frame once. The verdicts
// on its further copies say how many transmissions back it is.
type verdictColumns struct {
	forms      column.Dictionary // reason, source, the lengths of the frame as sent, rebuilt and repeated, and a profile for the last
	distances  column.Numbers
	identities identityColumns
	sent       column.Raw
	repeats    frameColumns
	reports    reportColumns

	standard      standardFrames
	nobody        transmission
	transmissions []transmission
	index         column.Index
	newest        []int // for each number in the index, a transmission
}

type transmission struct {
	identity [record.IdentityBytes]byte
	sent     []byte
	repeat   []byte // its standard frame, once some verdict has had it
}

// Where a verdict's identity and frame are.
const (
	fromNobody byte = iota // it has no identity
	fromEarlier
	fromNew
)

func (p *verdictColumns) all() []column.Column {
	return append(append(p.identities.all(), &p.forms, &p.distances, &p.sent, &p.repeats.changed, &p.repeats.raw), p.reports.all()...)
}

func (p *verdictColumns) reset() {
	p.reports.reset()
	p.index.Reset()
	clear(p.transmissions)
	p.nobody, p.standard.last = transmission{}, frame.Plain
	p.transmissions, p.newest = p.transmissions[:0], p.newest[:0]
}

func (p *verdictColumns) add(stored []byte) bool {
	c := codec.Cursor{Data: stored}
	r, finding := record.NextReport(&c), c.Data
	if len(finding) < record.FindingHead+2 {
		return false
	}
	reason, identity, frames := finding[0], finding[1:record.FindingHead], finding[record.FindingHead:]
	end := 1 + int(frames[0])
	if end >= len(frames) || end+1+int(frames[end]) != len(frames) {
		return false
	}
	rebuilt, repeat := frames[1:end], frames[end+1:]
	sent := rebuilt
	if len(rebuilt) == 0 {
		sent = r.Frame()
	}
	t, source := p.place([record.IdentityBytes]byte(identity), sent)
	if source != fromEarlier {
		p.sent.Add(sent)
	}
	p.reports.add(r, sent, len(rebuilt) > 0)
	profile := frame.Plain
	if len(repeat) > 0 {
		like := t.repeat
		if like == nil {
			profile, like = p.standard.closest(repeat, sent, identity)
		}
		p.repeats.add(repeat, like)
		t.repeat = repeat
	}
	p.forms.Add(uint64(reason) | uint64(source)<<8 | uint64(len(sent))<<16 | uint64(len(rebuilt))<<24 | uint64(len(repeat))<<32 | uint64(profile)<<40)
	return true
}

// place finds a transmission among the earlier ones, or adds it.
func (p *verdictColumns) place(identity [record.IdentityBytes]byte, sent []byte) (_ *transmission, source byte) {
	if identity == [record.IdentityBytes]byte{} {
		p.nobody = transmission{}
		return &p.nobody, fromNobody
	}
	number, known := p.index.Number(le.Uint64(identity[8:]) + uint64(le.Uint32(identity[16:])))
	if !known {
		p.newest = append(p.newest, 0)
	} else if earlier := &p.transmissions[p.newest[number]]; earlier.identity == identity && bytes.Equal(earlier.sent, sent) {
		p.distances.Add(uint64(len(p.transmissions) - 1 - p.newest[number]))
		return earlier, fromEarlier
	}
	p.newest[number], p.transmissions = len(p.transmissions), append(p.transmissions, transmission{identity: identity, sent: sent})
	p.identities.add(identity[:])
	return &p.transmissions[p.newest[number]], fromNew
}

func (p *verdictColumns) appendNext(dst []byte) []byte {
	w, _, _ := p.forms.Next()
	form := codec.Split(w)
	reason, source, sentLen, rebuiltLen, repeatLen, profile := form[0], form[1], form[2], form[3], form[4], frame.Profile(form[5])
	t := &p.nobody
	if source != fromEarlier {
		*t = transmission{sent: p.sent.Next(int(sentLen))}
	} else if back := p.distances.Next(); back < uint64(len(p.transmissions)) {
		t = &p.transmissions[len(p.transmissions)-1-int(back)]
	}
	if source == fromNew {
		t.identity = p.identities.Next()
		p.transmissions = append(p.transmissions, *t)
		t = &p.transmissions[len(p.transmissions)-1]
	}
	dst = append(append(p.reports.appendNext(dst, t.sent, rebuiltLen > 0), reason), t.identity[:]...)
	if rebuiltLen > 0 {
		dst = codec.AppendSmall(dst, t.sent)
	} else {
		dst = append(dst, 0)
	}
	dst = append(dst, repeatLen)
	if repeatLen == 0 {
		return dst
	}
	like := t.repeat
	if like == nil {
		like = p.standard.of(profile, int(repeatLen), t.sent, t.identity[:])
	}
	t.repeat = p.repeats.appendNext(nil, int(repeatLen), like)
	return append(dst, t.repeat...)
}
