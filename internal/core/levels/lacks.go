package levels

// lackedBelow lists, for operators, what is wrong below each level.
var lackedBelow = [Newest + 1][]string{
	Seventh: {},
}
