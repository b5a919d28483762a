package levels

// The seventh level's rules. Give each a sentence in lackedBelow if operators miss it until the upgrade is final.
const (
	_ Rule = Seventh
)
