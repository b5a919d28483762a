package stats

import (
	"maps"
	"slices"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/table"
)

// Bequests passes a session's trouble on to its successor, which is usually in another shard. A backlog
// may change that trouble later. The session is then outdated, until its leader has told the successor again.
type Bequests struct {
	accounts *Accounts
	outdated map[table.Row]bool // only replaced sessions, which do not move
}

// Of returns what a live session's successor should have, or nil if that is nothing.
func (bs Bequests) Of(r table.Row) *api.MeterTrouble {
	var t api.MeterTrouble
	if bs.accounts.Trouble(r, &t); t.Lost+t.Recovered == 0 {
		return nil
	}
	return &api.MeterTrouble{Lost: t.Lost, Recovered: t.Recovered, Counters: t.Counters}
}

func countsOf(t *api.MeterTrouble) [3]byte {
	all := min(t.GetCounters(), record.WindowBits)
	return [...]byte{byte(all), byte(min(t.GetLost(), all)), byte(min(t.GetRecovered(), all))}
}

// Inherit gives a live session the trouble of the one before it. A repeat changes nothing.
func (bs Bequests) Inherit(r table.Row, t *api.MeterTrouble) {
	m, h, counts := record.Session(bs.accounts.sessions.Rows.At(r)), bs.accounts.Ledgers.of(r).heritage(), countsOf(t)
	hasReturned := h[3] == 1 && !m.Is(record.Superseded) // it would get its own losses again
	if !m.Is(record.HeardEarlier) && !hasReturned && counts != [3]byte(h) {
		copy(bs.accounts.Ledgers.edit(r).heritage(), counts[:])
		bs.accounts.Overview.forget(r)
		bs.Outdate(r)
	}
}

// Passed says what a session's successor has been given.
func (bs Bequests) Passed(r table.Row, t *api.MeterTrouble) {
	bs.Forget(r)
	own := bs.Of(r)
	if countsOf(own) != countsOf(t) {
		bs.Outdate(r)
	}
	if own != nil && !record.Session(bs.accounts.sessions.Rows.At(r)).Is(record.HeardEarlier) {
		bs.accounts.Ledgers.edit(r).heritage()[3] = 1
	}
}

// Outdate says that a session's trouble may have changed.
func (bs Bequests) Outdate(r table.Row) {
	if record.Session(bs.accounts.sessions.Rows.At(r)).Is(record.Superseded) {
		bs.outdated[r] = true
	}
}

// Forget must come before a replaced session ends, or becomes current.
func (bs Bequests) Forget(r table.Row) { delete(bs.outdated, r) }

// AnyOutdated reports whether some session is.
func (bs Bequests) AnyOutdated() bool { return len(bs.outdated) > 0 }

// Outdated returns those sessions, in order.
func (bs Bequests) Outdated() []table.Row { return slices.Sorted(maps.Keys(bs.outdated)) }

// AppendHead appends their rows (4 each).
func (bs Bequests) AppendHead(head []byte) []byte {
	for _, r := range bs.Outdated() {
		head = le.AppendUint32(head, uint32(r))
	}
	return head
}

// ReadHead reads what AppendHead wrote.
func (bs Bequests) ReadHead(c *codec.Cursor) {
	for len(c.Data) > 0 && !c.Short {
		bs.outdated[table.Row(c.U32())] = true
	}
}
