package sim

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
)

// Site is where a station stands. The country is made up.
type Site struct{ Lat, Lon float64 }

// Sites gives the position of each station, by index, in any scenario with this
// seed and number of stations.
func Sites(seed uint64, stations int) []Site {
	const originLat, kmPerDegree = 52, 111.2
	sites := make([]Site, stations)
	for i, p := range scatter(regionRand(seed), stations) {
		sites[i] = Site{Lat: originLat + p.y/kmPerDegree, Lon: p.x / kmPerDegree / math.Cos(originLat*math.Pi/180)}
	}
	return sites
}

func regionRand(seed uint64) *rand.Rand { return rand.New(rand.NewPCG(streamRegion.draw(seed, 0), 0)) }

// point is in kilometres east and north.
type point struct{ x, y float64 }

func (p point) distance2(q point) float64 { return (p.x-q.x)*(p.x-q.x) + (p.y-q.y)*(p.y-q.y) }

// scatter puts 60% of the stations in towns of very uneven size and the rest in
// open country, one to 48 km² on average. They are sorted from west to east.
func scatter(r *rand.Rand, stations int) []point {
	side := math.Sqrt(48 * float64(stations) / 1.5)
	anywhere := func() point { return point{1.5 * side * r.Float64(), side * r.Float64()} }
	towns := make([]point, 1+stations/40)
	for i := range towns {
		towns[i] = anywhere()
	}
	points := make([]point, stations)
	for i := range points {
		points[i] = anywhere()
		if r.Float64() < 0.6 {
			rank := int(math.Pow(float64(len(towns)+1), r.Float64())) // Zipf, from 1
			radius := side / 18 / math.Sqrt(float64(rank))
			town := towns[min(rank, len(towns))-1]
			points[i] = point{town.x + radius*r.NormFloat64(), town.y + radius*r.NormFloat64()}
		}
	}
	slices.SortFunc(points, func(a, b point) int { return cmp.Compare(a.x, b.x) })
	return points
}

// earshot is how many stations may hear one meter.
const earshot = 12

// A region places meters among stations. Meters are numbered from west to east
// like the stations, so a range of meters is heard by a strip of stations.
type region struct {
	points []point
	// upTo[s] is the share of all meters whose home is station s or one before it.
	upTo []float64
	// near[s] lists the stations that hear the meters of s: s, then the nearest first.
	near [][]uint32
}

func newRegion(r *rand.Rand, stations int) region {
	g := region{points: scatter(r, stations), upTo: make([]float64, stations), near: make([][]uint32, stations)}
	total := 0.0
	for s := range stations {
		total += math.Exp(0.8 * r.NormFloat64())
		g.upTo[s] = total
		g.near[s] = g.nearest(s, earshot)
	}
	for s := range g.upTo {
		g.upTo[s] /= total
	}
	return g
}

// home is the station nearest to the meter that stands at share (0 to 1) of the fleet.
func (g region) home(share float64) int { return sort.SearchFloat64s(g.upTo, share) }

// nearest lists the n stations closest to s, itself first. It walks west and
// then east until the distance along that axis alone rules a station out.
func (g region) nearest(s, n int) []uint32 {
	from := g.points[s]
	distance2 := func(i uint32) float64 { return from.distance2(g.points[i]) }
	best := append(make([]uint32, 0, n+1), uint32(s))
	for _, step := range []int{-1, 1} {
		for i := s + step; i >= 0 && i < len(g.points); i += step {
			if dx := g.points[i].x - from.x; len(best) == n && dx*dx >= distance2(best[n-1]) {
				break
			}
			d := distance2(uint32(i))
			at := len(best)
			for at > 1 && d < distance2(best[at-1]) {
				at--
			}
			best = slices.Insert(best, at, uint32(i))
			best = best[:min(len(best), n)]
		}
	}
	return best
}
