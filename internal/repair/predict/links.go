package predict

import "fernmoor.example/reweave/internal/shard/record"

// A link says that a byte often changes as another byte of the same reading does,
// as a total and the newest entry of a log do.
type link struct {
	at, from         int
	atStep, fromStep bool // whether it is the byte's step that counts, or its value
	// How often it is right when it agrees with the likeliest value, and when not.
	agreeing, differing float32
}

const (
	// linkRows is how many rows links are fitted to.
	linkRows = 1024
	// undamaged is the chance that a byte of a damaged copy is as it was sent.
	undamaged = 0.8
)

func (l *link) of(last, reading []byte) byte {
	v := reading[l.from]
	if l.fromStep {
		v -= last[l.from]
	}
	if l.atStep {
		v += last[l.at]
	}
	return v
}

// fitLinks links each byte to the one that explains most of its tree's misses.
func (m *Model) fitLinks(rows []row) {
	rows = rows[:min(len(rows), linkRows)]
	for i, tree := range m.trees {
		var hit, missed []*row
		var expected []byte // where it was missed
		for r := range rows {
			b := tree.find(&rows[r].view).predict(&rows[r].view)
			if best := b.Best(); best == rows[r].reading[i] {
				hit = append(hit, &rows[r])
			} else {
				missed, expected = append(missed, &rows[r]), append(expected, best)
			}
		}
		l, mended := bestLink(i, missed[:min(len(missed), screenRows)])
		if 3*mended < min(len(missed), screenRows) || mended < 8 {
			continue
		}
		kept, repeated := l.timesRight(hit), 0
		for r, row := range missed {
			if l.of(row.last(), row.reading) == expected[r] {
				repeated++
			}
		}
		l.agreeing = float32(kept) / float32(kept+repeated+1)
		l.differing = float32(l.timesRight(missed)) / float32(len(rows)-kept-repeated+1)
		m.links = append(m.links, l)
	}
}

func (l *link) timesRight(rows []*row) (right int) {
	for _, r := range rows {
		if l.of(r.last(), r.reading) == r.reading[l.at] {
			right++
		}
	}
	return right
}

// bestLink returns the link that gets byte i right in most rows, and in how many.
func bestLink(i int, rows []*row) (best link, most int) {
	if len(rows) == 0 {
		return best, 0
	}
	for from := max(i-reach, 0); from < min(i+reach+1, rows[0].n); from++ {
		for steps := 0; steps < 4 && from != i; steps++ {
			l := link{at: i, from: from, atStep: steps&1 != 0, fromStep: steps&2 != 0}
			if right := l.timesRight(rows); right > most {
				best, most = l, right
			}
		}
	}
	return best, most
}

// Refine sharpens a fresh prediction with a decrypted copy that may be damaged:
// where a burst has hit one of two linked bytes, the other says what it was.
func (m *Model) Refine(p *Prediction, t record.Trace, heard []byte) {
	var trust [maxLen]float32 // that the byte which it is linked to is undamaged
	for _, l := range m.links {
		sent := undamaged * p.Bytes[l.from].P(heard[l.from])
		trust[l.at] = sent / (sent + (1-undamaged)/256)
	}
	for k := range m.links {
		l := &m.links[k]
		b, v, right := &p.Bytes[l.at], l.of(t.Last(), heard), l.differing
		if v == b.Best() {
			right = l.agreeing
		}
		if had := b.P(v); right > had {
			b.favour(v, trust[l.at]*(right-had)/(1-had))
		}
	}
}
