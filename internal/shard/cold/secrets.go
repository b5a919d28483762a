package cold

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"slices"
	"sort"

	"fernmoor.example/reweave/internal/store/archive"
)

// secret is that of the batches before end, from those of the one before it.
type secret struct {
	key [32]byte
	end uint64
}

// secrets are in order, and never changed in place.
type secrets []secret

// Batches returns how many have been archived.
func (ss secrets) Batches() uint64 { return ss.last().end }

func (ss secrets) last() secret {
	if len(ss) == 0 {
		return secret{}
	}
	return ss[len(ss)-1]
}

// with returns them after another batch. One with no keys shares the last secret, and so takes no room.
//
// Replicas have no randomness in common, so a secret is a hash of the last one and of the batch itself. Only
// someone who has every key in the batch can work it out, and no two batches of keys share one, even after a restore.
func (ss secrets) with(batch []archive.Record) secrets {
	next := secret{ss.last().key, ss.Batches() + 1}
	if !slices.ContainsFunc(batch, hasKeys) {
		return append(slices.Clone(ss[:max(len(ss), 1)-1]), next)
	}
	hash := sha256.New()
	hash.Write(next.key[:])
	for _, r := range batch {
		hash.Write(r)
	}
	hash.Sum(next.key[:0])
	return append(slices.Clip(ss), next)
}

func hasKeys(r archive.Record) bool { return name(r.Name()).kind() == keysKind && len(r.Value()) > 0 }

// encrypt replaces the records of the last batch by those that are archived, which lie end to end.
func (ss secrets) encrypt(batch []archive.Record) {
	var size int
	for _, r := range batch {
		size += len(r)
	}
	last, room := ss.last(), make([]byte, 0, size)
	for i, r := range batch {
		room = archive.AppendNamed(room, r.Name(), last.end-1, r.Value())
		batch[i] = last.crypt(room[len(room)-len(r) : len(room) : len(room)])
	}
}

// decrypt returns a record of one of the batches as it is recalled.
func (ss secrets) decrypt(r archive.Record) archive.Record {
	at := sort.Search(len(ss)-1, func(i int) bool { return ss[i].end > r.Batch() })
	return ss[at].crypt(archive.Named(r.Name(), recalled, r.Value()))
}

// crypt works in place, with AES-256 in counter mode. The name is the nonce, since a batch has it only once.
func (s secret) crypt(r archive.Record) archive.Record {
	if hasKeys(r) {
		var iv [aes.BlockSize]byte
		copy(iv[:], r[:archive.NameBytes])
		block, _ := aes.NewCipher(s.key[:]) // its size is right
		cipher.NewCTR(block, iv[:]).XORKeyStream(r.Value(), r.Value())
	}
	return r
}
