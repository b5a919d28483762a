// A small aid for the scripts beside this folder. It is built inside a checkout, through an overlay.
//
//	aid brokers PORT,PORT,PORT [NAME=VALUE...]  runs franz-go's in-process Kafka brokers with those defaults. With CERT and KEY in
//	                                            the environment they speak TLS, and with PASSWORD they want SCRAM from the user rw
//	aid topic ADDRESS TOPIC                     prints a topic's committed values
//	aid make ADDRESS TOPIC [NAME=VALUE...]      makes a topic with one partition
//	aid stumble CREDENTIAL NAME TIMES           is a subscriber whose handler fails on one batch in each of so many runs
//	aid append CREDENTIAL NAME FILE             is a subscriber that appends each reading's place to a file, with the file's Sync as the option
package main

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log"
	"os"
	"os/signal"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl/scram"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
)

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

func settings(pairs []string) map[string]string {
	all := map[string]string{}
	for _, pair := range pairs {
		name, value, _ := strings.Cut(pair, "=")
		all[name] = value
	}
	return all
}

func brokers(list string, defaults []string) {
	var ports []int
	for port := range strings.SplitSeq(list, ",") {
		ports = append(ports, must(strconv.Atoi(port)))
	}
	options := []kfake.Opt{kfake.Ports(ports...), kfake.BrokerConfigs(settings(defaults))}
	if cert := os.Getenv("CERT"); cert != "" {
		options = append(options, kfake.TLS(&tls.Config{Certificates: []tls.Certificate{must(tls.LoadX509KeyPair(cert, os.Getenv("KEY")))}}))
	}
	if password := os.Getenv("PASSWORD"); password != "" {
		options = append(options, kfake.EnableSASL(), kfake.Superuser("SCRAM-SHA-512", "rw", password))
	}
	cluster := must(kfake.NewCluster(options...))
	defer cluster.Close()
	ctx, _ := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	for shuffle := os.Getenv("SHUFFLE") != ""; ctx.Err() == nil; time.Sleep(3 * time.Second) {
		if shuffle {
			cluster.ShufflePartitionLeaders()
		}
	}
}

func dial(address string, options ...kgo.Opt) *kgo.Client {
	if os.Getenv("CERT") != "" {
		options = append(options, kgo.DialTLSConfig(&tls.Config{InsecureSkipVerify: true}))
	}
	if password := os.Getenv("PASSWORD"); password != "" {
		options = append(options, kgo.SASL(scram.Auth{User: "rw", Pass: password}.AsSha512Mechanism()))
	}
	return must(kgo.NewClient(append(options, kgo.SeedBrokers(address))...))
}

func topic(address, name string) {
	consumer, out := dial(address, kgo.ConsumeTopics(name), kgo.FetchIsolationLevel(kgo.ReadCommitted()), kgo.FetchMaxWait(200*time.Millisecond), kgo.MetadataMinAge(100*time.Millisecond)), bufio.NewWriter(os.Stdout)
	defer out.Flush()
	for {
		ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
		records := consumer.PollFetches(ctx).Records()
		if cancel(); len(records) == 0 {
			return
		}
		for _, r := range records {
			fmt.Fprintf(out, "%s\n", r.Value)
		}
	}
}

// stumble prints each batch as "handled FROM TO" or "failed FROM TO". A run handles one batch, and fails on the next.
func stumble(credential, name string, times int) {
	cluster, failure := must(client.New(must(client.LoadCredential(credential)), client.Options{})), errors.New("the handler fails")
	for range times {
		handled := false
		err := cluster.NewSubscription(name, client.SubscribeOptions{}).Run(context.Background(), func(b *api.ReadingBatch) error {
			if len(b.Readings) == 0 {
				return nil
			} else if handled {
				fmt.Println("failed", b.Readings[0].Offset, b.NextOffset)
				return failure
			}
			handled = true
			fmt.Println("handled", b.Readings[0].Offset, b.NextOffset)
			return nil
		})
		if !errors.Is(err, failure) {
			log.Fatal(err)
		}
	}
}

func appendTo(credential, name, path string) {
	cluster, file := must(client.New(must(client.LoadCredential(credential)), client.Options{})), must(os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644))
	ctx, _ := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	var failed error
	sync := func() error {
		if failed != nil && os.Getenv("STICKY") != "" {
			return failed
		}
		failed = file.Sync()
		fmt.Println("sync:", failed)
		return failed
	}
	fmt.Println("Run:", cluster.NewSubscription(name, client.SubscribeOptions{Sync: sync}).Run(ctx, func(b *api.ReadingBatch) (err error) {
		var lines []byte
		for _, r := range b.Readings {
			lines = fmt.Appendf(lines, "%d:%d %x\n", b.Shard, r.Offset, r.Payload)
		}
		_, err = file.Write(lines)
		return err
	}))
}

func main() {
	switch args := os.Args[2:]; os.Args[1] {
	case "brokers":
		brokers(args[0], args[1:])
	case "topic":
		topic(args[0], args[1])
	case "make":
		values := map[string]*string{}
		for name, value := range settings(args[2:]) {
			values[name] = &value
		}
		must(kadm.NewClient(dial(args[0])).CreateTopic(context.Background(), 1, 3, values, args[1]))
	case "append":
		appendTo(args[0], args[1], args[2])
	case "stumble":
		stumble(args[0], args[1], must(strconv.Atoi(args[2])))
	}
}
