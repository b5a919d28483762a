package shard

import (
	"slices"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/core/history"
)

// traces holds what each meter last sent, for repair to predict its next reading.
// Most are in a table that has a row for each session's row, with room for a
// reading of the cluster's own length:
//
//	| reading's length, or 0 (1) | history.Trace |
//
// A longer one, or a meter's second length, is in a table for that length:
//
//	| session's row plus one (4) | history.Trace |
//
// Every replica keeps them and images carry them, so they outlast any fault
// that the sessions do. Nothing in the log or the feeds depends on them.
type traces struct {
	tables []*table // the first is by row, and none exists before it is needed
	// lengths is the longest reading that each table has room for.
	lengths []byte
	count   int
}

const byRowTraceAt, keyedTraceAt = 1, 4

func traceKey(data []byte) uint64 { return uint64(le.Uint32(data)) }

func (ts *traces) addTable(readingLen byte) {
	t := newTable(keyedTraceAt+history.TraceSize(int(readingLen)), traceKey)
	if len(ts.tables) == 0 {
		t = newTable(byRowTraceAt+history.TraceSize(int(readingLen)), nil)
	}
	ts.lengths, ts.tables = append(ts.lengths, readingLen), append(ts.tables, t)
}

// TracePlace is where a trace lies. The zero place is the first.
type TracePlace struct {
	table int
	row   row
}

// at returns the trace in a place, with its session and its reading's length, which is 0 if there is none.
func (ts *traces) at(p TracePlace) (_ history.Trace, session row, readingLen int) {
	data := ts.tables[p.table].at(p.row)
	switch {
	case p.table == 0 && data[0] <= ts.lengths[0]:
		return data[byRowTraceAt:][:history.TraceSize(int(data[0]))], p.row, int(data[0])
	case p.table > 0 && traceKey(data) != 0:
		return data[keyedTraceAt:], row(traceKey(data) - 1), int(ts.lengths[p.table])
	}
	return nil, 0, 0
}

// find returns the place of a session's trace for one length.
func (ts *traces) find(session row, readingLen int) (_ TracePlace, found bool) {
	for i, t := range ts.tables {
		if i == 0 && int(session) < t.rows && int(t.at(session)[0]) == readingLen {
			return TracePlace{0, session}, true
		}
		if i > 0 && int(ts.lengths[i]) == readingLen {
			for r := range t.find(uint64(session) + 1) {
				return TracePlace{i, r}, true
			}
		}
	}
	return TracePlace{}, false
}

// makeRoom gives a session its row of the first table. That is done as it is registered: left to
// the first readings, which come in any order, all of a node's tables would be made in one moment.
func (ts *traces) makeRoom(session row, usualLen byte) {
	if len(ts.tables) == 0 {
		ts.addTable(usualLen)
	}
	ts.tables[0].extend(int(session) + 1)
}

// add makes an empty trace.
func (ts *traces) add(session row, readingLen, usualLen byte) TracePlace {
	ts.makeRoom(session, usualLen)
	ts.count++
	if byRow := ts.tables[0]; readingLen <= ts.lengths[0] && byRow.at(session)[0] == 0 {
		byRow.edit(session)[0] = readingLen
		return TracePlace{0, session}
	}
	i := 1 + slices.Index(ts.lengths[1:], readingLen)
	if i == 0 {
		i = len(ts.tables)
		ts.addTable(readingLen)
	}
	return TracePlace{i, ts.tables[i].add(le.AppendUint32(nil, uint32(session)+1))}
}

// edit returns a trace that may be changed.
func (ts *traces) edit(p TracePlace) history.Trace {
	ts.tables[p.table].editVolatile(p.row)
	trace, _, _ := ts.at(p)
	return trace
}

// forget erases a session's last readings.
func (ts *traces) forget(session row) {
	for i, t := range ts.tables {
		if i == 0 && int(session) < t.rows && t.at(session)[0] != 0 {
			clear(t.edit(session))
			ts.count--
		} else if p, found := ts.find(session, int(ts.lengths[i])); found && p.table > 0 {
			ts.tables[p.table].remove(p.row)
			ts.count--
		}
	}
}

// append appends the count of traces (8), and the tables' lengths after theirs (1).
func (ts *traces) append(head []byte) []byte {
	return appendSmall(appendWords(head, uint64(ts.count)), ts.lengths)
}

func (ts *traces) read(c *cursor) {
	ts.count = int(min(c.u64(), maxRows))
	for _, readingLen := range c.small() {
		ts.addTable(min(max(readingLen, 1), frame.MaxReadingLen))
	}
}
