package station

import (
	"runtime"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/edge/station/semtech/semtechtest"
	"fernmoor.example/reweave/internal/lab/await"
)

func TestADatagramIsDatedByItsArrivalHoweverLateItIsRead(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("only Linux is asked for the time of arrival")
	}
	const pause = 200 * time.Millisecond
	r := newReceiver(semtechtest.Listen(t))
	await.Until(t, "a datagram that is dated before the pause", func() bool { // Linux takes a moment to begin stamping
		before := time.Now()
		if _, err := r.socket.WriteTo([]byte{1}, r.socket.LocalAddr()); err != nil {
			t.Fatal(err)
		}
		sent := time.Now()
		time.Sleep(pause)
		_, _, came, err := r.next()
		if err != nil {
			t.Fatal(err)
		}
		return came.After(before.Add(-pause/2)) && came.Before(sent.Add(pause/2))
	})
}

func TestAJumpOfTheWallClockIsNoWaitInTheSocket(t *testing.T) {
	const s, year = time.Second, 8760 * time.Hour
	for name, c := range map[string]struct{ byWallClock, jump, atMost, want time.Duration }{
		"no jump":                   {20 * s, 0, 30 * s, 20 * s},
		"forward during the wait":   {year + 2*s, year, 30 * s, 2 * s},
		"forward before it":         {2 * s, year, 30 * s, 2 * s},
		"back during the wait":      {2*s - year, -year, 30 * s, 2 * s},
		"back before it":            {2 * s, -5 * s, 30 * s, 2 * s},
		"seen with an earlier one":  {year + s, 0, 2 * s, 2 * s},
		"back, with an earlier one": {s - year, 0, 2 * s, 0},
	} {
		if got := waited(c.byWallClock, c.jump, c.atMost); got != c.want {
			t.Errorf("%s: it has waited %v, not %v", name, got, c.want)
		}
	}
}
