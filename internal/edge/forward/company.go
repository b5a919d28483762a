package forward

import (
	"slices"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
)

// maxChallenges keeps what a forwarder says of itself within the size that a node takes.
const maxChallenges = 64

// company is a forwarder's view of the others, and has the rules of who forwards. Those only choose who tries:
// holder numbers and the stores' transactions keep the readings right, even if two forwarders try at once.
//
// Turns come to an end, because a standby displaces a forwarder only if that leaves more shards served than before.
type company struct {
	self     *api.Forwarder
	others   []*api.Forwarder
	families int // how many shards the cluster began with
}

func (c company) familiesOf(f *api.Forwarder) []uint32 {
	return client.Share{Index: int(f.ShareIndex), Count: int(f.ShareCount)}.Of(c.families)
}

// rivals are those whose shares overlap this forwarder's.
func (c company) rivals() []*api.Forwarder {
	own := c.familiesOf(c.self)
	return slices.DeleteFunc(slices.Clone(c.others), func(f *api.Forwarder) bool {
		return !slices.ContainsFunc(c.familiesOf(f), func(family uint32) bool { return slices.Contains(own, family) })
	})
}

// running are the rivals that do not wait.
func (c company) running() []*api.Forwarder {
	return slices.DeleteFunc(c.rivals(), (*api.Forwarder).GetWaiting)
}

// isWell reports whether a forwarder can reach both its target and the cluster, for all that it knows.
func isWell(f *api.Forwarder) bool { return f.Problem == "" && !f.CutOff }

// vacancy reports whether a standby is needed, and whether it would displace a running forwarder. For that it must first win a trial.
func (c company) vacancy() (vacant, displaces bool) {
	own, served := c.familiesOf(c.self), map[uint32]bool{}
	for _, rival := range c.rivals() {
		if displaces = displaces || !rival.Waiting; rival.Waiting && rival.Relieves == 0 || !isWell(rival) {
			continue
		}
		for _, family := range c.familiesOf(rival) {
			if served[family] = true; !slices.Contains(own, family) {
				return false, false // a forwarder that loses one shard gives up all
			}
		}
	}
	return len(served) < len(own), displaces
}

// ahead has the ids of the standbys that get their chance first. Those that are well come before the rest.
func (c company) ahead() map[uint64]bool {
	first := map[uint64]bool{}
	for _, rival := range c.rivals() {
		precedes := rival.Id < c.self.Id
		if well := isWell(rival); well != isWell(c.self) {
			precedes = well
		}
		if rival.Waiting && rival.Standby && precedes {
			first[rival.Id] = true
		}
	}
	return first
}

// replaced reports whether a running forwarder must give way. Between two that are no standbys, their target decides.
func (c company) replaced() bool {
	return slices.ContainsFunc(c.rivals(), func(rival *api.Forwarder) bool {
		switch {
		case rival.Holder == 0, !rival.Standby && !c.self.Standby:
			return false
		case c.self.Holder == 0: // it has yet to reach its target
			return c.self.Standby && !isWell(c.self) && isWell(rival)
		}
		return rival.Holder > c.self.Holder
	})
}

// followed reports whether a later forwarder that is no standby has begun beside this one.
func (c company) followed() bool {
	return c.self.Holder != 0 && slices.ContainsFunc(c.rivals(), func(rival *api.Forwarder) bool { return !rival.Standby && rival.Holder > c.self.Holder })
}

// relieved reports whether a standby waits for this forwarder to stop.
func (c company) relieved() bool {
	return c.self.Holder != 0 && slices.ContainsFunc(c.rivals(), func(rival *api.Forwarder) bool { return rival.Relieves >= c.self.Holder })
}

// latestHolder is 0 if no rival holds the name.
func (c company) latestHolder() (holder uint64) {
	for _, rival := range c.running() {
		holder = max(holder, rival.Holder)
	}
	return holder
}

// failing are the running rivals that hear the nodes, and cannot reach the target.
func (c company) failing() []*api.Forwarder {
	return slices.DeleteFunc(c.running(), func(f *api.Forwarder) bool { return f.Problem == "" || f.CutOff })
}

// failedChallenge reports whether all of those have looked for the target since they heard this standby's challenge.
func (c company) failedChallenge() bool {
	return !slices.ContainsFunc(c.failing(), func(f *api.Forwarder) bool { return !slices.Contains(f.FailedChallenges, c.self.Challenge) })
}

// awaitsChallenger reports whether another standby's trial comes first. Side by side, both would win.
func (c company) awaitsChallenger() bool {
	return slices.ContainsFunc(c.rivals(), func(f *api.Forwarder) bool { return f.Challenge != 0 && (c.self.Challenge == 0 || f.Id < c.self.Id) })
}

// challenges are those that the standbys have posted.
func (c company) challenges() (all []uint64) {
	for _, rival := range c.rivals() {
		if rival.Challenge != 0 && !slices.Contains(all, rival.Challenge) && len(all) < maxChallenges {
			all = append(all, rival.Challenge)
		}
	}
	return all
}

// hasStarter reports whether a rival is making its first connection.
func (c company) hasStarter() bool {
	return slices.ContainsFunc(c.running(), func(f *api.Forwarder) bool { return f.Holder == 0 && isWell(f) })
}

func (c company) hasSoleLogin() bool {
	return slices.ContainsFunc(c.running(), (*api.Forwarder).GetSoleLogin)
}
