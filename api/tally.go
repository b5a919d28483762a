package api

import "cmp"

// Add adds another tally, which may be nil.
func (t *Tally) Add(other *Tally) {
	t.Delivered += other.GetDelivered()
	t.Rescued += other.GetRescued()
	t.Lost += other.GetLost()
	t.AirtimeUs += other.GetAirtimeUs()
	t.AirtimeWithoutUs += other.GetAirtimeWithoutUs()
}

// Tally returns a shard's readings since the cluster was made.
func (t *ShardTotals) Tally() *Tally {
	return &Tally{
		Delivered: t.GetReadingsClean() + t.GetReadingsRecovered(),
		Rescued:   t.GetRescues() - t.GetRescuesTakenBack(), Lost: t.GetLosses() - t.GetLossesTakenBack(),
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
