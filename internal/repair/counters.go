package repair

// Counters is what the registry expects of the frames at one address: the low
// byte of each meter's next counter. The fold gives a wrong solution a random
// counter, so this is four to eight more check bits, and needs no key.
//
// The zero value says nothing. Start from NoMeters.
type Counters struct {
	known  bool
	meters uint8
	next   [12]uint8 // with more meters than this, nearly every counter is near one
}

// NoMeters returns the Counters of an address at which no meter is registered.
func NoMeters() Counters { return Counters{known: true} }

// Add notes a meter whose next counter is expected to be next.
func (c *Counters) Add(next uint32) {
	if int(c.meters) < len(c.next) {
		c.next[c.meters] = uint8(next)
	}
	c.meters = min(c.meters, 254) + 1
}

// Vacant reports whether the address is known to have no meter.
func (c *Counters) Vacant() bool { return c.known && c.meters == 0 }
