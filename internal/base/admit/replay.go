package admit

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// A cluster takes its stations' backlogs oldest first, as fast as it has room. Every station then replays the same
// minutes at once, so a transmission's copies meet, and a meter's readings come in order, as they do live.
//
// No node conducts this. At each round a node lets its own stations go as far as its rate affords, and no further than
// its peers have said that they can. A station that does not use its turn gets no more, and so holds up nobody.

// Backlog is one station's, in the times at which it was heard.
type Backlog struct {
	// The station has so many reports at hand, from Next on, and so far Apart.
	Reports     int
	Next, Apart time.Duration
	// Full is the share of its spool that is used.
	Full float64
	// Granted is how far it may send. Replay.Round moves it on.
	Granted time.Duration
}

// Never is a limit that holds up no station.
const Never = time.Duration(math.MaxInt64)

// Word is what a node tells its peers after each round.
type Word struct {
	// Load is its Decision's Crowding.
	Load float64
	// Afforded is how far its rate can soon take its stations, and Pack how far most of them can soon follow.
	Afforded, Pack time.Duration
}

const (
	// StationPace is the most backlog for one station in a second: twelve times what the
	// busiest hears, and what `reweave forward` may send to a network server for one gateway.
	StationPace = 2000
	// A station is taken to hear at most 400 reports a second, so none can slow the others below five times real time.
	leastApart, mostApart = time.Second / 400, time.Hour
	// mostAhead bounds what a station may send before it has asked again.
	mostAhead = 2048
	// Stations wait for one that is within packSpan behind them, which takes it a minute at most to make up.
	packSpan = 5 * time.Minute
	// A spool that is nearlyFull goes first, whatever its times. It needs room more than its copies need their siblings.
	nearlyFull = 0.9
	// A word reaches wordLasts ahead, since it may be two rounds old when it is used.
	wordLasts = 300 * time.Millisecond
	// A node's rate begins at firstEach reports a second for each station, within firstRate and mostFirstRate. It takes a second
	// to double, and one core can take the most. Below leastRate, backlog would only keep a busy cluster's spools full.
	leastRate, firstRate, firstEach, mostFirstRate = 500, 2 * StationPace, 50, 15 * StationPace
)

// Replay paces one node's stations. The zero value has granted nothing.
type Replay struct {
	rate, served float64 // reports a second: allowed, and lately sent on from the node's lines
	sent         uint64
	load         float64
}

// Round gives the stations their turns for the time that has elapsed.
func (r *Replay) Round(elapsed time.Duration, load float64, lines Lines, stations []*Backlog, peers []Word) Word {
	word, afforded := Word{load, Never, Never}, Never
	if len(stations) == 0 {
		*r = Replay{sent: lines.Sent}
		return word
	}
	var packs []time.Duration
	for _, peer := range peers {
		load, afforded, packs = max(load, peer.Load), min(afforded, peer.Afforded), append(packs, peer.Pack)
	}
	r.adjust(max(elapsed, time.Millisecond).Seconds(), load, lines, len(stations))
	elapsed = min(max(elapsed, time.Millisecond), wordLasts)
	budget := r.rate * elapsed.Seconds()
	granted := relieve(stations, elapsed, budget/2)

	slices.SortStableFunc(stations, func(a, b *Backlog) int { return cmp.Compare(a.from(), b.from()) })
	soon := holds(stations, wordLasts, nil)
	word.Pack = stations[len(stations)/2].heldBy(soon)
	word.Afforded = afford(stations, reaches(stations, wordLasts, soon), r.rate*wordLasts.Seconds())

	limits := reaches(stations, elapsed, holds(stations, elapsed, packs))
	afforded = min(afforded, afford(stations, limits, budget-granted))
	for i, b := range stations {
		b.grant(min(limits[i], afforded))
	}
	return word
}

// adjust sets the rate a little over what the lines are served while they are short, and under it while they are long or any node is crowded.
// A turn takes half a second to bring its reports, so a rate that sought the cluster's pace by itself would swing.
func (r *Replay) adjust(seconds, crowding float64, lines Lines, stations int) {
	const gain, servedLasts = 0.45, 0.5 // in e-folds for each 1 of load, and in seconds
	r.served += (float64(lines.Sent-r.sent)/seconds - r.served) * min(seconds/servedLasts, 1)
	r.load += (min(crowding, 3) - r.load) * min(seconds/wordLasts.Seconds(), 1)
	load := max(2*r.load-1, lines.Wait.Seconds()/usualLine.Seconds())
	first := float64(min(max(firstEach*stations, firstRate), mostFirstRate))
	r.rate, r.sent = max(r.served*math.Exp(gain*(1-load)), first*(1-load), leastRate), lines.Sent
}

// relieve gives the fullest spools a turn of their own, and returns how many reports that is.
func relieve(stations []*Backlog, elapsed time.Duration, budget float64) (granted float64) {
	full := slices.DeleteFunc(slices.Clone(stations), func(b *Backlog) bool { return b.Full < nearlyFull })
	slices.SortStableFunc(full, func(a, b *Backlog) int { return cmp.Compare(b.Full, a.Full) })
	for _, b := range full {
		if granted < budget {
			granted += b.grant(min(b.reach(elapsed), b.after(budget-granted)))
		}
	}
	return granted
}

func (b *Backlog) apart() time.Duration { return min(max(b.Apart, leastApart), mostApart) }

// from is where its next turn begins.
func (b *Backlog) from() time.Duration { return max(b.Granted, b.Next) }

// after is where a turn of so many reports ends.
func (b *Backlog) after(reports float64) time.Duration {
	return b.from() + time.Duration(min(reports, mostAhead)*float64(b.apart()))
}

// atHand is the time that its reports at hand cover.
func (b *Backlog) atHand() time.Duration { return time.Duration(min(b.Reports, mostAhead)) * b.apart() }

// reach is how far it can go in a time.
func (b *Backlog) reach(in time.Duration) time.Duration {
	return min(b.after(StationPace*in.Seconds()), b.Next+b.atHand())
}

// reports counts those of a turn that ends at a time.
func (b *Backlog) reports(upTo time.Duration) float64 {
	return float64(max(upTo-b.from(), 0)) / float64(b.apart())
}

func (b *Backlog) grant(upTo time.Duration) (reports float64) {
	reports, b.Granted = b.reports(upTo), max(b.Granted, upTo)
	return reports
}

// holds lists, in order with some others, how far each station that keeps up with its turns can go in a time.
func holds(stations []*Backlog, in time.Duration, others []time.Duration) []time.Duration {
	for _, b := range stations {
		if b.from()-b.Next < b.atHand()*3/4 {
			others = append(others, b.after(StationPace*in.Seconds()))
		}
	}
	slices.Sort(others)
	return others
}

// heldBy returns the first of the holds that is near enough to wait for.
func (b *Backlog) heldBy(holds []time.Duration) time.Duration {
	if i, _ := slices.BinarySearch(holds, b.from()-packSpan); i < len(holds) {
		return holds[i]
	}
	return Never
}

// reaches returns how far each station could go in a time, if the cluster had any amount of room.
func reaches(stations []*Backlog, in time.Duration, holds []time.Duration) []time.Duration {
	limits := make([]time.Duration, len(stations))
	for i, b := range stations {
		limits[i] = min(b.reach(in), b.heldBy(holds))
	}
	return limits
}

// afford returns the time up to which the stations, each within its limit, have so many reports. They are in order.
func afford(stations []*Backlog, limits []time.Duration, budget float64) time.Duration {
	fits := func(upTo time.Duration) bool {
		var reports float64
		for i, b := range stations {
			reports += b.reports(min(upTo, limits[i]))
		}
		return reports <= budget
	}
	if fits(Never) {
		return Never
	}
	low, high := stations[0].from(), slices.Max(limits)
	for high-low > 10*time.Microsecond {
		if middle := low + (high-low)/2; fits(middle) {
			low = middle
		} else {
			high = middle
		}
	}
	return high
}
