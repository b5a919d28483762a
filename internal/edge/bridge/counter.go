package bridge

import (
	"math/rand/v2"
	"time"

	"fernmoor.example/reweave/internal/edge/bridge/lns"
)

// counter extends a concentrator's 32 bits of microseconds, which wrap every 72 minutes, to an xtime.
// A downlink needs only the low 32 bits, which are never changed. The others keep the server's clock for the gateway running evenly.
type counter struct {
	last   lns.XTime
	lastAt time.Time // zero before the first frame
}

// A frame that is over liveWithin from the counter is a late one. If none has been near for restartAfter, the concentrator has restarted.
const liveWithin, restartAfter = 10 * time.Second, time.Minute

// newCounter draws a session, and leaves room below for frames that come late.
func newCounter() counter { return counter{last: lns.XTime(1+rand.N(255))<<48 | 1<<40} }

func (c *counter) at(now time.Time) lns.XTime {
	if c.lastAt.IsZero() {
		return c.last
	}
	return c.last + lns.XTime(now.Sub(c.lastAt).Microseconds())
}

func (c *counter) extend(tmst uint32, now time.Time) lns.XTime {
	expected := c.at(now)
	off := int32(tmst - expected.Tmst())
	extended := expected + lns.XTime(off)
	if (time.Duration(off)*time.Microsecond).Abs() < liveWithin || now.Sub(c.lastAt) > restartAfter {
		c.last, c.lastAt = extended, now
	}
	return extended
}
