package simulation

// bug is a plausible slip that breaks a promise.
type bug struct {
	name string
	// caughtBy is the tests that must fail, and any flags for them.
	caughtBy string
	edits    []edit
}

// edit replaces text in a file under internal.
type edit struct{ file, sound, faulty string }

// randomRun names the two tests that know of no bug. If one of their bugs goes unnoticed, make the runs harsher in kind, and add no scenario for it.
const randomRun = "Test(Single|Overlapping)Faults"

// These take the name of a mix. They are for the bugs that few runs of randomRun catch.
const singleMix, overlappingMix = "TestSingleFaults -mix ", "TestOverlappingFaults -mix "

var bugs = []bug{
	// A review planted these ten, of which gentler runs caught four.
	{"the window forgets deliveries over 64 counters back", randomRun, []edit{{"shard/counters/window.go", "hi<<by|lo>>(64-by)", "hi<<by"}}},
	{"a late frame closes the rest of its outage", randomRun, []edit{{"shard/counters/gaps.go", "g.open(run{first, before.end()})", "g.open(run{first, g.end()})"}}},
	{"frames that wait for keys are trimmed", randomRun, []edit{{"node/hosted/upkeep.go", "Load().kept.First,", "Load().kept.End,"}}},
	{"an import skips the frames that were kept before its counter", singleMix + "late-keys", []edit{{"shard/put.go", "if l.kept.Counts().Waiting > 0 {", "if false {"}}},
	{"a first import closes the counters that stations hold", singleMix + "late-keys", []edit{{"shard/put.go", "if m.Handover {\n\t\tr :=", "if true {\n\t\tr :="}}},
	{"a replaced session's grace counts from the shard's beginning", singleMix + "days", []edit{{"shard/sessions/store.go", "clock + Grace})\n\t\tdelete(", "Grace})\n\t\tdelete("}}},
	{"a subscription sends before it commits", singleMix + "holders", []edit{{"node/feedserver/subscribe.go", "f.pump(ctx, granted.Load,", "f.pump(ctx, f.feed.End,"}}},
	{"a segment goes once its first block is confirmed", randomRun, []edit{
		{"store/feed/trim.go", "f.files.packedEnd(after - 1)", "f.files.packedEnd(first)"},
		{"store/feed/trim.go", "r.block(after - 1)", "r.block(first)"},
	}},
	{"a checkpoint misses a used counter", randomRun, []edit{{"shard/counters/counters.go", "highest counter\n\tw := s.edit(r)", "highest counter\n\tw := s.at(r)"}}},
	{"a checkpoint omits a subscription's sent offset", singleMix + "holders", []edit{{"shard/consumers/image.go", "[]byte(c.name)), c.fields()...)", "[]byte(c.name)), &c.confirmed, &c.confirmed, &c.holder, &c.stream, &c.began)"}}},
	{"a replica answers one record early", randomRun, []edit{answersEarly}},

	// These were faults of a release.
	{"a copy that comes late meets no sibling", "TestSpooledCopiesOfOneTransmissionMeet", []edit{{"shard/apply.go", "if h.Report.Late() {", "if false {"}}},
	{"frames lose their claim when a second import overtakes their retry", singleMix + "mistakes", []edit{{"leader/retry/round.go", "pop(&r.frames)\n\t\t\tused++", "r.vacant = append(r.vacant, pop(&r.frames).addr)\n\t\t\tused++"}}},
	{"frames lose their claim when an EUI is corrected", singleMix + "mistakes", []edit{{"shard/counters/join.go", "s.join(r, s.copyOf(other),", "delete(s.keptOnly, other)\ns.join(r, s.copyOf(other),"}}},
	{"a frame that meets its meter's removal is not kept", singleMix + "removals", []edit{{"shard/deliver.go", "if d.whyUnusable(&o) != api.Reason_REASON_UNSPECIFIED {", "if false {"}}},
	{"a pledge counts though its node has since lived elsewhere", overlappingMix + "relays", []edit{
		{"cluster/quorum/roster.go", "\t\tr.Add(a)\n", "_ = a\n"}, // a replica knows only the lives that it has heard for itself
		{"replica/consensus/roster.go", "c.pledge.roster.Join(theirs)", "c.pledge.roster.Join(theirs)\nif m.Trust == quorum.Suspect && m.Commit == 0 {\nc.pledge.roster.Add(quorum.Admission{Node: from, Life: lifeOf(c.peer(from).boot), Term: c.Term + 1})\n}"},
		withoutAssertions,
	}},

	// These were written after the random runs, to see whether they find what nobody had listed.
	{"a tombstone in memory closes nothing", randomRun, []edit{{"shard/put.go", "{p.archived, p.recent}", "{p.archived}"}}},
	{"a session that moves to another row leaves its gaps", singleMix + "gaps", []edit{{"shard/counters/counters.go", "s.gaps.Rekey(uint32(from), uint32(to))", "s.gaps.drop(from)"}}},
	{"a session that is added again ends with its old grace", randomRun, []edit{{"shard/lifecycle.go", "l.sessions.DropExpiries(e.early)", ""}}},
	{"kept frames expire after a day", singleMix + "days", []edit{{"shard/kept/store.go", "For = 72 * time.Hour", "For = 24 * time.Hour"}}},
	{"a frame that is kept just after its import is not tried", singleMix + "newcomers", []edit{{"shard/steps.go", "case s.Changes != d.kept.ChangesAt(addr) &&", "case false &&"}}},
	{"a filled gap is not checkpointed", singleMix + "gaps", []edit{{"shard/counters/gaps.go", "g, i := gap(gs.Edit(at)),", "g, i := gap(gs.At(at)),"}}},
	{"readings go once the last consumer has confirmed them", randomRun, []edit{{"shard/consumers/consumers.go", "min(s.needed, c.oldestNeeded())", "min(s.end(), c.oldestNeeded())"}}},
	{"a new holder is not told what is in doubt", singleMix + "holders", []edit{{"shard/consumers/consumers.go", "s.doubt(c, span{c.confirmed, c.sent})", ""}}},
	{"a report that its shard refused is acknowledged", randomRun, []edit{{"node/intake/intake.go", "reason, refused = refused[0].Reason, refused[1:]", "refused = refused[1:]"}}},
	{"a packed reading loses a bit of its address", randomRun, []edit{{"derived/pack/readings.go", "p.addrs.Add(uint64(addr))", "p.addrs.Add(uint64(addr &^ 1))"}}},
	{"history ages by the time of day", singleMix + "clocks", []edit{{"node/hosted/ages.go", "limit := s.state.Clock() + quiet -", "limit := s.env.Process.Wall().Sub(time.Date(2027, 1, 1, 1, 0, 0, 0, time.UTC)) -"}}},
	{"a call that was held up undoes a later one", randomRun, []edit{{"meters/registry/order.go", "if reading < o.floor || reading > now ||", "if reading = now; reading > now ||"}}},
	{"a replaced session never ends", randomRun, []edit{{"meters/registry/put.go", "slices.Concat(listed.earlier, listed.overtaken,", "slices.Concat(listed.overtaken,"}}},
	{"a release goes back past what was used", singleMix + "holders", []edit{{"shard/consumers/consumers.go", "min(c.sent, max(r.GetFrom(), c.confirmed)), 0", "c.confirmed, 0"}}},
	{"a new consumer starts at the end", randomRun, []edit{{"shard/consumers/consumers.go", "confirmed: s.needed, sent: s.needed", "confirmed: s.end(), sent: s.end()"}}},
	{"a snapshot lacks the kept frames", singleMix + "snapshots", []edit{{"node/hosted/image.go", "feed.Retention{Needed: im.keptState.First}", "feed.Retention{Needed: im.keptState.End}"}}},
	{"an erasure covers later readings", randomRun, []edit{{"shard/erased/erased.go", "position < x.all.Readings && slices", "slices"}, {"shard/erased/erased.go", "position < r.Readings &&", "r.Readings > 0 &&"}}},

	{"a pledge vouches for a disk whose log is older", overlappingMix + "relays", []edit{ // either check is enough by itself
		{"replica/consensus/pledge.go", "(s.log.holds(m.Last) ||", "(true ||"},
		{"replica/pledges.go", "if stored < pledged {", "if false && stored < pledged {"},
	}},

	{"a replica answers too soon, and no assertion stops it", overlappingMix + "blackouts", []edit{answersEarly, withoutAssertions}},

	// These are of splits.
	{"a report that comes after the seal is acknowledged", randomRun + " -splits 1", []edit{{"node/routing/requests.go", "intake.Outcome{Moved: true}", "intake.Outcome{}"}}},
	{"a child that is begun again forgets its log and its vote", "TestPowerFailsBeforeTheChildrenHaveCheckpoints", []edit{{"replica/offspring.go", "child.runFrom(birth, stored)", "child.runFrom(birth, consensus.Stored{})"}}},
	{"a parent's checkpoint does not wait for its children's", "TestPowerFailsBeforeTheChildrenHaveCheckpoints", []edit{{"replica/offspring.go", "return child.unsaved.Load()", "return false"}}},
	{"a child with no checkpoint starts before its parent", "TestPowerFailsBeforeTheChildrenHaveCheckpoints", []edit{{"replica/consensus/offspring.go", "s.log.base.Index == 1", "false"}}},
	{"a child on a restored disk is trusted", "TestRestoredDiskAppliesASplitAgain -seeds 4000", []edit{{"replica/consensus/offspring.go", "if b.first {", "if true {"}}},
	{"no new child is trusted", "TestLeaderIsLostAsItsShardIsSealed", []edit{ // its first pledge is enough by itself
		{"replica/consensus/offspring.go", "if b.first {", "if false {"},
		{"replica/offspring.go", "if stored.Term == 0 {", "if false {"},
	}},
	{"a child's first pledge counts though its node has lived elsewhere", "TestAMarkFromBeforeASplitIsJudgedByTheChildren", []edit{{"replica/consensus/offspring.go", "proven: id.Term", "proven: id.Term + 1000"}}},
	{"a child does not inherit a vouch", "TestVouchDuringASplit", []edit{{"replica/consensus/offspring.go", "c.voucher.vouchEnds != 0", "false"}}},
	{"a replica that missed a split counts as wiped", "TestReplicaMissesASplitAndAnotherIsWiped", []edit{{"node/hosted/image.go", "s.missSplit(state.Children())", ""}}},
	{"a child starts empty beside a parent that will split", "TestDiskIsLostJustAfterASplitCommits", []edit{{"node/hosted/split.go", "urgent && parent.Replica.Empty()", "urgent"}}},
	{"snapshots pass a split that one disk has", "TestNoSnapshotPassesASplitThatOneDiskHas", []edit{
		{"replica/offspring.go", "ok && w.Withholds()", "ok && w.Withholds() && false"},
		{"replica/offspring.go", "if passed {", "if false {"}, // or else the children are copied before the test loses that disk
		// Or else a member learns that the entry was committed, and applies it before the snapshot.
		{"replica/consensus/leader.go", "m.Config = c.endOf(c.peer(to).termInDoubt)", ""},
	}},
	{"any snapshot gives pledges to the children that it passes", "TestANodeThatSawASplitElsewhereGetsNoMarksWithItsSnapshot", []edit{{"replica/consensus/offspring.go", "!sincePledge ||", "!sincePledge && false ||"}}},
	{"a parent sends no snapshot until its children have leaders", "TestPowerFailsAsASplitFindsAReplicaBehind", []edit{{"replica/snapshot.go", "g.keepsSnapshot(to)", "g.withholds()"}}},
	{"a split that an accepted loss took back is not made again", "TestAcceptedLossTakesASplitBack", []edit{{"node/steering/split.go", "again := shards.Sealed(number)", "again := false"}}},
	{"a parent that is sealed again begins its children again", "TestAcceptedLossOfASealedShardSparesItsChildren", []edit{{"node/steering/split.go", "split.Begun = append(split.Begun, uint32(child))", ""}}},

	// These need a staged scenario, or check more than the promises.
	{"a staged correction of an EUI loses its frames", "TestKeptFramesOutlastTheCorrectionOfAnEUI", []edit{{"shard/counters/join.go", "s.join(r, s.copyOf(other),", "delete(s.keptOnly, other)\ns.join(r, s.copyOf(other),"}}},
	{"a group that asks for a vote is not started", "TestPowerCutAndOneNewDisk", []edit{{"node/steering/place.go", "!belongs && !wanted ||", "!belongs ||"}}},
	{"a blocked replica's status never expires", "TestReplicaBlocksInItsFeed", []edit{{"replica/group.go", "if expired &&", "if false && expired &&"}}},
	{"a full follower never learns what is confirmed", "TestStalledConsumerFillsOneDisk", []edit{{"node/hosted/upkeep.go", "s.learnConfirmed(ctx)", "_ = s"}}},
	{"a second pass reads no parent's verdicts", "TestKeysFindOldReportsInAShardThatHasBeenSplit", []edit{{"node/secondpass/round.go", "page.Last && split &&", "false && split &&"}}},
	{"a second pass ends though a node died in its search", "TestASecondPassOutlastsANodeThatDiesInItsSearch -seeds 6000", []edit{{"node/secondpass/offer.go", "!maps.Equal(before.epochs, after.epochs)", "!maps.Equal(before.epochs, after.epochs) && false"}}},
	{"a second pass undoes an erasure", "TestASecondPassUndoesNoErasure", []edit{{"node/hosted/secondpass.go", "OfVerdict(f.Position, f.Verdict)", "Now()"}}},
	{"a new leader forgets the frames that wait for keys", "TestLeaderDiesAsLateKeysArrive -seeds 2500", []edit{{"leader/retry/queue.go", "taken: first, ownFrom: end, retried: first", "taken: end, ownFrom: end, retried: end"}}},
	{"no detour", "TestNoStationMovesForOneCutLink", []edit{{"node/routing/detour.go", "Store(chosen)", "Store(chosen * 0)"}}},
	{"unconfirmed readings are trimmed", "TestStalledConsumerFillsAllDisks", []edit{{"node/hosted/upkeep.go", "Needed: s.summary.Load().needed,", "Needed: math.MaxUint64,"}}},
	{"a request of an earlier term is served", "TestCommandOfAnEarlierTermUndoesNothing", []edit{{"node/hosted/group.go", " && r.Term == h.claimed.GetTerm()", ""}}},
	{"a full disk takes reports", "TestStalledConsumerFillsAllDisks", []edit{{"node/hosted/term.go", "routing.Store && t.diskFull", "routing.Store && false"}}},
	{"a leader that is behind takes reports", "TestLeaderWhoseCommitsAreLateRefusesAtOnce", []edit{{"node/hosted/term.go", "routing.Store && !t.inTime(r, now)", "routing.Store && !t.inTime(r, now) && false"}}},
	{"a leader queues without limit", "TestLeaderThatCannotCommitTakesFewCommands", []edit{{"node/hosted/term.go", "> maxUnsent", "> maxUnsent<<20"}}},
	{"a stranded node keeps its reports", "TestNodeThatIsCutOffAnswersBeforeReportsTimeOut", []edit{{"node/steering/watch.go", "w.Router.AbandonReports()", "_ = w.Router"}}},
	{"a replaced connection still delivers", "TestLateCopyOfACommandUndoesNothing", []edit{{"node/mesh/inbound.go", "in.newest++", ""}}},
	{"the archive is not searched", "TestArchivedCountersStayClosed", []edit{{"shard/put.go", "p.archived, _ = archived.Of(m)", ""}}},
	{"a put that a spill has overtaken is applied", "TestArchivedCountersStayClosed", []edit{{"shard/commands.go", "GetSpills() != l.tombstones", "GetSpills() > l.tombstones"}}},
	{"a removal leaves cold keys on disk", "TestAColdSessionDeliversItsBacklogWhateverBecomesOfItsShard", []edit{{"shard/cold/names.go", "s.purging = true", ""}}},
	{"a session thaws without its counters", "TestAColdSessionDeliversItsBacklogWhateverBecomesOfItsShard", []edit{{"shard/chill.go", "set.JoinInto(c.counters, r, c.clock)", ""}}},
	{"a snapshot lacks its tombstones", "TestArchiveMovesWithItsShard", []edit{{"store/archive/image.go", "im.wanted(lacked)", "im.wanted(nil)"}}},
	{"a damaged archive counts as empty", "TestLeadersArchiveRots", []edit{{"store/archive/archive.go", "return c.err", "c.run.damaged.Store(false)\n\treturn nil"}}},
	{"no room is held for a copy of the tables", "TestAnotherProgramTakesTheLastByte", []edit{{"node/hosted/upkeep.go", "Hold(env.copyBytes.Load(),", "Hold(0,"}}},
	{"a load that the system refuses counts as damage", "TestTheSameRefusalAtEveryNodesStartLosesNothing", []edit{{"replica/load.go", "case vfs.Refused(why):", "case false:"}}},
	{"a read that fails counts as the end of the log", "TestARefusedReadOfTheLogCutsNothing", []edit{{"replica/wal/segment.go", "return errors.Is(err, io.EOF) ||", "return err != nil ||"}}},
	{"a split goes on without a file that the system withholds", "TestTheSameRefusalAtEveryNodesSplitLosesNothing", []edit{{"store/vfs/insist.go", "!errors.Is(err, syscall.EMFILE) && ", ""}}},
	{"a replica is dropped though its successors are damaged", "TestAFormerMemberKeepsTheLastGoodCopy", []edit{{"node/steering/drop.go", "damaged || r.GetDamaged()", "false"}}},
	{"a snapshot deletes what its sender has lost", "TestASnapshotTakesAwayNoUnconfirmedReading", []edit{{"store/feed/image.go", "f.open.first() > needed", "needed == 1<<63"}}},
	{"a slow backup lacks the frames that were delivered meanwhile", "TestASlowBackupHasTheFramesWhoseKeysComeMeanwhile", []edit{{"node/hosted/export.go", "defer s.kept.HoldTrim()()", ""}}},
	{"equal FOpts pass for evidence", "TestEqualFOptsShareNoVerdictAndStopNoRepair", []edit{{"repair/original.go", "return evidence(heard, o.Frame, &fieldsOf(o.layout()).tag)", "var all bitMask\nall.fill(3, len(heard))\nreturn evidence(heard, o.Frame, &all)"}}},
	{"equal damage joins any copies", "TestEqualDamageSharesNoVerdictAndStopsNoRepair", []edit{
		{"repair/search/mixed.go", "mostAddresses = 3", "mostAddresses = 300"},
		{"repair/search/mixed.go", "togetherFor = 3 * patience", "togetherFor = 300 * patience"},
	}},
	{"a backlog's counters compete with radio loss for room", "TestABacklogOfDaysIsDeliveredInAFleetWithRadioLoss", []edit{{"shard/counters/holes.go", "if counters.to > floor {", "if counters.to > floor {\n\t\ts.gaps.add(s.r, run{max(counters.from, floor), counters.to}, s.clock+OpenFor)\n\t\ts.trimGaps(s.r, s.clock, s.dropped)\n\t} else if false {"}}},
	{"the log is not synced", "TestOverlappingFaults", []edit{{"replica/wal/write.go", "mustSync(s.file)\n\tl.written.end", "l.written.end"}}},
}

var answersEarly = edit{"replica/consensus/ready.go", "c.held[n].after < end", "c.held[n].after <= end"}

// withoutAssertions leaves it to the simulation to find a bug that consensus would stop at by itself.
var withoutAssertions = edit{"replica/consensus/assert.go", "if !holds {", "if false {"}
