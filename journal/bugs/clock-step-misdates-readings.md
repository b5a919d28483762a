# A stepped clock misdated readings for a moment

A node whose clock was stepped by 30 days dated about 25 readings by it, until its peers' next messages came. It counted every peer that it had not heard since the step as agreeing, because the step might have ended a suspension, during which its monotonic clock stands still.

The kernel tells the two apart, by the clock that counts suspensions. So now only a real suspension makes a peer count as agreeing. The quick path compares the clock's zero with the one that was last found to agree, which is one atomic value. A flag beside it would have raced with the step.

A virtual machine that is frozen without its kernel's knowledge, and has its time of day set before it hears any peer, now keeps its earlier time until it hears them. That is the rarer case, and nothing on the node can tell it from a wrong step.
