package levels

// The seventh level's rules. Give each a sentence in lackedBelow if operators miss it until the upgrade is final.
const (
	// StampedRemovals has a meter's home remember its last removal for good, even if it never had the meter. So it can tell a new device from a removed one.
	StampedRemovals Rule = Seventh
	// RoomForLookalikes keeps a frame whose range has had its share, if it has a form that the fleet sends.
	RoomForLookalikes Rule = Seventh
	// WeighedWork lets a slow node give up a part of its leaders, and its part of the search.
	WeighedWork Rule = Seventh
	// RetiredLengths lets the reading lengths that no live session has make room for others.
	RetiredLengths Rule = Seventh
	// ExactDoubts has a joined span in doubt remember its parts, and a consumer how far its holders have tried those readings.
	ExactDoubts Rule = Seventh
	// MeterTags lets a meter's tags follow its external id, in one record.
	MeterTags Rule = Seventh
	// MarkedLateCopies marks the verdict of a clean copy that takes a rescue back.
	MarkedLateCopies Rule = Seventh
	// ReadingsOutOfTurn marks a reading that follows a later one of its session, or its session's replacement.
	ReadingsOutOfTurn Rule = Seventh
	// RenewalsHeedErasures renews no unproven kept frame past an erasure at its address, and flags one that is renewed past a handover.
	RenewalsHeedErasures Rule = Seventh
	// ShortImports packs the lists in an import's commands, lets it pass over the meters that have only one session,
	// compresses new rows, and spares a put the cold archive while that has nothing but labels.
	ShortImports Rule = Seventh
	// WidePulse lets a large cluster take a longer pulse than release 0.7 would follow.
	WidePulse Rule = Seventh
	// EarlyFrames reads version 3 of the frame, and lets a meter be registered with it.
	EarlyFrames Rule = Seventh
	// RescuesInRow has a session's row hold the rescues among its last 8 counters, in place of a count that nothing read.
	RescuesInRow Rule = Seventh
	// AlarmSettings keeps operators' thresholds and acknowledgements in the topology.
	AlarmSettings Rule = Seventh
	// ConformantFrames lets a meter be registered with the conformant profile, whose readings are delivered without their tags.
	ConformantFrames Rule = Seventh
)
