package admit

// A gateway of a shared agent is charged under a number that also tells its agent:
//
//	| agentMark: 16 bits | the agent: 22 | the gateway, and never 0: 26 |
//
// No EUI that the IEEE assigns begins so. Whoever does get another's number shares its limits, and gains nothing.
const (
	agentMark              = 0xa9e7
	agentBits, gatewayBits = 22, 26
)

// AtAgent returns that number.
func AtAgent(agent uint32, gateway uint64) uint64 {
	const spread = 0x9e3779b97f4a7c15
	return (agentMark<<agentBits|uint64(agent%(1<<agentBits)))<<gatewayBits | max(1, gateway*spread>>(64-gatewayBits))
}

// HolderOf returns the number under which all that one credential sends is charged. A station is its own holder.
func HolderOf(station uint64) uint64 {
	if station>>(agentBits+gatewayBits) != agentMark {
		return station
	}
	return station >> gatewayBits << gatewayBits
}
