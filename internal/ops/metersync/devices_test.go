//go:build integration

package metersync_test

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/lab/await"
)

// once runs one round, or what the flags say, and wants its exit status and some text in its log.
func (s *site) once(ok bool, want string, flags ...string) (log string) {
	s.t.Helper()
	if flags == nil {
		flags = []string{"--once"}
	}
	ctx, cancel := context.WithTimeout(s.t.Context(), await.Patience)
	defer cancel()
	out, err := exec.CommandContext(ctx, s.argv[0], append(s.argv[1:], flags...)...).CombinedOutput()
	if (err == nil) != ok || aSecret.Match(out) || !regexp.MustCompile(want).Match(out) {
		s.t.Fatalf("want success %v and %q, but got %v:\n%s", ok, want, err, out)
	}
	return string(out)
}

// awaitKept waits until so many frames are kept.
func (s *site) awaitKept(frames uint64) {
	s.t.Helper()
	await.Until(s.t, fmt.Sprint(frames, " kept frames"), func() bool {
		var waiting uint64
		for _, node := range must(s.admin.GetStatus(s.t.Context(), &api.StatusRequest{})).Nodes {
			for _, replica := range node.Replicas {
				waiting += replica.Totals.GetKeptWaiting()
			}
		}
		return waiting == 3*frames
	})
}

// sendThree returns a wait for the frames' readings.
func (s *site) sendThree(m meter, from uint32) (delivered func()) {
	a, b, c := s.send(m, m.current, from), s.send(m, m.current, from+1), s.send(m, m.current, from+2)
	return func() { a(); b(); c() }
}

func TestKeysThatChangeOneAtATimeAreNeverMixed(t *testing.T) {
	for name, server := range mocks {
		t.Run(name, func(t *testing.T) {
			const networkFirst, applicationFirst, moved, meantNetwork, meantApplication, undone, meters = 0, 1, 2, 3, 4, 5, 6
			s := newSite(t, server, meters+1)
			s.collectReadings()
			var old [meters]meter
			for i := range old {
				old[i] = s.change(i, func(m *meter) { m.personalized = true })
			}
			s.once(true, "stored=7 ")
			network, application := func(m *meter) { m.nwkChanges++ }, func(m *meter) { m.appChanges++ }
			both := func(m meter) meter { m.nwkChanges, m.appChanges = 1, 1; return m }
			s.change(networkFirst, network)
			s.change(applicationFirst, application)
			elsewhere := s.change(moved, func(m *meter) { m.nwkChanges, m.addrChanges = 1, 1 })
			onlyNetwork, onlyApplication := s.change(meantNetwork, network), s.change(meantApplication, application)
			s.change(undone, application)
			s.once(false, "stored=1 .*mixed_keys=6")

			waits := []func(){
				s.sendThree(both(old[networkFirst]), 5000), s.sendThree(old[applicationFirst], 5000), s.sendThree(both(old[applicationFirst]), 5003),
				s.sendThree(both(elsewhere), 5000), s.sendThree(onlyNetwork, 5000), s.sendThree(onlyApplication, 5000), s.sendThree(old[undone], 5000),
			}
			s.awaitKept(21)
			for _, n := range s.Nodes() { // and the wait outlasts every process
				n.Kill()
				check(n.Start())
			}
			for i := range meters {
				s.change(i, func(m *meter) { m.sent += 500 })
			}
			log := s.once(false, "mixed_keys=6")
			s.readings.Range(func(key, _ any) bool { t.Errorf("%s did not wait", key); return true })

			s.change(networkFirst, application)
			s.change(applicationFirst, network)
			s.change(moved, application)
			s.change(undone, func(m *meter) { m.appChanges = 0 })
			s.once(false, "stored=5 .*mixed_keys=2")
			for m, key := range map[meter]string{onlyNetwork: "NwkSKey", onlyApplication: "AppSKey"} {
				advice := regexp.MustCompile(fmt.Sprintf(`dev_eui=%016x .*only its %s .*--confirm-keys ([^ "]+)`, m.eui(), key)).FindStringSubmatch(log)
				if advice == nil {
					t.Fatalf("meter %d is not named:\n%s", m.number, log)
				}
				s.once(true, "", "--confirm-keys", advice[1])
			}
			for _, delivered := range waits {
				delivered()
			}
			s.awaitKept(0)
			s.once(true, "stored=7 ")
			s.sendThree(onlyApplication, 5500)()
		})
	}
}

func TestADisabledDeviceDeliversNothing(t *testing.T) {
	s := newSite(t, newChirpStack, 3)
	s.collectReadings()
	s.change(2, func(m *meter) { m.disabled = true })
	s.once(true, "stored=2 .*disabled=1")
	m := s.change(1, func(m *meter) { m.disabled = true })
	s.sendThree(m, 5000)()
	s.once(true, "stored=1 .*disabled=2")
	meanwhile := s.sendThree(m, 5003)
	s.awaitKept(3)

	s.change(1, func(m *meter) { m.disabled = false }) // with the counter that the server had
	s.once(true, "stored=2 .*disabled=1")
	meanwhile()
	s.sendThree(m, 5000) // which collectReadings must not see again
	s.sendThree(m, 5006)()
}

func TestANewDeviceThatIsDisabledBeforeAnyRoundDeliversWhatItSent(t *testing.T) {
	const fresh, leftover, heir, oneTwin, otherTwin = 0, 1, 2, 3, 4
	s := newSite(t, newChirpStack, 5)
	s.collectReadings()
	send := func(number int, from uint32) (delivered func()) {
		m, _ := s.get(number)
		return s.sendThree(m, from)
	}
	freshOnes, heirs, twins := send(fresh, 4997), send(heir, 4997), send(otherTwin, 4997)
	time.Sleep(time.Second) // a report's time is known only to its way to the node
	for number, keysAhead := range map[int]int{fresh: 0, leftover: 1, oneTwin: 1, otherTwin: 0} {
		s.change(number, func(m *meter) { m.disabled, m.editedMs, m.keysAhead = true, time.Now().UnixMilli(), keysAhead })
	}
	time.Sleep(time.Second)
	whileDisabled := send(fresh, 5000)
	s.once(true, "stored=1 .*disabled=4")
	freshOnes()
	heirs()
	s.awaitKept(6)

	s.change(fresh, func(m *meter) { m.disabled = false })
	s.change(otherTwin, func(m *meter) { m.disabled = false })
	s.once(true, "stored=3 .*disabled=2")
	whileDisabled()
	twins()
}

func TestAnAppSKeyThatChangesWhileADeviceIsDisabledIsNoticed(t *testing.T) {
	s := newSite(t, newChirpStack, 2)
	s.collectReadings()
	s.once(true, "stored=2 ")
	for _, edit := range []func(*meter){
		func(m *meter) { m.disabled = true },
		func(m *meter) { m.appChanges = m.number },
	} {
		s.change(0, edit)
		s.change(1, edit)
		s.once(true, "disabled=2")
	}
	unchanged, _ := s.get(0)
	changed, _ := s.get(1)
	delivered := s.sendThree(unchanged, 5000)
	s.sendThree(changed, 5000)
	s.awaitKept(6)
	for number := range 2 {
		s.change(number, func(m *meter) { m.disabled, m.current, m.sent = false, 2, 0 })
	}
	s.once(true, "stored=2 ")
	delivered()
	if old := s.sessionOf(changed, 1); !old.GetSuspended() {
		t.Fatalf("its frames are decrypted with the former key: %v", old)
	}
	s.awaitKept(3)
}

func TestJoinsInAnOutageLoseNoReadingsOfADeviceThatWasJustEnabled(t *testing.T) {
	s := newSite(t, newChirpStack, 2)
	s.collectReadings()
	s.once(true, "stored=2 ")
	s.change(1, func(m *meter) { m.disabled = true })
	s.awaitRounds(s.sync(), 1)
	s.change(1, func(m *meter) { m.disabled = false })
	var waits []func()
	for join := 2; join <= 4; join++ {
		for number := range 2 {
			waits = append(waits, s.send(meter{number: number}, join, 0))
		}
	}
	for _, n := range s.Nodes() {
		n.Kill()
	}
	server := s.server.(*chirpStack)
	for range 3 {
		for number := range 2 {
			given := server.activations.Load()
			s.server.announce(s.server.join(number))
			await.Until(t, "the question", func() bool { return server.activations.Load() > given })
		}
	}
	for _, n := range s.Nodes() {
		check(n.Start())
	}
	for _, delivered := range waits {
		delivered()
	}
}

func TestSessionsThatCameAndWentInAnOutageOutlastARestartOfSync(t *testing.T) {
	for _, killed := range []bool{false, true} {
		t.Run(fmt.Sprint("killed ", killed), func(t *testing.T) {
			s := newSite(t, newChirpStack, 1)
			s.collectReadings()
			first := s.sync()
			s.awaitRounds(first, 1)
			waits := []func(){s.send(meter{}, 2, 0), s.send(meter{}, 3, 0), s.send(meter{}, 4, 0)}
			for _, n := range s.Nodes() {
				n.Kill()
			}
			server, file := s.server.(*chirpStack), s.argv[slices.Index(s.argv, "--state")+1]+".joins"
			saved := func() int { text, _ := os.ReadFile(file); return bytes.Count(text, []byte("\n")) }
			for range 3 {
				given := server.activations.Load()
				s.server.announce(s.server.join(0))
				await.Until(t, "the question", func() bool { return server.activations.Load() > given })
			}
			if killed {
				await.Until(t, "the saved joins", func() bool { return saved() >= 2 })
				first.Kill()
			} else {
				check(first.Stop(t.Context()))
			}
			second := s.sync()
			for _, n := range s.Nodes() {
				check(n.Start())
			}
			for _, delivered := range waits {
				delivered()
			}
			s.awaitRounds(second, 1)
			if state := s.sessionOf(meter{}, 4).GetState(); state != api.SessionState_SESSION_STATE_CURRENT {
				t.Errorf("the last session is %v", state)
			}
			await.Until(t, "the file's end", func() bool { return saved() == 0 })
		})
	}
}

func TestADeviceThatMayRestartItsCounterIsNamed(t *testing.T) {
	for name, server := range mocks {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, server, 3)
			s.collectReadings()
			m := s.change(1, func(m *meter) { m.restarts = true })
			s.once(true, fmt.Sprintf(`(?s)dev_eui=%016x [^\n]*restart its counter.*stored=2 no_session=0 unsupported=1 `, m.eui()))
			s.send(m, 1, 5000)() // since most never do
		})
	}
}

func TestDevicesOfAnotherClusterAreNotTakenForUnjoined(t *testing.T) {
	s := newSite(t, newThingsStack, 4)
	s.change(1, func(m *meter) { m.absentFrom = "ns" })
	s.change(2, func(m *meter) { m.absentFrom = "as" })
	s.change(3, func(m *meter) { m.current = 0 })
	if log := s.once(false, "stored=1 no_session=1 .*elsewhere=2"); strings.Count(log, "nam1.lns.example") != 2 {
		t.Error(log)
	}
}

func TestARoundLeavesRoomForJoinsUnderARateLimit(t *testing.T) {
	const perSecond, joins = 50, 12
	s := newSite(t, newThingsStack, 3000)
	stack := s.server.(*thingsStack)
	stack.limitTo(perSecond)
	p := s.sync()
	await.Until(t, "the round to go on past the limit", func() bool { return stack.limited.Load() > 0 && stack.calls.Load()-stack.limited.Load() > 2*perSecond })
	limited, calls := stack.limited.Load(), stack.calls.Load()
	for i := range int64(joins) {
		await.Until(t, "the round to go on", func() bool { return stack.calls.Load() > calls+i*perSecond/2 })
		m := s.server.join(2000 + int(i))
		s.server.announce(m)
		await.Until(t, "the join", func() bool { return s.sessionOf(m, 2) != nil })
	}
	log := logOf(p)
	// The round tries the limit again, and a join may come at that moment. On a slow machine this test lasts until the next try.
	const betweenTries = 14 * time.Second
	for one := range stack.limitedJoins.Range {
		for other := range stack.limitedJoins.Range {
			if apart := one.(time.Time).Sub(other.(time.Time)); apart > 0 && apart < betweenTries {
				t.Errorf("two requests for joins were refused within %v", apart)
			}
		}
	}
	if more := stack.limited.Load() - limited; more > 100 || strings.Count(log, "limits the rate") != 1 || strings.Count(log, "connected") != 3 {
		t.Errorf("%d more requests were refused:\n%s", more, log)
	}
}
