package pilot

import (
	"fmt"
	"slices"
)

// Bias is a way in which a report may be wrong that its intervals do not cover.
type Bias struct {
	Name string `json:"name"`
	// Effect is "overstates", "understates" or "either", of the saving.
	Effect string `json:"effect"`
	Text   string `json:"text"`
}

func (s *Sample) biases(parts []*part) []Bias {
	var lost, seen, several, replayed, noHistory, stayPlain float64
	for _, p := range parts {
		if p.delivered() {
			continue
		}
		lost += p.weight
		seen++
		if slices.ContainsFunc(p.sent, func(t []heard) bool { return len(t) > 1 }) {
			several += p.weight
		}
		if p.kind == nil {
			stayPlain += p.weight
		}
		if p.run != nil {
			replayed++
		}
		if p.run != nil && len(p.run) < 3 {
			noHistory++
		}
	}
	percent := func(part, whole float64) float64 { return 100 * part / max(whole, 1) }
	biases := []Bias{
		{"survivorship", "overstates", "Lost readings borrow the damage of copies that lay beside a clean one, and were as weak if that matters. " +
			"Theirs may still be worse, and a copy too damaged to be matched lends nothing."},
		{"unheard", "either", "No profile saves a transmission that nobody heard. Those are in the missing share only, as is one whose length the radio misread."},
		{"attribution", "either", fmt.Sprintf("%.0f%% of the lost readings are inferred, since a copy with a damaged address looks foreign. "+
			"Frames of unregistered meters under the fleet's prefix may be counted as lost.", percent(lost-seen, lost))},
		{"frame_length", "overstates", "The 2 CRC bytes are not seen, and strong is 9 bytes longer still. " +
			"Damage there is extrapolated, and a longer frame is taken to be hit no more often."},
		{"correlation", "either", fmt.Sprintf("%.0f%% of the lost readings have several copies. Those borrow from one transmission where possible, "+
			"but an interferer that spoils every copy is never seen beside a clean one.", percent(several, lost))},
		{"history", "understates", "The readings that are replayed have today's gaps, many of which recovery would close."},
		{"risk_budget", "either", "The figures for plain assume the sample's weather all year, that every meter is plain, and that clean frames leave as little of the risk budget as they may."},
		{"acknowledgements", "overstates", "Airtime assumes that a confirmed reading's acknowledgement would have reached its meter."},
	}
	if noHistory > replayed/20 {
		biases = append(biases, Bias{"short_history", "understates", fmt.Sprintf("%.0f%% of the replayed readings had fewer than two before them, "+
			"so history could help little. Run the pilot again once meters have sent more.", percent(noHistory, replayed))})
	}
	if stayPlain > lost/20 {
		biases = append(biases, Bias{"other_lengths", "understates", fmt.Sprintf("%.0f%% of the lost frames have a length that no sampled reading has, "+
			"as with MAC commands alone. They count as staying plain, and lost.", percent(stayPlain, lost))})
	}
	if s.library.lacksHeads() {
		biases = append(biases, Bias{"headers", "overstates", "Few copies have a damaged first byte, so agents seem to drop those. " +
			"Upgrade the agents, and register each meter's reading_bytes."})
	}
	if !s.reception.whole {
		biases = append(biases, Bias{"windows", "either", fmt.Sprintf("Reports were read in %d windows, and weather between those is unseen. "+
			"Meters outside the sample are given a type by their reading's length.", s.reception.windows)})
	}
	return biases
}
