package leader

import (
	"maps"
	"slices"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/core/shard/kept"
)

// An address may have more kept frames than one Retry reads. They are then read a page at a time, and other
// addresses take their turns between the pages. Each page has some frames of every station. So a flood
// holds up no other station's frames and no other address, and frames that stay kept hide no later ones.

// page has, by station, the offset from which its frames are read. It is never changed once a Retry has it.
type page map[uint64]uint64

// pages is how far the reading of one address has come.
type pages struct {
	next page
	why  kept.Due // the flags that this pass began with
	// again is set, with its flags, if the address has been due since this pass began, which calls for another.
	again kept.Due
}

// pageReader chooses the frames of one page, which it is shown in order.
type pageReader struct {
	eachStation int
	taken       map[uint64]int
	next        page
}

func (p *pageReader) takes(r *Retry, f keptFrame) bool {
	station, from := f.report.Station(), r.from[f.addr]
	if p.next == nil {
		p.next = page{}
		maps.Copy(p.next, from)
	}
	switch {
	case f.offset < from[station]:
		return false
	case p.taken[station] == p.eachStation:
		if r.next == nil {
			r.next = map[frame.DevAddr]page{f.addr: p.next}
		}
		return false
	}
	p.taken[station]++
	p.next[station] = f.offset + 1
	return true
}

func (k *retries) nextPages() map[frame.DevAddr]page {
	from := make(map[frame.DevAddr]page, len(k.pages))
	for addr, p := range k.pages {
		from[addr] = p.next
	}
	return from
}

// readAgain is for an address whose earlier pages may now give more.
func (k *retries) readAgain(due kept.Due) {
	if p := k.pages[due.Addr()]; p != nil {
		p.again |= due | kept.Changed
	}
}

// turnPages postpones the addresses of a Retry that have another page to come.
func (k *retries) turnPages(r *Retry) {
	if r.failed {
		return
	}
	for addr := range r.next {
		if k.pages[addr] == nil {
			k.pages[addr] = &pages{why: r.why[addr]}
		}
	}
	for _, addr := range slices.Sorted(maps.Keys(k.pages)) {
		if !slices.Contains(r.addrs, addr) || slices.Contains(r.rest, addr) {
			continue
		}
		p := k.pages[addr]
		r.why[addr] |= p.why
		if p.next = r.next[addr]; p.next == nil {
			if p.again == 0 {
				delete(k.pages, addr)
				continue
			}
			p.why, p.again = p.again, 0
		}
		k.postpone(addr, 0)
	}
}
