# After a mistyped AppSKey, no answer reached the change before it

**Found by** a checker of f6d962e4, a model, from the code, and then shown on real processes. It was never released.

**How it showed.** Six disabled devices got new AppSKeys, which were mistyped at the server. The operator confirmed those, corrected them, and confirmed again with `--old-key-wrong`. The 60 frames from the disabled time then waited whatever flag followed.

**Cause.** An answer went to the last former key, unless its counter was under those that are known to have that key. A mistake has no such counters.

**Fix.** A time or a counter passes over a key that has been called a mistake. A repeat of any answer still reaches the same key.

**Tests.** `TestAnAnswerPassesOverAnAppSKeyThatWasAMistake`, and `checks/frames-await-an-answer` with `STORY=typo`.
