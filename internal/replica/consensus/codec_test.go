package consensus

import (
	"bytes"
	"encoding/hex"
	"errors"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"fernmoor.example/reweave/internal/cluster/quorum"
)

var (
	someEntries = []*pb.Entry{newEntry(EntryID{3, 8}, pb.EntryNormal, []byte("abc")), newEntry(EntryID{4, 9}, pb.EntryConfChangeV2, nil)}
	someMessage = Message{Append, flagShedding, quorum.Trusted, 0x11, 0x22, 4, EntryID{2, 7}, 6, 5, EntryID{1, 1}, someEntries, nil}
	someRecord  = Record{Promises{4, 2, EntryID{1, 5}}, 6, false, EntryID{2, 7}, someEntries, nil}
	somePoint   = Point{EntryID{4, 9}, newMembership(EntryID{1, 1}, &pb.ConfState{Voters: []uint64{1, 2}, Learners: []uint64{3}}), nil}
)

// format pairs an encoding with the function that parses and writes it again.
type format struct {
	encoded []byte
	golden  string
	recode  func([]byte) ([]byte, error)
}

var formats = []format{
	{someMessage.AppendTo(nil), "0102020211220402070605010102030003616263040200", func(b []byte) ([]byte, error) {
		m, err := ParseMessage(b)
		return m.AppendTo(nil), err
	}},
	{someRecord.AppendTo(nil), "01040201050600020702030003616263040200", func(b []byte) ([]byte, error) {
		r, err := ParseRecord(b)
		return r.AppendTo(nil), err
	}},
	{(&Record{Prev: EntryID{4, 9}, Gap: &somePoint}).AppendTo(nil), "020e010409010108080108021003280001000000000000040900", func(b []byte) ([]byte, error) {
		r, err := ParseRecord(b)
		return r.AppendTo(nil), err
	}},
	{somePoint.AppendTo(nil), "0104090101080801080210032800", func(b []byte) ([]byte, error) {
		p, err := ParsePoint(b)
		return p.AppendTo(nil), err
	}},
	{Point{somePoint.Applied, somePoint.members, termEnds{{1, 1}, {3, 8}}}.AppendTo(nil), "0202010103080104090101080801080210032800", func(b []byte) ([]byte, error) {
		p, err := ParsePoint(b)
		return p.AppendTo(nil), err
	}},
}

func TestFormats(t *testing.T) {
	for _, f := range formats {
		if got := hex.EncodeToString(f.encoded); got != f.golden {
			t.Errorf("encoded as %s, not %s", got, f.golden)
		}
		if again, err := f.recode(f.encoded); err != nil || !bytes.Equal(again, f.encoded) {
			t.Errorf("%s came back as %x, %v", f.golden, again, err)
		}
		for n := range f.encoded {
			if _, err := f.recode(f.encoded[:n]); err == nil {
				t.Errorf("the first %d bytes of %s were accepted", n, f.golden)
			}
		}
		if _, err := f.recode(append([]byte{3}, f.encoded[1:]...)); !errors.Is(err, errors.ErrUnsupported) {
			t.Errorf("version 3 of %s: %v", f.golden, err)
		}
	}
}

func FuzzFormats(f *testing.F) {
	for _, each := range formats {
		f.Add(each.encoded)
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		for _, each := range formats {
			if once, err := each.recode(b); err == nil {
				if twice, err := each.recode(once); err != nil || !bytes.Equal(once, twice) {
					t.Errorf("%x became %x and then %x, %v", b, once, twice, err)
				}
			}
		}
	})
}
