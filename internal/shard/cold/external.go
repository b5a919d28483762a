package cold

import (
	"crypto/sha256"
	"time"

	"fernmoor.example/reweave/api"
)

// A meter's external id is stored in its home shard, as a Label. So that the meter can be found by it, the shard that the id's
// hash chooses notes the meter as a bearer of that hash. Other ids share a hash, so a bearer is only a candidate.
// That shard has each note under the meter too, for an erasure: after a restore or a loss, the home may have another id.

// IDHash is what a bearer's shard knows of an id.
type IDHash uint32

// HashOfID is the same in any letter case.
func HashOfID(id string) IDHash {
	sum := sha256.Sum256([]byte(api.FoldExternalID(id)))
	return IDHash(le.Uint32(sum[:]))
}

// idName puts neighbouring EUIs side by side, so an import in their order reads each block of the archive once.
func idName(eui uint64) name {
	const odd = 0x9e3779b1
	return nameOf(uint32(eui>>8)+uint32(eui>>40)*odd, idKind, eui)
}

// ExternalID returns a meter's, or "".
func (rs records) ExternalID(eui uint64) string {
	value, _ := rs.find(idName(eui))
	return string(value)
}

// Bearers returns the meters that may have an id with some hash.
func (rs records) Bearers(hash IDHash) (euis []uint64) {
	for _, r := range rs[uint32(hash)] {
		if n := name(r.Name()); n.kind() == bearerKind && len(r.Value()) > 0 {
			euis = append(euis, n.id())
		}
	}
	return euis
}

// Borne returns the hashes of which a meter is one of the Bearers.
func (rs records) Borne(eui uint64) (hashes []IDHash) {
	m := meterOf(eui)
	for _, r := range rs[m.key] {
		n := name(r.Name())
		if hash := IDHash(n.id() >> 32); n == m.borne(hash) && len(r.Value()) > 0 {
			hashes = append(hashes, hash)
		}
	}
	return hashes
}

// SetExternalID gives a meter one, or with "" none. If that replaces another, it has the other taken off the disk.
func (s *Store) SetExternalID(eui uint64, id string, replaces bool, clock time.Duration) {
	s.set(idName(eui), []byte(id), clock)
	s.noteID()
	s.purging = s.purging || replaces
}

func (s *Store) noteID() {
	if !s.anyID {
		s.sharing.Lock()
		defer s.sharing.Unlock()
		s.anyID = true
	}
}

// AddBearer notes one.
func (s *Store) AddBearer(hash IDHash, eui uint64, clock time.Duration) {
	s.set(nameOf(uint32(hash), bearerKind, eui), []byte{1}, clock)
	s.set(meterOf(eui).borne(hash), []byte{1}, clock)
	s.noteID()
}

// DropBearer undoes that, and has the note taken off the disk.
func (s *Store) DropBearer(hash IDHash, eui uint64, clock time.Duration) {
	s.set(nameOf(uint32(hash), bearerKind, eui), nil, clock)
	s.set(meterOf(eui).borne(hash), nil, clock)
	s.noteID()
	s.purging = true
}
