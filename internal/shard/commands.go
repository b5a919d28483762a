package shard

import (
	"cmp"

	"google.golang.org/grpc/codes"

	"fernmoor.example/reweave/internal/cluster/levels"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/consumers"
	"fernmoor.example/reweave/internal/shard/erased"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/sessions"
	"fernmoor.example/reweave/internal/shard/stats"
)

var errNotFinal = commandpb.Failure(codes.Unavailable, "this shard has yet to hear that the upgrade is final")

// execute runs a command whose offsets are positions.
func (l *lifecycle) execute(command *commandpb.Command) *commandpb.Result {
	l.nowMs, l.sentMs = command.UnixMs, cmp.Or(command.SentUnixMs, command.UnixMs)
	if sessions.AsksAboutTombstones(command) && command.Exhumed.GetSpills() != l.tombstones.Batches {
		return sessions.Stale
	}
	if result := (chill{l}).execute(command); result != nil {
		return result
	}
	switch op := command.Op.(type) {
	case *commandpb.Command_Enrol:
		result := l.directory.Enrol(op.Enrol.GetRefs())
		if result.Alone != nil && !l.level.Has(levels.ShortImports) { // the next leader might not know check_alone
			result.Alone = nil
		}
		return result
	case *commandpb.Command_CheckAlone:
		return &commandpb.Result{NotAlone: l.directory.NotAlone(op.CheckAlone.GetRefs())}
	case *commandpb.Command_Strike:
		if op.Strike.GetRemoved() && l.level.Has(levels.StampedRemovals) {
			for _, eui := range op.Strike.DevEuis {
				l.cold.StampRemoval(eui, l.clock)
			}
		}
		return l.directory.List(op.Strike.GetDevEuis(), true)
	case *commandpb.Command_List:
		result := l.directory.List(op.List.GetDevEuis(), false)
		if op.List.GetWithErasures() {
			result.LastErasures = l.erased.Heard(erased.Whenever).Stamps(op.List.GetDevEuis())
		}
		if op.List.GetWithRemovals() {
			chill{l}.addRemovalStamps(result, op.List.GetDevEuis())
		}
		return result
	case *commandpb.Command_Unlist:
		return l.directory.Unlist(op.Unlist.GetRefs())
	case *commandpb.Command_Forget:
		return l.directory.Forget(op.Forget.GetRefs())
	case *commandpb.Command_Relist:
		return l.directory.Relist(op.Relist.GetRefs())
	case *commandpb.Command_Regain:
		return l.regain(op.Regain)
	case *commandpb.Command_SurveyLengths:
		if !l.level.Has(levels.RetiredLengths) {
			return errNotFinal
		}
		return &commandpb.Result{ReadingBytes: sessions.LengthsInUse(l.sessions)}
	case *commandpb.Command_Census:
		return l.census(op.Census)
	case *commandpb.Command_Put:
		if op.Put.GetAs() == commandpb.Put_AS_DISABLED && !l.level.Has(levels.StampedRemovals) {
			return errNotFinal
		}
		return askingForEpoch(l.parts, op.Put.GetMeters(), l.put(op.Put, sessions.FromArchive(command.Exhumed)))
	case *commandpb.Command_Supersede:
		return l.supersede(op.Supersede.GetRefs())
	case *commandpb.Command_SupersedeSuspended:
		return l.supersede(op.SupersedeSuspended.GetRefs())
	case *commandpb.Command_Configure:
		return l.configure(op.Configure.GetChanges())
	case *commandpb.Command_InheritTrouble:
		return l.eachTrouble(op.InheritTrouble, l.accounts.Bequests.Inherit)
	case *commandpb.Command_TroublePassed:
		return l.eachTrouble(op.TroublePassed, l.accounts.Bequests.Passed)
	case *commandpb.Command_Hear:
		return hear(l, op.Hear.GetRefs())
	case *commandpb.Command_HearingsPassed:
		return hearingsPassed(l, op.HearingsPassed.GetRefs())
	case *commandpb.Command_TellTime:
		l.accounts.Schedule.Present = stats.Present(l.nowMs)
		return &commandpb.Result{}
	case *commandpb.Command_NoteReimports:
		sessions.RecoveryOf(l.sessions).NoteReimports(op.NoteReimports, l.clock)
		return &commandpb.Result{}
	case *commandpb.Command_Wake:
		return l.wake(op.Wake.GetRefs())
	case *commandpb.Command_Suspend:
		return l.suspend(op.Suspend.GetRefs())
	case *commandpb.Command_Erase:
		return l.erase(op.Erase)
	case *commandpb.Command_Split:
		return l.split(op.Split)
	case *commandpb.Command_ForgetErasures:
		return l.forgetErasures(op.ForgetErasures)
	case *commandpb.Command_BeginEpoch:
		return beginEpoch(l.parts, record.Epoch(op.BeginEpoch), command.MissedEpoch)
	case *commandpb.Command_End:
		return askingForEpoch(l.parts, op.End.GetRefs(), l.end(op.End))
	case *commandpb.Command_Bury:
		return l.freeRows(op.Bury)
	case *commandpb.Command_Describe:
		return l.describe(op.Describe.GetRefs(), sessions.FromArchive(command.Exhumed))
	case *commandpb.Command_Register:
		return l.consumers.RegisterMarked(op.Register, command.Provisional)
	case *commandpb.Command_Unregister:
		l.consumers.NoteRemoval(op.Unregister)
		return l.consumers.Unregister(op.Unregister)
	case *commandpb.Command_GetConsumer:
		return l.consumers.Get(op.GetConsumer)
	case *commandpb.Command_Confirm:
		if refusal := l.consumers.CheckDated(op.Confirm.GetName(), command.Ticket); refusal != nil {
			return refusal
		}
		return l.consumers.Confirm(op.Confirm)
	case *commandpb.Command_Claim:
		if fork, possible := l.lastLoss(); op.Claim.Keeps && possible {
			l.consumers.Reinstate(op.Claim, fork)
		}
		return l.consumers.Claim(op.Claim)
	case *commandpb.Command_Advance:
		return l.consumers.Advance(op.Advance)
	case *commandpb.Command_Settle:
		if refusal := l.consumers.CheckDated(op.Settle.GetName(), command.Ticket); refusal != nil {
			return refusal
		}
		return l.consumers.Settle(op.Settle)
	case *commandpb.Command_Release:
		if fork, possible := l.lastLoss(); possible {
			l.consumers.ReinstateToRelease(op.Release, fork)
		}
		return l.consumers.Release(op.Release)
	case *commandpb.Command_Doubt:
		return l.consumers.Doubt(op.Doubt)
	case *commandpb.Command_EndHold:
		return l.consumers.EndHold(consumers.Hold(op.EndHold), l.readingForks.Last().At)
	case *commandpb.Command_CountLate:
		return countLate(l.parts, op.CountLate, command.UnixMs)
	case *commandpb.Command_Ends:
		return &commandpb.Result{End: l.totals.Readings(), VerdictsEnd: l.totals.Verdicts()}
	}
	return commandpb.Failure(codes.Unimplemented, "a shard has no such command")
}
