//go:build planted

package simulation

// bug is a plausible slip that breaks a promise.
type bug struct {
	name string
	// caughtBy is the tests that must fail, with their default seeds.
	caughtBy string
	edits    []edit
}

// edit replaces text in a file under internal.
type edit struct{ file, sound, faulty string }

// randomRun names the two tests that know of no bug. If one of their bugs goes unnoticed, make the runs harsher in kind, and add no scenario for it.
const randomRun = "Test(Single|Overlapping)Faults"

var bugs = []bug{
	// A review planted these ten, of which gentler runs caught four.
	{"the window forgets deliveries over 64 counters back", randomRun, []edit{{"core/shard/session.go", "hi<<by|lo>>(64-by)", "hi<<by"}}},
	{"a late frame closes the rest of its outage", randomRun, []edit{{"core/shard/gaps.go", "g.openUpTo(first, before.end())", "g.openUpTo(first, g.end())"}}},
	{"frames that wait for keys are trimmed", randomRun, []edit{{"server/hosted/upkeep.go", "Load().kept.First,", "Load().kept.End,"}}},
	{"an import skips the frames that were kept before its counter", randomRun, []edit{{"core/shard/put.go", "if !stored && !inherits {", "if stored && !inherits {"}}},
	{"a replaced session's day counts from the shard's beginning", randomRun, []edit{{"core/shard/registry.go", "s.clock + Grace", "Grace"}}},
	{"a subscription sends before it commits", randomRun, []edit{{"server/feedserver/subscribe.go", "f.pump(ctx, granted.Load,", "f.pump(ctx, f.feed.End,"}}},
	{"a segment goes once its first block is confirmed", randomRun, []edit{
		{"store/feed/trim.go", "f.files.packedEnd(after - 1)", "f.files.packedEnd(first)"},
		{"store/feed/trim.go", "r.block(after - 1)", "r.block(first)"},
	}},
	{"a checkpoint misses a used counter", randomRun, []edit{{"core/shard/counters.go", "highest counter\n\tm := session(s.sessions.editVolatile(r))", "highest counter\n\tm := session(s.sessions.at(r))"}}},
	{"a checkpoint omits a subscription's sent offset", randomRun, []edit{{"core/shard/image.go", "c.confirmed, c.sent,", "c.confirmed, c.confirmed,"}}},
	{"a replica answers one record early", randomRun, []edit{
		{"replica/consensus/ready.go", "c.held[n].after < end", "c.held[n].after <= end"},
		withoutAssertions,
	}},

	// These were faults of a release.
	{"frames lose their claim when a second import overtakes their retry", randomRun, []edit{{"core/shard/retry.go", "l.keepOwing(pop(&r.frames).addr)", "pop(&r.frames)"}}},
	{"frames lose their claim when an EUI is corrected", randomRun, []edit{{"core/shard/twins.go", "s.handOnArrears(other, r)", ""}}},
	{"a frame that meets its meter's removal is not kept", randomRun, []edit{{"core/shard/apply.go", "if s.final() && (f.Reason == api.Reason_REASON_UNKNOWN_METER", "if false && (f.Reason == api.Reason_REASON_UNKNOWN_METER"}}},
	{"a mark counts though its node has since lived elsewhere", randomRun, []edit{
		{"replica/consensus/election.go", "c.admitLives()", "for _, p := range c.peers {\np.fence = p.boot\n}"},
		withoutAssertions,
	}},

	// These need a staged scenario, or check more than the promises.
	{"a group that asks for a vote is not started", "TestPowerCutAndOneNewDisk", []edit{{"server/steering/place.go", "!belongs && !wanted", "!belongs && (wanted || true)"}}},
	{"a blocked replica's status never expires", "TestReplicaBlocksInItsFeed", []edit{{"replica/group.go", "if expired &&", "if false && expired &&"}}},
	{"a full follower never learns what is confirmed", "TestStalledConsumerFillsOneDisk", []edit{{"server/hosted/upkeep.go", "s.learnConfirmed(ctx)", "_ = s"}}},
	{"a new leader forgets the frames that wait for keys", "TestLeaderDiesAsLateKeysArrive", []edit{
		{"core/shard/keeper.go", "taken: k.firstDue, ownFrom: k.dueEnd(), retried: k.firstDue", "taken: k.dueEnd(), ownFrom: k.dueEnd(), retried: k.dueEnd()"},
	}},
	{"no detour", "TestNoStationMovesForOneCutLink", []edit{{"server/routing/detour.go", "Store(chosen)", "Store(chosen * 0)"}}},
	{"unconfirmed readings are trimmed", "TestStalledConsumerFillsAllDisks", []edit{{"server/hosted/upkeep.go", "Needed: s.summary.Load().needed,", "Needed: math.MaxUint64,"}}},
	{"a request of an earlier term is served", "TestCommandOfAnEarlierTermUndoesNothing", []edit{{"server/hosted/group.go", " && r.Term == h.claimed.GetTerm()", ""}}},
	{"a full disk takes reports", "TestStalledConsumerFillsAllDisks", []edit{{"server/hosted/term.go", "routing.Store && t.diskFull", "routing.Store && false"}}},
	{"a leader that is behind takes reports", "TestLeaderWhoseCommitsAreLateRefusesAtOnce", []edit{{"server/hosted/term.go", "routing.Store && behind", "routing.Store && behind && false"}}},
	{"a leader queues without limit", "TestLeaderThatCannotCommitTakesFewCommands", []edit{{"server/hosted/term.go", "> maxUnsent", "> maxUnsent<<20"}}},
	{"a stranded node keeps its reports", "TestNodeThatIsCutOffAnswersBeforeReportsTimeOut", []edit{{"server/steering/watch.go", "w.Router.AbandonReports()", "_ = w.Router"}}},
	{"a replaced connection still delivers", "TestLateCopyOfACommandUndoesNothing", []edit{{"server/mesh/inbound.go", "in.newest++", ""}}},
	{"the archive is not searched", "TestArchivedCountersStayClosed", []edit{{"core/shard/put.go", "if old != nil && !live", "if old != nil && false"}}},
	{"a put that a spill has overtaken is applied", "TestArchivedCountersStayClosed", []edit{{"core/shard/apply.go", "GetSpills() != s.spills", "GetSpills() > s.spills"}}},
	{"a snapshot lacks its tombstones", "TestArchiveMovesWithItsShard", []edit{{"store/archive/image.go", "im.archive.merged(lacked,", "im.archive.merged(nil,"}}},
	{"a damaged archive counts as empty", "TestLeadersArchiveRots", []edit{{"store/archive/archive.go", "return c.err", "c.run.damaged.Store(false)\n\treturn nil"}}},
	{"no room is held for a copy of the tables", "TestAnotherProgramTakesTheLastByte", []edit{{"server/hosted/upkeep.go", "Hold(env.copyBytes.Load(),", "Hold(0,"}}},
	{"the log is not synced", "TestOverlappingFaults", []edit{{"replica/wal/write.go", "s.file.SyncData()", "error(nil)"}}},
}

// withoutAssertions leaves it to the simulation to find a bug that consensus would stop at by itself.
var withoutAssertions = edit{"replica/consensus/assert.go", "if !holds {", "if false {"}
