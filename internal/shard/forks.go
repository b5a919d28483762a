package shard

import (
	"fmt"
	"slices"

	"google.golang.org/grpc/codes"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/consumers"
	"fernmoor.example/reweave/internal/store/numbering"
)

// fork makes both feeds' offsets go on from base, unless they are past it.
func (p *parts) fork(base uint64) {
	if base > p.readingForks.Last().Base {
		p.addFork(base, p.totals.Readings(), p.totals.Verdicts())
	}
}

func (p *parts) addFork(base, readings, verdicts uint64) {
	p.readingForks = append(slices.Clip(p.readingForks), numbering.Fork{At: readings, Base: base})
	p.verdictForks = append(slices.Clip(p.verdictForks), numbering.Fork{At: verdicts, Base: base})
}

func (l *lifecycle) forkAfterLoss(base uint64) {
	if l.sealed() { // its feeds have lost nothing, and readers have been told that their ends are for good
		if l.awaitsSealedHold(base) {
			l.holdSealed()
			l.firstHold.base = base
		}
		return
	}
	before := len(l.readingForks)
	again := !l.begun && before > 0 // a shard that has had only forks begins one hold for them all
	if l.fork(base); len(l.readingForks) > before && !again {
		l.holdForLostConsumers()
		holdWhileShut(l.parts)
	}
}

// AwaitsSealedHold reports whether a sealed shard has yet to hear of the loss with some base. A fork there only begins a hold.
func AwaitsSealedHold(s *State, base uint64) bool { return s.awaitsSealedHold(base) }

func (p *parts) awaitsSealedHold(base uint64) bool {
	return base > max(p.readingForks.Last().Base, p.firstHold.base)
}

// holdSealed is holdForLostConsumers for a shard that has no fork to show its loss.
func (p *parts) holdSealed() {
	if !p.firstHold.begun {
		p.firstHold = firstHold{begun: true, from: p.consumers.Needed()}
	}
	if p.consumers.Needed() < p.totals.Readings() {
		p.consumers.BeginHold(p.consumers.Needed())
	}
}

func (l *lifecycle) holdForLostConsumers() {
	if l.mayHaveLostConsumers() { // a lost name may be owed what others have yet to confirm, too
		l.consumers.BeginHold(l.consumers.Needed())
	}
}

// missedByNewName counts the readings since the shard's first loss that it has let go of. A name which that loss took was owed them.
func (l *lifecycle) missedByNewName() uint64 { return l.missedBefore(l.consumers.Needed()) }

func (l *lifecycle) missedBefore(start uint64) uint64 {
	from := start
	if len(l.readingForks) > 0 {
		from = min(from, l.readingForks[0].At)
	}
	if l.firstHold.begun {
		from = min(from, l.firstHold.from)
	}
	return start - from
}

// firstHold is where a restore or a loss first held the readings of a sealed shard, which has no fork to say what a lost name was owed.
type firstHold struct {
	begun bool
	from  uint64
	// base is that of the last fork that it has been asked for, or 0.
	base uint64
}

func (h *firstHold) appendHead(head []byte) []byte {
	if !h.begun {
		return head
	}
	if head = codec.AppendWords(head, h.from); h.base != 0 {
		head = codec.AppendWords(head, h.base)
	}
	return head
}

func (h *firstHold) readHead(c *codec.Cursor) {
	if *h = (firstHold{begun: true, from: c.U64()}); len(c.Data) > 0 {
		h.base = c.U64()
	}
}

// HoldOf returns what a shard keeps for the consumers that a loss may have taken.
func HoldOf(s *State) consumers.Hold { return s.consumers.Hold() }

// lastLoss returns the position after which no reading is older than a loss, if the shard may have had one.
func (l *lifecycle) lastLoss() (fork uint64, possible bool) {
	if l.sealed() { // which has no fork to show a loss, and no reading newer than one
		return l.totals.Readings(), true
	}
	return l.readingForks.Last().At, len(l.readingForks) > 0
}

// offsetsIn returns the fields of a command that hold an offset of a reading.
func offsetsIn(command *commandpb.Command) (fields []*uint64) {
	if confirm := command.GetConfirm(); confirm != nil {
		fields = append(fields, &confirm.Offset)
		if confirm.Began != nil {
			fields = append(fields, confirm.Began)
		}
	}
	if claim := command.GetClaim(); claim != nil && claim.Handled != nil {
		fields = append(fields, claim.Handled)
	}
	if advance := command.GetAdvance(); advance != nil {
		fields = append(fields, &advance.To, &advance.Began)
	}
	if release := command.GetRelease(); release != nil {
		fields = append(fields, &release.From)
	}
	if doubt := command.GetDoubt(); doubt != nil {
		fields = append(fields, &doubt.To)
		if doubt.Tried > 0 {
			fields = append(fields, &doubt.Tried)
		}
	}
	if within := command.Within; within != nil {
		fields = append(fields, &within.From, &within.To)
	}
	for _, span := range command.GetSettle().GetSpans() {
		fields = append(fields, &span.From, &span.To)
	}
	return fields
}

// executeInOffsets runs a command, and changes it. The offset of a lost reading
// becomes the position of the fork, so it confirms and settles nothing newer.
func (l *lifecycle) executeInOffsets(command *commandpb.Command) *commandpb.Result {
	forks := l.readingForks
	if len(forks) == 0 {
		return l.executeAfterLoss(command)
	}
	for _, field := range offsetsIn(command) {
		position, known := forks.Resume(*field)
		if !known || command.GetSettle() == nil && position > l.totals.Readings() {
			return commandpb.Failure(codes.InvalidArgument, fmt.Sprintf("offset %d is past the feed's end, or of a history that was given up with accept-loss", *field))
		}
		*field = position
	}
	if claim := command.GetClaim(); claim != nil {
		l.consumers.AssumeSent(claim)
	}
	result := l.executeAfterLoss(command)
	switch command.Op.(type) {
	case *commandpb.Command_Register, *commandpb.Command_GetConsumer, *commandpb.Command_Claim, *commandpb.Command_Advance,
		*commandpb.Command_Confirm, *commandpb.Command_Settle, *commandpb.Command_Ends:
		if result.Code == uint32(codes.OK) {
			l.toOffsets(result)
		}
	case *commandpb.Command_Strike, *commandpb.Command_List:
		result.MayLackListings = l.censusOwed() != 0
	}
	return result
}

// executeAfterLoss is execute, but assumes that a new name has been sent all from before the last loss or restore.
// The names that a loss may have taken return in one command, or the first could confirm readings that the others are owed.
func (l *lifecycle) executeAfterLoss(command *commandpb.Command) *commandpb.Result {
	if l.mayHaveLostConsumers() {
		for _, other := range command.OtherConsumers {
			l.executeAfterLoss(&commandpb.Command{Op: &commandpb.Command_Register{Register: other}, Provisional: true})
		}
	}
	name := command.GetRegister()
	isNew := name != "" && l.consumers.Get(name).Code == uint32(codes.NotFound)
	if isNew && command.UnlessMissed && l.missedByNewName() > 0 {
		return commandpb.Failure(codes.FailedPrecondition, consumers.WouldMiss(name))
	}
	result := l.execute(command)
	if isNew && result.Code == uint32(codes.OK) {
		result.Sent = l.consumers.AssumeSentBefore(name, l.readingForks.Last().At)
	}
	if name := command.GetGetConsumer(); name != "" && command.Within != nil && result.Code == uint32(codes.OK) {
		result.InDoubt = l.consumers.Exact.Separate(name, command.Within)
	}
	if command.GetGetConsumer() != "" && result.Unused { // a registration that failed part way is repeated, and must give the same count
		result.Missed = l.missedBefore(result.Confirmed)
	}
	if get, ok := command.Op.(*commandpb.Command_GetConsumer); ok && result.Code == uint32(codes.NotFound) {
		result.Missed = l.missedByNewName()
		if result.MayHaveLostConsumers = l.mayHaveLostConsumers(); get.GetConsumer == "" {
			result.Consumers = l.consumers.FinalNames()
		}
	}
	return result
}

func (l *lifecycle) mayHaveLostConsumers() bool {
	return len(l.readingForks) > 0 && l.consumers.Needed() <= l.readingForks.Last().At
}

// toOffsets also splits the spans in doubt at each fork, so that they have no gaps.
func (l *lifecycle) toOffsets(r *commandpb.Result) {
	forks, unconfirmed, doubts := l.readingForks, r.End-r.Confirmed, r.InDoubt
	r.Confirmed, r.Sent, r.End = forks.Offset(r.Confirmed), forks.Offset(r.Sent), forks.Offset(r.End)
	r.VerdictsEnd, r.Gap, r.InDoubt = l.verdictForks.Offset(r.VerdictsEnd), r.End-r.Confirmed-unconfirmed, nil
	if r.Tried != nil {
		r.Tried = new(forks.Offset(*r.Tried))
	}
	for _, doubt := range doubts {
		for at := doubt.From; at < doubt.To; {
			count := forks.Consecutive(at, doubt.To)
			gap := count - min(count, doubt.To-doubt.From-doubt.Gap)
			if !doubt.Sparse && doubt.Gap > 0 { // each piece of a joined span must show as one
				gap = max(gap, 1)
			}
			r.InDoubt = append(r.InDoubt, &api.Span{From: forks.Offset(at), To: forks.Offset(at) + count, Gap: gap, Sparse: doubt.Sparse})
			at += count
		}
	}
}
