# A wrong AppSKey gives garbage that is labelled clean

**Who found it.** It was a documented limit, and a model listed it while it read the manual at 94be405.

**How it shows.** A meter that is registered with a wrong AppSKey has every reading delivered, with a payload of garbage. `sync` stores such a pair if it first meets a device halfway through a change of keys.

**Why it stays.** The tag depends on the network key and the ciphertext alone. So for any frame and any two AppSKeys, there is a payload under each that gives the very same bytes on the air, and no receiver can tell which was sent.
Holding back payloads that look random would hold back for good those of meters that encrypt twice, and would still pass short ones. Reading a new device twice would only narrow `sync`'s race, since the two keys may be changed days apart.
[wrong-app-keys](wrong-app-keys.md) describes how the mistake is noticed and corrected.

**The test.** `shard.TestNoReadingIsDeliveredUnderAWrongAppSKey` is an expected failure.
