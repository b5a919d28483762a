package tail

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
)

func TestNoRightReadingIsCorrected(t *testing.T) {
	decryptedBy := map[readingID]KeyName{}
	for fcnt, fingerprint := range [][]byte{{0xaa, 0, 1}, {0xbb, 0, 2}, nil} {
		decryptedBy[readingID{1, uint32(fcnt)}] = keyNameOf(&api.Reading{AppSKeyFingerprint: fingerprint})
	}
	for flags, want := range map[string][]uint32{"": nil, "BB0002": {1}, "aa0001 unknown": {0, 2}, "all": {0, 1, 2}} {
		names := make([]KeyName, len(strings.Fields(flags)))
		for i, text := range strings.Fields(flags) {
			if err := names[i].UnmarshalText([]byte(text)); err != nil {
				t.Fatal(err)
			}
		}
		c := &Corrector{Wrong: NewWrongKeys(names)}
		var corrected []uint32
		for _, r := range c.spare([]*api.Reading{{Session: 1}, {Session: 1, Fcnt: 1}, {Session: 1, Fcnt: 2}}, decryptedBy) {
			corrected = append(corrected, r.Fcnt)
		}
		if !slices.Equal(corrected, want) || c.Spared.Readings != 3-len(want) || strings.Contains(c.Spared.String(), "bb0002") == slices.Contains(want, 1) {
			t.Errorf("with %q, it corrects %v, and says %q", flags, corrected, c.Spared.String())
		}
	}
}

func TestAKeyIsNoFingerprint(t *testing.T) {
	if err := new(KeyName).UnmarshalText([]byte("2B7E151628AED2A6ABF7158809CF4F3C")); err == nil || strings.Contains(err.Error(), "2B7E") {
		t.Errorf("it gave %v", err)
	}
}

func TestALineWithNoProfileShowsAConformantMeterByItsLengths(t *testing.T) {
	const head = `{"dev_eui":"70b3d57ed0000001","dev_addr":"26011f2a","session":"0000000000000abc","fcnt":1,"fport":2,"ciphertext":"`
	tagged := strings.Repeat("00", frame.PayloadTagLen) + `ab"`
	for rest, want := range map[string]string{
		tagged + `,"payload":"cd"}`: "conformant", `ab","payload":"cd"}`: "unspecified", tagged + `,"payload":""}`: "unspecified",
		tagged + `,"profile":"conformant"}`: "conformant", tagged + `}`: "neither a profile nor a payload",
	} {
		if r, err := parseReading([]byte(head + rest)); !strings.Contains(fmt.Sprint(r.GetProfile().Name(), err), want) {
			t.Errorf("%s gives %v and %v, want %s", rest, r.GetProfile(), err, want)
		}
	}
}
