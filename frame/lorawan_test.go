package frame_test

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"io"
	"os"
	"reflect"
	"testing"

	"fernmoor.example/reweave/frame"
)

type hexBytes []byte

func (h hexBytes) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h), nil }

func (h *hexBytes) UnmarshalText(text []byte) (err error) {
	*h, err = hex.AppendDecode(nil, text)
	return err
}

// A vector is an uplink, and the frame that another implementation makes of it.
type vector struct {
	Addr             frame.DevAddr
	NwkSKey, AppSKey hexBytes
	FCnt             uint32
	frame.Header
	ADRACKReq, ClassB, NoPort  bool
	FOpts, Payload, PHYPayload hexBytes
}

// checkVectors checks each profile against a stream of vectors, and counts them.
func checkVectors(t *testing.T, r io.Reader) (n int) {
	t.Helper()
	for lines := json.NewDecoder(r); lines.More(); n++ {
		var v vector
		if err := lines.Decode(&v); err != nil {
			t.Fatal(err)
		}
		f, err := frame.NewFormat(min(max(1, len(v.Payload)), frame.MaxReadingLen))
		if err != nil {
			t.Fatal(err)
		}
		u := frame.Uplink{
			FCnt: v.FCnt, Header: v.Header, Payload: v.Payload,
			FOpts: v.FOpts, ADRACKReq: v.ADRACKReq, ClassB: v.ClassB, NoPort: v.NoPort,
		}
		for _, p := range allProfiles {
			s := &frame.Session{Addr: v.Addr, NwkSKey: frame.Key(v.NwkSKey), AppSKey: frame.Key(v.AppSKey), Profile: p, Usual: v.Header}
			data, sentAs, err := f.Encode(nil, s, u)
			if len(v.FOpts) > 0 && v.Port == 0 && !v.NoPort { // which no encoder of ours sends, and which is still read
				data, sentAs, err = v.PHYPayload, frame.Plain, nil
			}
			l := f.Layout(sentAs)
			if err != nil || !l.Intact(data) || !l.Verify(data, s, v.FCnt) {
				t.Fatalf("vector %d as %v: %x, %v", n, p, data, err)
			}
			if got := l.AppendPHYPayload(nil, data, s, v.FCnt); !bytes.Equal(got, v.PHYPayload) {
				t.Errorf("vector %d as %v: got %x, want %x", n, p, got, []byte(v.PHYPayload))
			}
			if got := l.Decrypt(nil, data, s, v.FCnt); !reflect.DeepEqual(got, u) {
				t.Errorf("vector %d as %v: decrypted %+v, want %+v", n, p, got, u)
			}
		}
	}
	return n
}

func TestVectorsFromLoraPacket(t *testing.T) {
	file, err := os.Open("testdata/lorapacket/vectors.jsonl")
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	if n := checkVectors(t, file); n < 50 {
		t.Errorf("only %d vectors", n)
	}
}

func TestUplinksThatNoFrameCanCarry(t *testing.T) {
	for name, u := range map[string]frame.Uplink{
		"long FOpts":          {FOpts: make([]byte, 16), NoPort: true},
		"payload, no port":    {NoPort: true, Payload: []byte{1}},
		"FOpts and port 0":    {FOpts: []byte{2}, Payload: []byte{2}},
		"longer than a frame": {Payload: make([]byte, 243)},
	} {
		if data, _, err := frame.Default().Encode(nil, &frame.Session{Profile: frame.Lean}, u); err == nil || len(data) > 0 {
			t.Errorf("%s: encoded as %x", name, data)
		}
	}
}
