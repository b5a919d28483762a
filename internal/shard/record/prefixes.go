package record

import "fernmoor.example/reweave/frame"

// Prefixes counts a fleet's meters, or a fair sample of them, by address prefix.
type Prefixes [1 << frame.PrefixBits]uint64

// Add counts more meters.
func (p *Prefixes) Add(more *Prefixes) {
	for i, n := range more {
		p[i] += n
	}
}
