package evidence

import (
	"encoding/json"
	"math/rand/v2"
	"testing"

	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/record"
)

// recovered draws a reading of any profile, version, length and header.
func recovered(t *testing.T, seed uint64) (*api.Reading, Keys) {
	source := rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)})
	rng := rand.New(source)
	s := frame.Session{Addr: frame.DevAddr(rng.Uint32()), Profile: frame.Profile(rng.IntN(5)), Version: uint8(1 + rng.IntN(2)),
		Usual: frame.Header{Port: uint8(1 + rng.IntN(200)), Confirmed: rng.IntN(2) == 0, ADR: rng.IntN(2) == 0}}
	u := frame.Uplink{FCnt: rng.Uint32(), Header: s.Usual, Payload: make([]byte, 8+4*rng.IntN(12)), SF: 7 + rng.IntN(6)}
	for _, random := range [][]byte{s.NwkSKey[:], s.AppSKey[:], u.Payload} {
		_, _ = source.Read(random)
	}
	if rng.IntN(3) == 0 {
		u.FOpts, u.Header.ACK, u.Header.Port = []byte{6, 200, 9}, true, 201
	}
	sent, profile, err := frame.FormatOf(len(u.Payload)).Encode(nil, &s, u)
	if err != nil {
		t.Fatal(err)
	}
	phy, _ := frame.AppendPHYPayload(nil, &s, u)
	fingerprint := s.AppSKey.Fingerprint()
	r := &api.Reading{DevAddr: uint32(s.Addr), Fcnt: u.FCnt, Fport: new(uint32(u.Header.Port)), Confirmed: u.Header.Confirmed, Payload: u.Payload, Recovered: true,
		Profile: api.Profile_PROFILE_PLAIN + api.Profile(profile), RebuiltFrame: sent, PhyPayload: phy, ExpectedPayload: []byte{1}, AppSKeyFingerprint: fingerprint[:]}
	r.DevEui = seed + 1
	r.Session = record.SessionID(&api.Meter{DevEui: r.DevEui, DevAddr: r.DevAddr, NwkSKey: s.NwkSKey[:]})
	for i := range uint64(1 + rng.IntN(3)) {
		r.Receptions = append(r.Receptions, &api.Reception{Station: rng.Uint64(), Report: &api.Report{Id: i, Frame: sent[1:], Marks: rng.Uint32N(8), Crc: api.RadioCRC(rng.IntN(3)),
			FrequencyHz: rng.Uint32(), DataRate: uint32(u.SF), RssiDbm: -rng.Int32N(140), SnrQuarterDb: rng.Int32N(200) - 100}})
	}
	r.Receptions[0].Report.Radio, _ = proto.Marshal(&api.Radio{Crc: new(rng.Uint32N(2))})
	return r, Keys{NwkSKey: s.NwkSKey, AppSKey: s.AppSKey}
}

func TestStoredEvidenceProvesItsReadingAndNoOther(t *testing.T) {
	changes := map[string]func(*api.Reading, *Keys){
		"payload":     func(r *api.Reading, _ *Keys) { r.Payload[3] ^= 1 },
		"relay":       func(r *api.Reading, _ *Keys) { r.Payload, r.Relayed = nil, true },
		"meter":       func(r *api.Reading, _ *Keys) { r.DevEui++ },
		"session":     func(r *api.Reading, _ *Keys) { r.Session++ },
		"mark":        func(r *api.Reading, _ *Keys) { r.Payload, r.NoAppSKey = nil, true },
		"counter":     func(r *api.Reading, _ *Keys) { r.Fcnt += 1 << 16 },
		"address":     func(r *api.Reading, _ *Keys) { r.DevAddr ^= 1 << 31 },
		"port":        func(r *api.Reading, _ *Keys) { *r.Fport++ },
		"frame":       func(r *api.Reading, _ *Keys) { r.RebuiltFrame[10] ^= 1 },
		"lack of one": func(r *api.Reading, _ *Keys) { r.RebuiltFrame = nil },
		"network key": func(_ *api.Reading, k *Keys) { k.NwkSKey[0] ^= 1 },
		"AppSKey":     func(_ *api.Reading, k *Keys) { k.AppSKey[0] ^= 1 },
	}
	for seed := range uint64(400) {
		r, keys := recovered(t, seed)
		text, _ := json.Marshal(Of(r))
		var stored Record
		back := proto.CloneOf(r)
		err := json.Unmarshal(text, &stored)
		if stored.PutIn(back); err != nil || !proto.Equal(back, r) {
			t.Fatalf("seed %d: %s gives %v: %v", seed, text, back, err)
		}
		if bits, err := Check(back, keys); err != nil || bits < 32 {
			t.Fatalf("seed %d, %v: %d bits: %v", seed, r.Profile, bits, err)
		}
		for name, change := range changes {
			changed, keys := proto.CloneOf(r), keys
			change(changed, &keys)
			if _, err := Check(changed, keys); err == nil {
				t.Fatalf("seed %d, %v: another %s passes", seed, r.Profile, name)
			}
		}
	}
}

// A table's owner can put anything in a row.
func FuzzCheck(f *testing.F) {
	f.Add([]byte(`{"frame":"AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA","phy_payload":"QAAAAAAAAAABAAAAAAAAAA==","copies":[{"crc":"bad"}]}`), int32(5))
	f.Fuzz(func(t *testing.T, text []byte, profile int32) {
		var stored Record
		_ = json.Unmarshal(text, &stored) // whatever it leaves
		r := &api.Reading{Profile: api.Profile(profile)}
		stored.PutIn(r)
		if _, err := Check(r, Keys{}); err == nil {
			t.Fatal("it passes")
		}
	})
}

func TestAConformantFrameIsProvedByItsCopies(t *testing.T) {
	s, key := frame.Session{Addr: 7, NwkSKey: frame.Key{1}, AppSKey: frame.Key{2}, Usual: frame.Header{Port: 3}}, &frame.TagKey{Key: frame.Key{3}}
	row := func(reading, heard []byte) *api.Reading {
		phy, _ := frame.AppendPHYPayload(nil, &s, frame.Uplink{Header: s.Usual, Payload: key.AppendPayload(nil, s.Usual, 0, reading)})
		if heard == nil { // a collision has taken its end
			heard = append(phy[:20:20], "xxxxxxxxxxxxx"...)
		}
		return &api.Reading{
			DevAddr: 7, Fport: new(uint32(3)), Payload: reading, Profile: api.Profile_PROFILE_CONFORMANT, RebuiltFrame: phy, PhyPayload: phy,
			Session: record.SessionID(&api.Meter{DevAddr: 7, NwkSKey: s.NwkSKey[:]}), Receptions: []*api.Reception{{Report: &api.Report{Frame: heard, DataRate: 7}}},
		}
	}
	sent := row([]byte("twelve bytes"), nil)
	if bits, err := Check(sent, Keys{s.NwkSKey, s.AppSKey, key}); err != nil || bits < 52 {
		t.Errorf("%d bits: %v", bits, err)
	}
	for name, c := range map[string]struct {
		r   *api.Reading
		key *frame.TagKey
	}{"no tag key": {sent, nil}, "another tag key": {sent, new(frame.TagKey)}, "another reading": {row([]byte("twelve bites"), sent.Receptions[0].Report.Frame), key}} {
		if _, err := Check(c.r, Keys{s.NwkSKey, s.AppSKey, c.key}); err == nil {
			t.Errorf("it passes with %s", name)
		}
	}
}
