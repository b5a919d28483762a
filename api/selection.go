package api

// MaxMetersRead is how many a Selection may name.
const MaxMetersRead = 32768

// Covers reports whether a time is in the selection's period.
func (x *Selection) Covers(unixMs int64) bool {
	return (x.GetSinceUnixMs() == 0 || unixMs >= x.SinceUnixMs) && (x.GetUntilUnixMs() == 0 || unixMs <= x.UntilUnixMs)
}
