package sessions

import (
	"fmt"
	"iter"
	"maps"
	"math/bits"
	"slices"
	"time"

	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/table"
)

// Reimports are the sessions that have been put since a restore or an accepted loss, while the cluster was shut. Any other's keys may be stale.
type Reimports struct {
	recovery uint64            // its number, or 0
	until    time.Duration     // on the shard's clock
	rows     map[uint64]uint64 // a bit for each, by row / 64. No word is 0.
}

// keepReimports is from the last. A shard does not hear when its cluster opens, and no spool lasts so long.
const keepReimports = 7 * 24 * time.Hour

// Reimports returns them.
func (s Recovery) Reimports() *Reimports { return &s.reimports }

// NoteReimports ignores those of a recovery that another has followed.
func (s Recovery) NoteReimports(put *commandpb.Reimports, clock time.Duration) {
	noted, recovery := &s.reimports, uint64(put.GetRecovery())
	if recovery == 0 || recovery < noted.recovery {
		return
	} else if recovery > noted.recovery {
		noted.Clear()
	}
	noted.recovery, noted.until = recovery, clock+keepReimports
	for _, ref := range put.Refs {
		if r, ok := s.LookUp(ref); ok && s.At(r).Live() {
			noted.add(r)
		}
	}
}

// Has reports whether a session is one.
func (p *Reimports) Has(r table.Row) bool { return p.rows[uint64(r/64)]>>(r%64)&1 != 0 }

// HasSince is Has, for the recovery with some number.
func (p *Reimports) HasSince(recovery uint32, r table.Row) bool {
	return p.recovery == uint64(recovery) && p.Has(r)
}

// Clear forgets them all.
func (p *Reimports) Clear() { *p = Reimports{} }

// Expire does so once it is time.
func (p *Reimports) Expire(clock time.Duration) {
	if p.recovery != 0 && clock >= p.until {
		p.Clear()
	}
}

func (p *Reimports) add(r table.Row) {
	if p.rows == nil {
		p.rows = map[uint64]uint64{}
	}
	p.rows[uint64(r/64)] |= 1 << (r % 64)
}

func (p *Reimports) drop(r table.Row) {
	if word := p.rows[uint64(r/64)] &^ (1 << (r % 64)); word != 0 {
		p.rows[uint64(r/64)] = word
	} else {
		delete(p.rows, uint64(r/64))
	}
}

func (p *Reimports) move(from, to table.Row) {
	if p.Has(from) {
		p.drop(from)
		p.add(to)
	}
}

// all yields them in no order.
func (p *Reimports) all() iter.Seq[table.Row] {
	return func(yield func(table.Row) bool) {
		for at, word := range p.rows {
			for ; word != 0; word &= word - 1 {
				if !yield(table.Row(64*at) + table.Row(bits.TrailingZeros64(word))) {
					return
				}
			}
		}
	}
}

func (p *Reimports) split(d table.Division, lower, upper *Reimports) {
	lower.recovery, lower.until, upper.recovery, upper.until = p.recovery, p.until, p.recovery, p.until
	for r := range p.all() {
		if side, to, goes := d.Of(r); goes {
			[2]*Reimports{lower, upper}[side].add(to)
		}
	}
	p.Clear()
}

func (p *Reimports) check(v *View) error {
	for r := range p.all() {
		if int(r) >= v.Rows() || !v.At(r).Live() {
			return fmt.Errorf("row %d has been put again, and has no live session", r)
		}
	}
	return nil
}

// AppendHead appends | recovery (8) | until (8) |, and then each word as | row / 64 (8) | bits (8) |.
func (p *Reimports) AppendHead(head []byte) []byte {
	if p.recovery == 0 {
		return head
	}
	head = codec.AppendWords(head, p.recovery, uint64(p.until))
	for _, at := range slices.Sorted(maps.Keys(p.rows)) {
		head = codec.AppendWords(head, at, p.rows[at])
	}
	return head
}

// ReadHead reads what AppendHead wrote.
func (p *Reimports) ReadHead(c *codec.Cursor) {
	*p = Reimports{c.U64(), time.Duration(c.U64()), map[uint64]uint64{}}
	for len(c.Data) > 0 {
		at := c.U64()
		p.rows[at] = c.U64()
	}
}
