// Package unexplained finds, in a verdict feed, the reports that are worth searching a second time.
//
// A Finder answers a query with a page of them. A Join puts the copies of each transmission together, whichever
// shards they lie in. Neither tries a tag, so what is searched again never depends on whether it would match.
package unexplained

import (
	"maps"
	"slices"
	"sync"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/derived/pack"
	"fernmoor.example/reweave/internal/shard/record"
)

// Scan visits the verdicts from one position up to another, in order. With keys, it may leave
// out those that have none of them. It reports whether it could read all the others, and fails if it is stopped.
type Scan func(from, to uint64, keys []uint64, visit func(position uint64, verdict []byte)) (whole bool, err error)

// Finder answers the queries of one replica. It is safe for concurrent use.
//
// A feed is in order of arrival, so a backlog may lie anywhere after the time at which it was heard. A Finder
// therefore remembers those times for each chunk that it has read, and a later query reads only the chunks that it needs.
type Finder struct {
	format   *frame.Format
	chunk    uint64 // verdicts
	extracts *Extracts

	mu    sync.Mutex
	heard map[uint64]times // of the unexplained reports, by chunk
}

// NewFinder takes the format of the cluster's own reading length.
func NewFinder(format *frame.Format, extracts *Extracts) *Finder {
	return &Finder{format: format, extracts: extracts, chunk: 1 << 15, heard: map[uint64]times{}}
}

const (
	// A page is of up to pageChunks, which take about a tenth of a second to read, or of more if filters or extracts spare it most of them.
	pageChunks, filteredChunks, extractedChunks = 8, 32, 256
	// The filters are worth asking for up to mostKeys addresses.
	mostKeys = 256
	// A page has up to mostFound reports, and a chunk is remembered by up to chunkSpans.
	mostFound, chunkSpans = 1 << 15, 8
)

// Found is a verdict that a query wants.
type Found struct {
	Position uint64
	Verdict  []byte
}

// Page is what a query has found from one position up to another.
type Page struct {
	Found    []Found
	From, To uint64
	// Last says that no earlier page has any, and Whole that all could be read.
	Last, Whole bool
}

// Page returns the newest page of a feed whose verdicts are worth reading from one position up to another.
func (f *Finder) Page(asked *peerpb.UnexplainedQuery, floor, end uint64, scan Scan) (page Page, err error) {
	page.To = min(asked.To, end)
	q := query{UnexplainedQuery: asked, format: f.format, heard: timesOf(asked.Heard), wideFrom: page.To - min(page.To, asked.Wide)}
	floor = min(max(floor, q.floor(page.To)), page.To)
	to, keys := page.To, q.keys(page.To)
	for to > floor && f.lacks((to-1)/f.chunk, q.heard) {
		to = max(floor, (to-1)/f.chunk*f.chunk)
	}
	var known map[uint64]*extract
	page.From, known = f.plan(floor, to, &q, keys != nil)
	from, heard := page.From, map[uint64]times{}
	page.Whole, err = f.read(from, to, keys, known, scan, func(position uint64, verdict []byte) {
		r, _, _ := record.ParseVerdict(verdict) // as read has
		if q.heard != nil {
			heard[position/f.chunk] = heard[position/f.chunk].with(heardWithin(r))
		}
		if q.wants(position, r) {
			page.add(Found{position, verdict})
		}
	})
	if page.Whole && err == nil && q.heard != nil {
		f.learn(from, to, heard)
	}
	page.Last = page.From == floor
	return page, err
}

// plan returns where the page that ends at a position begins, and the extracts that there are of its chunks.
func (f *Finder) plan(floor, to uint64, q *query, filtered bool) (from uint64, known map[uint64]*extract) {
	known = map[uint64]*extract{}
	for work := 0.0; work < 1 && to > floor && !f.lacks((to-1)/f.chunk, q.heard); {
		chunk := (to - 1) / f.chunk
		to = max(floor, chunk*f.chunk)
		switch e, found := f.extracts.Get(chunkName{f, chunk}); {
		case found && e.from <= to:
			known[chunk], work = e, work+max(1.0/extractedChunks, float64(len(e.index))/float64(f.chunk)/pageChunks)
		case filtered:
			work += 1.0 / filteredChunks
		default:
			work += 1.0 / pageChunks
		}
	}
	return to, known
}

// read visits the unexplained verdicts from one position up to another, in order, and may leave out those that lack the keys.
// It scans only what the known extracts lack, and keeps extracts of that. The visitor may keep a verdict.
func (f *Finder) read(from, to uint64, keys []uint64, known map[uint64]*extract, scan Scan, visit func(uint64, []byte)) (whole bool, _ error) {
	for whole = true; from < to; {
		first := from / f.chunk
		stretch, end := []*extract{known[first]}, min(to, (first+1)*f.chunk)
		if had := known[first]; had == nil || had.to < end {
			for end < to && known[end/f.chunk] == nil { // one scan, since a pack may lie across two chunks
				end = min(to, end+f.chunk)
			}
			var sound bool
			var err error
			if stretch, sound, err = f.extract(had, from, end, keys, scan); err != nil {
				return false, err
			}
			whole = whole && sound
		}
		for _, e := range stretch {
			for position, verdict := range e.between(from, end) {
				visit(position, verdict)
			}
		}
		from = end
	}
	return whole, nil
}

// extract scans from one position up to another, or goes on from the first chunk's extract if it has one.
func (f *Finder) extract(had *extract, from, to uint64, keys []uint64, scan Scan) (stretch []*extract, whole bool, err error) {
	first := from / f.chunk
	for chunk := first; chunk*f.chunk < to; chunk++ {
		stretch = append(stretch, &extract{from: max(from, chunk*f.chunk), to: min(to, (chunk+1)*f.chunk)})
	}
	if had != nil {
		from, stretch[0] = had.to, &extract{had.from, stretch[0].to, slices.Clip(had.index), slices.Clip(had.verdicts)}
	}
	whole, err = scan(from, to, keys, func(position uint64, verdict []byte) {
		if _, finding, err := record.ParseVerdict(verdict); err == nil && finding.EUI == 0 && finding.Session == 0 {
			stretch[position/f.chunk-first].add(position, verdict)
		}
	})
	if whole && err == nil && keys == nil {
		for i, e := range stretch {
			f.extracts.Put(chunkName{f, first + uint64(i)}, e, 8*cap(e.index)+cap(e.verdicts))
		}
	}
	return stretch, whole, err
}

// add leaves the older half of a full page to the next.
func (p *Page) add(one Found) {
	if len(p.Found) == mostFound {
		p.Found = slices.Delete(p.Found, 0, mostFound/2)
		p.From = p.Found[0].Position
	}
	p.Found = append(p.Found, one)
}

// lacks reports whether a chunk is known to have no report of some times, if any are given.
func (f *Finder) lacks(chunk uint64, wanted times) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	has, known := f.heard[chunk]
	return known && wanted != nil && !slices.ContainsFunc(has, wanted.meets)
}

// learn remembers the chunks that lie wholly between two positions.
func (f *Finder) learn(from, to uint64, heard map[uint64]times) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for chunk := (from + f.chunk - 1) / f.chunk; chunk < to/f.chunk; chunk++ {
		f.heard[chunk] = heard[chunk].merged(chunkSpans)
	}
}

// Forget frees what it knows of the verdicts before a position.
func (f *Finder) Forget(before uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	maps.DeleteFunc(f.heard, func(chunk uint64, _ times) bool { return chunk < before/f.chunk })
}

// query is one for a single page.
type query struct {
	*peerpb.UnexplainedQuery
	format   *frame.Format
	heard    times
	wideFrom uint64
}

// floor returns a position before which it wants nothing.
func (q *query) floor(to uint64) uint64 {
	switch {
	case q.Within > 0:
		return to - min(to, q.Within)
	case len(q.Addrs) > 0 || len(q.Bands) > 0:
		return 0
	}
	return q.wideFrom
}

// keys returns those of all that it wants before a position, or nil.
func (q *query) keys(to uint64) (keys []uint64) {
	if q.wideFrom < to || q.Late || len(q.Bands)+len(q.Heard) > 0 || len(q.Addrs) > mostKeys {
		return nil
	}
	for _, addr := range q.Addrs {
		keys = append(keys, pack.StrayKey(frame.NwkAddr(addr)))
	}
	return keys
}

func (q *query) wants(position uint64, r record.Report) bool {
	layout, data := r.Layout(q.format), r.Frame()
	if layout == nil {
		return false
	}
	_, named := slices.BinarySearch(q.Addrs, uint32(layout.NwkAddr(data)))
	if named = named || position >= q.wideFrom; !named && (!q.Late || !r.Late()) && !q.mayBeSibling(r) {
		return false
	}
	return !IsIntact(r, layout) || named && slices.Contains(q.IntactPrefixes, byte(layout.Addr(data).Prefix()))
}

// IsIntact reports whether a report is as its meter sent it.
func IsIntact(r record.Report, layout *frame.Layout) bool {
	return r.CRC() != api.RadioCRC_RADIO_CRC_BAD && layout.Intact(r.Frame())
}

func (q *query) mayBeSibling(r record.Report) bool {
	return len(q.Bands) >= 8 && (q.heard == nil || r.TimeUncertain() || q.heard.meets(heardWithin(r))) && filter(q.Bands).mayShareWith(r.Frame())
}
