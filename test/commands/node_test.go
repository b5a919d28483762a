//go:build integration

package commands_test

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/localcluster"
)

// nodeConsumer installs the example, and does not start it. stored returns its file, and fails if it has ended.
func (s *site) nodeConsumer() (consumer *localcluster.Process, stored func() string) {
	dir := filepath.Join(s.work, "consumer")
	s.check(os.Mkdir(dir, 0o755))
	for _, name := range []string{"consumer.js", "package.json", "package-lock.json"} {
		text := string(must(os.ReadFile("../../examples/node/" + name)))
		if s.write("consumer/"+name, text); strings.Contains(text, `"resolved"`) {
			s.Errorf("%s names a registry", name)
		}
	}
	install := exec.CommandContext(s.oneStep(), "npm", "ci", "--prefer-offline", "--no-audit", "--no-fund", "--ignore-scripts")
	install.Dir = dir
	if out, err := install.CombinedOutput(); err != nil {
		s.Fatalf("%v: %s", err, out)
	}
	s.run("credential issue consumer billing")
	file := filepath.Join(s.work, "readings.jsonl")
	consumer = &localcluster.Process{Log: filepath.Join(s.work, "consumer.log"),
		Argv: []string{"env", "REWEAVE_API=" + must(filepath.Abs("../../api")), "node", dir + "/consumer.js", s.work + "/consumer-billing.pem", file}}
	s.Cleanup(consumer.Kill)
	return consumer, func() string {
		if !consumer.Running() {
			s.Fatalf("it has ended:\n%s", consumer.LogTail())
		}
		text, _ := os.ReadFile(file)
		return string(text)
	}
}

func TestTheConsumerInNodeStoresEachReadingOnceThroughKillsASplitAndALostNode(t *testing.T) {
	s := newSiteOf(t, 4) // so that no node has every shard
	consumer, stored := s.nodeConsumer()

	const rounds = 8
	fleet, station := s.register(200), s.station(s.credential("station:"+gateway), client.StationOptions{})
	for fcnt := range uint32(rounds) {
		s.transmit(station, fcnt, fleet...)
		switch fcnt {
		case 0: // a new consumer finds a sealed shard
			s.run("cluster split 0")
		case 2: // and a stopped one
			s.run("cluster split 1")
		}
		if !consumer.Running() {
			s.check(consumer.Start())
		}
		await.Until(t, "a round's readings", func() bool { return strings.Count(stored(), "\n") >= len(fleet)*int(fcnt+1) })
		switch fcnt {
		case 0, 1, 3: // with lines that it has not committed
			consumer.Kill()
		case 2:
			await.Until(t, "confirmations", func() bool { return strings.Contains(s.run("consumers list --json"), `"unconfirmed":0`) })
		case 4: // and a running one
			s.run("cluster split 2")
		case 5:
			s.Node(1).Kill()
		}
	}
	await.Until(t, "confirmations", func() bool { return strings.Contains(s.run("consumers list --json"), `"unconfirmed":0`) })

	got := map[string][]line{}
	for text := range strings.Lines(stored()) {
		var l line
		s.check(json.Unmarshal([]byte(text), &l))
		got[l.DevEUI] = append(got[l.DevEUI], l)
	}
	for _, m := range fleet {
		lines := got[frame.EUI64(m.eui).String()]
		for fcnt := range uint32(rounds) {
			if len(lines) != rounds || lines[fcnt].FCnt != fcnt || lines[fcnt].Payload != hex.EncodeToString(m.payload(fcnt)) {
				t.Fatalf("meter %x has %v", m.eui, lines)
			}
		}
	}
}

func TestTheConsumerInNodeGoesOnThroughARestoreThatUndoesASplitAndItsName(t *testing.T) {
	s := newSite(t)
	consumer, stored := s.nodeConsumer()
	fleet, credential := s.register(60), s.credential("station:"+gateway)
	station := s.station(credential, client.StationOptions{})
	round := func(fcnt uint32) {
		s.transmit(station, fcnt, fleet...)
		await.Until(t, fmt.Sprint("the readings of round ", fcnt), func() bool { return strings.Count(stored(), fmt.Sprintf(`"fcnt":%d,`, fcnt)) >= len(fleet) })
		await.Until(t, "confirmations", func() bool { return strings.Contains(s.run("consumers list --json"), `"unconfirmed":0`) })
	}
	s.run("backup site.backup" + withPassphrase)
	s.check(consumer.Start())
	round(0)
	s.run("cluster split 0")
	round(1)
	station.Close()
	s.killAll()
	s.run("restore site.backup new --accept-repeats" + withPassphrase)
	s.startRestored("new")
	s.admitAdmin("new")
	s.eventually("credential admit --all")
	await.Until(t, "its name is back", func() bool {
		out, _ := s.command("consumers list").Output()
		return strings.Contains(string(out), "billing")
	})
	s.awaitHealthy()
	s.open()
	station = s.station(credential, client.StationOptions{})
	round(2)
	s.run("cluster split 1") // whose children take the numbers that the lost ones had
	round(3)
	if got := strings.Count(stored(), "\n"); got != 4*len(fleet) {
		t.Errorf("it has %d readings of %d", got, 4*len(fleet))
	}
}
