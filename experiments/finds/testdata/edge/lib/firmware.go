package main

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"encoding/hex"
	"fmt"
	mrand "math/rand/v2"
	"os"
	"os/exec"
	"strings"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
)

// This is no find. The C encoder's frames of random uplinks go through an agent, and each must give its reading and its standard frame.
func init() {
	scenarios["firmware"] = func(r *rig) (bool, string) {
		source := os.Getenv("SOURCE") + "/firmware"
		system("gcc", "-O1", "-I", source, "-o", r.path("driver"), source+"/reweave.c", source+"/check/testdata/driver.c", "-lcrypto")
		r.cluster(3, 3)
		junk := func(n int) []byte { b := make([]byte, n); rand.Read(b); return b }
		pick := func(from ...int) int { return from[mrand.N(len(from))] }
		flag := func(on bool, letter string) string { return map[bool]string{true: letter}[on] }
		text := func(b []byte) string { return orDash(hex.EncodeToString(b)) }
		lengths := []int{1, 2, 11, 12, 24, 38, 39, 40, 41, 42, 49, 51, 96, 222, 231}
		type uplink struct {
			key
			line    string
			payload []byte
		}
		var all []uplink
		var meters []*api.Meter
		var input strings.Builder
		for i := range setting("METERS", 1500) {
			profile := frame.Profile(pick(int(frame.Plain), int(frame.Lean), int(frame.Strong), int(frame.Spread), int(frame.Full), int(frame.Full), int(frame.Full)))
			own := mrand.Perm(len(lengths))[:1+mrand.N(4)]
			m := &api.Meter{DevEui: uint64(i + 1), DevAddr: uint32(pick(0x26, 0, 0xfc)<<24 + 4099*i + 1), NwkSKey: junk(16), AppSKey: junk(16), Profile: profiles[profile], FrameVersion: 2,
				NextFcnt: uint32(pick(0, 250, 65530, 1<<24-3)), Fport: uint32(pick(1, 2, 223)), Confirmed: mrand.N(2) == 0, Adr: mrand.N(2) == 0, ReadingBytes: uint32(lengths[own[0]])}
			formats := []*api.UplinkFormat{{ReadingBytes: m.ReadingBytes, Fport: m.Fport, Confirmed: m.Confirmed, Adr: m.Adr}}
			for _, n := range own[1:] {
				formats = append(formats, &api.UplinkFormat{ReadingBytes: uint32(lengths[n]), Fport: uint32(pick(1, 3)), Confirmed: mrand.N(2) == 0, Adr: mrand.N(2) == 0})
			}
			m.OtherFormats, meters = formats[1:], append(meters, m)
			for n := range uint32(12) {
				f := formats[mrand.N(len(formats))]
				usual := orDash(flag(f.Confirmed, "C") + flag(f.Adr, "A"))
				flags, port, fopts, payload := usual, int(f.Fport), []byte(nil), junk(int(f.ReadingBytes))
				if mrand.N(2) == 0 {
					flags = orDash(flag(mrand.N(2) == 0, "C") + flag(mrand.N(2) == 0, "A") + flag(mrand.N(3) == 0, "K") + flag(mrand.N(3) == 0, "R") + flag(mrand.N(9) == 0, "B"))
					port, fopts, payload = pick(port, port, 0, 9, 224, 226, 255), junk(pick(0, 0, 1, 2, mrand.N(16))), junk(pick(len(payload), 0, mrand.N(20), mrand.N(243)))
					if len(payload) == 0 && mrand.N(2) == 0 {
						flags += "N"
					}
				}
				head := fmt.Sprintf(" %d %08x %x %x %s %d %d %s %d %s %s", f.ReadingBytes, m.DevAddr, m.NwkSKey, m.AppSKey, usual, f.Fport, m.NextFcnt+n, flags, port, text(fopts), text(payload))
				rate := func() string {
					return fmt.Sprintln("", pick(0, 7, 8, 9, 10, 11, 12), pick(0, 0, 26, 66, 68, 130, 140, 237, 257))
				}
				tail := head + rate()
				input.WriteString(profile.String() + tail + "plain" + tail + profile.String() + head + rate()) // the last is a retransmission
				all = append(all, uplink{key{m.DevEui, m.NextFcnt + n}, profile.String() + tail, payload})
			}
		}
		must(r.admin.PutMeters(bg, meters...))
		driver := exec.Command(r.path("driver"))
		driver.Stdin = strings.NewReader(input.String())
		frames := strings.Split(string(must(driver.Output())), "\n")
		a := r.agent(1, "none").start().connected()
		copies, repeats := map[int]*heard{}, map[int]*heard{}
		copyOf := func(line string) *heard {
			crc, data, _ := strings.Cut(line, " ")
			return &heard{frame: must(hex.DecodeString(data)), stat: map[string]int{"crc-on": 1}[crc], snr: 5}
		}
		for n := range 12 {
			for try, sent := range []map[int]*heard{copies, repeats} {
				for i := n; i < len(all); i += 12 {
					if line := frames[3*i+2*try]; line != "refused" {
						sent[i] = copyOf(line)
						a.gateways[0].push(sent[i])
						time.Sleep(1500 * time.Microsecond)
					}
				}
			}
		}
		time.Sleep(15 * time.Second)
		readings, verdicts, counts := r.readings(), r.verdicts(), map[string]int{}
		for i, h := range copies {
			what, got := "sound", readings[all[i].key]
			switch {
			case !h.acked.Load():
				what = "unheard"
			case len(got) != 1:
				what = fmt.Sprint("BAD readings ", len(got))
				for _, v := range verdicts[h.tmst] {
					what += " " + v.Reason.String()
				}
			case !bytes.Equal(append(got[0].Payload, got[0].RelayedPayload...), all[i].payload):
				what = fmt.Sprint("BAD payload on port ", got[0].GetFport())
			case frames[3*i+1] != "crc-on "+hex.EncodeToString(got[0].PhyPayload):
				what = "BAD standard frame"
			case repeats[i].acked.Load():
				if v := verdicts[repeats[i].tmst]; len(v) == 0 {
					what = "BAD no verdict on the repeat"
				} else if v[0].Outcome == api.Outcome_OUTCOME_UNRECOVERABLE || got[0].Confirmed && !bytes.Equal(v[0].PhyPayload, got[0].PhyPayload) {
					what = fmt.Sprint("BAD repeat ", v[0].Outcome, v[0].Reason, " stats ", h.stat, repeats[i].stat)
				}
			}
			if counts[what]++; what != "sound" && counts[what] <= 6 {
				say("%s: %d bytes, stat %d: %.220s", what, len(h.frame), h.stat, all[i].line)
			}
		}
		return strings.Contains(fmt.Sprint(counts), "BAD"), fmt.Sprint(counts)
	}
}

func orDash(field string) string { return cmp.Or(field, "-") }
