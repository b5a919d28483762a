//go:build faults && linux

package faults

import (
	"flag"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
)

var storiesWanted = flag.String("stories", "", "play only the meters' stories that match this `regexp`")

// startLives plays so many meters' stories at a time, until the function that it returns is called.
func (r *rig) startLives(atOnce int) (stop func()) {
	var stations []*station
	for range 8 + atOnce/10 {
		stations = append(stations, r.handStation())
	}
	for _, length := range readingLengths { // a damaged frame of a size that no meter has is noise at once
		h := r.newHousehold("", r.dice, stations)
		h.length, h.session.Profile = length, frame.Lean
		h.put(h.row())
	}
	wanted := regexp.MustCompile(*storiesWanted)
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(stories)), func(name string) bool { return !wanted.MatchString(name) })
	var (
		living  sync.WaitGroup
		stopped atomic.Bool
		told    atomic.Int64
	)
	for i := range atOnce {
		d := r.fork()
		living.Add(1)
		r.tasks.Go(func() {
			defer living.Done()
			for turn := i; !stopped.Load() && r.ctx.Err() == nil; turn++ {
				name := names[turn%len(names)]
				h := r.newHousehold(name, d, stations)
				stories[name](h)
				told.Add(1)
				r.mu.Lock()
				r.storyOf[h.eui] = h
				r.mu.Unlock()
			}
		})
	}
	return func() {
		stopped.Store(true)
		living.Wait()
		r.note("%d stories were played", told.Load())
	}
}

// noteStories says what became of the hand-made meters that a text names.
func (r *rig) noteStories(text string) {
	for eui, h := range r.storyOf {
		if strings.Contains(text, fmt.Sprintf("%016x", eui)) {
			var counters []uint32
			for _, reading := range r.readingsOf[eui] {
				counters = append(counters, reading.Fcnt)
			}
			h.errorf("delivered %.200s", fmt.Sprint(counters))
		}
	}
}

const (
	unknownMeter = api.Reason_REASON_UNKNOWN_METER
	badTag       = api.Reason_REASON_BAD_TAG
	wrongLength  = api.Reason_REASON_WRONG_LENGTH
	wrongProfile = api.Reason_REASON_WRONG_PROFILE
	unconfirmed  = api.Reason_REASON_UNCONFIRMED
	counterUsed  = api.Reason_REASON_COUNTER_USED
	counterReset = api.Reason_REASON_COUNTER_RESET
)

// offerToNobody offers frames that no session verifies. Only where another may have their address can they be anything but unknown.
func (h *household) offerToNobody(copies []heard) {
	verdicts, allowed := h.offer(0, copies...), []fmt.Stringer{unknownMeter}
	if h.rig.mayHaveSessionAt(h.session.Addr) {
		allowed = append(allowed, badTag, wrongLength, wrongProfile)
	}
	for _, v := range verdicts {
		if len(allowed) > 1 && v.GetReport().GetCrc() == api.RadioCRC_RADIO_CRC_GOOD && v.DevEui == 0 {
			h.want([]*api.Verdict{v}, append(allowed, unconfirmed)...) // a plain frame's verdict must not tell that an unpaid guess failed
		} else {
			h.want([]*api.Verdict{v}, allowed...)
		}
	}
}

func (h *household) rejoin() {
	usual := h.session.Usual
	old := h.session.Addr
	h.session, h.fcnt = h.newSession(h.session.Profile), 0
	h.session.Usual = usual
	if h.chance(0.3) {
		h.session.Addr = old
	}
}

// stories are what docs/meters.md and docs/promises.md say may happen to a meter.
var stories = map[string]func(*household){
	"only damaged copies, then a clean one": func(h *household) {
		h.put(h.row())
		h.talk(3)
		sent := h.next(4, owed)
		for _, c := range sent {
			h.offer(0, h.burst(c), h.burst(c))
		}
		h.want(h.offer(time.Hour, sent...), clean)
	},
	"other formats and MAC commands": func(h *household) {
		row, daily := h.row(), h.session
		daily.Usual = frame.Header{Port: 200, Confirmed: h.chance(0.5)}
		length := pick(h.dice, slices.DeleteFunc(slices.Clone(readingLengths), func(n int) bool { return n == h.length }))
		row.OtherFormats = []*api.UplinkFormat{{ReadingBytes: uint32(length), Fport: 200, Confirmed: daily.Usual.Confirmed}}
		h.put(row)
		for range 3 {
			h.talk(1)
			log, command := h.uplink(), h.uplink()
			log.Header, log.Payload = daily.Usual, h.randomBytes(length)
			command.Payload = h.randomBytes(1 + h.rand.IntN(40))
			switch h.rand.IntN(3) {
			case 0:
				command.FOpts = []byte{2}
			case 1:
				command.Header.Port = 0
			default:
				command.NoPort, command.Header.Port, command.Payload = true, 0, nil
			}
			h.want(h.offer(0, h.emit(frame.FormatOf(length), &daily, log, owed), h.emit(frame.FormatOf(h.length), &h.session, command, owed)), clean)
		}
	},
	"keys come late": func(h *household) {
		row := h.row()
		h.offerToNobody(h.shuffled(h.next(1+h.rand.IntN(8), early)))
		h.put(row)
		h.settleable()
		h.talk(1)
	},
	"keys come late, with the server's counter": func(h *household) {
		h.offerToNobody(h.shuffled(h.next(1+h.rand.IntN(8), early)))
		h.fcnt += pick(h.dice, []uint32{0, 1, 90, 280})
		h.put(h.row())
		h.settleable()
		h.talk(1)
	},
	"a meter is seldom heard": func(h *household) {
		h.put(h.row())
		h.talk(1)
		step := pick(h.dice, []uint32{40, 600, 5000})
		if h.session.Profile != frame.Plain {
			step = 100
		}
		for range 3 {
			h.fcnt += step
			h.want(h.offer(0, h.next(1, early)...), clean, unconfirmed)
		}
		h.settleable()
		h.fcnt += step
		h.talk(1)
	},
	"keys come with the frames": func(h *household) {
		row, put := h.row(), make(chan struct{})
		wait := time.Duration(h.rand.IntN(4500)) * time.Millisecond
		sent := h.next(3, early)
		go func() {
			defer close(put)
			time.Sleep(wait)
			h.put(row)
		}()
		h.offer(0, sent...)
		<-put
		h.settleable()
	},
	"keys come late, with no counter": func(h *household) {
		row := h.row()
		row.NextFcnt, row.CounterUnknown = 0, true
		h.offerToNobody(h.next(3, early))
		h.put(row) // the search has no deadline, but the readings are owed
	},
	"a rejoin is told late": func(h *household) {
		h.put(h.row())
		h.talk(2)
		last := h.next(1, owed)
		h.rejoin()
		row := h.row()
		h.offerToNobody(h.next(1+h.rand.IntN(5), early))
		if h.chance(0.5) {
			h.fcnt += pick(h.dice, []uint32{0, 1, 90})
			row.NextFcnt = h.fcnt // as a nightly export has it
		}
		row.Pending = h.chance(0.3)
		h.put(row)
		h.settleable()
		h.want(h.offer(time.Hour, last...), clean)
		h.talk(1)
	},
	"a pending session": func(h *household) {
		h.put(h.row())
		h.talk(1)
		last := h.next(2, owed)
		h.rejoin()
		row := h.row()
		row.Pending = true
		h.put(row)
		repeats := h.talk(2)
		h.want(h.offer(0, last[0]), clean)
		row.Pending = false
		h.put(row)
		h.want(h.offer(0, append(repeats, last...)...), clean)
	},
	"registered wrongly at first": func(h *household) {
		if h.session.Profile == frame.Plain {
			h.session.Profile = frame.Spread
		}
		right, wrong := h.row(), h.row()
		switch h.rand.IntN(4) {
		case 0:
			wrong.ReadingBytes = 12
		case 1:
			wrong.Fport++
		case 2:
			wrong.Profile = apiProfiles[pick(h.dice, profiles)]
		default:
			wrong.NwkSKey = h.randomBytes(16)
		}
		h.put(wrong)
		h.offer(0, h.next(3, early)...)
		h.put(right)
		h.settleable()
		h.talk(1)
	},
	"a backlog comes newest first": func(h *household) {
		h.put(h.row())
		h.talk(1)
		backlog := h.next(130+h.rand.IntN(200), owed)
		live := h.next(2, early)
		h.want(h.offer(0, live...), clean, unconfirmed)
		h.settleable()
		slices.Reverse(backlog)
		if h.chance(0.3) {
			h.shuffled(backlog)
		}
		h.want(h.offer(time.Hour, backlog...), clean, counterUsed, unconfirmed) // far guesses may have to wait
		h.want(h.offer(time.Hour, backlog[:20]...), clean, counterUsed, unconfirmed)
	},
	"a long silence": func(h *household) {
		h.put(h.row())
		h.talk(1)
		h.fcnt += pick(h.dice, []uint32{31, 32, 127, 128, 256, 3000, 16_000, 65_536})
		h.offer(0, h.next(1, early)...)
		h.offer(0, h.next(1, early)...)
		h.settleable()
	},
	"a reboot to a saved counter": func(h *household) {
		h.length = max(h.length, 24) // or damage to a tag could make the two readings' copies equal
		h.put(h.row())
		before := h.talk(4)
		h.fcnt -= 3
		for range 3 {
			u := h.uplink()
			u.Payload = h.randomBytes(h.length)
			c := h.emit(frame.FormatOf(h.length), &h.session, u, optional)
			h.want(h.offer(0, c), counterReset)
		}
		h.talk(1)
		h.want(h.offer(0, before[1:]...), clean, counterUsed)
	},
	"removed and imported again": func(h *household) {
		row := h.row()
		h.put(row)
		before := h.talk(2)
		h.remove()
		h.offer(0, append(h.next(2, early), before[0])...)
		h.put(row)
		h.settleable()
		h.want(h.offer(0, before...), clean, counterUsed)
		h.talk(1)
	},
	"a twin, and a mistyped EUI": func(h *household) {
		twin := h.row()
		h.put(h.row())
		before := h.talk(2)
		twin.DevEui = h.newEUI()
		if h.chance(0.5) {
			twin.AppSKey = h.randomBytes(16)
		}
		twin.Pending = h.chance(0.3)
		if err := h.tryPut(twin); status.Code(err) != codes.AlreadyExists {
			h.errorf("putting a live twin gave %v", err)
		}
		h.talk(1)
		h.remove()
		h.rig.history.Corrected(h.eui, twin.DevEui)
		h.eui = twin.DevEui
		h.offerToNobody(h.next(h.rand.IntN(3), early))
		twin.AppSKey, twin.Pending, twin.NextFcnt = h.session.AppSKey[:], false, h.fcnt
		h.put(twin)
		h.settleable()
		h.want(h.offer(0, before...), clean, counterUsed)
		h.talk(2)
	},
	"twins are put at once": func(h *household) {
		rows, errs := [2]*api.Meter{h.row(), h.row()}, [2]error{}
		rows[1].DevEui = h.newEUI()
		var puts sync.WaitGroup
		for i, row := range rows {
			puts.Go(func() { errs[i] = h.tryPut(row) })
		}
		puts.Wait()
		winner := slices.Index(errs[:], nil)
		if winner < 0 || status.Code(errs[1-winner]) != codes.AlreadyExists {
			h.errorf("the two calls gave %v", errs)
			return
		}
		h.eui = rows[winner].DevEui
		h.talk(2)
	},
	"a twin of the session before": func(h *household) {
		twin := h.row()
		h.put(h.row())
		before := h.talk(2)
		h.rejoin()
		h.put(h.row())
		twin.DevEui = h.newEUI()
		if err := h.tryPut(twin); err == nil {
			h.rig.history.Corrected(h.eui, twin.DevEui)
		} else if status.Code(err) != codes.AlreadyExists {
			h.errorf("putting the twin gave %v", err)
		}
		h.want(h.offer(0, before...), clean, counterUsed)
		h.talk(1)
	},
	"back to the session before": func(h *household) {
		first, session := h.row(), h.session
		h.put(first)
		before, fcnt := h.talk(2), h.fcnt
		h.rejoin()
		h.put(h.row())
		h.talk(1)
		h.remove()
		h.session, h.fcnt = session, fcnt
		h.offer(0, h.next(2, early)...)
		h.put(first)
		h.settleable()
		h.want(h.offer(0, before...), clean, counterUsed)
	},
	"an export is ahead of a backlog": func(h *household) {
		h.put(h.row())
		h.talk(1)
		backlog := h.next(pick(h.dice, []int{3, 40, 150}), owed)
		h.put(h.row())
		h.talk(1)
		h.offer(time.Hour, backlog...)
	},
	"an application key is corrected": func(h *household) {
		wrong := h.row()
		wrong.AppSKey = h.randomBytes(16)
		h.put(wrong)
		h.put(h.row())
		h.talk(2)
	},
	"new firmware": func(h *household) {
		h.put(h.row())
		h.talk(2)
		h.session.Profile, h.length = pick(h.dice, profiles), pick(h.dice, readingLengths)
		h.session.Usual.Port++
		row := h.row()
		h.offer(0, h.next(2, early)...)
		h.put(row)
		h.settleable()
		h.talk(2)
	},
	"neighbours share an address": func(h *household) {
		all := []*household{h}
		for range 3 {
			other := h.rig.newHousehold(h.story, h.dice, h.stations)
			other.session.Addr, other.fcnt = h.session.Addr, h.fcnt
			all = append(all, other)
		}
		for _, one := range all {
			one.put(one.row())
		}
		for range 3 {
			var sent []heard
			for _, one := range all {
				sent = append(sent, one.next(1, owed)...)
			}
			h.want(h.offer(0, sent...), clean)
		}
	},
}
