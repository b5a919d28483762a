package search

import (
	"slices"
	"sync/atomic"
	"time"

	"fernmoor.example/reweave/internal/base/admit"
)

// Nearly every copy that shows no sender is noise, but which of them are not depends on the fleet and on the day: history knows
// nothing of random payloads, or of a reading that is wholly rewritten. So no rule says which searches are worth making. Each class
// has an account instead, which its searches draw on and its finds pay into. journal/priced-searches.md has the measurements.
//
// The amounts are work as the solvers count it, in about nanoseconds, so that a run of the simulation repeats.
const (
	// reward is what a reading is worth. A class that goes without searches loses at most one for each reward that it saves.
	reward = 50_000_000
	// earlyReward is what it is worth to have a reading a third of a second sooner. An early search pays if one in two succeeds.
	earlyReward = 300_000
	// mostSaved carries a class that pays over a run of bad luck, and is soon spent by one that has stopped paying.
	mostSaved = 4 * reward
	// income comes each second whatever is found, so that a quiet node makes every search. A node starts with opening.
	income, opening = 250_000, 10_000_000
	// One search in probeEvery is made even on an empty account. A class that has begun to pay then soon shows it.
	probeEvery = 32
	// setUpWork is what a search takes beside the work that it counts.
	setUpWork = 8_000
)

// dearness divides the reward, and the rate of probes, by the node's level. One that refuses reports
// could have stored some 50 readings in the 3 ms that it still spends on finding one.
var dearness = [...]int64{admit.Calm: 1, admit.Batch: 2, admit.Defer: 8, admit.Refuse: 16}

// An account is safe for concurrent use. A race may lose or add one search's worth, which only steers.
type account struct {
	reward               int64 // for each find
	balance              atomic.Int64
	made, skipped, found atomic.Uint64
}

func (a *account) solvent() bool { return a.balance.Load() > 0 }

// allows reports whether the next search is made, and counts it.
func (a *account) allows(level admit.Level) bool {
	if a.solvent() || (a.made.Load()+a.skipped.Load())%uint64(probeEvery*dearness[level]) == 0 {
		a.made.Add(1)
		return true
	}
	a.skipped.Add(1)
	return false
}

// add leaves no debt, or a class would have to pay for all its probes before it could start again.
func (a *account) add(work int64) { a.balance.Store(min(max(a.balance.Load()+work, 0), mostSaved)) }

// noteFind takes nil for a search that has no price.
func (a *account) noteFind(level admit.Level) {
	if a != nil {
		a.found.Add(1)
		a.add(a.reward / dearness[level])
	}
}

// A class is the searches that are about as likely to succeed.
type class struct {
	stage stage
	sign  sign
	heard heard
}

type stage uint8

const (
	quickStage stage = iota
	fullStage
	newRangeStage
	stageCount
)

// A sign is the best that a group's copies show of a sender.
type sign uint8

const (
	weakMatch sign = iota
	// unpredictableMeter is an address at which history can predict no meter, and predictableMeter one at which it can, and has no match.
	unpredictableMeter
	predictableMeter
	// strayOnly is a group of which no copy here shows a meter, but one from another node may.
	strayOnly
	noMeter
	signCount
)

type heard uint8

const (
	heardOnce heard = iota
	heardDifferently
	// heardAlike is a group of which two stations have the same bytes. As a rule those are undamaged, and so of another network.
	heardAlike
	heardCount
)

func (c class) String() string {
	return [...]string{"quick", "full", "new_range"}[c.stage] + "/" +
		[...]string{"weak_match", "unpredictable_meter", "predictable_meter", "stray", "no_meter"}[c.sign] + "/" +
		[...]string{"once", "differently", "alike"}[c.heard]
}

// A plainClass is a set of the traits on which the chances of a plain frame's candidates depend. The larger
// a fleet is, the surer they must be for its budget to try them, so in a large one some classes never find a frame.
type plainClass uint8

const (
	withCRC plainClass = 1 << iota
	withPrediction
	withSibling
	beforeSiblings
	plainClasses
)

func (c plainClass) String() string {
	name := "plain"
	for bit, trait := range [...]string{"crc", "predicted", "several", "early"} {
		if c>>bit&1 != 0 {
			name += "/" + trait
		}
	}
	return name
}

// prices has a pool's accounts.
type prices struct {
	classes [stageCount][signCount][heardCount]account
	faint   account // for letting the copies of the lobby into the pool
	early   account // for the brief searches of soonLane
	crowd   account // for trying further counters with all the meters at a crowded address
	plain   [plainClasses]account
	paidAt  time.Duration // the pool's lock guards it
}

func (p *prices) all(yield func(string, *account) bool) {
	if !yield("faint", &p.faint) || !yield("early", &p.early) || !yield("crowd", &p.crowd) {
		return
	}
	for class := range plainClasses {
		if !yield(class.String(), &p.plain[class]) {
			return
		}
	}
	for stage := range stageCount {
		for sign := range signCount {
			for heard := range heardCount {
				if !yield(class{stage, sign, heard}.String(), &p.classes[stage][sign][heard]) {
					return
				}
			}
		}
	}
}

func (p *prices) open() {
	for _, a := range p.all {
		a.reward = reward
		a.add(opening)
	}
	p.early.reward = earlyReward
	p.early.add(reward)
	for class := range p.plain {
		p.plain[class].add(reward)
	}
	for stage := range newRangeStage { // these are all that such a meter has, and pay as a rule
		for heard := range heardCount {
			p.classes[stage][unpredictableMeter][heard].add(reward)
		}
	}
}

func (p *prices) payIncome(now time.Duration) {
	if seconds := (now - p.paidAt) / time.Second; seconds > 0 {
		p.paidAt += seconds * time.Second
		for _, a := range p.all {
			a.add(int64(seconds) * income)
		}
	}
}

// Yields tells what has become of each class that has come up: the searches that were made, those that were left out, and the finds.
func (p *Pool) Yields(tell func(class string, made, skipped, found uint64)) {
	for name, a := range p.prices.all {
		if made := a.made.Load(); made > 0 {
			tell(name, made, a.skipped.Load(), a.found.Load())
		}
	}
}

// accountOf returns nil for a search that is always made: one with a known sender that is not early, or of a second pass, which is a frame's last chance.
func (p *prices) accountOf(t *task) *account {
	if t.brief {
		return &p.early
	}
	if t.match.Certain() || slices.ContainsFunc(t.voters, (*Copy).again) {
		return nil
	}
	c := class{stage: fullStage, sign: noMeter}
	if t.lane == newRangeLane {
		c.stage = newRangeStage
	} else if t.first() {
		c.stage = quickStage
	}
	for i, v := range t.voters {
		c.sign = min(c.sign, v.sign())
		if i > 0 {
			c.heard = max(c.heard, heardDifferently)
		}
		if slices.ContainsFunc(t.voters[:i], v.heardAlike) {
			c.heard = heardAlike
		}
	}
	if t.match.Found() {
		c.sign = weakMatch
	}
	return &p.classes[c.stage][c.sign][c.heard]
}

func (c *Copy) sign() sign {
	switch {
	case c.Request == nil:
		return strayOnly
	case !c.showsMeter():
		return noMeter
	case len(c.senders()) == 0:
		return unpredictableMeter
	default:
		return predictableMeter
	}
}

func (c *Copy) heardAlike(other *Copy) bool {
	return c.Report.Station() != other.Report.Station() && slices.Equal(c.Report.Frame(), other.Report.Frame())
}
