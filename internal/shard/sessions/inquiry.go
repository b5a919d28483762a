package sessions

import (
	"cmp"
	"slices"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/store/archive"
)

// Inquiry is what a command must know of the archive of tombstones.
type Inquiry struct {
	// Starting are those of a put's sessions that are not live.
	Starting []*api.Meter
	batches  uint64
	sought   []sought
}

// sought is a session that is not live.
type sought struct {
	addr, shortID uint32
	print         keyPrint // only of a put
	found         Tombstone
}

// AsksAboutTombstones reports whether a command's result may depend on the archive.
func AsksAboutTombstones(c *commandpb.Command) bool {
	return c.GetPut() != nil || c.GetDescribe() != nil
}

// Inquire is for a command to a shard that has archived so many batches.
func (v *View) Inquire(command *commandpb.Command, batches uint64) *Inquiry {
	q := &Inquiry{batches: batches}
	for _, m := range command.GetPut().GetMeters() {
		o := record.OriginOfMeter(m)
		if r, stored := v.RowOf(o); !stored || v.At(r).Is(record.Ended) {
			q.Starting = append(q.Starting, m)
			q.sought = append(q.sought, sought{addr: m.DevAddr, shortID: record.ShortID(o.Session), print: printOf(o.Addr, m.NwkSKey)})
		}
	}
	for _, ref := range command.GetDescribe().GetRefs() {
		if _, stored := v.LookUp(ref); !stored {
			q.sought = append(q.sought, sought{addr: ref.DevAddr, shortID: ref.ShortId})
		}
	}
	return q
}

// Finder reads an archive: see archive.Archive.Find.
type Finder interface {
	Find(batches uint64, keys []uint32, visit func(archive.Record)) error
}

// Answer may run on any goroutine.
func (q *Inquiry) Answer(from Finder) (*commandpb.Exhumed, error) {
	slices.SortFunc(q.sought, func(a, b sought) int { return cmp.Compare(a.addr, b.addr) })
	addrs := make([]uint32, len(q.sought))
	for i, one := range q.sought {
		addrs[i] = one.addr
	}
	first := 0 // of those at the last Tombstone's address
	err := from.Find(q.batches, slices.Compact(slices.Clone(addrs)), func(r archive.Record) {
		addr := r.Key()
		if addrs[first] != addr {
			first, _ = slices.BinarySearch(addrs, addr)
		}
		for i := first; i < len(addrs) && addrs[i] == addr; i++ {
			q.sought[i].consider(Tombstone(r))
		}
	})
	if err != nil {
		return nil, err
	}
	found := &commandpb.Exhumed{Spills: q.batches}
	for _, one := range q.sought {
		found.Tombstones = append(found.Tombstones, one.found...)
	}
	return found, nil
}

// consider joins the tombstones of a key that was archived more than once. They keep the session's own id, if one has it.
func (one *sought) consider(t Tombstone) {
	own := t.shortID() == one.shortID
	if t.print() != one.print && (one.print != keyPrint{} || !own) {
		return
	}
	if one.found == nil || own {
		one.found, t = slices.Clone(t), one.found
	}
	if t != nil {
		one.found.absorb(t)
	}
}
