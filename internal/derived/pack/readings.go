package pack

import (
	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/store/column"
)

// readingColumns keep of a standard frame's header only what the other fields do not give.
type readingColumns struct {
	forms          column.Dictionary // profile, flags, port, the lengths of the four fields of bytes, and the standard frame's port
	identities     identityColumns
	addrs, headers column.Numbers
	counts         column.Numbers // of reports
	payloads       column.Rows
	frames         frameColumns
	standard       standardFrames
	reports        reportColumns
}

// phyStart is the bytes of a standard frame that the header's column holds: all to the end of its counter.
const phyStart = 8

// maxReports is more than a record of a feed has room for.
const maxReports = 1 << 10

func (p *readingColumns) all() []column.Column {
	own := []column.Column{&p.forms, &p.addrs, &p.headers, &p.counts, &p.payloads, &p.frames.changed, &p.frames.raw}
	return append(append(p.identities.all(), own...), p.reports.all()...)
}

func (p *readingColumns) reset() { p.reports.reset() }

func headerOf(identity []byte, addr uint32) uint64 {
	return uint64(addr)<<8 | uint64(le.Uint16(identity[16:]))<<48
}

func (p *readingColumns) add(stored []byte) bool {
	c := codec.Cursor{Data: stored}
	identity, addr, profile, flags, port := c.Take(record.IdentityBytes), c.U32(), c.U8(), c.U8(), c.U8()
	payload, phy, rebuilt := c.Small(), c.Small(), c.Small()
	expected, fingerprint, pause, storedBy := record.FlaggedFields(&c, flags)
	if len(phy) <= phyStart {
		return false
	}
	p.forms.Add(codec.Join(profile, flags, port, byte(len(payload)), byte(len(phy)), byte(len(rebuilt)), byte(len(expected)), phy[phyStart]))
	p.identities.add(identity)
	p.addrs.Add(uint64(addr))
	p.payloads.Add(payload)
	p.frames.raw.Add(rebuilt)
	if len(rebuilt) > 0 {
		p.frames.add(phy, p.standard.of(record.ReadingProfile(profile), len(phy), rebuilt, identity))
	} else {
		p.headers.Add(le.Uint64(phy) ^ headerOf(identity, addr))
		p.frames.raw.Add(phy[phyStart+1:])
	}
	p.frames.add(expected, payload)
	p.frames.raw.Add(fingerprint)
	p.frames.raw.Add(pause)
	p.frames.raw.Add(storedBy)
	var count uint64
	for ; len(c.Data) > 0; count++ {
		p.reports.add(record.NextReport(&c), rebuilt, true)
	}
	p.counts.Add(count)
	return !c.Short && count <= maxReports
}

func (p *readingColumns) appendNext(dst []byte) []byte {
	w, _, _ := p.forms.Next()
	form := codec.Split(w)
	flags, payloadLen, phyLen, rebuiltLen, expectedLen := form[1], form[3], form[4], form[5], form[6]
	identity, addr := p.identities.Next(), uint32(p.addrs.Next())
	dst = append(le.AppendUint32(append(dst, identity[:]...), addr), form[:4]...)
	dst = p.payloads.AppendNext(dst, payloadLen)
	payload := dst[len(dst)-int(payloadLen):]
	rebuilt := p.frames.raw.Next(int(rebuiltLen))
	dst = append(dst, phyLen)
	if len(rebuilt) > 0 {
		dst = p.frames.appendNext(dst, int(phyLen), p.standard.of(record.ReadingProfile(form[0]), int(phyLen), rebuilt, identity[:]))
	} else {
		dst = append(le.AppendUint64(dst, p.headers.Next()^headerOf(identity[:], addr)), form[7])
		dst = append(dst, p.frames.raw.Next(max(0, int(phyLen)-phyStart-1))...)
	}
	dst = codec.AppendSmall(dst, rebuilt)
	if flags&record.ReadingExpected != 0 {
		dst = append(dst, expectedLen)
	}
	dst = p.frames.appendNext(dst, int(expectedLen), payload)
	if flags&record.ReadingFingerprint != 0 {
		dst = append(dst, p.frames.raw.Next(record.FingerprintBytes)...)
	}
	if flags&record.ReadingAfterPause != 0 {
		dst = append(dst, p.frames.raw.Next(record.PauseBytes)...)
	}
	if flags&record.ReadingInDoubt != 0 {
		dst = append(dst, p.frames.raw.Next(1)...)
	}
	for range min(p.counts.Next(), maxReports) {
		dst = p.reports.appendNext(dst, rebuilt, true)
	}
	return dst
}
