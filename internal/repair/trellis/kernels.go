package trellis

// weighPortably sets each value's weight, given its chance and what the copies show. It returns the set of those that weigh more than needed.
func weighPortably(weights, chances *row, sights *[mostCopies]sight, needed float32) (heavy uint16) {
	x, y, z := &sights[0], &sights[1], &sights[2]
	for v := range uint8(len(weights)) {
		w := chances[v] * x.chance[(v^x.heard)&15] * (y.chance[(v^y.heard)&15] * z.chance[(v^z.heard)&15])
		if weights[v] = w; w > needed {
			heavy |= 1 << v
		}
	}
	return heavy
}
