package explain

import (
	"errors"
	"fmt"
	"time"

	"github.com/dustin/go-humanize/english"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/edge/forward/evidence"
)

// TellStored is Tell for a counter's readings in a forwarder's table, newest first. With keys, it
// returns an error too unless the story's reading passes their check.
func TellStored(readings []*api.Reading, session SessionID, keys *evidence.Keys) (Story, error) {
	s := Story{Version: 1, Packets: []Packet{}, Complete: true}
	var chosen *api.Reading
	for _, r := range readings {
		if chosen == nil && (session == 0 || uint64(session) == r.Session) {
			chosen = r
		} else if session == 0 && r.Session != chosen.Session {
			s.OtherSessions = append(s.OtherSessions, sessionName(r.Session))
		}
	}
	if chosen == nil {
		s.Summary = []string{"The table has no such reading. It has nothing of transmissions that gave none."}
		return s, unchecked(keys)
	}
	p := Delivered(frame.Lengths{max(1, chosen.PayloadLen())}, chosen, nil)
	s.Session, s.Summary = p.Session, []string{p.delivery()}
	hasEvidence := len(chosen.RebuiltFrame) > 0
	if !hasEvidence {
		s.Summary, p.Copies = []string{withoutEvidence(chosen)}, []Copy{}
	}
	s.Packets = append(s.Packets, p)
	s.label(chosen.Labels.GetExternalId(), chosen.Labels.GetTags())
	if len(s.OtherSessions) > 0 {
		s.Summary = append(s.Summary, fmt.Sprintf("This is the latest reading with that counter, of %s. The table has %s in other sessions.",
			p.Time.Format(time.DateOnly), english.Plural(len(s.OtherSessions), "more", "more")))
	}
	if keys == nil || !hasEvidence {
		return s, unchecked(keys)
	}
	bits, err := evidence.Check(chosen, *keys)
	if s.Verified = new(err == nil); err == nil {
		compared := "this payload"
		if chosen.NoAppSKey {
			compared = "this ciphertext. The row has no payload to compare"
		}
		s.Summary = append(s.Summary, fmt.Sprintf("Checked again now: the frame's tag of %d bits matches the keys, and the frame holds %s.", bits, compared))
	} else {
		s.Summary = append(s.Summary, "Checked again now, and FAILED: "+err.Error()+".")
	}
	return s, err
}

func unchecked(keys *evidence.Keys) error {
	if keys == nil {
		return nil
	}
	return errors.New("the table has no frame whose tag could be checked")
}

func withoutEvidence(r *api.Reading) string {
	var stations []string
	for _, heard := range r.Receptions {
		stations = append(stations, frame.EUI64(heard.Station).String())
	}
	if r.Recovered {
		return "Recovered from the damaged copies of " + english.WordSeries(stations, "and") + ". Its row was stored without the evidence."
	}
	return "Delivered from a clean copy, which " + english.WordSeries(stations, "and") + " heard. The table keeps frames only for recovered readings."
}
