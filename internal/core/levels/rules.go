package levels

// Rule is a change of what is stored, or of how entries are applied. Its value is the level that brought it.
type Rule Level

// The third level's rules.
const (
	FullProfile        Rule = Third // and a meter may send any profile at any time
	KeyFingerprints    Rule = Third // a reading names the AppSKey that decrypted it
	Suspensions        Rule = Third
	Erasures           Rule = Third
	Intervals          Rule = Third // a meter's readings are expected
	Splits             Rule = Third
	KeptUntilDelivered Rule = Third // a kept frame is removed only when its counter has a reading
	OpenCountersStay   Rule = Third // in a session that is added again
	Encryption         Rule = Third // of logs, checkpoints and tables
	LogGaps            Rule = Third // a replica may skip entries, and fetch them later
	BackedUpDays       Rule = Third
)

// The fourth level's rules.
const (
	StoredTwins     Rule = Fourth // a session that is in use is stored beside its twin
	DormantKeys     Rule = Fourth // a disabled device's keys are stored
	LostHistories   Rule = Fourth // consumers and splits outlast a restore or an accepted loss
	ConsumerMarks   Rule = Fourth // a registration can be provisional, and a holder keeps what it was sent
	Ledgers         Rule = Fourth // each session has its own accounts, and a horizon
	LongGrace       Rule = Fourth // a replaced session lasts seven days, and longer while it is heard
	DoubtedKeys     Rule = Fourth // a suspension names the AppSKey that ends it
	Census          Rule = Fourth // a directory regains the listings that it has lost
	PendingSettings Rule = Fourth // a pending session follows its meter's settings
	AddressLimit    Rule = Fourth // only so many sessions share an address
	RebuiltKept     Rule = Fourth // a rebuilt frame may be kept, and the kept frames' feed may have packs
	KeptTimes       Rule = Fourth // a kept frame keeps its time through a move, and waits while its address is due
	WholeErasures   Rule = Fourth // an erasure covers rebuilt frames, twins and earlier addresses
)

// The fifth level's rules.
const (
	ExternalIDs      Rule = Fifth // the cold archive has an id for each meter
	KeylessSettings  Rule = Fifth // a current session is configured without its keys
	NoAppSKeys       Rule = Fifth // a session may lack its AppSKey, and a reading its payload
	LaterRoles       Rule = Fifth // a revocation may name a role that release 0.5 does not know
	SharedAgents     Rule = Fifth // a report may name the agent that shares in its failed trials
	FrameVersions    Rule = Fifth // a session's tag may prove its AppSKey
	RequiredTickets  Rule = Fifth // a put or a removal without one is refused
	ReusedNames      Rule = Fifth // a consumer whose name was removed before needs a ticket to confirm or settle
	SmallCrowds      Rule = Fifth // fewer sessions share an address
	SecondPass       Rule = Fifth // unexplained reports are searched again
	ColdSessions     Rule = Fifth // a session that is not heard goes to disk, and no timer ends it
	ErasureMarks     Rule = Fifth // an erasure covers the reports that were heard before it, however late they come
	ErasureEpochs    Rule = Fifth // erasures are numbered alike in all shards, and a searched report says which it precedes
	RenewedFrames    Rule = Fifth // the frames of suspended sessions and of twins wait for the operator
	UncertainTimes   Rule = Fifth // a report says when its time is a guess
	ProvedVerdicts   Rule = Fifth // a verdict claims only what is proved
	OpenFirstImports Rule = Fifth // a first import leaves open the counters that stations may still hold
	PacedGaps        Rule = Fifth // the table of open counters grows with a fleet that sends often
	Arrears          Rule = Fifth // unheard readings are taken back across a change of interval, and from a pending session's
	UncheckedCopies  Rule = Fifth // a clean copy that is too late to take a rescue back is counted
	Pauses           Rule = Fifth // a reading says which silence it has ended
	InheritedTrouble Rule = Fifth // a meter stays among the worst served when it joins again
	CountedRetries   Rule = Fifth // the accounts have the retries that were heard and saved, and the late answers
	InheritedTraces  Rule = Fifth // and its readings are predicted from those before the join
	PlainRefunds     Rule = Fifth // plain's buckets hold the marks of a refund, and a kept frame its receipt
	FiveReplicas     Rule = Fifth // a placement says how many replicas its group should have
	ScheduledBackups Rule = Fifth // the topology knows of them, and a backup has the meters' traces
	PlainRepairs     Rule = Fifth // a plain frame can be rebuilt, and its meter has a trace
	NamedHistories   Rule = Fifth // an accepted loss gives up nodes, and begins a history with a name
	Resends          Rule = Fifth // a restored shard takes stations' reports again, and marks the readings that may be repeats
	ShutRecoveries   Rule = Fifth // a name that a loss may have taken misses no reading in silence
)

// The sixth level's rules.
const (
	DisabledSessions  Rule = Sixth // a disabled device's new session is stored
	FormerAppSKeys    Rule = Sixth // a frame from before a change of its AppSKey waits until it is known which it has
	MergedPasses      Rule = Sixth // a second pass that waits for an absent replica is merged with the next
	SeparateDoubts    Rule = Sixth // spans in doubt are never joined across confirmed readings, and a subscription with too many waits
	DatedErasures     Rule = Sixth // a handover keeps its time of day, no mark shrinks, and a repeated erasure spares what was heard later
	Corrections       Rule = Sixth // a list can lower a counter, reach a replaced session, replace a full table of kinds, and leave an AppSKey out
	WitnessedFrames   Rule = Sixth // a frame that a station sends again is treated as a store shows that the lost cluster did
	Reimports         Rule = Sixth // a shard knows which sessions have been put since a restore or an accepted loss
	SealedHolds       Rule = Sixth // a sealed shard holds its readings after a loss, and can say what a lost name has missed
	RoomForNewRanges  Rule = Sixth // the kept frames are counted by their address ranges
	LeapsAwaitRenewal Rule = Sixth // no frame that waits for the operator expires in a leap of the clock
	StoredSecondLooks Rule = Sixth // a shard has the addresses to try again once a station is no longer shut out
	Hearings          Rule = Sixth // a meter's current session learns when its others were heard, and remembers its last reading
	BoundedGuesses    Rule = Sixth // a report whose time is a guess is never dated after it came
	ShutShardsHold    Rule = Sixth // while a shard is shut, no frame that is owed a try or a renewal expires, and no witnessed counter is closed
	OwnRenewals       Rule = Sixth // a frame that waits for the operator outlasts the erasure of another meter at its address
	FlaggedRenewals   Rule = Sixth // a frame that is renewed after an erasure is left to the marks
	WholeColdCounters Rule = Sixth // a session that ends keeps all of its unused counters
)
