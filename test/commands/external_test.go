package commands_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/await"
)

func TestEveryCommandTakesAnExternalID(t *testing.T) {
	s := newSite(t)
	fleet := s.register(3)
	eui := func(i int) string { return frame.EUI64(fleet[i].eui).String() }
	s.write("ids.csv", "dev_eui;Serial\n"+eui(0)+";W-001\n"+eui(1)+";0123456789012345\n70b3d57ed0ffffff;W-404\n")
	s.refused("meters set --list ids.csv --id-column serial", "no live session was found for 1 meter, such as 70b3d57ed0ffffff")
	s.refused("meters set --list ids.csv", "no row has a setting")
	s.transmit(s.station(s.credential("station:"+gateway), client.StationOptions{}), 0, fleet...)
	s.delivered(3)

	s.run("credential issue viewer desk")
	for command, want := range map[string]string{
		"meters show w-001": eui(0) + " has the external id W-001", "meters show id:0123456789012345 --json": `"dev_eui":"` + eui(1),
		"meters history W-001": eui(0) + " (W-001)", "explain W-001 0 --json": eui(0),
	} {
		s.run(command+" --credential viewer-desk.pem", want)
	}
	s.refused("meters show W-404", `no meter has the external id "W-404"`)
	s.refused("meters remove W-001 W-404", "W-404")
	s.refused("meters erase 0123456789012345", "is the external id of meter "+eui(1))
	s.run("meters erase eui:0123456789012345", "of which 0")
	s.run("meters correct W-001")
	s.run("meters set W-001 --interval 15m --fport 9")
	s.run(fmt.Sprintf("meters rekey W-001 26ffff01 REWEAVE_NWK_S_KEY=%x REWEAVE_APP_S_KEY=%x", fleet[1].NwkSKey[:], fleet[1].AppSKey[:]), "re-keyed "+eui(0))
	s.run("meters show W-001 --json", `"dev_addr":"26ffff01","profile":"strong"`, `"fport":9,"confirmed":true`, `"interval":"15m0s"`)

	// A meter is replaced by another under the same id.
	s.run("meters remove W-001")
	s.run("meters set " + eui(2) + " --external-id W-001")
	s.refused("meters erase W-001", "the meters "+eui(0)+" "+eui(2)+" all have")
	s.run("meters erase " + eui(0))
	s.run("meters erase W-001")
	s.refused("meters show W-001", "no meter has")
	if left := s.delivered(1); left[0].DevEUI != eui(1) {
		t.Errorf("the erasures left %v", left)
	}
}

func TestExternalIDsOnDiskOutlastASplitAndARestore(t *testing.T) {
	s := newSite(t)
	const count = 120_000 // enough for every shard to archive some
	var meters []*api.Meter
	var ids []string
	for i := range count {
		m := newMeter(i, 0).joined()
		ids = append(ids, fmt.Sprintf("serial-%06d", i))
		m.ExternalId, meters = &ids[i], append(meters, m)
	}
	// A large put goes as several calls at once, and the one that ends last may stay in memory.
	const first = 100
	must(s.admin.PutMeters(s.oneStep(), meters[:first]...))
	must(s.admin.PutMeters(s.oneStep(), meters[first:]...))
	kept, erased := ids[8], ids[10:40] // in several shards, since the backup of only some would show a leak
	findsAll := func(admin *client.Client) {
		t.Helper()
		found := must(admin.FindMeters(s.oneStep(), ids...))
		for _, m := range found {
			if i := m.DevEui - meters[0].DevEui; slices.Contains(erased, ids[i]) || m.ExternalId != ids[i] {
				t.Fatalf("found %v", m)
			}
		}
		if len(found) != count-len(erased) {
			t.Fatalf("found %d meters", len(found))
		}
	}
	s.run("cluster split 0 1")
	s.run("meters erase " + strings.Join(erased, " "))
	findsAll(s.admin)
	s.run("backup site.backup" + withPassphrase)
	s.killAll()
	s.run("restore site.backup new --accept-repeats" + withPassphrase)
	s.startRestored("new")
	var archived []byte
	for _, name := range must(filepath.Glob(s.work + "/new/*/data/cold/*/*")) {
		archived = append(archived, must(os.ReadFile(name))...)
	}
	if !bytes.Contains(archived, []byte(kept)) {
		t.Errorf("the archives' %d bytes lack the first ids", len(archived))
	}
	for _, id := range erased {
		if bytes.Contains(archived, []byte(id)) {
			t.Errorf("the backup had the erased id %s", id)
		}
	}
	await.Until(s, "the restored cluster", func() bool {
		out, _ := s.command("meters show serial-000001 --credential new/admin.pem").Output()
		return strings.Contains(string(out), "current")
	})
	findsAll(s.client(must(client.LoadCredential(s.work + "/new/admin.pem"))))
}
