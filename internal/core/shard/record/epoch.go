package record

// Epoch numbers the time between two erasures, alike in every shard. A report that one shard took in may prove to be a
// meter's in another, and days later. The two have no clock in common, so the report's epoch says which erasures it precedes.
//
// An erasure ends the latest epoch that any shard is in, and covers the reports of that one and of all before it.
// A handover of keys ends one too, since the former meter's erasure must spare the reports after it.
type Epoch uint32

const (
	// NoEpoch is that of a shard below levels.ErasureEpochs, where a report is dated by its wait alone.
	NoEpoch Epoch = iota
	// FirstEpoch is ended by every erasure that names none.
	FirstEpoch
)

// EpochOfEra returns the least that a shard may be in once its feeds have forked into an era. An accepted loss can take all that a shard
// knew of erasures, and no other may be there to ask. But each needs every shard, so all began before the loss, in an earlier era.
// An era that outgrows its range only makes such a shard wait to hear of the others' epoch.
func EpochOfEra(era uint64) Epoch {
	const perEra, mostEras = 1 << 22, 1 << 9
	return Epoch(min(era, mostEras) * perEra)
}

// Age is what the search knows of when a shard took a report in.
type Age struct {
	Epoch Epoch
	// WaitedS leaves out the report's time on its way between the shard and the search.
	WaitedS uint32
}
