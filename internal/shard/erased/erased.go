// Package erased says which of a shard's records must no longer be given to anyone.
//
// Feeds are the same on every replica, block for block, so an erased meter's records are not cut out of
// them. They are withheld until they leave the disk with the rest of their age, or are blanked in place if a consumer holds those up.
// These must stay true:
//
//  1. An erasure covers all that the shard had taken in when it was applied, and nothing that a
//     meter sends later. It goes by places in the feeds and by the shard's own clock, so no time of day can make it cover more or less.
//     Only Limits can, which are for what no place divides.
//  2. It is forgotten only when the floors have passed all that it covers, and nothing below the floors is served.
//  3. A List is never changed, so any goroutine may read one. Each change makes another.
//
// A report that is searched is dated by its record.Epoch. One that reaches its shard only after an erasure is left to a Cutoff.
//
// The journal's erasing-a-meter.md has the options that lost.
package erased

import (
	"errors"
	"math"
	"slices"
	"sort"
	"sync"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/record"
)

// RememberFor is the least time for which an erasure is listed, so that a node which was down hears of it.
const RememberFor = 72 * time.Hour

// Most is how many meters' erasures a shard may list, and how many that only end an epoch. It bounds the head of an image, at about 6 MB for each kind.
const Most = 100_000

// Ends are the positions of the next reading, verdict and kept frame, and the number of the next held copy.
type Ends struct{ Readings, Verdicts, Kept, Held uint64 }

// open is the end of an erasure's verdicts, while some of the copies that it covers are still held.
const open = math.MaxUint64

type erasure struct {
	eui uint64
	at  time.Duration
	// addrs are those of its sessions in this shard. They stand for the meter in the frames that no session verified.
	addrs []frame.DevAddr
	Ends
	epoch record.Epoch // that it ended
	// judged is the verdicts' end as it was applied. It is 0 before the shard's first numbered erasure.
	judged uint64
	// These are its Limits.
	sparesGuesses bool
	heardBy       int64
	addrsHeardBy  map[frame.DevAddr]int64
}

// numbered reports whether its command named an epoch. The copies that it finds held then get verdicts that
// are Withheld in themselves, and those of later reports, which lie among them, are served.
func (e *erasure) numbered() bool { return e.epoch > record.FirstEpoch }

func (e *erasure) onlyEndsEpoch() bool { return e.eui == nobody && e.numbered() }

// withheld returns its ends for HasVerdict and HasHeld, just one of which answers for a held copy.
func (e *erasure) withheld() Ends {
	if e.onlyEndsEpoch() { // it may be given addresses after its held copies have had their verdicts
		return Ends{Verdicts: e.Verdicts}
	}
	ends := e.Ends
	if e.numbered() {
		ends.Verdicts = e.judged
	} else {
		ends.Held = 0
	}
	return ends
}

// List is a shard's erasures. The zero value is empty.
type List struct {
	erasures  []erasure // oldest first
	moves     []move    // in order
	handovers []point   // in order, and at most Most
	// Floors has the Readings and Verdicts before which an erasure has been forgotten.
	Floors Ends
	// Purges counts the times at which the shard's tables must be written afresh, since old copies of them may have an erased meter's keys.
	Purges uint64
	epochs epochs

	index *index // shared by the lists that have the same erasures, and nil only if there are none
}

// index has the furthest ends of the erasures: of each meter, of each address, and of all.
type index struct {
	filling sync.Once // so that a run of changes fills none

	byEUI  map[uint64]reaches
	byAddr map[frame.NwkAddr]reaches
	all    Ends
	// Calls that overlap reach a shard in any order. So these have, by an erasure's place, the latest epoch up to it and the earliest from it on.
	latestTo, earliestFrom []record.Epoch
}

var emptyIndex index

func furthest(a, b Ends) Ends {
	return Ends{max(a.Readings, b.Readings), max(a.Verdicts, b.Verdicts), max(a.Kept, b.Kept), max(a.Held, b.Held)}
}

func (l *List) indexed() *index {
	x := l.index
	if x == nil {
		return &emptyIndex
	}
	x.filling.Do(func() {
		x.byEUI, x.byAddr = make(map[uint64]reaches, len(l.erasures)), map[frame.NwkAddr]reaches{}
		for _, e := range l.erasures {
			ends := e.withheld()
			own := reach{ends, ends.Verdicts, e.at, e.heardBy, e.sparesGuesses}
			if e.onlyEndsEpoch() {
				own.judged = e.judged
			}
			if x.all = furthest(x.all, ends); !e.onlyEndsEpoch() {
				x.byEUI[e.eui] = x.byEUI[e.eui].with(own)
			}
			for _, addr := range e.addrs {
				own.heardBy = stricter(e.heardBy, e.addrsHeardBy[addr])
				x.byAddr[addr.NwkAddr()] = x.byAddr[addr.NwkAddr()].with(own)
			}
		}
		x.latestTo, x.earliestFrom = epochBounds(l.erasures)
	})
	return x
}

// clone returns a list that may be changed until it is shown to anyone.
func (l *List) clone() *List {
	next := l.sharing()
	next.erasures, next.index = slices.Clone(l.erasures), new(index)
	return next
}

// sharing returns a list with the same erasures, whose other slices may be replaced, but not changed.
func (l *List) sharing() *List {
	return &List{erasures: l.erasures, moves: l.moves, handovers: l.handovers, Floors: l.Floors, Purges: l.Purges, epochs: l.epochs, index: l.index}
}

// Len returns how many erasures there are.
func (l *List) Len() int { return len(l.erasures) }

// Meters returns the EUIs, some perhaps twice.
func (l *List) Meters() []uint64 {
	euis := make([]uint64, len(l.erasures))
	for i, e := range l.erasures {
		euis[i] = e.eui
	}
	return slices.DeleteFunc(euis, func(eui uint64) bool { return eui == nobody })
}

// With returns the list after some meters are erased, which ends an epoch. Resolved must follow.
func (l *List) With(euis []uint64, addrs map[uint64][]frame.DevAddr, now Ends, clock time.Duration, epoch record.Epoch) *List {
	next, e := l.clone(), erasure{at: clock, Ends: now, epoch: max(epoch, record.FirstEpoch)}
	if e.Verdicts = open; e.numbered() {
		next.epochs.ended = max(l.epochs.ended, epoch)
	}
	if next.epochs != (epochs{}) {
		e.judged = now.Verdicts
	}
	for _, eui := range euis {
		e.eui, e.addrs = eui, addrs[eui]
		next.erasures = append(next.erasures, e)
	}
	if len(addrs) > 0 {
		next.Purges++
	}
	return next
}

// Without returns the list without those of some meters' erasures that a repeat takes the place of, and what they had.
// One that is limited stands beside any that is not. With must follow, for the same meters and addresses.
func (l *List) Without(euis []uint64, limited bool) (_ *List, addrs map[uint64][]frame.DevAddr, _ Limits) {
	again := make(map[uint64]bool, len(euis))
	for _, eui := range euis {
		again[eui] = true
	}
	rest, addrs, limits := l.clone(), map[uint64][]frame.DevAddr{}, NewLimits()
	rest.erasures = slices.DeleteFunc(rest.erasures, func(e erasure) bool {
		if !again[e.eui] || limited && e.heardBy == 0 {
			return false
		}
		if limits.add(&e, addrs[e.eui], limited); len(e.addrs) > 0 {
			addrs[e.eui] = append(addrs[e.eui], e.addrs...)
		}
		return true
	})
	return rest, addrs, limits
}

// Unresolved reports whether Resolved may have work.
func (l *List) Unresolved() bool {
	return len(l.erasures) > 0 && l.erasures[len(l.erasures)-1].Verdicts == open
}

// AwaitsCopies is Unresolved, in a shard that has had a numbered erasure.
func (l *List) AwaitsCopies() bool { return l.Unresolved() && l.epochs != (epochs{}) }

// Resolved returns the list once the copies before a number have all had their verdicts.
func (l *List) Resolved(heldBefore, verdicts uint64) *List {
	from := l.first(func(e *erasure) bool { return e.Verdicts == open })
	to := l.first(func(e *erasure) bool { return e.Verdicts == open && e.Held > heldBefore })
	if from == to {
		return l
	}
	next := l.clone()
	for i := from; i < to; i++ {
		next.erasures[i].Verdicts = verdicts
	}
	return next
}

// first returns the place of the oldest erasure that passes a test, as all later ones must, or else Len.
func (l *List) first(passes func(*erasure) bool) int {
	return sort.Search(len(l.erasures), func(i int) bool { return passes(&l.erasures[i]) })
}

// Spent returns how many of the oldest erasures are old enough to forget, and cover nothing from some ends on.
func (l *List) Spent(gone Ends, clock time.Duration) int {
	oldest := l.oldestOrigin(gone.Kept)
	n := slices.IndexFunc(l.erasures, func(e erasure) bool {
		return e.at+RememberFor > clock || e.Readings > gone.Readings || e.Verdicts > gone.Verdicts || e.point().reaches(oldest)
	})
	if n < 0 {
		return len(l.erasures)
	}
	return n
}

// Forgetting returns the list without the erasures that are Spent.
func (l *List) Forgetting(gone Ends, clock time.Duration) *List {
	n := l.Spent(gone, clock)
	if n == 0 {
		return l
	}
	next := &List{erasures: slices.Clone(l.erasures[n:]), moves: l.movesFrom(gone.Kept), handovers: l.handovers, Floors: l.Floors, Purges: l.Purges, epochs: l.epochs, index: new(index)}
	for _, e := range l.erasures[:n] {
		next.Floors = furthest(next.Floors, Ends{Readings: e.Readings, Verdicts: e.Verdicts})
		if !e.onlyEndsEpoch() {
			next.Purges = l.Purges + 1
		}
		if e.numbered() {
			next.epochs.forgotten = max(next.epochs.forgotten, e.epoch)
		}
	}
	return next
}

// ReadingsEnd returns a position from which no reading is withheld for the sake of a meter that is listed.
func (l *List) ReadingsEnd() uint64 { return l.indexed().all.Readings }

// HasReading reports whether the record at a position of the reading feed is to be withheld.
func (l *List) HasReading(position uint64, reading []byte) bool {
	x := l.indexed()
	return position < l.Floors.Readings || position < x.all.Readings && slices.ContainsFunc(x.byEUI[record.ReadingEUI(reading)], func(r reach) bool {
		return position < r.Readings && (r.heardBy == 0 || r.covers(HeardMs(record.ReadingReports(reading))))
	})
}

// HasVerdict is the same for the verdict feed. format is of the cluster's own reading length.
func (l *List) HasVerdict(position uint64, verdict []byte, format *frame.Format) bool {
	return isInDoubt(verdict) || l.BarsSearch(position, verdict, format)
}

// BarsSearch reports whether a second pass must leave out a verdict's report.
func (l *List) BarsSearch(position uint64, verdict []byte, format *frame.Format) bool {
	if isWithheld(verdict) {
		return true
	}
	x := l.indexed()
	if position < l.Floors.Verdicts || position >= x.all.Verdicts {
		return position < l.Floors.Verdicts
	}
	return x.covers(verdict, format, func(r reach) bool {
		return position < r.judged || position < r.Verdicts && !record.FollowsErasures(verdict)
	})
}

// HasHeld reports whether the verdict that a held copy is getting must be stored as Withheld.
func (l *List) HasHeld(number uint64, verdict []byte, format *frame.Format) bool {
	return l.indexed().covers(verdict, format, func(r reach) bool { return number < r.Held })
}

// covers tests the reaches of the meter that a verdict names, or else those of the address that it shows.
func (x *index) covers(verdict []byte, format *frame.Format, test func(reach) bool) bool {
	report, finding, _ := record.ParseVerdict(verdict) // whoever goes on to serve it meets any error
	if finding.EUI != 0 || finding.Session != 0 {
		return x.byEUI[finding.EUI].any(HeardMs(report), test)
	}
	return ShowsAny(report, format, func(addr frame.NwkAddr) bool { return x.byAddr[addr].any(HeardMs(report), test) })
}

// ShowsAny reports whether a report's address passes a test. A frame of no known layout
// may still be a meter's, in another profile or length than that was registered with.
func ShowsAny(report record.Report, format *frame.Format, test func(frame.NwkAddr) bool) bool {
	layouts := [...]*frame.Layout{report.Layout(format), format.Layout(frame.Plain), frame.LayoutOf(frame.Lean, len(report.Frame())), frame.LayoutOf(frame.Strong, len(report.Frame()))}
	return slices.ContainsFunc(layouts[:], func(layout *frame.Layout) bool { return layout != nil && test(layout.NwkAddr(report.Frame())) })
}

// HasKept reports whether an erasure of a meter may cover a kept frame.
func (l *List) HasKept(eui, offset uint64) bool { return l.Heard(Whenever).HasKept(eui, offset) }

// CoversKept returns a test of whether a meter's erasure may cover any kept frame from an offset on.
func (l *List) CoversKept(floor uint64) func(eui uint64) bool {
	oldest := l.oldestOrigin(floor)
	return func(eui uint64) bool { return l.Heard(Whenever).reaches(eui, oldest) }
}

// HasSince reports whether a meter has been erased at or after some time.
func (l *List) HasSince(eui uint64, clock time.Duration) bool {
	return l.Heard(Whenever).HasSince(eui, clock)
}

// AppendHead appends the two floors, the count of purges, and counted lists of erasures and of moves, all in words (8):
//
//	| EUI | clock | readings | verdicts | kept | held | a counted list of addresses |
//	| first | end | before |
func (l *List) AppendHead(head []byte) []byte {
	head = codec.AppendWords(head, l.Floors.Readings, l.Floors.Verdicts, l.Purges, uint64(len(l.erasures)))
	for _, e := range l.erasures {
		head = codec.AppendWords(head, e.eui, uint64(e.at), e.Readings, e.Verdicts, e.Kept, e.Held, uint64(len(e.addrs)))
		for _, addr := range e.addrs {
			head = codec.AppendWords(head, uint64(addr))
		}
	}
	head = codec.AppendWords(head, uint64(len(l.moves)))
	for _, m := range l.moves {
		head = codec.AppendWords(head, m.first, m.end, m.before.kept)
	}
	return head
}

// ReadHead reads what AppendHead wrote.
func ReadHead(c *codec.Cursor) *List {
	l := &List{Floors: Ends{Readings: c.U64(), Verdicts: c.U64()}, Purges: c.U64(), index: new(index)}
	c.Counted(func() {
		e := erasure{eui: c.U64(), at: time.Duration(c.U64()), Ends: Ends{c.U64(), c.U64(), c.U64(), c.U64()}, epoch: record.FirstEpoch}
		c.Counted(func() { e.addrs = append(e.addrs, frame.DevAddr(c.U64())) })
		l.erasures = append(l.erasures, e)
	})
	c.Counted(func() { l.moves = append(l.moves, move{c.U64(), c.U64(), point{kept: c.U64()}}) })
	return l
}

// Check returns an error unless the erasures are in order, and lie within the feeds.
func (l *List) Check(now Ends) error {
	var last erasure
	for _, e := range l.erasures {
		if e.at < last.at || e.Readings < last.Readings || e.Verdicts < last.Verdicts || e.Kept < last.Kept {
			return errors.New("the erasures are out of order")
		}
		if e.Readings > now.Readings || e.Verdicts != open && e.Verdicts > now.Verdicts || e.judged > min(e.Verdicts, now.Verdicts) || e.Kept > now.Kept {
			return errors.New("an erasure reaches past the end of a feed")
		}
		last = e
	}
	return nil
}
