package health

import (
	"cmp"
	"fmt"
	"strings"
	"text/tabwriter"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/ops/report"
)

// LongestLossAcknowledged is for how long one acknowledgement can silence an alarm of lost data.
const LongestLossAcknowledged = 7 * 24 * time.Hour

// Alarms is what operators have set and acknowledged, as far as it is in force.
type Alarms struct {
	Thresholds       []Threshold       `json:"thresholds"`
	Acknowledgements []Acknowledgement `json:"acknowledgements"`

	covers map[[2]string]Acknowledgement // by kind and subject
}

// Threshold says from when a kind of problem is raised.
type Threshold struct {
	Kind    string `json:"kind"`
	Value   string `json:"value"`
	Default string `json:"default"`

	number float64
}

// Acknowledgement keeps a problem from raising an alarm.
type Acknowledgement struct {
	Kind    string `json:"kind"`
	Subject string `json:"subject,omitempty"`
	// Until is zero if it is for good.
	Until time.Time `json:"until,omitzero"`
	Note  string    `json:"note,omitempty"`
}

func (a Acknowledgement) String() string {
	if a.Note == "" {
		return a.lasts()
	}
	return fmt.Sprintf("%s (%s)", a.lasts(), a.Note)
}

func (a Acknowledgement) lasts() string {
	if a.Until.IsZero() {
		return "for good"
	}
	return "until " + a.Until.Format(time.RFC3339)
}

// AlarmsOf holds each setting to its kind's limits, since any admin's program may have stored it.
func AlarmsOf(top *api.Topology, now time.Time) Alarms {
	const clocksDiffer = time.Hour
	a := Alarms{Acknowledgements: []Acknowledgement{}, covers: map[[2]string]Acknowledgement{}}
	set := map[string]float64{}
	for _, t := range top.GetAlarms().GetThresholds() {
		set[t.Kind] = t.Value
	}
	for _, k := range kinds {
		if value := min(max(cmp.Or(set[k.Name], k.usual), k.least), k.most); k.usual != 0 {
			a.Thresholds = append(a.Thresholds, Threshold{k.Name, k.spell(value), k.spell(k.usual), value})
		}
	}
	for _, stored := range top.GetAlarms().GetAcknowledgements() {
		known := Acknowledgement{Kind: stored.Kind, Subject: stored.Subject, Note: stored.Note}
		if stored.UntilUnix != 0 {
			known.Until = time.Unix(stored.UntilUnix, 0).UTC()
		}
		kind, holds := kindOf(stored.Kind)
		if left := known.Until.Sub(now); stored.UntilUnix == 0 {
			holds = holds && !kind.Loss
		} else {
			holds = holds && left > 0 && (!kind.Loss || left <= LongestLossAcknowledged+clocksDiffer)
		}
		if holds {
			a.Acknowledgements, a.covers[[2]string{known.Kind, known.Subject}] = append(a.Acknowledgements, known), known
		}
	}
	return a
}

func (a Alarms) threshold(kind string) float64 {
	for _, t := range a.Thresholds {
		if t.Kind == kind {
			return t.number
		}
	}
	panic("there is no threshold for " + kind)
}

func (a Alarms) span(kind string) time.Duration {
	return time.Duration(a.threshold(kind) * float64(time.Second))
}

// covering returns nil for a problem that is not acknowledged.
func (a Alarms) covering(kind, subject string) *Acknowledgement {
	for _, subject := range []string{subject, ""} {
		if known, found := a.covers[[2]string{kind, subject}]; found {
			return &known
		}
	}
	return nil
}

func (p Problem) mayBeAcknowledged() bool {
	_, known := kindOf(p.Kind)
	return known && p.sparesNodes() && p.State != Unavailable
}

func (a Alarms) sift(all []Problem) (raised, acknowledged []Problem) {
	for _, p := range all {
		if known := a.covering(p.Kind, p.subject); known != nil && p.mayBeAcknowledged() {
			p.Acknowledged = known
			acknowledged = append(acknowledged, p)
		} else {
			raised = append(raised, p)
		}
	}
	return raised, acknowledged
}

// String is as `reweave alarms list` prints them.
func (a Alarms) String() string {
	var b strings.Builder
	w := tabwriter.NewWriter(&b, 0, 0, 2, ' ', 0)
	fmt.Fprintln(w, "ALARM\tTHRESHOLD\tDEFAULT")
	for _, t := range a.Thresholds {
		fmt.Fprintf(w, "%s\t%s\t%s\n", t.Kind, t.Value, t.Default)
	}
	if len(a.Acknowledgements) == 0 {
		fmt.Fprintln(w, "\nNo alarm is acknowledged.")
	} else {
		fmt.Fprintln(w, "\nACKNOWLEDGED\tOF\tLASTS\tNOTE")
	}
	for _, known := range a.Acknowledgements {
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\n", known.Kind, report.Printable(cmp.Or(known.Subject, "all")), known.lasts(), report.Printable(known.Note))
	}
	w.Flush()
	return b.String()
}
