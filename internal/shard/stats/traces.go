package stats

import (
	"fmt"
	"slices"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/table"
)

// Traces holds what each meter last sent, for repair to predict its next reading.
// Most are in a table that has a row for each session's row, with room for a
// reading of the cluster's own length:
//
//	| reading's length, or 0 (1) | record.Trace |
//
// A longer one, or a meter's second length, is in a table for that length:
//
//	| session's row plus one (4) | record.Trace |
//
// Every replica keeps them and images carry them, so they outlast any fault
// that the sessions do. Nothing in the log or the feeds depends on them.
type Traces struct{ TraceView }

// TraceView reads them.
type TraceView struct {
	tables []table.Packed // the first is by row, and none exists before it is needed
	// lengths is the longest reading that each table has room for.
	lengths []byte
	count   int
}

const byRowTraceAt, keyedTraceAt = 1, 4

func (ts *Traces) addTable(readingLen byte) {
	t := table.NewPacked(keyedTraceAt+record.TraceSize(int(readingLen)), table.First4Bytes)
	t.Foresee(func(row []byte) bool { return record.Trace(row[keyedTraceAt:]).Age() })
	if len(ts.tables) == 0 {
		t = table.NewPacked(byRowTraceAt+record.TraceSize(int(readingLen)), nil)
		t.Foresee(func(row []byte) bool {
			return record.Trace(row[byRowTraceAt:][:record.TraceSize(int(min(row[0], readingLen)))]).Age()
		})
	}
	ts.lengths, ts.tables = append(ts.lengths, readingLen), append(ts.tables, t)
}

// TracePlace is where a trace lies. The zero place is the first.
type TracePlace struct {
	index int // of its table
	row   table.Row
}

// At returns the trace in a place, with its session and its reading's length, which is 0 if there is none.
// The trace is valid until the next call about another.
func (ts *TraceView) At(p TracePlace) (_ record.Trace, session table.Row, readingLen int) {
	data := ts.tables[p.index].At(p.row)
	switch {
	case p.index == 0 && data[0] <= ts.lengths[0]:
		return data[byRowTraceAt:][:record.TraceSize(int(data[0]))], p.row, int(data[0])
	case p.index > 0 && table.First4Bytes(data) != 0:
		return data[keyedTraceAt:], table.Row(table.First4Bytes(data) - 1), int(ts.lengths[p.index])
	}
	return nil, 0, 0
}

// Find returns the place of a session's trace for one length.
func (ts *TraceView) Find(session table.Row, readingLen int) (_ TracePlace, found bool) {
	for i, t := range ts.tables {
		if i == 0 && int(session) < t.Rows() && int(t.At(session)[0]) == readingLen {
			return TracePlace{0, session}, true
		}
		if i > 0 && int(ts.lengths[i]) == readingLen {
			for r := range t.Find(uint64(session) + 1) {
				return TracePlace{i, r}, true
			}
		}
	}
	return TracePlace{}, false
}

// AppendLengths appends those for which a session has a trace. An iterator would
// put its loop's variables on the heap in each package that does not import this one.
func (ts *TraceView) AppendLengths(lengths []int, session table.Row) []int {
	for i, readingLen := range ts.lengths {
		if i == 0 && int(session) < ts.tables[0].Rows() {
			readingLen = ts.tables[0].At(session)[0]
		}
		if p, found := ts.Find(session, int(readingLen)); found && readingLen > 0 && p.index == i {
			lengths = append(lengths, int(readingLen))
		}
	}
	return lengths
}

// First returns a session's trace in the first table that has one, or nil. It is valid for as long as At's.
func (ts *TraceView) First(session table.Row) record.Trace {
	lengths := ts.AppendLengths(make([]int, 0, 8), session)
	if len(lengths) == 0 {
		return nil
	}
	p, _ := ts.Find(session, lengths[0])
	trace, _, _ := ts.At(p)
	return trace
}

// MakeRoom gives a session its row of the first table. That is done as it is registered: left to the first readings,
// which come in any order, all of a node's tables would be made in one moment. Empty rows are packed, and grow a chunk at a time.
func (ts *Traces) MakeRoom(session table.Row, usualLen byte) {
	if len(ts.tables) == 0 {
		ts.addTable(usualLen)
	}
	ts.tables[0].Extend(int(session) + 1)
}

// add makes an empty trace.
func (ts *Traces) add(session table.Row, readingLen, usualLen byte) TracePlace {
	ts.MakeRoom(session, usualLen)
	ts.count++
	if byRow := ts.tables[0]; readingLen <= ts.lengths[0] && byRow.At(session)[0] == 0 {
		byRow.Edit(session)[0] = readingLen
		return TracePlace{0, session}
	}
	i := 1 + slices.Index(ts.lengths[1:], readingLen)
	if i == 0 {
		i = len(ts.tables)
		ts.addTable(readingLen)
	}
	return TracePlace{i, ts.tables[i].Add(le.AppendUint32(nil, uint32(session)+1))}
}

// Edit returns a session's trace for one length, which may be changed. It is empty if there was none.
func (ts *Traces) Edit(session table.Row, readingLen, usualLen byte) record.Trace {
	p, found := ts.Find(session, int(readingLen))
	if !found {
		p = ts.add(session, readingLen, usualLen)
	}
	ts.tables[p.index].EditVolatile(p.row)
	trace, _, _ := ts.At(p)
	return trace
}

// Forget erases a session's last readings.
func (ts *Traces) Forget(session table.Row) {
	for i, t := range ts.tables {
		if i == 0 && int(session) < t.Rows() && t.At(session)[0] != 0 {
			clear(t.Edit(session))
			ts.count--
		} else if p, found := ts.Find(session, int(ts.lengths[i])); found && p.index > 0 {
			ts.tables[p.index].Remove(p.row)
			ts.count--
		}
	}
}

// AppendHead appends the count of traces (8), and the tables' lengths after theirs (1).
func (ts *Traces) AppendHead(head []byte) []byte {
	return codec.AppendSmall(codec.AppendWords(head, uint64(ts.count)), ts.lengths)
}

// ReadHead reads what AppendHead wrote.
func (ts *Traces) ReadHead(c *codec.Cursor) {
	ts.count = int(min(c.U64(), table.MaxRows))
	for _, readingLen := range c.Small() {
		ts.addTable(min(max(readingLen, 1), frame.MaxReadingLen))
	}
}

// Count returns how many traces there are.
func (ts *TraceView) Count() int { return ts.count }

// BytesToCome returns the memory that the traces may still take. One that has not settled may be unlike
// all the others, and be kept whole beside them. A settled one gains less than a sixth, while its meter's layout stays.
func (ts *TraceView) BytesToCome() (bytes uint64) {
	for i, t := range ts.tables {
		if whole := t.Rows() * t.Width(); whole > t.Bytes() {
			bytes += uint64(min(float64(whole-t.Bytes()), float64(whole)*(ts.unsettled(i)+1.0/6)))
		}
	}
	return bytes
}

// unsettled returns that share of a table's rows, by a sample that begins with the newest.
func (ts *TraceView) unsettled(index int) float64 {
	const samples = 64
	var seen, unsettled float64
	rows := ts.tables[index].Rows()
	for r := rows - 1; r >= 0; r -= rows/samples | 1 {
		seen++
		if trace, _, _ := ts.At(TracePlace{index, table.Row(r)}); !trace.Settled() {
			unsettled++
		}
	}
	return unsettled / seen
}

// Tables returns those that an image holds.
func (ts *Traces) Tables() (all table.Tables) {
	for _, t := range ts.tables {
		all = append(all, t.Table)
	}
	return all
}

// Next returns the first place from p on, which may be empty, and moves p past it. It reports false after the last.
func (ts *TraceView) Next(p *TracePlace) (TracePlace, bool) {
	for ; p.index < len(ts.tables); p.index, p.row = p.index+1, 0 {
		if int(p.row) < ts.tables[p.index].Rows() {
			p.row++
			return TracePlace{p.index, p.row - 1}, true
		}
	}
	return TracePlace{}, false
}

// Move follows a session to another row.
func (ts *Traces) Move(from, to table.Row) {
	for i, t := range ts.tables {
		if i > 0 {
			t.Rekey(uint32(from)+1, uint32(to)+1)
		} else if int(from) < t.Rows() {
			copy(t.Edit(to), t.At(from))
			clear(t.Edit(from))
		}
	}
}

// Truncate follows a session table that has been cut short.
func (ts *Traces) Truncate(rows int) {
	if len(ts.tables) > 0 {
		ts.tables[0].Truncate(rows)
	}
}

// Prefetch adds the place where a session's trace most likely is.
func (ts *TraceView) Prefetch(p *table.Prefetch, session table.Row) {
	if len(ts.tables) > 0 {
		p.AddRow(ts.tables[0].Table, session)
	}
}

// Check returns an error unless the count is right, and each trace is of a session that is live.
func (ts *Traces) Check(live func(table.Row) bool) error {
	for _, t := range ts.tables {
		if err := t.Check(); err != nil {
			return err
		}
	}
	var at TracePlace
	count := 0
	for p, more := ts.Next(&at); more; p, more = ts.Next(&at) {
		if _, session, readingLen := ts.At(p); readingLen > 0 {
			count++
			if !live(session) {
				return fmt.Errorf("row %d has a trace, and no live session", session)
			}
		}
	}
	if count != ts.count {
		return fmt.Errorf("there are %d traces, and %d are counted", count, ts.count)
	}
	return nil
}
