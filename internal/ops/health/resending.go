package health

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/cluster/topology"
)

// resendingShownFor is how long after a restore status speaks of it.
const resendingShownFor = 7 * 24 * time.Hour

// ResendState is how far a station has got with the reports that a restored cluster asks for.
type ResendState string

// The states.
const (
	// NoAnswer is that of a station which has not connected, or whose agent remembers nothing.
	NoAnswer ResendState = "no_answer"
	Sending  ResendState = "sending"
	// Partial means that it has sent all that it had, and that may not reach back to the backup.
	Partial ResendState = "partial"
	Done    ResendState = "done"
)

// Resend is one station's.
type Resend struct {
	Station string      `json:"station"`
	State   ResendState `json:"state"`
	Sent    uint64      `json:"sent_reports"`
	Left    uint64      `json:"left_reports"`
	// WholeFrom is the time from which on a station that lacks some had all, if it can say.
	WholeFrom time.Time `json:"whole_from,omitzero"`
}

// Resending is the stations' answers to the last restore.
type Resending struct {
	Backup   time.Time `json:"backup"`
	Stations []Resend  `json:"stations"`
}

// resendingOf returns nil unless a recent restore has asked for reports. It needs a status with detail.
func resendingOf(status *api.ClusterStatus, now time.Time) *Resending {
	asked, restore := topology.Recall(status.Topology)
	if asked == nil || now.Sub(time.Unix(restore.BeganUnix, 0)) > resendingShownFor {
		return nil
	}
	answers := map[uint64]*api.Resending{}
	for _, n := range status.Nodes {
		for _, s := range n.Stations {
			answers[s.Station] = topology.BetterAnswer(answers[s.Station], s.Resending)
		}
	}
	all := &Resending{Backup: time.Unix(restore.BackupUnix, 0).UTC(), Stations: []Resend{}}
	for _, eui := range slices.Sorted(maps.Keys(answers)) {
		answer := answers[eui]
		r := Resend{Station: frame.EUI64(eui).String(), State: Done, Sent: answer.GetSent(), Left: answer.GetLeft()}
		// More is asked for than is needed, in case a node's clock was behind.
		from := time.Unix(int64(answer.GetWholeFromS()), 0).UTC()
		if known := answer.GetWholeFromS() != 0; answer.GetIncomplete() && (!known || from.Add(topology.ClockToldEvery).After(all.Backup)) {
			if r.State = Partial; known {
				r.WholeFrom = from
			}
		}
		if answer == nil {
			r.State = NoAnswer
		} else if answer.Left > 0 {
			r.State = Sending
		}
		all.Stations = append(all.Stations, r)
	}
	return all
}

// In returns the stations in a state.
func (all *Resending) In(state ResendState) []Resend {
	return slices.DeleteFunc(slices.Clone(all.Stations), func(r Resend) bool { return r.State != state })
}

func (r Resend) String() string {
	switch {
	case r.State == Sending:
		return fmt.Sprintf("%s (%s left)", r.Station, count(r.Left))
	case !r.WholeFrom.IsZero():
		return fmt.Sprintf("%s (only from %s)", r.Station, r.WholeFrom.Format(time.RFC3339))
	}
	return r.Station
}

// note is no problem, since nothing that an operator does can bring back what a station has forgotten.
func (all *Resending) note() string {
	if all == nil || len(all.Stations) == 0 {
		return ""
	}
	var sent uint64
	for _, r := range all.Stations {
		sent += r.Sent
	}
	var b strings.Builder
	fmt.Fprintf(&b, "\nNote: %d of %d stations have sent again all that was acknowledged after the backup of %s. %s reports have come so far.\n",
		len(all.In(Done)), len(all.Stations), all.Backup.Format(time.RFC3339), count(sent))
	for _, kind := range []struct {
		state ResendState
		means string
	}{
		{Sending, "Still sending"},
		{NoAnswer, "No answer, since they are away or not admitted"},
		{Partial, "Could not cover that time, so the readings that only they heard may be lost"},
	} {
		if stations := all.In(kind.state); len(stations) > 0 {
			fmt.Fprintf(&b, "  %s: %s\n", kind.means, strings.Join(firstFew(stations), ", "))
		}
	}
	return b.String()
}
