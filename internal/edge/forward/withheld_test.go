//go:build integration

package forward_test

import (
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl/scram"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/await"
)

// The HTTP forwarder posts the events that the MQTT forwarder publishes.
func TestEveryTargetIsToldThatAReadingWasNotDecryptedAndItsRowCanBeProved(t *testing.T) {
	t.Parallel()
	c, broker, db, kafka := startCluster(t), startMosquitto(t), startPostgres(t), startKafka(t)
	session := frame.Session{Addr: 0x26011f2a, NwkSKey: frame.Key{1, 2}, AppSKey: frame.Key{3, 4}, Profile: frame.Lean, Version: 2, Usual: frame.Header{Port: 1}}
	fingerprint := session.AppSKey.Fingerprint()
	must(c.admin.PutMeters(t.Context(), &api.Meter{
		DevEui: 1, DevAddr: uint32(session.Addr), NwkSKey: session.NwkSKey[:], NoAppSKey: true, AppSKeyFingerprint: fingerprint[:], Profile: api.Profile_PROFILE_LEAN, Fport: 1, FrameVersion: 2,
	}))
	published := broker.subscribe(t)
	c.forward("mqtt", broker.url())
	c.forward("postgres", db.url)
	c.forward("kafka", kafka.ListenAddrs()[0], "--user", "ops")
	topic := must(kgo.NewClient(kgo.SeedBrokers(kafka.ListenAddrs()...), kgo.ConsumeTopics("reweave.readings"), kgo.FetchIsolationLevel(kgo.ReadCommitted()),
		kgo.SASL(scram.Auth{User: "ops", Pass: "secret-word"}.AsSha512Mechanism())))
	defer topic.Close()

	ciphertext := make([]byte, frame.DefaultReadingLen)
	damaged := func(at int) []byte {
		sent, _, err := frame.Default().Encode(nil, &session, frame.Uplink{FCnt: 1, Header: session.Usual, Payload: ciphertext})
		check(err)
		sent[at] ^= 0x5a
		return sent
	}
	c.hear(damaged(12), damaged(35))
	session.KeyStream(1).XOR(ciphertext, 1)

	db.awaitCount(t, 1, fmt.Sprintf(`reweave_readings WHERE recovered AND no_app_s_key AND payload = '' AND ciphertext = '\x%x' AND app_s_key_fingerprint IS NULL`, ciphertext))
	await.Until(t, "the message", func() bool { return len(published()) == 1 })
	encoded := base64.StdEncoding.EncodeToString(ciphertext)
	var records []*kgo.Record
	for len(records) == 0 {
		records = topic.PollFetches(t.Context()).Records()
	}
	got := string(published()[0].Payload) + string(records[0].Value)
	for _, want := range []string{`"reweaveNoAppSKey":"true","reweaveCiphertext":"` + encoded, `"data":""`, `"payload":""`, `"ciphertext":"` + encoded, `"no_app_s_key":true`} {
		if !strings.Contains(got, want) {
			t.Errorf("%s lacks %s", got, want)
		}
	}

	proves := func(appSKey string) bool {
		command := exec.CommandContext(t.Context(), binary, "explain", "0000000000000001", "1", "--postgres", db.url)
		command.Env = append(os.Environ(), "REWEAVE_NWK_S_KEY="+hex.EncodeToString(session.NwkSKey[:]), "REWEAVE_APP_S_KEY="+appSKey)
		out, err := command.CombinedOutput()
		if !strings.Contains(string(out), "Checked again now") {
			t.Errorf("%v: %s", err, out)
		}
		return err == nil
	}
	if !proves("fingerprint:"+fingerprint.String()) || !proves(hex.EncodeToString(session.AppSKey[:])) || proves("") {
		t.Error("a frame of version 2 is proved by the key or its fingerprint, and by nothing less")
	}
	if db.exec("UPDATE reweave_readings SET ciphertext = set_byte(ciphertext, 5, get_byte(ciphertext, 5) # 1)"); proves("fingerprint:" + fingerprint.String()) {
		t.Error("a changed row was proved")
	}
}
