package meterlist

import (
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/shard/record"
)

func listAt(addrs ...string) string {
	var text strings.Builder
	text.WriteString(head)
	for i, addr := range addrs {
		fmt.Fprintf(&text, "70B3D57ED005%04X,%s,%s,1\n", i, addr, keys)
	}
	return text.String()
}

func TestAnAddressThatWasReadAsAnExponentIsFound(t *testing.T) {
	for name, c := range map[string]struct {
		addrs string
		bad   int
	}{
		"26011E03 alone":                       {"26011000", 1},
		"among others":                         {"26011A01 26011000 26015C3E", 1},
		"260112E1, padded":                     {"26011A01 02601120", 1},
		"001234E0, padded":                     {"001A3456 00001234", 1},
		"beside one too large to be a number":  {"260E1234 26011000", 1},
		"beside one that is guarded":           {"'26011E04 26011000", 1},
		"in a run of which the rest is spoilt": {"26011001 26011E05 26011000 260110000", 2},
		"guarded":                              {"0x26011000", 0},
		"beside one that was left alone":       {"26011E04 26011000", 0},
		"at the start of a run":                {"26011000 26011001", 0},
		"at the end of a run in decimals":      {"26011099 26011100", 0},
		"too many digits for an exponent":      {"26011A01 26011230", 0},
		"under a prefix of zeros":              {"001A3456 00123456", 0},
	} {
		_, problems, list := read(listAt(strings.Fields(c.addrs)...), Defaults{})
		if list.Bad != c.bad || c.bad > 0 && !strings.Contains(problems[0], "dev_addr is all decimal digits") {
			t.Errorf("%s: %q", name, problems)
		}
	}
}

// The first EUI was 0080000000001E03, in a cell whose format puts leading zeros back.
func TestAnEUIThatWasReadAsAnExponentIsFound(t *testing.T) {
	if _, problems, list := read(head+"0080000000001000,26011A01,"+keys+",1\n0080000000001A03,26011A02,"+keys+",1\n", Defaults{}); list.Good != 1 || list.Bad != 1 {
		t.Errorf("%d were taken: %q", list.Good, problems)
	}
}

func TestASpreadsheetChangesNoAddressUnseenAndFewHonestListsAreRefused(t *testing.T) {
	const lists = 300
	random, refused, changed := rand.New(rand.NewPCG(1, 2)), 0, 0
	for n := range lists {
		var honest, saved []string
		for _, low := range random.Perm(1 << 16)[:[]int{3, 30, 300}[n%3]] {
			honest = append(honest, fmt.Sprintf("2601%04X", low))
		}
		if _, _, list := read(listAt(honest...), Defaults{}); list.Bad > 0 {
			refused++
		}
		honest[0] = fmt.Sprintf("2601%dE03", random.IntN(10))
		for _, addr := range honest {
			if number, err := strconv.ParseFloat(addr, 64); err == nil {
				addr = strconv.FormatFloat(number, 'G', 11, 64)
			}
			saved = append(saved, addr)
		}
		list, _ := Check(strings.NewReader(listAt(saved...)), Defaults{})
		for m := range list.Meters(strings.NewReader(listAt(saved...))) {
			if fmt.Sprintf("%08X", m.DevAddr) != honest[uint16(m.DevEui)] {
				changed++
			}
		}
	}
	if changed > 0 || refused > lists/50 {
		t.Errorf("%d changed addresses were taken, and %d of %d honest lists refused", changed, refused, lists)
	}
}

func TestTheSessionInAnExportProvesItsRow(t *testing.T) {
	key, _ := hex.DecodeString(nwk)
	id := record.SessionID(&api.Meter{DevEui: 0x1122334455667700, DevAddr: 0x26011000, NwkSKey: key})
	for session, good := range map[uint64]int{id: 1, id + 1: 0} {
		text := fmt.Sprintf("dev_eui,dev_addr,session,nwk_s_key,app_s_key\n1122334455667700,26011000,%016x,%s\n", session, keys)
		if _, problems, list := read(text, Defaults{}); list.Good != good {
			t.Errorf("%d were taken, want %d: %q", list.Good, good, problems)
		}
	}
}

func TestOneMakersDecimalEUIsAreBelievedAmongAnothersWithLetters(t *testing.T) {
	text := head + "70B3D57ED0051A01,26011A01," + keys + ",1\n"
	for i := range 300 {
		text += fmt.Sprintf("00070900%08d,260A%04X,%s,1\n", 510_000+7*i, i, keys)
	}
	for extra, bad := range map[string]int{"": 0, "0080000000001000,26011A02," + keys + ",1\n": 1} {
		if _, problems, list := read(text+extra, Defaults{}); list.Bad != bad {
			t.Errorf("%d rows were refused, want %d: %q", list.Bad, bad, problems[:min(1, len(problems))])
		}
	}
}
