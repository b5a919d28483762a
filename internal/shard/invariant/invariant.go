// Package invariant has the assertion that stays on in production.
package invariant

// Assert stops the node if something that the code relies on is not so. Going on would put a
// wrong state into checkpoints and feeds, where stopping loses nothing that was committed.
//
// It is for what no input can cause. Malformed input is an error, and never an assertion.
func Assert(holds bool, what string) {
	if !holds {
		fail(what)
	}
}

// fail is apart, so that Assert is inlined.
func fail(what string) { panic("a shard's invariant is broken: " + what) }
