package stats

import (
	"cmp"
	"fmt"
	"slices"
	"sort"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/table"
)

// Overview sums up each page of sessions, so that the surveys read only the few pages which can bear on their answers.
// It is soft state: nothing that is replicated depends on it, and a page of which it knows nothing is simply read.
type Overview struct {
	accounts *Accounts
	pages    []pageSummary
	// silentSince is the day for which the pages count their silent sessions.
	silentSince uint32
	// worsened has the sessions whose trouble may have grown in the entry that is being applied.
	worsened []table.Row

	worst        []servedSession // by the last survey
	hand, oldest int             // pages: where the next survey begins, and which it forgets
}

type pageSummary struct {
	// None of its live sessions is served worse than this. A reading in its turn never adds trouble, so it need not come here.
	worst                   service
	silent                  uint16
	knowsWorst, knowsSilent bool
}

const (
	pageSessions = 256
	// WorstListed is how many of the worst-served meters a shard or a node names. Each
	// cuts by api.WorstFirst, so as many of the cluster's worst are among them.
	WorstListed = 20
	// SurveyCalls of Worst go round a shard of any size, though it has just been loaded.
	SurveyCalls = 10
)

// service is what api.WorstFirst orders by. The zero one is no trouble.
type service struct {
	lost, rescued uint32
	eui           uint64
}

func serviceOf(t *api.MeterTrouble) service { return service{t.Lost, t.Recovered, t.DevEui} }

func (s service) isWorse(than service) bool {
	return cmp.Or(cmp.Compare(s.lost, than.lost), cmp.Compare(s.rescued, than.rescued), cmp.Compare(than.eui, s.eui)) > 0
}

type servedSession struct {
	service
	row table.Row
}

func (o *Overview) session(r table.Row) record.Session { return o.accounts.sessions.Rows.At(r) }

// serviceAt is for a row that may be gone.
func (o *Overview) serviceAt(r table.Row) service {
	var t api.MeterTrouble
	if int(r) >= o.accounts.sessions.Rows.Rows() || o.session(r).Is(record.Ended) || o.accounts.Trouble(r, &t).Lost+t.Recovered == 0 {
		return service{}
	}
	return serviceOf(&t)
}

// forget is for a session that a command has changed.
func (o *Overview) forget(r table.Row) {
	if int(r/pageSessions) < len(o.pages) {
		o.pages[r/pageSessions] = pageSummary{}
	}
}

func (o *Overview) mayWorsen(r table.Row) {
	if int(r/pageSessions) < len(o.pages) {
		o.worsened = append(o.worsened, r)
	}
}

// noteDay must come before the day of a session's last reading changes.
func (o *Overview) noteDay(r table.Row, was, is uint16) {
	if uint32(cmp.Or(was, is)) < o.silentSince && int(r/pageSessions) < len(o.pages) {
		o.pages[r/pageSessions].knowsSilent = false
	}
}

// Settle must follow each batch of operations, while their sessions are in the cache.
func (o *Overview) Settle() {
	for _, r := range o.worsened {
		o.raise(r)
	}
	o.worsened = o.worsened[:0]
}

// raise is for a session whose trouble may have grown, and is now as it will stay.
func (o *Overview) raise(r table.Row) {
	if page := int(r / pageSessions); page < len(o.pages) && o.pages[page].knowsWorst {
		o.pages[page].raise(o.serviceAt(r))
	}
}

// noteRescue is raise for a session that has one rescue more, and no more trouble besides.
func (o *Overview) noteRescue(r table.Row) {
	if o.mustRead(r) {
		o.raise(r)
	} else if page := int(r / pageSessions); page < len(o.pages) {
		o.pages[page].worst.rescued++
	}
}

// mustRead is false if a session's page has too few losses for the list, however many rescues it may have. A bound then does, which spares a visit to the ledger.
func (o *Overview) mustRead(r table.Row) bool {
	page := int(r / pageSessions)
	return page < len(o.pages) && o.pages[page].knowsWorst && o.pages[page].worst.lost >= o.lastListed().lost
}

func (o *Overview) prefetch(p *table.Prefetch, r table.Row) {
	if page := int(r / pageSessions); page < len(o.pages) {
		table.AddWhole(p, &o.pages[page])
	}
}

func (p *pageSummary) raise(to service) {
	if to.isWorse(p.worst) {
		p.worst = to
	}
}

// follow gives it just the pages of the session table.
func (o *Overview) follow() {
	o.Settle()
	pages := (o.accounts.sessions.Rows.Rows() + pageSessions - 1) / pageSessions
	o.pages = append(o.pages, make([]pageSummary, max(0, pages-len(o.pages)))...)[:pages]
}

func (o *Overview) rowsOf(page int) (first, end table.Row) {
	return table.Row(page * pageSessions), table.Row(min((page+1)*pageSessions, o.accounts.sessions.Rows.Rows()))
}

func (p *pageSummary) mayHaveWorse(than service) bool { return !p.knowsWorst || p.worst.isWorse(than) }

// read visits a page's live sessions that have any trouble.
func (o *Overview) read(page int, visit func(servedSession)) {
	p := &o.pages[page]
	p.worst, p.knowsWorst = service{}, true
	for r, end := o.rowsOf(page); r < end; r++ {
		if s := o.serviceAt(r); s != (service{}) {
			p.raise(s)
			visit(servedSession{s, r})
		}
	}
}

// survey forgets a few pages, and reads some more of those that are wanted.
func (o *Overview) survey(wanted func(*pageSummary) bool) {
	const leastPages, forgottenAfter = 64, 600 // calls, since trouble fades
	if o.follow(); len(o.pages) == 0 {
		return
	}
	for range len(o.pages)/forgottenAfter + 1 {
		o.oldest = (o.oldest + 1) % len(o.pages)
		o.pages[o.oldest].knowsWorst = false
	}
	for left, pages := max(leastPages, len(o.pages)/SurveyCalls+1), len(o.pages); left > 0 && pages > 0; pages-- {
		if o.hand = (o.hand + 1) % len(o.pages); wanted(&o.pages[o.hand]) {
			o.read(o.hand, o.consider)
			left--
		}
	}
}

// StandBy takes the place of Worst on a replica that nobody asks. It only keeps the pages summed up, so that Worst can take over at once. Its own list may lack some.
func (o *Overview) StandBy() []*api.MeterTrouble {
	return o.list(func(p *pageSummary) bool { return !p.knowsWorst })
}

// Worst surveys some more sessions, and returns the worst-served current ones that it knows of, in order. Call it every second.
func (o *Overview) Worst() []*api.MeterTrouble {
	return o.list(func(p *pageSummary) bool { return p.mayHaveWorse(o.lastListed()) })
}

func (o *Overview) list(wanted func(*pageSummary) bool) (meters []*api.MeterTrouble) {
	known := o.worst
	o.worst = nil
	for _, s := range known {
		o.consider(servedSession{o.serviceAt(s.row), s.row})
	}
	o.survey(wanted)
	for _, s := range o.worst {
		meters = append(meters, o.accounts.Trouble(s.row, new(api.MeterTrouble)))
	}
	return meters
}

func (o *Overview) lastListed() service {
	if len(o.worst) < WorstListed {
		return service{}
	}
	return o.worst[WorstListed-1].service
}

func (o *Overview) consider(s servedSession) {
	if s.isWorse(o.lastListed()) && !o.session(s.row).Is(record.Superseded) && !slices.Contains(o.worst, s) {
		at := sort.Search(len(o.worst), func(i int) bool { return s.isWorse(o.worst[i].service) })
		o.worst = slices.Insert(o.worst, at, s)[:min(len(o.worst)+1, WorstListed)]
	}
}

// WorseThan returns all live sessions that are served worse than one, or false if they may lie in too many pages to read at once.
func (o *Overview) WorseThan(t *api.MeterTrouble) (rows []table.Row, ok bool) {
	const mostPages = 128
	o.follow()
	var pages []int
	for page := range o.pages {
		if o.pages[page].mayHaveWorse(serviceOf(t)) {
			if pages = append(pages, page); len(pages) > mostPages {
				return nil, false
			}
		}
	}
	for _, page := range pages {
		o.read(page, func(s servedSession) {
			if s.isWorse(serviceOf(t)) {
				rows = append(rows, s.row)
			}
		})
	}
	return rows, true
}

// countSilentSince says for which day silentIn is to remember its counts.
func (o *Overview) countSilentSince(day uint32) {
	if o.follow(); day != o.silentSince {
		o.silentSince = day
		for page := range o.pages {
			o.pages[page].knowsSilent = false
		}
	}
}

// silentIn counts a page's sessions that have no interval, and are silent since some day.
func (o *Overview) silentIn(page int, day uint32) uint16 {
	if day != o.silentSince || page >= len(o.pages) {
		return o.countSilent(page, day)
	}
	p := &o.pages[page]
	if !p.knowsSilent {
		p.silent, p.knowsSilent = o.countSilent(page, day), true
	}
	return p.silent
}

func (o *Overview) countSilent(page int, day uint32) (silent uint16) {
	for r, end := o.rowsOf(page); r < end; r++ {
		if m := o.session(r); silentSince(m, day) && o.accounts.sessions.IntervalMs(m) == 0 {
			silent++
		}
	}
	return silent
}

func (o *Overview) check() error {
	o.follow()
	for page, p := range o.pages {
		if p.knowsSilent && p.silent != o.countSilent(page, o.silentSince) {
			return fmt.Errorf("the overview miscounts the silent sessions of page %d", page)
		}
		for r, end := o.rowsOf(page); r < end && p.knowsWorst; r++ {
			if s := o.serviceAt(r); s.isWorse(p.worst) {
				return fmt.Errorf("row %d is served %+v, and the overview knows of none worse than %+v", r, s, p.worst)
			}
		}
	}
	return nil
}
