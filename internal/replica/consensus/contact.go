package consensus

// A node that is short of CPU gives its groups their turns late, and sends in bursts.
// To elect others in its place only adds to the load. So a group's own timeouts
// count only if the whole node has fallen silent, for much longer than it lately has.

const (
	// silentAfter is the least silence that counts. It is just short of electionAfter.
	silentAfter = electionAfter - 2
	// gapsLast is how long a gap is remembered, at least; twice that at most.
	gapsLast = 5 * second
)

// Contact follows the traffic from one node, over all groups.
type Contact struct {
	age ticks
	// fresh is how far from patientFor the silence is. It is 0 for a node that is absent.
	fresh ticks
	// owed is the part of the silence in which the node should have been heard.
	owed ticks
	// gaps holds the longest silences that ended, in this period and the last.
	gaps [2]ticks
}

// Paces says whether a Contact should count m. A greeting is no sign that the node serves any group.
func (m *Message) Paces() bool { return m.Kind != Hello }

// Tick says whether anything that Paces came from the node since the last call, and whether
// anything should have. Two nodes of which neither leads the other have nothing to say.
func (c *Contact) Tick(heard, expected bool) {
	c.age++
	if c.age%gapsLast == 0 {
		c.gaps = [2]ticks{0, c.gaps[0]}
	}
	c.fresh = max(0, c.fresh-1)
	if expected {
		c.owed++
	}
	if heard {
		if c.fresh > 0 {
			c.gaps[0] = max(c.gaps[0], c.owed)
		}
		c.fresh, c.owed = patientFor, 0
	}
}

// Silent is the answer to Env.Silent.
func (c *Contact) Silent() bool {
	return c.fresh == 0 || patientFor-c.fresh >= max(silentAfter, 5*max(c.gaps[0], c.gaps[1])/2)
}

// missed says whether to give up on a node that this group last heard at since.
func (c *Core) missed(node NodeID, since, timeout ticks) bool {
	silence := c.now - since
	return silence >= timeout && (silence >= patientFor || c.env.Silent(node))
}
