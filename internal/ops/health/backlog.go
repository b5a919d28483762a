package health

import (
	"fmt"
	"time"

	"github.com/dustin/go-humanize/english"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/derived/trend"
)

// Backlog describes the stations that are sending their spools.
type Backlog struct {
	Stations uint32 `json:"stations"`
	// OldestS is the age of the oldest report that is still to come.
	OldestS float64 `json:"oldest_s"`
	// GoneInS is when nine in ten of the stations will have sent all, at their pace so far. It is absent while that is unknown.
	GoneInS float64 `json:"gone_in_s,omitzero"`
}

func (b *Backlog) add(node *api.BacklogStatus) {
	*b = Backlog{b.Stations + node.GetStations(), max(b.OldestS, node.GetOldestS()), max(b.GoneInS, node.GetGoneInS())}
}

func (b Backlog) row() string {
	if b.Stations == 0 {
		return ""
	}
	row := fmt.Sprintf("Backlog\t%s, the oldest report from %v ago", english.Plural(int(b.Stations), "station", ""), inSeconds(b.OldestS))
	if b.GoneInS > 0 {
		row += fmt.Sprintf(", gone in about %v", max(inSeconds(b.GoneInS), time.Second))
	}
	return row + "\n"
}

// backlog says what may still bring the readings that are missing.
type backlog struct {
	// stations counts those that are sending old reports, and spooled is about the most that they have left.
	stations int
	spooled  uint64
	// widespread says that they are enough to explain any of a fleet's losses.
	widespread bool
	// inRepair says that a second pass has yet to search the damaged copies of such a backlog.
	inRepair bool
}

func backlogOf(status *api.ClusterStatus, passes SecondPass, now time.Time) backlog {
	const (
		stillSending = 10 * time.Second // which outlasts the hold of a station's last damaged copies
		reportBytes  = 40               // in a spool, with the shortest readings
	)
	connected, lately, spoolBytes := 0, map[uint64]bool{}, map[uint64]uint64{}
	for _, n := range status.Nodes {
		for _, s := range n.Stations {
			if s.Connected {
				connected++
			}
			ago := now.Sub(time.UnixMilli(s.LastBacklogUnixMs))
			if ago < trend.Window {
				lately[s.Station] = true
			}
			if ago < stillSending {
				spoolBytes[s.Station] = max(spoolBytes[s.Station], s.Spool.GetUsedBytes())
			}
		}
	}
	const manyShare = 10
	many := func(stations int) bool { return stations > 0 && stations*manyShare >= connected }
	b := backlog{stations: len(spoolBytes), widespread: many(len(spoolBytes)), inRepair: passes.Owed > 0 && many(len(lately))}
	for _, bytes := range spoolBytes {
		b.spooled += bytes / reportBytes
	}
	return b
}
