package releases

import (
	"context"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"

	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/localcluster"
)

func (s *site) forward(kind string, args ...string) {
	p := s.start("forward-"+kind, append([]string{s.earlier, "forward", kind, "--credential", s.path("consumer-billing.pem")}, args...)...)
	s.forwarders = append(s.forwarders, p)
	await.Until(s, "the forwarder", func() bool { return strings.Contains(p.LogTail(), "forwarding") })
}

func (s *site) forwardToPostgres() {
	dir := must(os.MkdirTemp("", "postgres")) // its user cannot reach the test's own
	s.Cleanup(func() { must(0, os.RemoveAll(dir)) })
	s.do("chown", "postgres", dir)
	bin, address := strings.TrimSpace(s.do("pg_config", "--bindir")), must(localcluster.FreeAddress())
	host, port, _ := strings.Cut(address, ":")
	s.do("setpriv", "--reuid=postgres", bin+"/initdb", "--no-sync", "--auth=trust", "--username=test", dir)
	server := s.start("postgres", "setpriv", "--reuid=postgres", bin+"/postgres", "-D", dir, "-h", host, "-p", port, "-k", "")
	s.Cleanup(func() { must(0, server.Stop(context.Background())) })
	s.database = "postgres://test@" + address + "/postgres"
	s.repeat("psql", s.database, "-c", "SELECT 1")
	s.forward("postgres", s.database)
	s.targets["PostgreSQL"] = func() []string {
		rows := s.do("psql", s.database, "-Atc", "SELECT encode(payload, 'escape') FROM reweave_readings")
		return strings.FieldsFunc(rows, func(r rune) bool { return r == '\n' })
	}
}

// forwardToKafka uses franz-go's broker, which runs in this process.
func (s *site) forwardToKafka() {
	const topic = "reweave.readings"
	broker := must(kfake.NewCluster(kfake.SeedTopics(3, topic), kfake.BrokerConfigs(map[string]string{"min.insync.replicas": "2"})))
	s.Cleanup(broker.Close)
	reader := must(kgo.NewClient(kgo.SeedBrokers(broker.ListenAddrs()...), kgo.ConsumeTopics(topic), kgo.FetchIsolationLevel(kgo.ReadCommitted())))
	s.Cleanup(reader.Close)
	s.brokers = broker.ListenAddrs()
	s.forward("kafka", s.brokers...)
	var got []string
	s.targets["Kafka"] = func() []string {
		ctx, cancel := context.WithTimeout(s.Context(), 200*time.Millisecond)
		defer cancel()
		for _, record := range reader.PollFetches(ctx).Records() {
			var reading struct{ Payload []byte }
			must(0, json.Unmarshal(record.Value, &reading))
			got = append(got, string(reading.Payload))
		}
		return got
	}
}

func (s *site) forwardToMQTT() {
	address := must(localcluster.FreeAddress())
	host, port, _ := strings.Cut(address, ":")
	must(0, os.WriteFile(s.path("mosquitto.conf"), fmt.Appendf(nil, "user root\nlistener %s %s\nallow_anonymous true\nmax_queued_messages 0\n", port, host), 0o600))
	s.start("mosquitto", "/usr/sbin/mosquitto", "-c", s.path("mosquitto.conf"))
	s.repeat("mosquitto_pub", "-h", host, "-p", port, "-t", "ready", "-m", "{}", "-r")
	subscriber := s.start("subscriber", "mosquitto_sub", "-h", host, "-p", port, "-q", "2", "-t", "application/+/device/+/event/up", "-t", "ready")
	await.Until(s, "the subscriber", func() bool { return strings.Contains(subscriber.LogTail(), "{}") })
	s.forward("mqtt", "mqtt://"+address)
	s.targets["MQTT"] = func() (got []string) {
		for line := range strings.Lines(string(must(os.ReadFile(subscriber.Log)))) {
			var event struct{ Data []byte }
			if json.Unmarshal([]byte(line), &event) == nil && event.Data != nil {
				got = append(got, string(event.Data))
			}
		}
		return got
	}
}

// forwardToServer knows a frame by its address and counter. The plain ones come from the agent.
func (s *site) forwardToServer() {
	s.forward("network-server", s.server.Address())
	s.targets["the network server"] = func() (got []string) {
		for _, u := range s.server.Record().Uplinks {
			if !u.Resent {
				got = append(got, payload(int(binary.LittleEndian.Uint32(u.Data[1:])-firstAddr), uint32(binary.LittleEndian.Uint16(u.Data[6:]))))
			}
		}
		return got
	}
}

// followWithTail goes on from a file of cursors at each look, with the program that the agent then runs.
func (s *site) followWithTail() {
	var got []string
	s.targets["tail"] = func() []string {
		for line := range strings.Lines(s.do(s.agent.Argv[0], "tail", "--no-follow", "--cursors", "cursors.json", "--credential", "consumer-billing.pem")) {
			var reading struct{ Payload string }
			must(0, json.Unmarshal([]byte(line), &reading))
			got = append(got, string(must(hex.DecodeString(reading.Payload))))
		}
		return got
	}
}

// wantEachOnce requires every target to have just the readings that have been sent.
func (s *site) wantEachOnce(when string) {
	s.Helper()
	for name, read := range s.targets {
		s.eventually(name+", "+when, func() error {
			seen := map[string]bool{}
			for _, reading := range read() {
				if seen[reading] || !s.sent[reading] {
					s.Fatalf("%s, %s has a repeated or wrong reading: %q", when, name, reading)
				}
				seen[reading] = true
			}
			if len(seen) < len(s.sent) {
				time.Sleep(200 * time.Millisecond)
				return fmt.Errorf("it has %d of %d readings", len(seen), len(s.sent))
			}
			return nil
		})
	}
	s.Logf("%s, %d targets have each of %d readings once", when, len(s.targets), len(s.sent))
}
