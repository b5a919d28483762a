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

// Age is what the search knows of when a shard took a report in.
type Age struct {
	Epoch Epoch
	// WaitedS leaves out the report's time on its way between the shard and the search.
	WaitedS uint32
}
