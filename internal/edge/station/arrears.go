package station

import (
	"maps"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
)

// A network server drops a frame that comes after its meter's next. The forwarder has the frames that the server
// has missed, so while it is still sending those, the agent leaves their meters' next frames to it too.

const (
	// A server is silent once it has missed so many datagrams in a row.
	silentAfter = 2
	// The forwarder may take untoldFor to notice a missed frame, or the server's return, and the agent to hear of that.
	untoldFor = 10 * time.Second
	// A meter waits for the forwarder for arrearsFor after its last missed frame, or for catchUp times as long as the
	// outage lasted. That is enough for a forwarder that is a quarter faster than the traffic. A slower one might never be done.
	arrearsFor, catchUp = 5 * time.Minute, 4
	// maxArrears is three times the meters that a busy gateway hears.
	maxArrears = 1 << 17
)

// arrears knows whose frames the network server has missed. It has no clock of its own, and is not safe for concurrent use.
type arrears struct {
	began    time.Time
	missedAt map[frame.DevAddr]uint32 // in seconds since began

	misses                            int // in a row
	answeredAt, silentSince, lastMiss time.Time
	// The meters that have missed a frame since outageAt wait until caughtUpBy.
	outageAt, caughtUpBy time.Time
	sweptAt              time.Time
}

func (a *arrears) isSilent() bool { return a.misses >= silentAfter }

// answered takes any answer of the server's.
func (a *arrears) answered(now time.Time) { a.misses, a.answeredAt = 0, now }

// unanswered takes a datagram that was sent at some time. It shows no silence if the server has answered since.
func (a *arrears) unanswered(sentAt time.Time) {
	if a.answeredAt.After(sentAt) {
		return
	}
	if a.misses++; a.misses == 1 {
		a.silentSince = sentAt
	}
}

// owe takes a frame that the server has missed.
func (a *arrears) owe(meter frame.DevAddr, now time.Time) {
	if a.missedAt == nil {
		a.began, a.missedAt = now, map[frame.DevAddr]uint32{}
	}
	if _, known := a.missedAt[meter]; known || len(a.missedAt) < maxArrears {
		a.missedAt[meter] = uint32(now.Sub(a.began) / time.Second)
	}
	if a.lastMiss = now; !a.isSilent() {
		return
	}
	if a.silentSince.After(a.caughtUpBy) {
		a.outageAt = a.silentSince
	}
	if by := now.Add(catchUp * now.Sub(a.silentSince)); by.After(a.caughtUpBy) {
		a.caughtUpBy = by
	}
}

// latest is the last moment of a second.
func (a *arrears) latest(second uint32) time.Time {
	return a.began.Add(time.Duration(second+1) * time.Second)
}

func (a *arrears) stillWaits(missedAt, now time.Time) bool {
	return now.Sub(missedAt) < arrearsFor || missedAt.After(a.outageAt) && now.Before(a.caughtUpBy)
}

// withholds reports whether a meter's frame is to be left to the forwarder. It asks how that stands only if it matters.
func (a *arrears) withholds(meter frame.DevAddr, forwarding func() api.Forwarding, now time.Time) bool {
	second, owed := a.missedAt[meter]
	if !a.isSilent() && (!owed || !a.stillWaits(a.latest(second), now)) {
		return false
	}
	switch stands := forwarding(); {
	case stands == api.Forwarding_FORWARDING_NONE:
		return false
	case a.isSilent():
		a.owe(meter, now)
		return true
	case stands == api.Forwarding_FORWARDING_BEHIND, now.Sub(a.latest(second)) < untoldFor:
		return true
	default: // a forwarder that goes on waiting for a server which answers the agent would only delay the frame
		return stands == api.Forwarding_FORWARDING_WAITING && now.Sub(a.lastMiss) < untoldFor
	}
}

// sweep forgets the meters that wait no more.
func (a *arrears) sweep(now time.Time) {
	if now.Sub(a.sweptAt) < time.Minute {
		return
	}
	a.sweptAt = now
	if maps.DeleteFunc(a.missedAt, func(_ frame.DevAddr, second uint32) bool { return !a.stillWaits(a.latest(second), now) }); len(a.missedAt) == 0 {
		a.missedAt = nil // which frees its room
	}
}
