package report

import (
	"fmt"
	"slices"

	"fernmoor.example/reweave/api"
)

// OutcomeForgotten marks a gap whose readings a restore or an accepted loss may have taken. Consumers may have had them.
const OutcomeForgotten = "forgotten"

// forgottenPeriod is one that a history may have to show.
type forgottenPeriod struct {
	*api.Forgotten
	counted bool // a gap of known length begins before it
}

// spansForgotten reports whether a forgotten period may lie between two of a session's counters, which were used at these times.
func (h *History) spansForgotten(fromMs, untilMs int64) (spans bool) {
	const rounding = 1000 // the ends of a period are whole seconds
	for i, p := range h.forgotten {
		if fromMs < p.UntilUnixMs && untilMs >= p.FromUnixMs {
			spans = true
			h.forgotten[i].counted = p.counted || fromMs < p.FromUnixMs+rounding
		}
	}
	return spans
}

// addForgotten tells of each period that the history reaches back to, with a gap of no known length unless the counters give one.
func (h *History) addForgotten() {
	for _, p := range h.forgotten {
		if p.UntilUnixMs < h.fromMs {
			continue
		}
		overlaps, at := p.FromUnixMs <= h.untilMs, stamp(timeOf(p.UntilUnixMs))
		if p.ByRestore {
			h.Notes = append(h.Notes, "The restore of "+at+" has no reading from after its backup of "+stamp(timeOf(p.FromUnixMs))+", and only the unconfirmed ones from before.")
		} else if overlaps {
			h.Notes = append(h.Notes, "The accepted loss of "+at+" may have taken the last readings before it.")
		}
		if overlaps && !p.counted {
			h.Events = append(h.Events, Event{Time: timeOf(max(p.FromUnixMs, h.fromMs)), Kind: KindGap, Outcome: OutcomeForgotten})
		}
	}
}

// forgottenCount is a part of the history's first line.
func (h History) forgottenCount() string {
	switch uncounted := slices.ContainsFunc(h.Events, func(e Event) bool { return e.Kind == KindGap && e.Missing == 0 }); {
	case uncounted && h.Forgotten > 0:
		return fmt.Sprintf(" at least %d forgotten,", h.Forgotten)
	case uncounted:
		return " perhaps some forgotten,"
	case h.Forgotten > 0:
		return fmt.Sprintf(" %d forgotten,", h.Forgotten)
	}
	return ""
}

func (e Event) describeGap() string {
	switch {
	case e.Outcome != OutcomeForgotten:
		return fmt.Sprintf("gap: %d lost", e.Missing)
	case e.Missing > 0:
		return fmt.Sprintf("gap: %d forgotten", e.Missing)
	}
	return "gap: any readings are forgotten"
}
