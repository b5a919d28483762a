package shard

import (
	"maps"
	"slices"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/kept"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/table"
)

// repairs are the frames that the lost cluster rebuilt, of the readings that some consumer may lack. A restored shard might not rebuild them
// again, since its risk budget may pay for other trials, and a copy may be older than what stations send again. So they become kept
// frames. Each is delivered only once its tag has held again, as any other is, so a store's word alone makes no reading.
type repairs struct {
	byListing map[table.Row]rebuiltFrame // by their rows in repeats.Watch
	bytes     int
}

type rebuiltFrame struct {
	addr    frame.DevAddr
	rebuilt record.Report
	sources []byte
}

// mostRepairBytes is some 250,000 frames. Those of unmodified meters, which are seldom rebuilt twice, have half to themselves.
const mostRepairBytes = 64 << 20

// add passes over evidence that is not in the form that a forwarder writes.
func (rs *repairs) add(listing table.Row, format *frame.Format, evidence *api.Reading) {
	profile := frame.Profile(evidence.GetProfile() - api.Profile_PROFILE_PLAIN)
	if _, has := rs.byListing[listing]; has || rs.bytes >= mostRepairBytes || rs.bytes >= mostRepairBytes/2 && profile != frame.Plain {
		return
	}
	layout := layoutOfRebuilt(format, profile, evidence.RebuiltFrame)
	if layout == nil || len(evidence.Receptions) == 0 {
		return
	}
	one := rebuiltFrame{addr: layout.Addr(evidence.RebuiltFrame)}
	for _, heard := range evidence.Receptions {
		if heard.GetReport() == nil || record.CheckReport(heard.Report) != nil || len(heard.Report.Frame) != len(evidence.RebuiltFrame) {
			return
		}
		one.rebuilt = record.AppendReport(nil, heard.Report, heard.Station, evidence.TimeUnixMs)
		if one.rebuilt.FlagForErasure(); evidence.TimeUncertain {
			one.rebuilt.DoubtTime()
		}
		if !layout.IsStandard() {
			one.rebuilt = one.rebuilt.AppendAs(nil, format, layout)
		}
		one.sources = append(one.sources, one.rebuilt...)
	}
	if copy(one.rebuilt.Frame(), evidence.RebuiltFrame); one.addr != frame.DevAddr(evidence.DevAddr) || one.rebuilt.Layout(format) != layout ||
		record.RebuiltLayout(format, evidence.RebuiltFrame, one.sources) != layout {
		return
	}
	if rs.byListing == nil {
		rs.byListing = map[table.Row]rebuiltFrame{}
	}
	rs.byListing[listing], rs.bytes = one, rs.bytes+one.size()
}

func (r rebuiltFrame) size() int { return len(r.rebuilt) + len(r.sources) }

// layoutOfRebuilt returns nil unless the frame is intact.
func layoutOfRebuilt(format *frame.Format, p frame.Profile, rebuilt []byte) (layout *frame.Layout) {
	switch {
	case !p.Valid():
	case p.IsStandard():
		layout = format.Layout(p)
	case p == frame.Strong:
		layout = frame.LayoutOf(frame.Strong, len(rebuilt))
	default: // the others share one code
		layout = frame.LayoutOf(frame.Lean, len(rebuilt))
	}
	if layout == nil || !layout.Intact(rebuilt) {
		return nil
	}
	return layout
}

func (rs *repairs) drop(listing table.Row) {
	rs.bytes -= rs.byListing[listing].size()
	delete(rs.byListing, listing)
}

func (rs *repairs) keepIn(p *parts) {
	for _, listing := range slices.Sorted(maps.Keys(rs.byListing)) {
		one := rs.byListing[listing]
		p.kept.AddWithSources(one.addr, one.rebuilt, one.sources, p.clock)
		p.kept.TryAgain(kept.Due(one.addr) | kept.Changed)
	}
}
