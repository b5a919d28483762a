package client

import "testing"

// A restore lets shards' numbers be given again, so a cursor for shard 5 may be of another shard than the one that has that number now.
func TestAStaleCursorBelowAChildDoesNotPassOverIt(t *testing.T) {
	_, client := newSplitFeed(t, false)
	d := newDescent(t)
	check(t, client.ReadReadings(deadline(t), ReadOptions{Cursors: Cursors{0: 9, 5: 0}, Share: Share{0, 2}, ToEnd: true}, d.take))
	d.check(Cursors{0: 9, 3: 0, 4: 0, 5: 0, 6: 0})
}
