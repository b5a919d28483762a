package dashboard

import (
	"slices"
	"time"

	"fernmoor.example/reweave/api"
)

// statusClock tells when the nodes gave their figures. While one of them is frozen, a poll
// takes a second or more, and the others may have answered at its start or near its end.
type statusClock struct {
	at      time.Time
	uptimes map[uint32]float64 // of the nodes that answered then
}

// read goes by the median growth of the nodes' uptimes, within the bounds of the poll.
func (c *statusClock) read(cluster *api.ClusterStatus, asked, answered time.Time) time.Time {
	var grown []float64
	uptimes := map[uint32]float64{}
	for _, n := range cluster.Nodes {
		if n.Error != "" {
			continue
		}
		uptimes[n.Id] = n.UptimeS
		if was, known := c.uptimes[n.Id]; known && n.UptimeS > was {
			grown = append(grown, n.UptimeS-was)
		}
	}
	var into time.Duration
	if slices.Sort(grown); len(grown) > 0 {
		into = c.at.Sub(asked) + time.Duration(grown[len(grown)/2]*float64(time.Second))
	}
	c.at, c.uptimes = asked.Add(min(max(into, 0), answered.Sub(asked))), uptimes
	return c.at
}
