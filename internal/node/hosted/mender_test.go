package hosted

import (
	"bytes"
	"os"
	"testing"

	"fernmoor.example/reweave/internal/store/feed"
)

// No loop runs here, as when the mender is busy with another shard.
func TestAShardKnowsOfDamageBeforeTheMenderComesToIt(t *testing.T) {
	l := newLone(t)
	before, after := newShard(&Group{env: l.env, number: 5}), newShard(&Group{env: l.env, number: 5})
	t.Cleanup(after.closeFeeds)
	for range 3 {
		before.kept.Append(make([]byte, feed.MaxRecord))
	}
	var checkpoint bytes.Buffer
	l.check(before.kept.Capture().Save(&checkpoint))
	before.closeFeeds()
	l.check(os.RemoveAll(l.env.feedDir(5)))
	if l.check(after.kept.Load(&checkpoint)); before.Mending() || !after.Mending() {
		t.Errorf("the sound one is mending: %t, and the damaged one: %t", before.Mending(), after.Mending())
	}
}
