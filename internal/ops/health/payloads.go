package health

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/derived/garble"
)

// typeLooks is how a device type's payloads look in all shards together.
type typeLooks struct {
	orderly, random, randomMeters uint64
	named                         []uint64
}

// looksByType takes each shard once, as told by the replica that has watched it longest.
func looksByType(status *api.ClusterStatus) map[string]typeLooks {
	longest := map[uint32]*api.ReplicaStatus{}
	for _, n := range status.Nodes {
		for _, r := range n.Replicas {
			if best := longest[r.Group]; r.Ready && (best == nil || r.Trend.GetSeconds() > best.Trend.GetSeconds()) {
				longest[r.Group] = r
			}
		}
	}
	types := map[string]typeLooks{}
	for _, r := range longest {
		for _, l := range r.PayloadLooks {
			t := types[l.Type]
			types[l.Type] = typeLooks{t.orderly + uint64(l.Orderly), t.random + uint64(l.Random), t.randomMeters + uint64(l.RandomMeters), append(t.named, l.RandomDevEuis...)}
		}
	}
	return types
}

// payloadsGarbled names the meters whose payloads look random, while those of their type do not.
func payloadsGarbled(status *api.ClusterStatus) (problems []Problem) {
	types := looksByType(status)
	for _, name := range slices.Sorted(maps.Keys(types)) {
		t := types[name]
		if t.randomMeters == 0 || !garble.Orderly(t.orderly, t.random) {
			continue
		}
		slices.Sort(t.named)
		var euis []string
		for _, eui := range t.named[:min(len(t.named), garble.Named)] {
			euis = append(euis, frame.EUI64(eui).String())
		}
		if more := t.randomMeters - uint64(len(euis)); more > 0 {
			euis = append(euis, "and "+count(more)+" more")
		}
		others := "the other meters with no type"
		if name != "" {
			others = fmt.Sprintf("the other meters of type %q", name)
		}
		problems = append(problems, Problem{
			Kind: "random_payloads", subject: name,
			What:    fmt.Sprintf("The payloads of %s look random, unlike those of %s. The AppSKey is probably wrong.", english.Plural(int(t.randomMeters), "meter", ""), others),
			Details: []string{strings.Join(euis, ", ")},
			Risk:    AtRisk, Data: "Consumers may be getting garbage. Each reading keeps its ciphertext, so it can be decrypted again.",
			Do: "Import the right keys, and then run `reweave meters correct`. If these meters encrypt their readings a second time, give them a type of their own.",
		})
	}
	return problems
}
