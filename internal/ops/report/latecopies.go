package report

import (
	"slices"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
)

// setAsideDelivered returns the copies that gave no reading. A kept frame or a second pass gives one with no second verdict, so those
// copies are known only by their bytes. A reading has just one copy of a kept frame, and the stations of the others are returned too.
func setAsideDelivered(verdicts []*api.Verdict, readings []*api.Reading) (failures []*api.Verdict, alsoHeard map[*api.Reading][]Heard) {
	type reportName struct {
		station, id uint64
		unixMs      int64
	}
	byFrame, byReport := map[string]*api.Reading{}, map[reportName]*api.Reading{}
	for _, r := range readings {
		byFrame[string(r.RebuiltFrame)] = r
		for _, reception := range r.Receptions {
			byFrame[string(reception.Report.GetFrame())] = r
			byReport[reportName{reception.Station, reception.Report.GetId(), r.TimeUnixMs}] = r
		}
	}
	for _, v := range verdicts { // a clean reading does not keep its report's frame
		if r := byReport[reportName{v.Station, v.Report.GetId(), v.TimeUnixMs}]; r != nil && !r.Recovered {
			byFrame[string(v.Report.GetFrame())] = r
		}
	}
	delete(byFrame, "")
	alsoHeard = map[*api.Reading][]Heard{}
	for _, v := range verdicts {
		r := byFrame[string(v.Report.GetFrame())]
		switch {
		case r == nil || v.Reason == api.Reason_REASON_COUNTER_USED || v.Reason == api.Reason_REASON_COUNTER_TOO_OLD: // as a replay gets
			failures = append(failures, v)
		case slices.ContainsFunc(r.Receptions, func(one *api.Reception) bool { return one.Station == v.Station }):
		case !slices.ContainsFunc(alsoHeard[r], func(one Heard) bool { return one.Station == frame.EUI64(v.Station) }):
			alsoHeard[r] = append(alsoHeard[r], heard(v.Station, v.Report))
		}
	}
	return failures, alsoHeard
}
