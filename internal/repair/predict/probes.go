package predict

import "slices"

// A probe is one of a meter's entries in the index: the fingerprint under a mask
// of the reading that is some periods ahead.
type probe struct {
	periods int
	mask    *mask
}

const (
	// Every meter has room for leastProbes. One that often goes unheard has use for more.
	leastProbes, maxProbes = 3, 10
	// probeWorth is the share of its senders that a further probe must find.
	probeWorth = 0.01
)

// gapShares returns how often the next reading is each number of periods ahead.
// A sample may have no gaps by luck, so a few are made up.
func gapShares(rows []row) (shares [maxProbes + 1]float64) {
	const madeUp = 0.03
	// The gaps in a backlog close as other stations fill them.
	rows = slices.DeleteFunc(slices.Clone(rows), func(r row) bool { return r.overtaken && r.periods != 1 })
	for r := range rows {
		if rows[r].periods > 0 && rows[r].periods < len(shares) {
			shares[rows[r].periods] += (1 - madeUp) / float64(len(rows))
		}
	}
	shares[2] += madeUp
	return shares
}

// chooseProbes lists the probes of m's masks that find most senders, the best first.
func (m *Model) chooseProbes() {
	unfound := m.gaps
	var chosen [len(unfound)]*mask
	for len(m.probes) < maxProbes {
		best, most := probe{}, 0.0
		for periods := 1; periods < len(unfound); periods++ {
			for _, mask := range m.masks {
				p := probe{periods, mask}
				found := unfound[periods] * (1 - mask.misses(&m.sketches[sketchFor(periods)], chosen[periods]))
				if found > most && !slices.Contains(m.probes, p) {
					best, most = p, found
				}
			}
		}
		if most == 0 || most < probeWorth && len(m.probes) >= leastProbes {
			return
		}
		m.probes, chosen[best.periods] = append(m.probes, best), best.mask
		unfound[best.periods] -= most
	}
}
