package main

import (
	"context"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strconv"
	"time"

	"github.com/eclipse/paho.golang/paho"
	"github.com/jackc/pgx/v5"
	"github.com/tidwall/gjson"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
)

const (
	postgresURL = "postgres://test@" + hub + "/postgres"
	kafkaBroker = hub + ":9092"
)

func parseName(meter, session string, counter uint64) name {
	return name{must(strconv.ParseUint(meter, 16, 64)), must(strconv.ParseUint(session, 16, 64)), uint32(counter)}
}

func parseBase64(r gjson.Result) []byte { return must(base64.StdEncoding.DecodeString(r.Str)) }

// parseEvent reads what MQTT and HTTP get.
func parseEvent(e gjson.Result) arrival {
	tags := e.Get("deviceInfo.tags")
	return arrival{Name: parseName(e.Get("deviceInfo.devEui").Str, tags.Get("reweaveSession").Str, e.Get("fCnt").Uint()),
		Payload: parseBase64(e.Get("data")), Replay: tags.Get("reweaveReplay").Exists(), At: now()}
}

func startPostgres() {
	must(shell(`PATH=$PATH:$(echo /usr/lib/postgresql/*/bin); install -d -o postgres pg
		setpriv --reuid=postgres initdb --no-sync --auth=trust --username=test pg; echo 'host all all 10.9.0.0/24 trust' >>pg/pg_hba.conf
		setpriv --reuid=postgres pg_ctl start -D pg -l pg/log -o "-h %s -k '' -F"`, hub))
}

func readTable(table string, got func(arrival)) {
	ctx := context.Background()
	db := must(pgx.Connect(ctx, postgresURL))
	defer db.Close(ctx)
	var (
		meter, session string
		counter        uint64
		payload        []byte
		at             time.Time
	)
	rows := must(db.Query(ctx, "SELECT dev_eui, session, fcnt, payload, inserted_at FROM "+table))
	must(pgx.ForEachRow(rows, []any{&meter, &session, &counter, &payload, &at}, func() error {
		got(arrival{Name: parseName(meter, session, counter), Payload: payload, At: at.Sub(began)})
		return nil
	}))
}

func serveKafka(got func(arrival)) {
	const topic = "reweave.readings"
	must(kfake.NewCluster(kfake.NumBrokers(1), kfake.SeedTopics(3, topic),
		kfake.ListenFn(func(network, _ string) (net.Listener, error) { return net.Listen(network, kafkaBroker) })))
	reader := must(kgo.NewClient(kgo.SeedBrokers(kafkaBroker), kgo.ConsumeTopics(topic),
		kgo.FetchIsolationLevel(kgo.ReadCommitted()), kgo.FetchMaxWait(100*time.Millisecond)))
	go func() {
		for {
			reader.PollFetches(context.Background()).EachRecord(func(r *kgo.Record) {
				v := gjson.GetManyBytes(r.Value, "dev_eui", "session", "fcnt", "payload")
				got(arrival{Name: parseName(v[0].Str, v[1].Str, v[2].Uint()), Payload: parseBase64(v[3]), At: now()})
			})
		}
	}()
}

func serveMQTT(got func(arrival)) {
	try(os.WriteFile("mosquitto.conf", []byte("listener 1883\nallow_anonymous true\nmax_queued_messages 0\n"), 0o644))
	must(shell("mosquitto -d -c mosquitto.conf >mosquitto.log 2>&1; until ss -tln | grep -q :1883; do sleep 0.05; done"))
	subscriber := paho.NewClient(paho.ClientConfig{Conn: must(net.Dial("tcp", hub+":1883"))})
	subscriber.AddOnPublishReceived(func(p paho.PublishReceived) (bool, error) {
		got(parseEvent(gjson.ParseBytes(p.Packet.Payload)))
		return true, nil
	})
	must(subscriber.Connect(context.Background(), &paho.Connect{ClientID: "check", CleanStart: true, KeepAlive: 600}))
	must(subscriber.Subscribe(context.Background(), &paho.Subscribe{Subscriptions: []paho.SubscribeOptions{{Topic: "application/#", QoS: 1}}}))
}

// serveHTTP returns the URL of a new receiver.
func serveHTTP(got func(arrival)) string {
	listener := must(net.Listen("tcp", hub+":0"))
	go func() {
		try(http.Serve(listener, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			body, err := io.ReadAll(r.Body)
			if err != nil {
				w.WriteHeader(http.StatusBadRequest)
				return
			}
			for _, e := range gjson.ParseBytes(body).Array() {
				got(parseEvent(e))
			}
		})))
	}()
	return "http://" + listener.Addr().String()
}

// serveSemtech plays a network server. One forwarder may send a frame for each gateway, and again for a lost answer,
// so a frame arrives once for each machine that sends it. Replays come from the hub.
func serveSemtech(got func(arrival)) {
	conn := must(net.ListenUDP("udp", &net.UDPAddr{IP: net.ParseIP(hub), Port: 1700}))
	go func() {
		seen := map[string]bool{}
		for b := make([]byte, 1<<16); ; {
			n, from, err := conn.ReadFromUDP(b)
			if try(err); n < 12 || b[3] != 0 {
				continue
			}
			for _, data := range gjson.GetBytes(b[12:n], "rxpk.#.data").Array() {
				if key := fmt.Sprint(from.IP, data.Str); !seen[key] {
					seen[key] = true
					got(arrival{Standard: parseBase64(data), Replay: from.IP.String() == hub, At: now()})
				}
			}
			_, _ = conn.WriteToUDP([]byte{b[0], b[1], b[2], 1}, from) // It fails during a cut.
		}
	}()
}
