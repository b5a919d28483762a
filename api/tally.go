package api

import "cmp"

// Add adds another tally, which may be nil.
func (t *Tally) Add(other *Tally) {
	t.Delivered += other.GetDelivered()
	t.Rescued += other.GetRescued()
	t.Lost += other.GetLost()
	t.Unheard += other.GetUnheard()
	t.Belated += other.GetBelated()
	t.Witnessed += other.GetWitnessed()
	t.UncheckedCopies += other.GetUncheckedCopies()
	t.RetriesHeard += other.GetRetriesHeard()
	t.RetriesSaved += other.GetRetriesSaved()
	t.LateAnswers += other.GetLateAnswers()
	t.AirtimeSavedUs += other.GetAirtimeSavedUs()
	t.AirtimeUs += other.GetAirtimeUs()
	t.AirtimeWithoutUs += other.GetAirtimeWithoutUs()
}

// Missing returns the expected readings that have not come. It is exact only for a sum over all shards.
func (t *Tally) Missing() uint64 {
	return t.GetLost() + t.GetUnheard() - min(t.GetBelated(), t.GetUnheard())
}

// DayMs is the length of a day.
const DayMs = 24 * 3600 * 1000

// DayOf counts days from 1 January 1970, in UTC.
func DayOf(unixMs int64) uint32 { return uint32(max(unixMs/DayMs, 0)) }

// MaxIntervalS is the longest interval that a meter may have: 100 days.
const MaxIntervalS = 100 * 24 * 3600

// Tally returns a shard's readings since the cluster was made.
func (t *ShardTotals) Tally() *Tally {
	return &Tally{
		Delivered: t.GetReadingsClean() + t.GetReadingsRecovered(),
		Rescued:   t.GetRescues() - t.GetRescuesTakenBack(), Lost: t.GetLosses() - t.GetLossesTakenBack(), Unheard: t.GetUnheard(),
		Belated: t.GetBelated(), Witnessed: t.GetWitnessed(), UncheckedCopies: t.GetUncheckedCopies(),
		AirtimeUs: t.GetAirtimeUs(), AirtimeWithoutUs: t.GetAirtimeAsPlainUs() + t.GetAirtimeRetriesUs(),
	}
}

// WorstFirst orders meters by their lost readings, then by their rescued ones, and then by EUI.
func WorstFirst(a, b *MeterTrouble) int {
	return cmp.Or(cmp.Compare(b.Lost, a.Lost), cmp.Compare(b.Recovered, a.Recovered), cmp.Compare(a.DevEui, b.DevEui))
}

// SplitsMerged reports whether the request asks for only some of the days before
// from, which are known only as one sum.
func (r *AccountsRequest) SplitsMerged(from uint32) bool {
	return from > r.SinceDay && (r.SinceDay > 0 || r.UntilDay > 0 && r.UntilDay+1 < from)
}

// Owed returns how many of a shard's readings a consumer has yet to confirm or settle, and how many are kept for it.
// Those include the confirmed ones that lie after one in doubt.
func (c *ConsumerLag) Owed(t *ShardTotals) (owed, kept uint64) {
	end := t.GetReadingsClean() + t.GetReadingsRecovered()
	return end - min(end, c.Confirmed) + c.InDoubt, end - min(end, c.OldestNeeded)
}
