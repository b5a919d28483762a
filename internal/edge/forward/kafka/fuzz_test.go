package kafka

import (
	"encoding/json"
	"errors"
	"maps"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"
	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/edge/forward"
	"fernmoor.example/reweave/internal/shard"
)

func FuzzPosition(f *testing.F) {
	f.Add([]byte(`{"version":1,"cluster":"ours","cursors":{"0":7,"47":18446744073709551615}}`))
	f.Add([]byte(`{"version":1,"cluster":"theirs","cursors":{}}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		topic := new(Topic)
		p, err := topic.parsePosition(text, "ours")
		if err != nil {
			if !errors.Is(err, forward.ErrWrongStore) {
				t.Fatalf("a forwarder would wait for this to pass: %v", err)
			}
			return
		}
		p.Cursors[1]++
		again, err := topic.parsePosition((&connection{Topic: topic, position: p}).positionRecord().Value, "ours")
		if err != nil || !maps.Equal(again.Cursors, p.Cursors) {
			t.Fatalf("%v came back as %v: %v", p, again, err)
		}
	})
}

// FuzzStoredRecord follows a record's value through the files of a restore.
func FuzzStoredRecord(f *testing.F) {
	f.Add((&connection{Topic: new(Topic)}).record(3, &api.Reading{Offset: 1 << 60, DevEui: 1, DevAddr: 2, Session: 1 << 63, Fcnt: 4, Payload: []byte{5}, AppSKeyFingerprint: []byte{6, 7, 8}}, "w2").Value)
	f.Add((&connection{Topic: new(Topic)}).record(3, &api.Reading{
		Session: 1, DevAddr: 2, TimeUnixMs: 9, Profile: api.Profile_PROFILE_FULL, Recovered: true, RebuiltFrame: []byte{1}, Receptions: []*api.Reception{{Station: 5, Report: &api.Report{Frame: []byte{2}}}},
	}, "").Value)
	f.Fuzz(func(t *testing.T, value []byte) {
		s := &Stored{scratch: t.TempDir(), shards: map[uint32]*shardFile{}}
		defer s.Close()
		if s.add(&kgo.Record{Value: value}) != nil || value == nil {
			return
		}
		var r reading
		_ = json.Unmarshal(value, &r) // as add has
		var got []shard.Delivery
		_, err := s.Delivered(t.Context(), r.Shard, r.Offset, func(_ uint64, d shard.Delivery) { got = append(got, d) })
		want := shard.Delivery{EUI: uint64(r.DevEUI), Session: uint64(r.Session), Addr: uint32(r.DevAddr), FCnt: r.FCnt}.WithAppSKey(r.Fingerprint)
		if len(got) == 1 && proto.Equal(got[0].Evidence, r.Evidence.ForRestore(want.Addr, r.Profile, r.Time, r.TimeUncertain)) {
			want.Evidence = got[0].Evidence
		} else if r.Evidence != nil && r.Time.UnixMilli() != 0 {
			t.Fatalf("%s lost its evidence: %v", value, got)
		}
		if err != nil || len(got) != 1 || got[0] != want || want.Session == 0 {
			t.Fatalf("%s came back as %v: %v", value, got, err)
		}
	})
}

func TestARestorePassesOverATombstone(t *testing.T) {
	s := &Stored{scratch: t.TempDir(), shards: map[uint32]*shardFile{}}
	defer s.Close()
	if err := s.add(&kgo.Record{Key: []byte("70b3d57ed0000001")}); err != nil || len(s.shards) > 0 {
		t.Errorf("it made %d files: %v", len(s.shards), err)
	}
}
