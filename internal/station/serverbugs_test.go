package station

import (
	"fmt"
	"regexp"
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/knownbug"
	"fernmoor.example/reweave/internal/station/semtech/semtechtest"
)

// counted is one meter's plain frame, with its counter as its tmst.
func counted(t *testing.T, fcnt uint32) semtechtest.Packet {
	usual := frame.Header{Port: 1}
	data, _, err := frame.Default().Encode(nil, &frame.Session{Addr: 0x26000001, Profile: frame.Plain, Usual: usual},
		frame.Uplink{FCnt: fcnt, Header: usual, Payload: make([]byte, frame.DefaultReadingLen)})
	if err != nil {
		t.Fatal(err)
	}
	return semtechtest.Heard(data, 1, fcnt, 868.1)
}

func TestALiveFrameDoesNotOvertakeItsMetersSpooledOne(t *testing.T) {
	t.Parallel()
	server := semtechtest.NewNetworkServer(t)
	config := Config{SpoolDir: t.TempDir(), NetworkServer: server.Address()}
	placeOf := func(fcnt uint32) int {
		return slices.IndexFunc(server.Record().Uplinks, func(u semtechtest.Uplink) bool { return u.Tmst == fcnt })
	}
	server.SetDeaf(true)
	r := start(t, config)
	r.Push(counted(t, 1))
	await.Until(t, "the outage to swallow it", func() bool { return server.Record().Unheard > 0 })
	r.stop()

	// The spool waits for an answer, so this holds open the moment in which the server is back and the spool has yet to go.
	server.SetDelay(time.Hour)
	server.SetDeaf(false)
	start(t, config).Push(counted(t, 2))
	await.Until(t, "the live frame", func() bool { return placeOf(2) >= 0 })
	server.SetDelay(0)
	await.Until(t, "the spooled frame", func() bool { return placeOf(1) >= 0 })
	knownbug.Expect(t, "live-frame-overtakes-spool", func() error {
		if placeOf(2) < placeOf(1) {
			return fmt.Errorf("the server got counter 1 in place %d, after counter 2, and a real one would drop it", placeOf(1)+1)
		}
		return nil
	})
}

func TestALongOutageOfTheNetworkServerCostsItNoFrames(t *testing.T) {
	t.Parallel()
	const together = 20
	// lostOf goes by the agent's last totals. The server's quarter of its spool holds about a thousand frames.
	lostOf := func(frames uint32) string {
		server := semtechtest.NewNetworkServer(t)
		server.SetDeaf(true)
		r := start(t, Config{SpoolDir: t.TempDir(), NetworkServer: server.Address()})
		for fcnt := uint32(0); fcnt < frames; {
			var packets []semtechtest.Packet
			for ; len(packets) < together; fcnt++ {
				packets = append(packets, counted(t, fcnt))
			}
			r.Push(packets...)
		}
		log := r.stop()
		requireLogged(t, log, fmt.Sprintf(" passed=%d ", frames))
		return regexp.MustCompile(`(?s).*never_passed=(\d+)`).FindStringSubmatch(log)[1]
	}
	if lost := lostOf(200); lost != "0" {
		t.Errorf("%s frames were lost though the spool had room", lost)
	}
	knownbug.Expect(t, "full-spool-drops-servers-frames", func() error {
		if lost := lostOf(2000); lost != "0" {
			return fmt.Errorf("%s of 2000 frames will never reach the server", lost)
		}
		return nil
	})
}
