package station

import (
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/edge/station/semtech"
	"fernmoor.example/reweave/internal/edge/station/semtech/semtechtest"
	"fernmoor.example/reweave/internal/edge/station/spool"
	"fernmoor.example/reweave/internal/lab/await"
)

func TestJunkThatPassesForARecordHoldsUpNoBacklog(t *testing.T) {
	t.Parallel()
	dir, server, then := t.TempDir(), semtechtest.NewNetworkServer(t), time.Now().Add(-time.Minute)
	server.Register(eui)
	s, err := spool.Open(dir+"/"+missedDir, 1<<20, then)
	if err != nil {
		t.Fatal(err)
	}
	sound := semtech.Datagram{Version: semtech.Version, Gateway: eui, JSON: []byte(`{"stat":1,"data":"QA=="}`)}.Bytes()
	for id, data := range [][]byte{[]byte("junk"), sound} {
		if _, err := s.Append(&api.Report{Id: uint64(id + 1), Frame: data}, then); err != nil {
			t.Fatal(err)
		}
	}
	if err := s.Close(then); err != nil {
		t.Fatal(err)
	}
	r := start(t, Config{SpoolDir: dir, NetworkServer: server.Address()})
	await.Until(t, "the frame behind the junk", func() bool { return len(server.Record().Uplinks) > 0 })
	requireLogged(t, r.stop(), "never_passed=1 ")
}
