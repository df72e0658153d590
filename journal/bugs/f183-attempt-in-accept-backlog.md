# F183: an attempt in a paused router's accept backlog committed after its resend was refused

**Found by** a model-written test of the second fix of [F25](f25-held-attempt.md).

**How it showed.** A client connected to a paused router and sent a write, and later another command. The resend was `REFUSED` in between. The router resumed, and the write committed.

**Cause.** The kernel dates only the last bytes, and earlier ones of a new connection counted from `accept`, which followed the pause.

**Fix.** They count from the connection's establishment, which `TCP_INFO` gives as the time of the last data sent while none has been. That costs one system call for each connection.

**Test.** The case `backlog` of `TestAttemptOfAnOpenConnectionInABriefPauseHasNoEffectAfterItsResendWasRefused` in `tests/protocol`.
