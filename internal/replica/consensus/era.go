package consensus

// eraPledge is set in the count of every lineage that this release begins. One
// without it may have been in use for months, with its machines none the wiser.
// To tell them now would stop the replicas that are not yet upgraded.
const eraPledge = 1 << 10

// Era returns how many Forces led to a lineage, and its 20 random bits. Both are
// 0 if there was none, or if the last was by a release that had no eras.
func Era(lineage uint64) (era, salt uint64) {
	if count := lineage >> lineageSalt; count&eraPledge != 0 {
		return count &^ eraPledge, lineage & (1<<lineageSalt - 1)
	}
	return 0, 0
}

// Salts is how many lineages an era can have.
const Salts = 1 << lineageSalt

func firstTerm(era, salt uint64) uint64 {
	return ((era|eraPledge)<<lineageSalt|salt%(1<<lineageSalt))<<lineageShift + 1
}

// Seed is Genesis for a group whose machine does not start empty: the point of its
// first checkpoint, and its first record. The log begins after that point, so a new
// member gets a snapshot. The group is in a new lineage, as after a Force.
func Seed(voters []NodeID, era, salt uint64) (Point, Record) {
	id := EntryID{firstTerm(era, salt), 1}
	members := votersOnly(id, voters)
	return Point{Applied: id, members: members}, Record{Promises: Promises{Term: id.Term}, Commit: id.Index, Prev: id}
}
