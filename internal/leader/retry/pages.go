package retry

import (
	"maps"
	"slices"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/kept"
)

// An address may have more kept frames than one Round reads. They are then read a page at a time, and other
// addresses take their turns between the pages. Each page has some frames of every station. So a flood
// holds up no other station's frames and no other address, and frames that stay kept hide no later ones.

// page has, by station, the offset from which its frames are read. It is never changed once a Round has it.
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

func (p *pageReader) takes(r *Round, f keptFrame) bool {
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

func (k *rounds) nextPages() map[frame.DevAddr]page {
	from := map[frame.DevAddr]page{}
	for _, j := range k.members {
		if j.pages != nil {
			from[j.addr] = j.pages.next
		}
	}
	return from
}

// readAgain is for a job whose earlier pages may now give more.
func (j *job) readAgain(due kept.Due) {
	if j.pages != nil {
		j.pages.again |= due | kept.Changed
	}
}

// turnPages postpones the jobs of a Round that have another page to come.
func (k *rounds) turnPages(r *Round) {
	if r.failed {
		return
	}
	for _, j := range k.members {
		if j.pages == nil && r.next[j.addr] != nil {
			j.pages = &pages{why: j.cause}
		}
		p := j.pages
		if p == nil || !slices.Contains(r.addrs, j.addr) || slices.Contains(r.rest, j.addr) {
			continue
		}
		j.cause |= p.why
		if p.next = r.next[j.addr]; p.next == nil {
			if p.again == 0 {
				j.pages = nil
				continue
			}
			p.why, p.again = p.again, 0
		}
		k.postpone(j, 0)
	}
}
