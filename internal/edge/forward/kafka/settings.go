package kafka

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"

	"fernmoor.example/reweave/internal/edge/forward"
)

// inSync is how many of so many replicas must have a write before it counts.
func inSync(replicas int) int { return (replicas + 1) / 2 }

// settings are a topic's, with the broker's defaults. Not every kind of broker has each.
type settings map[string]string

// number returns otherwise for a setting that the broker lacks.
func (s settings) number(name string, otherwise int) int {
	if n, err := strconv.Atoi(s[name]); err == nil {
		return n
	}
	return otherwise
}

// checkTopics returns the topics' settings, or fails if under those Kafka could lose readings that the cluster has been told it may delete.
func (t *Topic) checkTopics(ctx context.Context, admin *kadm.Client) (map[string]settings, error) {
	cluster, err := admin.Metadata(ctx, t.readings, t.cursors)
	if err := errors.Join(err, cluster.Topics.Error()); err != nil {
		return nil, err
	} else if len(cluster.Topics[t.cursors].Partitions) > 1 {
		return nil, fmt.Errorf("%w: %s must have one partition", forward.ErrWrongStore, t.cursors)
	}
	described, err := admin.DescribeTopicConfigs(ctx, t.readings, t.cursors)
	all := map[string]settings{}
	for _, topic := range described {
		all[topic.Name], err = settings{}, errors.Join(err, topic.Err)
		for _, setting := range topic.Configs {
			all[topic.Name][setting.Key] = setting.MaybeValue()
		}
	}
	if err != nil {
		return nil, fmt.Errorf("cannot read the topics' settings, which takes the right DescribeConfigs: %w", err)
	}
	for _, name := range []string{t.readings, t.cursors} {
		replicas := t.Replicas
		for _, partition := range cluster.Topics[name].Partitions {
			replicas = min(replicas, len(partition.Replicas))
		}
		if hazard := t.hazardOf(name, replicas, all[name]); hazard != "" {
			return nil, fmt.Errorf("the topic %s %s", name, hazard)
		}
	}
	return all, nil
}

func (t *Topic) hazardOf(name string, replicas int, s settings) string {
	switch least := inSync(t.Replicas); {
	case replicas < t.Replicas:
		return fmt.Sprintf("has a replication factor of %d: raise it to %d, or accept the risk with --replicas %[1]d", replicas, t.Replicas)
	case s.number("min.insync.replicas", least) < least:
		return fmt.Sprintf("takes writes that too few brokers have: set its min.insync.replicas to %d", least)
	case replicas > 1 && s["unclean.leader.election.enable"] == "true":
		return "may elect a leader that lacks its last writes: set its unclean.leader.election.enable to false"
	case name == t.cursors && s["cleanup.policy"] != "compact" && (s["retention.ms"] != "-1" || s.number("retention.bytes", -1) >= 0):
		return "would delete the cursors in time: set its cleanup.policy to compact"
	case name == t.readings && s.compacts() && s.number("min.compaction.lag.ms", 0) == 0:
		return "keeps only each meter's latest reading: set its cleanup.policy to delete, or its min.compaction.lag.ms to as long as readings must stay"
	}
	return ""
}

func (s settings) compacts() bool { return strings.Contains(s["cleanup.policy"], "compact") }

// mayHaveCompacted reports whether the reading before a tip may be missing for a good reason.
func (s settings) mayHaveCompacted(m tip) bool {
	return s.compacts() && time.Now().UnixMilli()-m.UnixMs >= int64(s.number("min.compaction.lag.ms", 0))
}

// untilSettled repeats a request while its error is one that passes, as when brokers have yet to hear of a new topic.
func untilSettled[T any](ctx context.Context, request func() (T, error)) (T, error) {
	for {
		answer, err := request()
		if !kerr.IsRetriable(err) && !errors.Is(err, errOpenTransaction) {
			return answer, err
		}
		select {
		case <-time.After(100 * time.Millisecond):
		case <-ctx.Done():
			return answer, err
		}
	}
}
