package admit

import "time"

// Bucket limits one station's rate. It holds one second's worth, and the zero value is full.
type Bucket struct {
	rate, spent float64
	at          time.Duration
}

// Refill adds what the time since the last call has earned, at so much a second.
func (b *Bucket) Refill(now time.Duration, rate float64) {
	b.rate, b.spent, b.at = rate, max(0, b.spent-(now-b.at).Seconds()*rate), now
}

// Has reports whether cost can be paid.
func (b *Bucket) Has(cost float64) bool { return b.spent+cost <= b.rate }

// Spend pays it.
func (b *Bucket) Spend(cost float64) { b.spent += cost }
