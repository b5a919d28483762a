package api

// Overlaps reports whether two are parts of one silence, and meet.
func (a *Arrears) Overlaps(b *Arrears) bool {
	stepMs := 1000 * int64(a.IntervalS)
	if a.IntervalS != b.IntervalS || stepMs == 0 || (a.SinceUnixMs-b.SinceUnixMs)%stepMs != 0 {
		return false
	}
	later := (b.SinceUnixMs - a.SinceUnixMs) / stepMs
	return -int64(b.GetCount()) <= later && later <= int64(a.GetCount())
}
