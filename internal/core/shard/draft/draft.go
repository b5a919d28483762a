// Package draft turns a shard's snapshot from a backup of commit 6699bf9 into the one that release 0.3 would have written.
// Package migrate gives the state of abef19f in that form too.
//
// Both have version 5, because the second level's layouts changed under that number until 0.3. A snapshot has no log
// to replay, so that commit's rules do not matter, and only these parts differ:
//
//	part                   at 6699bf9             becomes
//	expiries by the hour   absent                 none
//	owed counters          one run                all below its end, of which those below its start are paid
//	doubted counters       absent                 none
//	digests                2 bytes of a CRC       8 bytes that say "unknown", as after the first level
//	the log's phrases      two rings              none, since a restored shard begins a new log
//	a session's row        82 bytes               87, which end in zeros, as after the first level
//	a directory's divider  id 0                   id 1
//	an account's row       56 bytes               64, which end in zeros
//
// This package is frozen. It spells out both layouts, so that no change to the shard's parts can move either.
package draft

import (
	"bytes"
	"encoding/binary"
	"io"

	"fernmoor.example/reweave/internal/core/shard/codec"
)

var le = binary.LittleEndian

const snapshotVersion = 5

// Upgrade returns a reader of the snapshot that r begins with, and of all that follows it. Any but
// that commit's comes out unchanged. r itself stands at the snapshot's end once the result has been read that far.
func Upgrade(r io.Reader) (io.Reader, error) {
	const startBytes = 5 // the version, and the head's length
	var taken bytes.Buffer
	if _, err := io.CopyN(&taken, r, startBytes); err != nil {
		return nil, err
	}
	if taken.Bytes()[0] != snapshotVersion {
		return io.MultiReader(&taken, r), nil
	}
	if _, err := io.CopyN(&taken, r, int64(le.Uint32(taken.Bytes()[1:]))); err != nil {
		return nil, err
	}
	head, digestsEach, isDraft := upgradeHead(taken.Bytes()[startBytes:])
	if !isDraft {
		return io.MultiReader(&taken, r), nil
	}
	return io.MultiReader(bytes.NewReader(codec.AppendLarge([]byte{snapshotVersion}, head)), upgradeTables(r, digestsEach), r), nil
}
