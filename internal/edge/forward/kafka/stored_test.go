package kafka

import (
	"errors"
	"sync"
	"testing"

	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

func TestARestoreAsksForLessIfNoLargeFetchArrives(t *testing.T) {
	broker := kfake.MustCluster(kfake.NumBrokers(1), kfake.SeedTopics(1, "meters"))
	defer broker.Close()
	dropped := make(chan struct{})
	drop := sync.OnceFunc(func() { close(dropped) })
	broker.ControlKey(int16(kmsg.Fetch), func(r kmsg.Request) (kmsg.Response, error, bool) {
		if broker.KeepControl(); r.(*kmsg.FetchRequest).MaxBytes <= 100_000 {
			return nil, nil, false
		}
		drop()
		return nil, errors.New("the link is too thin"), true
	})
	topic, _ := New(Config{Brokers: broker.ListenAddrs(), Topic: "meters"})
	client, err := topic.dial(kgo.ConsumeTopics("meters"))
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	if err := client.ProduceSync(t.Context(), &kgo.Record{Topic: "meters"}).FirstErr(); err != nil {
		t.Fatal(err)
	}
	<-dropped
	if fetches := poll(t.Context(), client, 0); fetches.NumRecords() != 1 {
		t.Errorf("it got %d records: %v", fetches.NumRecords(), fetches.Err())
	}
}
