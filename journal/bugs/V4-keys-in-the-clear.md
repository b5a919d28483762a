# `sync` sent keys in the clear without asking

**Who found it.** It was a documented limit, and a model listed it while it read the manual at 94be405.

**How it showed.** With an `http://` URL, the API key and every session key crossed the network unencrypted.

**The cause.** Nothing refused such a URL.

**The fix.** It is refused unless it names this machine. ChirpStack serves no TLS of its own, so a site with a private network needs a way to go on, which is `--cleartext`.

**The test.** `metersync.TestOnlyCleartextToAnotherMachineExposesKeys`, and `TestNoKeyGoesToAServerThatIsNotVouchedFor` for the command.
