package retry

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/verify"
)

// laneCount is two for each depth. The pressing one is for meters that are silent, have
// yet to be heard, or have just been found. Most frames in the other are strangers'.
const laneCount = 2 * int(verify.Depths)

// framesInHand is how many a lane takes at once, which is more than any shard's income pays for in a briefPause.
var framesInHand = [verify.Depths]int{2048, 1024, 256, 32, 16}

// lanes share the savings by start-time fair queueing: the next step is that of the lane which has had least for its share.
// So none starves, and each has the use of what the others leave.
type lanes struct {
	all    [laneCount]lane
	served uint64 // what the lane of the last step had had before it
}

type lane struct {
	index    int
	depth    verify.Depth
	queue    []place
	inHand   []*turn
	handedAt time.Duration
	had      uint64 // trials, each times the lane's price
}

type place struct {
	*job
	since time.Duration
}

// turn is some frames of one address, to be searched to one depth.
type turn struct {
	place
	lane     *lane
	restarts int // of its job's progress, as it began
	// It takes the most frames, of the next reads. Those are more, to find other stations' frames among a flood.
	most, reads int
	search      verify.DepthSearch

	// Index.Gather sets these, and moves the floor to the first frame that it leaves for a later turn.
	cursor
	frames []keptFrame
	owed   int // how many of them are their stations' first
	more   bool
}

// cursor has passed an address's frames before an offset, and each station's before its own.
type cursor struct {
	floor uint64
	from  page
}

func newLanes() (ls lanes) {
	for i := range ls.all {
		ls.all[i] = lane{index: i, depth: verify.Depth(i) % verify.Depths}
	}
	return ls
}

func (ls *lanes) of(depth verify.Depth, pressing bool) *lane {
	if pressing {
		return &ls.all[depth]
	}
	return &ls.all[verify.Depths+depth]
}

// price gives each depth half the share of the one before, and a pressing lane eight times the other's.
func (l *lane) price() uint64 { return 1 << (int(l.depth) + 3*(l.index/int(verify.Depths))) }

// next returns nil if no lane has a turn in hand.
func (ls *lanes) next() (least *lane) {
	for i := range ls.all {
		if l := &ls.all[i]; len(l.inHand) > 0 && (least == nil || l.had < least.had) {
			least = l
		}
	}
	return least
}

func (ls *lanes) charge(l *lane, trials int) {
	ls.served, l.had = l.had, l.had+uint64(trials)*l.price()
}

// hand gives a turn to its lane, which has gained nothing by resting.
func (ls *lanes) hand(t *turn, now time.Duration) {
	l := t.lane
	l.inHand, l.handedAt, l.had = append(l.inHand, t), now, max(l.had, ls.served)
}

// pressing reports whether such a lane has work, and since when an address has waited in one of a likely depth.
func (ls *lanes) pressing(now time.Duration) (busy bool, likelySince time.Duration) {
	likelySince = now
	for depth := range verify.Depths {
		var first place
		switch l := ls.of(depth, true); {
		case len(l.inHand) > 0:
			first = l.inHand[0].place
		case len(l.queue) > 0:
			first = l.queue[0]
		default:
			continue
		}
		if busy = true; depth.IsLikely() {
			likelySince = min(likelySince, first.since)
		}
	}
	return busy, likelySince
}

// join reports false if the queue has no room for a job.
func (l *lane) join(j *job, now time.Duration, room int) bool {
	if p := j.paid; !p.queued[l.index] && len(l.queue) < room {
		p.queued[l.index], p.places, l.queue = true, p.places+1, append(l.queue, place{j, now})
	}
	return j.paid.queued[l.index]
}

// nextTurns takes jobs off the queue once the last ones' turns are over. So many frames may be read for them all.
func (l *lane) nextTurns(reads int) (turns []*turn) {
	if len(l.inHand) > 0 {
		return nil
	}
	count := min(reads, len(l.queue), framesInHand[l.depth])
	for range count {
		t := &turn{place: pop(&l.queue), lane: l, most: framesInHand[l.depth] / count, reads: reads / count}
		t.paid.queued[l.index], turns = false, append(turns, t)
	}
	return turns
}

func (t *turn) nextFrame() {
	f := pop(&t.frames)
	if t.from == nil {
		t.from = page{}
	}
	t.from[f.report.Payer()], t.owed, t.search = f.offset+1, t.owed-1, verify.DepthSearch{}
}

// reached returns the cursor past the frames that it has searched.
func (t *turn) reached() cursor {
	c := t.cursor
	for _, f := range t.frames {
		c.floor = min(c.floor, f.offset)
	}
	if maps.DeleteFunc(c.from, func(_, offset uint64) bool { return offset <= c.floor }); len(c.from) == 0 {
		c.from = nil
	}
	return c
}

// isOver reports whether a turn should leave its other frames for the next, since some address or station may have come to wait.
func (t *turn) isOver(now time.Duration) bool {
	const lasts = 15 * time.Second
	return t.owed <= 0 && t.search == verify.DepthSearch{} && now-t.lane.handedAt > lasts
}

// chooseForTurns returns the offsets of the frames from each turn's floor on.
func (x *Index) chooseForTurns(r *Round) (offsets []uint64) {
	addrs, turnsAt, seen := map[frame.DevAddr]int{}, map[frame.DevAddr][]int{}, make([]int, len(r.turns))
	for i, t := range r.turns {
		addrs[t.addr], turnsAt[t.addr] = 0, append(turnsAt[t.addr], i)
	}
	for offset, addr := range x.waitingAt(r, addrs) {
		wanted := false
		for _, i := range turnsAt[addr] {
			switch t := r.turns[i]; {
			case offset < t.floor:
			case seen[i] == t.reads:
				t.more = true
			default:
				seen[i], wanted = seen[i]+1, true
			}
		}
		if wanted {
			offsets = append(offsets, offset)
		}
	}
	return offsets
}

// take picks a turn's frames from those that were read for it, a station at a time.
func (t *turn) take(r *Round) {
	at := func(addr uint64, offset uint64) int {
		i, _ := slices.BinarySearchFunc(r.frames, offset, func(f keptFrame, offset uint64) int {
			return cmp.Or(cmp.Compare(uint64(f.addr), addr), cmp.Compare(f.offset, offset))
		})
		return i
	}
	read := r.frames[at(uint64(t.addr), t.floor):at(uint64(t.addr)+1, 0)]
	type ranked struct {
		keptFrame
		rank int // among its station's
	}
	var waiting []ranked
	counts := map[uint64]int{}
	for _, f := range read[:min(len(read), t.reads)] {
		station := f.report.Payer()
		if t.floor = f.offset + 1; f.offset >= t.from[station] && !f.report.Layout(r.format).HasOnlyMIC() {
			waiting = append(waiting, ranked{f, counts[station]})
			counts[station]++
		}
	}
	slices.SortStableFunc(waiting, func(a, b ranked) int { return a.rank - b.rank })
	t.owed = len(counts)
	for i, f := range waiting {
		if i < t.most {
			t.frames = append(t.frames, f.keptFrame)
		} else {
			t.floor, t.more = min(t.floor, f.offset), true
		}
	}
}
