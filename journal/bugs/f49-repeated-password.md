# F49: a password followed by NUL and itself logged in

**Found by** a model-written review of the code. If that was the user's first login on a node, the real password then failed there.

**Cause.** bcrypt repeats the password and a NUL to fill 72 bytes, so both have one key. The node's cache assumes that a hash has one password.

**Fix.** A password is refused if its part before some NUL has the same key. Refusing every NUL is simpler, but release 0.1.0 hashed such passwords, as
from a file in UTF-16, and their users would be locked out.

**Cost.** None.

**Test.** `TestRepetitionOfAPasswordIsNotThatPassword` in `internal/metadata/auth`.
