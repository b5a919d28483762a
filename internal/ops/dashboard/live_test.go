//go:build integration && unix

package dashboard

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/localcluster"
	"fernmoor.example/reweave/internal/lab/localcluster/clustertest"
	"fernmoor.example/reweave/internal/pki"
)

// This test watches real nodes through the real command.
func TestBrowserSeesTroubleInALiveCluster(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	cluster := clustertest.Start(t, localcluster.Config{})
	admin, err := client.New(cluster.Admin, client.Options{Patience: await.Patience})
	check(err)
	defer admin.Close()
	_, err = admin.PutMeters(t.Context(), &api.Meter{DevEui: fakeMeter, DevAddr: 0x26000001, Profile: api.Profile_PROFILE_LEAN, Fport: 2,
		NwkSKey: []byte("not the real key"), AppSKey: []byte("and nor is this.")})
	check(err)

	command := &localcluster.Process{Log: filepath.Join(t.TempDir(), "log"), Argv: []string{clustertest.Binary(t), "dashboard", "--credential", cluster.Dir.Admin()}}
	check(command.Start())
	defer command.Kill()
	var link []byte
	await.Until(t, "a link", func() bool {
		log, _ := os.ReadFile(command.Log)
		link = regexp.MustCompile(`http://\S+`).Find(log)
		return link != nil
	})
	b := open(t, string(link))
	b.sees("#state", "healthy")

	check(command.Pause())
	b.sees("#state", "stale")
	check(command.Resume())
	b.sees("#state", "healthy")

	credential, err := cluster.Issue(pki.StationIdentity(1))
	check(err)
	station, err := client.NewStation(credential, client.StationOptions{})
	check(err)
	session := &frame.Session{Addr: 0x26000001, Profile: frame.Lean, Usual: frame.Header{Port: 2}}
	for fcnt := range uint32(200) {
		onAir, _, err := frame.Default().Encode(nil, session, frame.Uplink{FCnt: fcnt, Header: session.Usual, Payload: make([]byte, frame.DefaultReadingLen)})
		check(err)
		check(station.Offer(&api.Report{Id: uint64(fcnt + 1), Frame: onAir, FrequencyHz: 868_100_000, DataRate: 7}, time.Time{}))
		time.Sleep(time.Second / 20)
	}
	check(station.Flush(t.Context()))
	b.sees("#problems", "bad_tag")
	b.sees("#problems", "Readings are at risk")
	b.sees("#failed", "bad tag")

	station.Close()
	b.sees("#problems", "1 of the last day's 1 stations are not connected")
	b.sees("#problems", "losing data")
	b.save("live")
}
