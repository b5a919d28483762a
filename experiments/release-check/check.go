package main

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
)

// The kinds of violation. README.md gives the promise behind each.
const (
	wrong      = "wrong"
	untrue     = "untrue"
	lost       = "lost"
	repeated   = "repeated"
	unresolved = "unresolved"
	unanswered = "unanswered"
	late       = "late"
	early      = "early"
	diverged   = "diverged"
	skipped    = "skipped"
	unerased   = "unerased"
	hidden     = "hidden"
	unrepaired = "unrepaired"
	silent     = "silent"
	mishap     = "mishap"
)

const (
	deadline, patience = 10 * time.Second, 4 * time.Second
	// datingError is for a report's time on the way to its node, by which it is dated later.
	datingError = 2 * time.Second
	// inHand is the longest that a scenario holds up a forwarder, which may then pass on a reading that has been erased.
	inHand = 20 * time.Second
	// lossMargin is how far a survivor may be behind when it is cut off, and a reader behind the nodes that are lost.
	lossMargin = 2 * time.Second
)

// leastRecovered is the share of each case's transmissions with no clean copy that shows its mechanism to be at work.
var leastRecovered = map[string]float64{"plain": 0.4, "version 1": 0.8, "version 2": 0.8, "before its keys": 0.5, "a pair": 0.7, "a late pair": 0.6}

type checker struct {
	*record
	violations map[string][]string
	byName     map[name]int // These two give indexes of Sent, and leave out forged frames.
	byStandard map[string]int
	copies     [][]int          // by transmission
	verdicts   [][]verdict      // by report
	delivered  map[name]arrival // what any feed had, and the later one if two did
	inLoss     map[name]bool    // what a feed gave during a loss
	final      map[place]bool   // the readings that some replica had in the end
}

func index(r *record) *checker {
	c := &checker{r, map[string][]string{}, map[name]int{}, map[string]int{}, make([][]int, len(r.Sent)), make([][]verdict, len(r.Reports)), map[name]arrival{}, map[name]bool{}, map[place]bool{}}
	for i, t := range r.Sent {
		if !t.Forged {
			c.byName[t.Name], c.byStandard[string(t.Standard)] = i, i
		}
	}
	for i, x := range r.Reports {
		c.copies[x.Of] = append(c.copies[x.Of], i)
	}
	for _, v := range r.Verdicts {
		c.verdicts[v.Report] = append(c.verdicts[v.Report], v)
	}
	for _, dir := range clusters {
		for _, a := range r.Consumers["feed-"+dir].Got {
			c.delivered[a.Name], c.inLoss[a.Name] = a, c.inLoss[a.Name] || c.duringLoss(a.At)
		}
	}
	for _, x := range r.Replicas {
		for offset := range x.Digests {
			if !x.OfVerdicts {
				c.final[place{x.Shard, offset}] = true
			}
		}
	}
	return c
}

func (c *checker) duringLoss(at time.Duration) bool {
	return slices.ContainsFunc(c.Losses, func(p period) bool { return p.has(at) })
}

// touchedByLoss reports whether an accepted loss may have taken a transmission's reading, which may then come twice.
func (c *checker) touchedByLoss(of int) bool {
	return c.inLoss[c.Sent[of].Name] || slices.ContainsFunc(c.copies[of], func(i int) bool { return c.Reports[i].GivenUp })
}

func check(r *record) *checker {
	c := index(r)
	c.checkReports()
	c.checkVerdicts()
	for name, x := range r.Consumers {
		c.checkConsumer(name, x)
	}
	c.checkReplicas()
	c.checkSkips()
	c.checkRecovery()
	for _, t := range r.Takeovers {
		if gap := c.silence(t); gap > t.Limit {
			c.flag(silent, -1, "%s got nothing for %v: %+v", t.Target, gap, t)
		}
	}
	for _, text := range r.Mishaps {
		c.flag(mishap, -1, "%s", text)
	}
	return c
}

// flag notes a violation, with all that is known of its transmission unless that is -1.
func (c *checker) flag(kind string, of int, format string, args ...any) {
	text := fmt.Sprintf(format, args...)
	if of >= 0 && len(c.violations[kind]) < 10 {
		t := c.Sent[of]
		text += fmt.Sprintf(": %v (%v, %s, erasure %v), sent at %v", t.Name, t.Profile, t.Story, c.Erasures[t.Name.Meter], t.At)
		for _, i := range c.copies[of] {
			x := c.Reports[i]
			text += fmt.Sprintf("\n\treport %d of station %d, damaged %v, offered %v, acknowledged %v", i, x.Station, x.Damaged, x.Offered, x.Acked)
			for _, v := range c.verdicts[i] {
				text += fmt.Sprintf("; %v %v at %v in %v", v.Outcome, v.Reason, v.At, v.Place)
			}
		}
	}
	c.violations[kind] = append(c.violations[kind], text)
}

// erasure says whether an erasure may have taken a transmission, and whether it must have.
func (c *checker) erasure(of int) (may, must bool) {
	t := c.Sent[of]
	e, ok := c.Erasures[t.Name.Meter]
	return ok && t.At < e.To, ok && t.At < e.From-datingError
}

// checkReports follows each report to its acknowledgement, its verdict and its reading.
func (c *checker) checkReports() {
	for i, x := range c.Reports {
		if x.Acked == 0 && !x.ViaAgent {
			c.flag(unanswered, x.Of, "report %d", i)
		}
		if gone, _ := c.erasure(x.Of); gone || x.Acked == 0 || x.GivenUp || x.MayBeLost && len(c.verdicts[i]) == 0 {
			continue
		}
		if len(c.verdicts[i]) == 0 && !c.showsErasedAddress(x.Of) {
			c.flag(unresolved, x.Of, "report %d", i)
		} else if wait := c.wait(i); wait > deadline {
			c.flag(late, x.Of, "report %d waited %v", i, wait)
		}
		if _, ok := c.delivered[c.Sent[x.Of].Name]; !ok && !x.Damaged && !c.Sent[x.Of].Forged {
			c.flag(lost, x.Of, "clean report %d has no reading", i)
		}
	}
}

// wait is the time from the cluster's acknowledgement of a report to its first verdict. An outage starts it again.
func (c *checker) wait(report int) time.Duration {
	if c.Reports[report].ViaAgent || len(c.verdicts[report]) == 0 {
		return 0
	}
	from, to := c.Reports[report].Acked, c.verdicts[report][0].At
	if slices.ContainsFunc(append([]time.Duration{c.Restored}, c.Restores...), period{from, to}.has) {
		return 0 // Its verdict went with the disks, and no station is told when it is acknowledged again.
	}
	for _, o := range c.Outages {
		if from+deadline > o.From && to > o.From {
			from = max(from, o.To)
		}
	}
	return to - from
}

// intact reports whether a report's frame is as it was sent, even if the radio's CRC was not.
func (c *checker) intact(report int) bool {
	x := c.Reports[report]
	return !x.Damaged || bytes.Equal(x.Frame, c.Sent[x.Of].Standard)
}

func (c *checker) checkVerdicts() {
	for _, v := range c.Verdicts {
		x := c.Reports[v.Report]
		_, delivered := c.delivered[v.Name]
		gone, _ := c.erasure(x.Of)
		switch t := c.Sent[x.Of]; {
		case v.Station != x.Station || !bytes.Equal(v.Frame, x.Frame):
			c.flag(untrue, x.Of, "report %d was changed", v.Report)
		case v.Outcome == api.Outcome_OUTCOME_UNRECOVERABLE:
			if v.Reason == api.Reason_REASON_UNSPECIFIED || v.Reason == api.Reason_REASON_COUNTER_RESET {
				c.flag(untrue, x.Of, "report %d has no true reason", v.Report)
			} else if v.Reason == api.Reason_REASON_TOO_DAMAGED && v.At-x.Offered < patience {
				c.flag(early, x.Of, "report %d", v.Report)
			}
		case t.Forged && v.Presumed: // The forger has used the counter within a second of its meter.
		case t.Forged || v.Name != t.Name || !delivered && !gone && !c.duringLoss(v.At):
			c.flag(untrue, x.Of, "report %d is of no reading %v", v.Report, v.Name)
		case v.Outcome == api.Outcome_OUTCOME_CLEAN && !c.intact(v.Report), v.Outcome == api.Outcome_OUTCOME_RECOVERED && !x.Damaged:
			c.flag(untrue, x.Of, "report %d is not %v", v.Report, v.Outcome)
		}
	}
}

func (c *checker) checkConsumer(who string, x consumer) {
	got, gotInLoss := make([]bool, len(c.Sent)), make([]bool, len(c.Sent))
	for _, a := range x.Got {
		of, ok := c.byName[a.Name]
		if x.Promise == standardFrame {
			of, ok = c.byStandard[string(a.Standard)]
		}
		if !ok {
			c.flag(wrong, -1, "%s got what no meter sent: %+v", who, a)
			continue
		}
		t := c.Sent[of]
		if x.Promise != standardFrame && !bytes.Equal(a.Payload, t.Payload) || x.Promise == oneFeed && !bytes.Equal(a.Standard, t.Standard) {
			c.flag(wrong, of, "%s got %x", who, a.Payload)
		}
		if asked := a.Replay && (a.At == 0 || a.At > c.Replayed); got[of] && !asked && x.Promise != atLeastOnce && !gotInLoss[of] && !c.touchedByLoss(of) {
			c.flag(repeated, of, "%s got it again at %v", who, a.At)
		}
		if _, gone := c.erasure(of); gone && a.At > max(c.Erasures[t.Name.Meter].To, c.Redone[t.Name.Meter])+inHand {
			c.flag(unerased, of, "%s got it at %v", who, a.At)
		}
		if x.Promise == oneFeed && !a.Recovered && !slices.ContainsFunc(c.copies[of], c.intact) {
			c.flag(untrue, of, "%s calls it clean", who)
		}
		for _, station := range a.Stations {
			if !slices.ContainsFunc(c.copies[of], func(i int) bool { return c.Reports[i].Station == station }) {
				c.flag(untrue, of, "%s says that station %d heard it", who, station)
			}
		}
		got[of], gotInLoss[of] = true, gotInLoss[of] || c.duringLoss(a.At)
	}
	for of := range c.Sent {
		if !got[of] && c.owed(of, x.Promise) {
			c.flag(lost, of, "%s lacks it", who)
		}
	}
}

// owed reports whether a consumer must have a transmission: if the last cluster delivered it, or if a clean copy was
// acknowledged. A restored cluster need not succeed in every repair that the lost one made.
func (c *checker) owed(of int, p promise) bool {
	t := c.Sent[of]
	a, delivered := c.delivered[t.Name]
	if gone, _ := c.erasure(of); gone || t.Forged || p == oneFeed || p == standardFrame && t.Profile == frame.Plain && !a.Recovered {
		return false
	}
	if delivered && a.At > c.Restored && a.At < c.Drained && (c.final[a.Place] || !c.duringLoss(a.At)) {
		return true
	}
	return (p != standardFrame || t.Profile != frame.Plain) && slices.ContainsFunc(c.copies[of], func(i int) bool {
		x := c.Reports[i]
		return !x.Damaged && x.Acked > 0 && !x.MayBeLost && !x.GivenUp
	})
}

// checkReplicas compares what each node gave at the end with what the last cluster's feeds gave during the run.
func (c *checker) checkReplicas() {
	compare := func(r replica, at time.Duration, p place, digest uint64, of int, named bool) {
		if p.Shard != r.Shard || at < c.Restored || at > c.Drained {
			return
		}
		may, must := c.erasure(of)
		switch final, ok := r.Digests[p.Offset]; {
		case !ok && c.duringLoss(at):
		case !ok || final != digest && final != 0:
			c.flag(diverged, of, "node %d has another record or none at %v (verdicts: %v)", r.Node, p, r.OfVerdicts)
		case final == 0 && !may && (!r.OfVerdicts || !c.showsErasedAddress(of)):
			c.flag(hidden, of, "node %d withholds %v (verdicts: %v)", r.Node, p, r.OfVerdicts)
		case final != 0 && must && named:
			c.flag(unerased, of, "node %d gives %v (verdicts: %v)", r.Node, p, r.OfVerdicts)
		}
	}
	for _, r := range c.Replicas {
		if r.OfVerdicts {
			for _, v := range c.Verdicts {
				compare(r, v.At, v.Place, v.Digest, c.Reports[v.Report].Of, v.Name.Meter != 0)
			}
			continue
		}
		for _, a := range c.delivered {
			if a.Place.Shard == r.Shard {
				compare(r, a.At, a.Place, a.Digest, c.byName[a.Name], true)
			}
		}
	}
}

// checkSkips looks for records that a replica has in the end, and that the reader of the last cluster's feeds never got.
func (c *checker) checkSkips() {
	seen := map[bool]map[place]bool{false: {}, true: {}}
	for _, v := range c.Verdicts {
		seen[true][v.Place] = seen[true][v.Place] || v.At > c.Restored
	}
	for _, x := range c.Consumers {
		for _, a := range x.Got {
			if x.Promise == oneFeed && a.At > c.Restored {
				seen[false][a.Place] = true
			}
		}
	}
	for _, r := range c.Replicas {
		for offset, digest := range r.Digests {
			if p := (place{r.Shard, offset}); digest != 0 && !seen[r.OfVerdicts][p] {
				c.flag(skipped, -1, "the reader never got %v, which node %d has (verdicts: %v)", p, r.Node, r.OfVerdicts)
			}
		}
	}
}

// showsErasedAddress reports whether a copy was heard before the erasure of a meter whose address it shows, as a tagged frame or as a plain one.
func (c *checker) showsErasedAddress(of int) bool {
	return slices.ContainsFunc(c.copies[of], func(report int) bool {
		f := c.Reports[report].Frame
		return c.Sent[of].At < max(c.Withheld[binary.LittleEndian.Uint32(f)%(1<<25)], c.Withheld[binary.LittleEndian.Uint32(f[1:])%(1<<25)])
	})
}

// recovery counts, by case, the transmissions that had no clean copy, and how many of those were delivered.
func (c *checker) recovery() (tried, recovered map[string]float64) {
	tried, recovered = map[string]float64{}, map[string]float64{}
	for of, t := range c.Sent {
		if gone, _ := c.erasure(of); !gone && !t.Forged && !c.touchedByLoss(of) && !slices.ContainsFunc(c.copies[of], c.intact) {
			tried[t.Case]++
			if _, ok := c.delivered[t.Name]; ok {
				recovered[t.Case]++
			}
		}
	}
	return tried, recovered
}

func (c *checker) checkRecovery() {
	tried, recovered := c.recovery()
	for what, least := range leastRecovered {
		if recovered[what] <= least*tried[what] {
			c.flag(unrepaired, -1, "%s: %v of %v", what, recovered[what], tried[what])
		}
	}
}

// silence is the longest time in which a target got nothing, while its active forwarder had a fault.
func (c *checker) silence(t takeover) (longest time.Duration) {
	times := []time.Duration{t.From, t.To}
	for _, a := range c.Consumers[t.Target].Got {
		if t.From < a.At && a.At < t.To {
			times = append(times, a.At)
		}
	}
	slices.Sort(times)
	for i, at := range times[1:] {
		longest = max(longest, at-times[i])
	}
	return longest
}
