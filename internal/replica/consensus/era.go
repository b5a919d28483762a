package consensus

// eraMark is set in the count of every lineage that this release begins. One
// without it may have been in use for months, with its machines none the wiser.
// To tell them now would stop the replicas that are not yet upgraded.
const eraMark = 1 << 10

// Era returns how many Forces led to a lineage, and its 20 random bits. Both are
// 0 if there was none, or if the last was by a release that had no eras.
func Era(lineage uint64) (era, salt uint64) {
	if count := lineage >> lineageSalt; count&eraMark != 0 {
		return count &^ eraMark, lineage & (1<<lineageSalt - 1)
	}
	return 0, 0
}
