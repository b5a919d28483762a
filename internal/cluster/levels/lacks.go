package levels

// lackedBelow lists, for operators, what is wrong below each level.
var lackedBelow = [Newest + 1][]string{
	Seventh: {
		"A node that is short of CPU leads either all its shards or none, and keeps its part of the search and its replicas.",
		"A reading length that no meter has any longer still counts among the 32.",
		"Another network under the prefix of a range whose first meter has yet to be registered can leave no room for its frames.",
		"An old answer of sync can register a meter that was removed before the cluster had it, and a new device that is disabled before sync has seen it loses its readings.",
		"A forwarder to a network server does not send what an earlier one has left in doubt, and a long list of doubts takes in delivered readings.",
		"Meters cannot be registered as `conformant` or with version 3 of the frame, whose `full` frames are kept but not delivered.",
		"Meters can have no tags, what a node of release 0.7 serves to a reader or a list has no external ids, and neither a table nor `report --read-within` can tell which readings were rescued.",
	},
}
