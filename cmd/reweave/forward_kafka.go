package main

import (
	"context"
	"crypto/tls"
	"errors"
	"os"

	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/edge/forward"
	"fernmoor.example/reweave/internal/edge/forward/kafka"
)

type kafkaFlags struct {
	Topic string `default:"reweave.readings" help:"Topic of the readings, with its cursors in TOPIC.cursors."`
	TLS   bool   `help:"Use TLS. --ca and --cert imply it."`
	tlsFlags
	User string `help:"SASL user. The password goes in REWEAVE_KAFKA_PASSWORD."`
	SASL string `default:"scram-sha-512" enum:"scram-sha-512,scram-sha-256,plain" help:"SASL mechanism: ${enum}."`
}

func (c *kafkaFlags) topicAt(brokers []string) (*kafka.Topic, error) {
	secure, err := c.tls()
	if err != nil {
		return nil, err
	}
	if c.TLS && secure == nil {
		secure = new(tls.Config)
	}
	return kafka.New(kafka.Config{Brokers: brokers, Topic: c.Topic, TLS: secure, Mechanism: c.SASL, User: c.User, Password: os.Getenv("REWEAVE_KAFKA_PASSWORD")})
}

type forwardKafkaCmd struct {
	storeFlags
	Brokers []string `arg:"" help:"HOST:PORT of one or more brokers."`
	kafkaFlags
	Replicas uint8 `default:"3" help:"Replicas that both topics must have. With fewer than 3, the loss of one broker can lose readings."`
}

func (c *forwardKafkaCmd) Run(ctx context.Context) error {
	if c.Share != (client.Share{}) {
		return errors.New("a topic has one forwarder at a time, so --share does not apply")
	}
	if c.Replicas == 0 {
		return errors.New("--replicas must be at least 1")
	}
	topic, err := c.topicAt(c.Brokers)
	if err != nil {
		return err
	}
	topic.Replicas = int(c.Replicas)
	return c.runStore(ctx, "kafka", topic, forward.Job{Reach: topic.Reach, OneAtATime: true})
}
