package shard

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"google.golang.org/grpc/codes"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/entry"
	"fernmoor.example/reweave/internal/shard/held"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/table"
	"fernmoor.example/reweave/internal/store/numbering"
)

// A split command seals a shard, and divides it between two new states. These must stay true:
//
//  1. Each session, listing, tombstone, held copy and kept frame that waits goes to exactly one child, by
//     its hash. So a counter is only ever taken in one log: the parent's before the split, and one child's after it.
//  2. A sealed shard adds nothing to its feeds. It goes on serving its consumers, and erasing.
//  3. Every total, summed over the parent and the children, is what the parent's was.
//  4. The children are the same on every replica, byte for byte.

// Moved is the very result of a command on meters that came to a sealed shard, and did nothing.
var Moved = commandpb.Failure(codes.Unavailable, "a shard has just been split: try again")

// Unready is the very result of a split that must be asked for again, when the leader has read the kept frames.
var Unready = commandpb.Failure(codes.Unavailable, "the shard is sorting its kept frames for a split: try again")

// descent is a shard's place among the splits.
type descent struct {
	hashes   codec.Range // the zero one in a shard that the cluster began with, which is never told
	children []uint32    // nil until it is sealed

	// These are not replicated.
	halves  []Half
	workers table.Workers
}

// SetWorkers lets a split use several cores. What it gives does not depend on them.
func (d *descent) SetWorkers(w table.Workers) { d.workers = w }

// Range returns the hashes of a shard that came from a split, and the zero Range for any other.
func (d *descent) Range() codec.Range { return d.hashes }

// Children returns the numbers of a sealed shard's two, and else nil. They must not be changed.
func (d *descent) Children() []uint32 { return d.children }

func (d *descent) sealed() bool { return d.children != nil }

// TakeHalves returns what the Children begin with, once, after the entry that sealed the shard. No
// image has them. So an image from after that entry must not replace the earlier ones until the children have their own.
func (d *descent) TakeHalves() (halves []Half) {
	halves, d.halves = d.halves, nil
	return halves
}

// Half is the state that a child begins with.
type Half struct {
	state *State
	// Era and Salt name the child's lineage, if that is later than its parent's.
	Era, Salt uint64
}

// Begins is false for a child that has begun already. It then has no State.
func (h Half) Begins() bool { return h.state != nil }

// State gives it two empty feeds. Its feed of kept frames, and its archive, must have what the parent's had.
func (h Half) State(readings, verdicts record.Feed) *State {
	h.state.delivery.readings, h.state.delivery.verdicts = readings, verdicts
	return h.state
}

// mostParts keeps a range's numbers far from overflow.
const mostParts = 1 << 24

func (p *parts) split(asked *commandpb.Split) *commandpb.Result {
	whole := codec.Range{Part: int(asked.GetRange().GetPart()), Of: int(asked.GetRange().GetOf())}
	switch {
	case !isRange(whole) || len(asked.GetChildren()) != 2 || p.hashes.Of > 0 && p.hashes != whole:
		return commandpb.Failure(codes.InvalidArgument, "a split needs two children, and the shard's own range")
	case p.sealed() && !slices.Equal(p.children, asked.Children):
		return commandpb.Failure(codes.FailedPrecondition, fmt.Sprintf("the shard has been split into %v", p.children))
	case p.sealed():
	case !p.kept.PrepareSplit(whole):
		return Unready
	default:
		lower, upper := p.newChild(whole.Half(codec.Lower)), p.newChild(whole.Half(codec.Upper))
		p.divide(whole, &lower.parts, &upper.parts)
		p.children, p.halves = slices.Clone(asked.Children), []Half{halfOf(lower, asked), halfOf(upper, asked)}
		for i, child := range p.children {
			if slices.Contains(asked.Begun, child) {
				p.halves[i] = Half{}
			}
		}
	}
	return &commandpb.Result{}
}

// halfOf forks a child's feeds at once, so that no replica ever takes an older era's cursor for one of the child's own.
func halfOf(child *State, asked *commandpb.Split) Half {
	if asked.Era <= child.readingForks.Last().Base>>api.EraShift {
		return Half{state: child}
	}
	child.fork(numbering.Base(asked.Era, asked.Salt))
	return Half{child, asked.Era, asked.Salt}
}

func isRange(r codec.Range) bool { return 0 <= r.Part && r.Part < r.Of && r.Of <= mostParts }

// newChild returns a state with all that both children get.
func (p *parts) newChild(hashes codec.Range) *State {
	child := New(p.format, nil, nil)
	child.SetLimits(p.limits)
	child.raiseTo(p.level)
	child.begun, child.hashes, child.clock, child.erased = true, hashes, p.clock, p.erased.ForChild()
	p.consumers.CopyTo(child.consumers)
	// A backup from before the split would give the same numbers to other children, whose offsets must differ.
	child.fork(p.readingForks.Last().Base)
	child.regainedFor = p.regainedFor
	return child
}

func (p *parts) divide(whole codec.Range, lower, upper *parts) {
	p.workers.Do(func() { sessionRows{p}.split(whole, lower, upper) }, func() {
		p.directory.Split(whole, lower.directory, upper.directory)
		p.cutoffs.Split(whole, lower.cutoffs, upper.cutoffs)
		p.repeats.Split(whole, lower.repeats, upper.repeats)
		p.cold.Split(whole, p.clock, lower.cold, upper.cold)
		p.tombstones.Split(whole, lower.tombstones, upper.tombstones)
	})
	p.held.Split(func(h *held.Copy) codec.Side {
		return whole.SideOf(uint64(h.Report.Layout(p.format).NwkAddr(h.Report.Frame())))
	}, &lower.held, &upper.held)
	p.passes.Split(whole, p.totals.Verdicts(), &lower.passes, &upper.passes)
	lower.resolveErasures()
	upper.resolveErasures()
}

// isAboutMeters reports whether a command is one that a sealed shard's children have taken over.
func isAboutMeters(command *commandpb.Command) bool {
	switch command.Op.(type) {
	case *commandpb.Command_Register, *commandpb.Command_Unregister, *commandpb.Command_GetConsumer, *commandpb.Command_Confirm,
		*commandpb.Command_Claim, *commandpb.Command_Advance, *commandpb.Command_Settle, *commandpb.Command_Release, *commandpb.Command_Doubt,
		*commandpb.Command_Erase, *commandpb.Command_ForgetErasures, *commandpb.Command_BeginEpoch, *commandpb.Command_EndHold, *commandpb.Command_Ends, *commandpb.Command_Split:
		return false
	}
	return true
}

// onlyAsks reports whether a command changes nothing.
func onlyAsks(command *commandpb.Command) bool {
	switch op := command.Op.(type) {
	case *commandpb.Command_Census, *commandpb.Command_SurveyLengths, *commandpb.Command_List, *commandpb.Command_CheckAlone, *commandpb.Command_Describe, *commandpb.Command_DescribeFormer, *commandpb.Command_ReadIds:
		return len(command.OtherConsumers) == 0
	case *commandpb.Command_Erase:
		return op.Erase.GetOnlyCheck()
	}
	return false
}

// run runs a command of the log. A sealed shard names its children in every result but a failure, so that a caller who did not know of them can go on.
func (d *delivery) run(command *commandpb.Command, commands *lifecycle) {
	if d.events == nil && onlyAsks(command) {
		return // nobody awaits a follower's result
	}
	wasSealed, result := d.sealed(), Moved
	if !wasSealed || !isAboutMeters(command) {
		result = commands.executeInOffsets(command)
	}
	if d.sealed() && result.Code == uint32(codes.OK) {
		result.Children = d.children
	}
	d.events.Executed(result)
	if d.sealed() && !wasSealed {
		*d = delivery{parts: d.parts, readings: d.readings, verdicts: d.verdicts, events: d.events} // its scratch points into the children's tables
		d.observer.Sealed()
		d.events.Sealed()
	}
}

// skip is for any other operation that comes to a sealed shard.
func (d *delivery) skip(op *entry.Op) {
	if op.Code == entry.Recovered {
		d.events.Moved()
	}
}

// unknownRange stands in an image for the zero Range.
var unknownRange = [2]uint64{0, math.MaxUint64}

func (d *descent) appendRange(head []byte) []byte {
	if d.hashes.Of == 0 {
		return codec.AppendWords(head, unknownRange[:]...)
	}
	return codec.AppendWords(head, uint64(d.hashes.Part), uint64(d.hashes.Of))
}

func (d *descent) readRange(c *codec.Cursor) {
	if words := [2]uint64{c.U64(), c.U64()}; words != unknownRange {
		if d.hashes = (codec.Range{Part: int(words[0]), Of: int(words[1])}); !isRange(d.hashes) {
			c.Fail()
		}
	}
}

// appendSplit ends a head, if a split has been asked for: a counted list of the children (8 each), and the kept frames' sides.
func (p *parts) appendSplit(head []byte) []byte {
	if whole, _, _ := p.kept.Unsorted(); whole.Of == 0 && !p.sealed() {
		return head
	}
	head = codec.AppendWords(head, uint64(len(p.children)))
	for _, child := range p.children {
		head = codec.AppendWords(head, uint64(child))
	}
	return p.kept.AppendSorting(head)
}

func (p *parts) readSplit(c *codec.Cursor) {
	if len(c.Data) > 0 {
		c.Counted(func() { p.children = append(p.children, uint32(c.U64())) })
		p.kept.ReadSorting(c)
	}
}

// checkSplit returns an error if a shard has something that is another's.
func (p *parts) checkSplit() error {
	if p.sealed() && p.sessions.Rows()+p.directory.Table().Rows()+p.tombstones.Count()+p.held.Count()+int(p.kept.Counts().Waiting) > 0 {
		return errors.New("a sealed shard still has meters, or reports that wait")
	}
	return errors.Join(p.sessions.CheckRange(p.hashes), p.directory.CheckRange(p.hashes), p.tombstones.CheckRange(p.hashes))
}
