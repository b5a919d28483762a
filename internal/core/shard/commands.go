package shard

import (
	"cmp"

	"google.golang.org/grpc/codes"

	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/core/levels"
	"fernmoor.example/reweave/internal/core/shard/consumers"
	"fernmoor.example/reweave/internal/core/shard/erased"
	"fernmoor.example/reweave/internal/core/shard/record"
	"fernmoor.example/reweave/internal/core/shard/sessions"
	"fernmoor.example/reweave/internal/core/shard/stats"
)

var errNotFinal = control.Failure(codes.Unavailable, "this shard has yet to hear that the upgrade is final")

// execute runs a command whose offsets are positions.
func (l *lifecycle) execute(command *control.Command) *control.Result {
	l.nowMs, l.sentMs = command.UnixMs, cmp.Or(command.SentUnixMs, command.UnixMs)
	if sessions.AsksAboutTombstones(command) && command.Exhumed.GetSpills() != l.tombstones.Batches {
		return sessions.Stale
	}
	if result := (chill{l}).execute(command); result != nil {
		return result
	}
	switch op := command.Op.(type) {
	case *control.Command_Enrol:
		result := l.directory.Enrol(op.Enrol.GetRefs())
		if result.Alone != nil && !l.level.Has(levels.ShortImports) { // the next leader might not know check_alone
			result.Alone = nil
		}
		return result
	case *control.Command_CheckAlone:
		return &control.Result{NotAlone: l.directory.NotAlone(op.CheckAlone.GetRefs())}
	case *control.Command_Strike:
		if op.Strike.GetRemoved() && l.level.Has(levels.StampedRemovals) {
			for _, eui := range op.Strike.DevEuis {
				l.cold.StampRemoval(eui, l.clock)
			}
		}
		return l.directory.List(op.Strike.GetDevEuis(), true)
	case *control.Command_List:
		result := l.directory.List(op.List.GetDevEuis(), false)
		if op.List.GetWithErasures() {
			result.LastErasures = l.erased.Heard(erased.Whenever).Stamps(op.List.GetDevEuis())
		}
		if op.List.GetWithRemovals() {
			chill{l}.addRemovalStamps(result, op.List.GetDevEuis())
		}
		return result
	case *control.Command_Unlist:
		return l.directory.Unlist(op.Unlist.GetRefs())
	case *control.Command_Forget:
		return l.directory.Forget(op.Forget.GetRefs())
	case *control.Command_Relist:
		return l.directory.Relist(op.Relist.GetRefs())
	case *control.Command_Regain:
		return l.regain(op.Regain)
	case *control.Command_SurveyLengths:
		if !l.level.Has(levels.RetiredLengths) {
			return errNotFinal
		}
		return &control.Result{ReadingBytes: sessions.LengthsInUse(l.sessions)}
	case *control.Command_Census:
		return l.census(op.Census)
	case *control.Command_Put:
		if op.Put.GetAs() == control.Put_AS_DISABLED && !l.level.Has(levels.StampedRemovals) {
			return errNotFinal
		}
		return askingForEpoch(l.parts, op.Put.GetMeters(), l.put(op.Put, sessions.FromArchive(command.Exhumed)))
	case *control.Command_Supersede:
		return l.supersede(op.Supersede.GetRefs())
	case *control.Command_SupersedeSuspended:
		return l.supersede(op.SupersedeSuspended.GetRefs())
	case *control.Command_Configure:
		return l.configure(op.Configure.GetChanges())
	case *control.Command_InheritTrouble:
		return l.eachTrouble(op.InheritTrouble, l.accounts.Bequests.Inherit)
	case *control.Command_TroublePassed:
		return l.eachTrouble(op.TroublePassed, l.accounts.Bequests.Passed)
	case *control.Command_Hear:
		return hear(l, op.Hear.GetRefs())
	case *control.Command_HearingsPassed:
		return hearingsPassed(l, op.HearingsPassed.GetRefs())
	case *control.Command_TellTime:
		l.accounts.Schedule.Present = stats.Present(l.nowMs)
		return &control.Result{}
	case *control.Command_NoteReimports:
		sessions.RecoveryOf(l.sessions).NoteReimports(op.NoteReimports, l.clock)
		return &control.Result{}
	case *control.Command_Wake:
		return l.wake(op.Wake.GetRefs())
	case *control.Command_Suspend:
		return l.suspend(op.Suspend.GetRefs())
	case *control.Command_Erase:
		return l.erase(op.Erase)
	case *control.Command_Split:
		return l.split(op.Split)
	case *control.Command_ForgetErasures:
		return l.forgetErasures(op.ForgetErasures)
	case *control.Command_BeginEpoch:
		return beginEpoch(l.parts, record.Epoch(op.BeginEpoch), command.MissedEpoch)
	case *control.Command_End:
		return askingForEpoch(l.parts, op.End.GetRefs(), l.end(op.End))
	case *control.Command_Bury:
		return l.freeRows(op.Bury)
	case *control.Command_Describe:
		return l.describe(op.Describe.GetRefs(), sessions.FromArchive(command.Exhumed))
	case *control.Command_Register:
		return l.consumers.RegisterMarked(op.Register, command.Provisional)
	case *control.Command_Unregister:
		l.consumers.NoteRemoval(op.Unregister)
		return l.consumers.Unregister(op.Unregister)
	case *control.Command_GetConsumer:
		return l.consumers.Get(op.GetConsumer)
	case *control.Command_Confirm:
		if refusal := l.consumers.CheckDated(op.Confirm.GetName(), command.Ticket); refusal != nil {
			return refusal
		}
		return l.consumers.Confirm(op.Confirm)
	case *control.Command_Claim:
		if fork, possible := l.lastLoss(); op.Claim.Keeps && possible {
			l.consumers.Reinstate(op.Claim, fork)
		}
		return l.consumers.Claim(op.Claim)
	case *control.Command_Advance:
		return l.consumers.Advance(op.Advance)
	case *control.Command_Settle:
		if refusal := l.consumers.CheckDated(op.Settle.GetName(), command.Ticket); refusal != nil {
			return refusal
		}
		return l.consumers.Settle(op.Settle)
	case *control.Command_Release:
		if fork, possible := l.lastLoss(); possible {
			l.consumers.ReinstateToRelease(op.Release, fork)
		}
		return l.consumers.Release(op.Release)
	case *control.Command_Doubt:
		return l.consumers.Doubt(op.Doubt)
	case *control.Command_EndHold:
		return l.consumers.EndHold(consumers.Hold(op.EndHold), l.readingForks.Last().At)
	case *control.Command_CountLate:
		return countLate(l.parts, op.CountLate, command.UnixMs)
	case *control.Command_Ends:
		return &control.Result{End: l.totals.Readings(), VerdictsEnd: l.totals.Verdicts()}
	}
	return control.Failure(codes.Unimplemented, "a shard has no such command")
}
