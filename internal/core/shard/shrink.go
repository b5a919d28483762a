package shard

import (
	"cmp"
	"slices"
)

// When a fleet rejoins, its new sessions lie above the old ones. Once those are buried, the
// leader moves the new ones down into their rows, and then has the tables cut short.
//
// A proof that is on its way names the row that its session has left. So a signpost stays there:
// an ended session with flagMoved, the same address, and | new row (4) | in place of the key print.
// It is buried as any ended session is, and for the same reason no proof can follow that.

// spareRows returns how many free rows are worth giving back.
func (b Burial) spareRows(sessions *table) int { return cmp.Or(b.Spare, max(4096, sessions.rows/16)) }

// movable leaves out superseded sessions, whose expiries name their rows, and which soon end.
func (s session) movable() bool { return s.live() && !s.is(flagSuperseded) }

// present returns the row that a session now has.
func (s *State) present(r row) row {
	for int(r) < s.sessions.rows && session(s.sessions.at(r)).is(flagMoved) {
		r = row(le.Uint32(s.sessions.at(r)[40:]))
	}
	return r
}

// holds reports whether a row, which may be gone, still has a session.
func (s *State) holds(r row, id uint64) bool {
	return int(r) < s.sessions.rows && session(s.sessions.at(r)).id() == id
}

// moveDown gives a session the lowest free row, if that is below its own, with all that is kept by its row.
func (s *State) moveDown(from row) {
	if int(from) >= s.sessions.rows || !session(s.sessions.at(from)).movable() || !s.sessions.free.anyBelow(from) {
		return
	}
	to := s.sessions.add(s.sessions.at(from))
	copy(s.digests.edit(to), s.digests.at(from))
	s.gaps.move(from, to)
	s.traces.move(from, to)
	moveKey(s.twins, from, to)
	moveKey(s.kept.arrears, from, to)
	moveKey(s.kept.doubts, from, to)

	signpost := session(s.sessions.edit(from))
	clear(signpost[4:])
	signpost[flagsAt] = flagEnded | flagMoved
	le.PutUint32(signpost[40:], uint32(to))
	signpost.setDue(max(1, s.clock))
}

func moveKey[V any](m map[row]V, from, to row) {
	delete(m, to)
	if v, ok := m[from]; ok {
		m[to] = v
		delete(m, from)
	}
}

// rekey gives another key to the rows that have one, in their first 4 bytes.
func (t *table) rekey(from, to uint32) {
	for _, r := range slices.Sorted(t.find(uint64(from))) { // in the same order on every replica
		data := slices.Clone(t.at(r))
		le.PutUint32(data, to)
		t.remove(r)
		t.add(data)
	}
}

func (gs *gaps) move(from, to row) { gs.rekey(uint32(from), uint32(to)) }

func (ts *traces) move(from, to row) {
	for i, t := range ts.tables {
		if i > 0 {
			t.rekey(uint32(from)+1, uint32(to)+1)
		} else if int(from) < t.rows {
			copy(t.edit(to), t.at(from))
			clear(t.edit(from))
		}
	}
}

// shrink drops the free rows at the end of the tables that have one for each session.
func (s *State) shrink() {
	rows := s.sessions.end()
	s.sessions.truncate(rows)
	s.digests.truncate(rows)
	if len(s.traces.tables) > 0 {
		s.traces.tables[0].truncate(rows)
	}
}

// end returns the row after the last that is in use.
func (t *table) end() int {
	end := t.rows
	for end > 0 && t.free.has(row(end-1)) {
		end--
	}
	return end
}

// truncate drops the rows from one on, which must be zeros. The next settle trims the last chunk.
func (t *table) truncate(rows int) {
	if rows >= t.rows {
		return
	}
	t.rows, t.truncated = rows, true
	t.chunks = slices.Clone(t.chunks[:(rows+chunkRows-1)/chunkRows])
	if t.key != nil {
		t.reindex()
	}
}

func (f *freeRows) has(r row) bool { return int(r/64) < len(f.words) && f.words[r/64]>>(r%64)&1 == 1 }

func (f *freeRows) anyBelow(r row) bool {
	if f.count == 0 {
		return false
	}
	lowest := f.take()
	f.add(lowest)
	return lowest < r
}
