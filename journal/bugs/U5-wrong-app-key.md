# A wrong AppSKey gives garbage that is labelled clean

**Who found it.** It was a documented limit, and a model listed it while it read the manual at 94be405.

**How it shows.** A meter that is registered with a wrong AppSKey has every reading delivered, with a payload of garbage. `sync` stores such a pair if it first meets a device halfway through a change of keys.

**Why no fix exists for LoRaWAN's frame.** The tag depends on the network key and the ciphertext alone, and the ciphertext is the payload XORed with a stream from the AppSKey. Let a meter be registered with the key *A*, whose stream is *a*.
In one history it has another key, with the stream *b*, and sends the reading *p*. In the other it has *A*, and sends *p* ⊕ *b* ⊕ *a*. Both put *p* ⊕ *b* on the air, with the same tag, so the cluster sees no difference.
The second is a sound meter whose payloads look random, as they do if it encrypts twice, and promise 2 demands its reading. The first needs that same reading withheld.
Reading a new device twice would only narrow `sync`'s race, since the two keys may be changed days apart.
[wrong-app-keys](../wrong-app-keys.md) describes how the mistake is noticed and corrected.

**The test.** `shard.TestNoReadingIsDeliveredUnderAWrongAppSKey` is an expected failure.

**Fixed for [version 2 of the frame](../frame-version-2.md),** whose tag depends on the AppSKey too. The bug stays listed for version 1 and for `plain`, and the expected failure covers both.
