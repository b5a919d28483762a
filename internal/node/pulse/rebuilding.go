package pulse

import "time"

const (
	// A reading has about three reports. So up to one rebuilt frame in oftenOneIn reports can wait for the
	// next pulse, and 99 readings in 100 still come within the 150 ms by which the top period was chosen.
	oftenOneIn = 120
	// rememberFor is long enough for a busy node to count dozens at that rate.
	rememberFor = time.Second
)

// rebuilding weighs the frames that the search has lately rebuilt against the reports. A storm shows within a pulse or two.
type rebuilding struct {
	at               time.Duration
	reports, rebuilt float64
}

func (r *rebuilding) count(now time.Duration, reports, rebuilt int) {
	kept := max(0, 1-(now-r.at).Seconds()/rememberFor.Seconds())
	r.at, r.reports, r.rebuilt = now, kept*r.reports+float64(reports), kept*r.rebuilt+float64(rebuilt)
}

func (r *rebuilding) often() bool { return r.rebuilt*oftenOneIn >= r.reports }
