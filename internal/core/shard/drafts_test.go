package shard

import (
	"bytes"
	"errors"
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/core/shard/codec"
	"fernmoor.example/reweave/internal/core/shard/draft"
)

// Each commit wrote an entry that puts one meter, and the image that follows it. A node must neither apply them by
// its own rules, nor take them for damage and erase them. TestTheDisksOfDraftsMigrate in test/formats opens such disks.
func TestANodeLeavesADraftsDataToTheMigration(t *testing.T) {
	open := map[string]func(*State, []byte) error{
		".entry": (*State).Follow,
		".image": func(s *State, data []byte) error { return s.Read(bytes.NewReader(data)) },
	}
	for _, commit := range []string{"8d0579b", "abef19f", "6699bf9"} {
		for kind, read := range open {
			data, err := os.ReadFile("testdata/drafts/" + commit + kind)
			if err != nil {
				t.Fatal(err)
			}
			err = read(New(frame.Default(), new(memoryFeed), new(memoryFeed)), data)
			if !errors.Is(err, errors.ErrUnsupported) || !strings.Contains(err.Error(), "reweave-migrate") {
				t.Errorf("%s%s gave %v", commit, kind, err)
			}
		}
	}
}

// draftSnapshot returns what testdata/drafts/freeze_test.go had 6699bf9 write: a snapshot, its accounts, and then its feeds.
func draftSnapshot(t testing.TB) (snapshot []byte, rest *codec.Cursor) {
	data, err := os.ReadFile("testdata/drafts/6699bf9.shard")
	if err != nil {
		t.Fatal(err)
	}
	rest = &codec.Cursor{Data: data}
	return rest.Large(), rest
}

func TestAShardOfTheFirstBackupsGoesOn(t *testing.T) {
	snapshot, rest := draftSnapshot(t)
	r, accounts := &rig{t: t, ample: true, reports: 1000}, new(api.Accounts)
	r.start().must(accounts.UnmarshalVT(rest.Large()))
	for _, feed := range []*memoryFeed{&r.readings, &r.verdicts, &r.kept} {
		rest.Counted(func() { feed.Append(rest.Large()) })
	}
	const following = "the kept frames' feed"
	stream := bytes.NewBufferString(string(snapshot) + following)
	r.state = New(frame.Default(), &r.readings, &r.verdicts)
	r.must(ReadBackup(r.state, stream))
	r.must(r.state.Check())
	if stream.String() != following {
		t.Errorf("the snapshot is followed by %q", stream)
	}

	got := r.state.Accounts(&api.AccountsRequest{})
	if len(accounts.Stations) < 2 || !proto.Equal(&api.Accounts{Types: got.Types, Stations: got.Stations}, &api.Accounts{Types: accounts.Types, Stations: accounts.Stations}) {
		t.Errorf("the accounts are %v, and were %v", got, accounts)
	}
	if refs := r.state.directory.List([]uint64{1}, false).Refs; len(refs) != 2 || refs[0].Pending || !refs[1].Pending {
		t.Errorf("a current and a pending session have become %v", refs)
	}
	if lags := r.state.Lags(); len(lags) != 1 || lags[0].Name != "billing" || lags[0].Confirmed != 2 {
		t.Errorf("the consumers are %v", lags)
	}
	if held := r.state.Totals().Held; held != 1 {
		t.Errorf("%d copies are held", held)
	}

	r.state.Reopen()
	r.elect()
	gapped, buried, owed, unknown := newMeter(1, frame.Spread, 0), newMeter(2, frame.Strong, 0), newMeter(3, frame.Lean, 10), newMeter(4, frame.Plain, 0)
	r.put(buried)
	r.put(unknown)
	r.put(owed) // whose port was wrong
	r.run(time.Minute)
	r.wantCounters(owed, 2, 5, 6)
	r.wantCounters(unknown, 0, 1)
	for _, m := range []meter{gapped, buried, owed, unknown} {
		for fcnt := range uint32(3) {
			r.offerFrom(1, r.heard(m, fcnt, 0))
		}
	}
	if v := r.offer(r.heard(gapped, 160, 0)); v.Reason != api.Reason_REASON_COUNTER_USED {
		t.Errorf("a repeat got %v", v)
	}
	r.run(time.Minute)
	r.wantCounters(gapped, 0, 60, 120, 160, 1, 2)
	r.wantCounters(buried, 0, 1, 2)
	r.wantCounters(owed, 2, 5, 6)
	r.wantCounters(unknown, 0, 1, 2)
}

func TestADraftsSnapshotThatIsCutShortIsRefused(t *testing.T) {
	snapshot, _ := draftSnapshot(t)
	for end := len(snapshot) - 1; end >= 0; end -= 1 + (len(snapshot)-end)/100 {
		if ReadBackup(New(frame.Default(), nil, nil), bytes.NewReader(snapshot[:end])) == nil {
			t.Fatalf("%d of its %d bytes were read as a shard", end, len(snapshot))
		}
	}
}

// Whatever opens without the migration must come through it unchanged.
func FuzzDraftUpgrade(f *testing.F) {
	snapshot, _ := draftSnapshot(f)
	f.Add(snapshot)
	for _, r := range []*rig{newFirstLevelRig(f), newSecondLevelRig(f), newRig(f)} {
		m := newMeter(1, frame.Lean, 0)
		r.offerFrom(1, r.heard(m, 0, 0))
		f.Add(imageBytes(f, r.state))
		r.wait(75 * time.Hour) // which counts an expiry in the first cell
		r.put(m)
		f.Add(imageBytes(f, r.state))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var after []byte
		upgraded, err := draft.Upgrade(bytes.NewReader(data))
		if err == nil {
			after, err = io.ReadAll(upgraded)
		}
		if !bytes.Equal(after, data) && New(frame.Default(), nil, nil).Read(bytes.NewReader(data)) == nil {
			t.Fatalf("a release's snapshot was taken for a draft: %v", err)
		}
	})
}

// The builds soon after had the same head, and a few more bytes for each session.
func TestALaterDraftsWiderRowsAreRefused(t *testing.T) {
	snapshot, _ := draftSnapshot(t)
	c := codec.Cursor{Data: snapshot}
	_, _, rows := c.U8(), c.Large(), c.U32()
	wider := bytes.Clone(snapshot[:len(snapshot)-len(c.Data)])
	for range rows {
		wider = append(append(wider, c.Take(82)...), 0, 0)
	}
	if err := ReadBackup(New(frame.Default(), nil, nil), bytes.NewReader(append(wider, c.Data...))); !errors.Is(err, errors.ErrUnsupported) {
		t.Errorf("it gave %v", err)
	}
}
